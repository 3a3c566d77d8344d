package export

import (
	"context"
	"errors"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
	"github.com/dalmora-pay/retrace/internal/wait"
)

const (
	requestTimeout = 30 * time.Second
	minRetryDelay  = 100 * time.Millisecond
	maxRetryDelay  = 5 * time.Second
	// maxRepairedBytes allows for the growth of a request when invalid UTF-8 is replaced.
	maxRepairedBytes = 4<<20 - 1
)

// sender delivers the requests of one shard.
type sender struct {
	*Exporter
	source Source
}

// deliverSpans returns nil once the destination has accepted or permanently refused each span. A request that is too
// large or refused is split in halves, so one bad span costs no other.
func (s *sender) deliverSpans(ctx context.Context, spans *otlp.Builder) error {
	if spans.Count() == 0 {
		return nil
	}
	request, err := otlp.RepairUTF8(spans.AppendRequest(nil))
	if err != nil {
		return err
	}
	if len(request) > maxRepairedBytes && spans.Count() > 1 {
		return s.deliverHalves(ctx, request, spans.Count())
	}
	rejectedCount, err := s.sendWithRetries(ctx, request)
	if errors.Is(err, otlpclient.ErrRejected) {
		if spans.Count() > 1 {
			return s.deliverHalves(ctx, request, spans.Count())
		}
		s.logFailure("export destination refused a span", err)
		rejectedCount, err = 1, nil
	}
	if err == nil {
		rejectedCount = min(max(rejectedCount, 0), int64(spans.Count()))
		s.rejectedSpans.Add(float64(rejectedCount))
		s.sentSpans.Add(float64(int64(spans.Count()) - rejectedCount))
	}
	return err
}

func (s *sender) deliverHalves(ctx context.Context, request []byte, spanCount int) error {
	var first, second otlp.Builder
	err := otlp.ScanRequest(request, func(source *otlp.Source, _ model.TraceID, span []byte) {
		if first.Count() < spanCount/2 {
			first.Add(source, span)
		} else {
			second.Add(source, span)
		}
	})
	if err == nil {
		err = s.deliverSpans(ctx, &first)
	}
	if err == nil {
		err = s.deliverSpans(ctx, &second)
	}
	return err
}

// sendWithRetries retries for as long as this replica leads. A destination that refuses even an empty request is
// misconfigured, which counts as an outage and not as a refusal of the spans.
func (s *sender) sendWithRetries(ctx context.Context, request []byte) (rejectedCount int64, err error) {
	for delay := minRetryDelay; s.source.IsLeading(); delay = min(2*delay, maxRetryDelay) {
		if rejectedCount, err = s.sendOnce(ctx, request); err == nil {
			return rejectedCount, nil
		}
		if errors.Is(err, otlpclient.ErrRejected) {
			// The second attempt rules out that the destination recovered just before the probe.
			if _, err = s.sendOnce(ctx, nil); err == nil {
				if rejectedCount, err = s.sendOnce(ctx, request); err == nil || errors.Is(err, otlpclient.ErrRejected) {
					return rejectedCount, err
				}
			}
		}
		if !wait.Sleep(ctx, delay) {
			return 0, ctx.Err()
		}
		s.failedRequests.Inc()
		s.logFailure("export request failed and will be retried", err)
	}
	return 0, errors.New("this replica no longer leads the shard")
}

func (s *sender) sendOnce(ctx context.Context, request []byte) (rejectedCount int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.client.Send(ctx, request)
}
