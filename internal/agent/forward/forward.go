// Package forward sends a trace-ID ratio of all spans to an existing OTLP pipeline, whether or not they are triggered.
// Forwarding is best effort: spans that do not fit in the queue are dropped and counted, and ingest never waits.
package forward

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/agent/redaction"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	batchBytes     = 512 << 10
	maxQueuedBytes = 8 << 20
	flushInterval  = time.Second
	attemptTimeout = 10 * time.Second
	// maxRetryCount limits the retries after a failure that may concern only the batch, such as its size.
	maxRetryCount    = 10
	shutdownDuration = 2 * time.Second
)

// Config selects the destination and the ratio. Forwarding is off unless Endpoint is set.
type Config struct {
	Endpoint string
	Headers  []string
	Ratio    float64
}

// RegisterFlags binds the fields to flags.
func (config *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&config.Endpoint, "forward-endpoint", "",
		"OTLP destination for a ratio of all traces, triggered or not: http(s)://HOST:4318 or grpc(s)://HOST:4317")
	flags.StringArrayVar(&config.Headers, "forward-header", nil, "NAME=VALUE header for --forward-endpoint; repeatable")
	flags.Float64Var(&config.Ratio, "forward-ratio", 0.01, "share of trace IDs, from 0 to 1, sent to --forward-endpoint")
}

// Forwarder batches and sends spans. It is safe for concurrent use.
type Forwarder struct {
	ratio    float64
	client   *otlpclient.Client
	redactor atomic.Pointer[redaction.Redactor] // Only the sender goroutine calls it.
	budget   *memlimit.Budget
	logger   *slog.Logger
	wake     wait.Signal
	closing  wait.Signal
	cancel   context.CancelFunc
	sender   sync.WaitGroup

	sentSpans, rejectedSpans, droppedSpans prometheus.Counter
	partialSuccessLog                      otlpclient.PartialSuccessLog

	mutex       sync.Mutex
	batches     []*otlp.Builder // The last one is open.
	queuedBytes int
}

// Start returns a Forwarder that only queues spans until SetRedactor is called.
func Start(config Config, budget *memlimit.Budget, logger *slog.Logger, registry prometheus.Registerer) (*Forwarder, error) {
	if isValid := config.Ratio >= 0 && config.Ratio <= 1; !isValid {
		return nil, fmt.Errorf("--forward-ratio is %v, expected 0 to 1", config.Ratio)
	}
	client, err := otlpclient.New(config.Endpoint, config.Headers)
	if err != nil {
		return nil, fmt.Errorf("configure --forward-endpoint: %w", err)
	}
	spans := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "retrace_agent_forwarded_spans_total", Help: "Spans selected for forwarding, by result: sent, rejected or dropped.",
	}, []string{"result"})
	ctx, cancel := context.WithCancel(context.Background())
	forwarder := &Forwarder{
		ratio: config.Ratio, client: client, budget: budget, logger: logger,
		wake: wait.NewSignal(), closing: wait.NewSignal(), cancel: cancel,
		sentSpans:     spans.WithLabelValues("sent"),
		rejectedSpans: spans.WithLabelValues("rejected"),
		droppedSpans:  spans.WithLabelValues("dropped"),
	}
	forwarder.sender.Go(func() { forwarder.runSender(ctx) })
	return forwarder, nil
}

// SetRedactor gives the Forwarder exclusive use of a Redactor for all spans that it has not yet encoded. While it has
// none, it encodes no span.
func (forwarder *Forwarder) SetRedactor(redactor *redaction.Redactor) {
	forwarder.redactor.Store(redactor)
}

// AddSpan copies a valid span into the queue if its trace is in the ratio.
func (forwarder *Forwarder) AddSpan(source *otlp.Source, id model.TraceID, span []byte) {
	if !otlp.IsInRatio(id, forwarder.ratio) {
		return
	}
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	if forwarder.queuedBytes+len(span) > maxQueuedBytes {
		forwarder.droppedSpans.Inc()
		return
	}
	if count := len(forwarder.batches); count == 0 || forwarder.batches[count-1].Size()+len(span) > batchBytes {
		if forwarder.queuedBytes > 0 && !forwarder.budget.HasFreeMemory() {
			forwarder.droppedSpans.Inc()
			return
		}
		forwarder.batches = append(forwarder.batches, new(otlp.Builder))
		if count > 0 {
			forwarder.wake.Notify()
		}
	}
	batch := forwarder.batches[len(forwarder.batches)-1]
	forwarder.queuedBytes -= batch.Size()
	batch.Add(source, span)
	forwarder.queuedBytes += batch.Size()
}

// Close sends the queued spans for a short time and stops.
func (forwarder *Forwarder) Close() error {
	forwarder.TransferQueue(func([]byte) error { return errors.New("the agent is exiting") })
	return forwarder.client.Close()
}

// TransferQueue sends the queued spans for a short time, stops, and passes the rest to transfer as unredacted OTLP requests.
func (forwarder *Forwarder) TransferQueue(transfer func(request []byte) error) {
	forwarder.stopSender()
	forwarder.mutex.Lock()
	batches := forwarder.batches
	forwarder.batches, forwarder.queuedBytes = nil, 0
	forwarder.mutex.Unlock()
	var err error
	for _, batch := range batches {
		if err == nil {
			err = transfer(batch.AppendRequest(nil))
		}
		if err != nil {
			forwarder.droppedSpans.Add(float64(batch.Count()))
			forwarder.logger.Warn("queued spans are not forwarded", "span_count", batch.Count(), "error", err)
		}
	}
}

func (forwarder *Forwarder) stopSender() {
	defer forwarder.cancel()
	defer time.AfterFunc(shutdownDuration, forwarder.cancel).Stop()
	forwarder.closing.Notify()
	forwarder.sender.Wait()
}

func (forwarder *Forwarder) runSender(ctx context.Context) {
	for isClosing := false; !isClosing; {
		select {
		case <-forwarder.wake:
		case <-time.After(flushInterval):
		case <-forwarder.closing:
			isClosing = true
		}
		forwarder.sendQueuedBatches(ctx)
	}
}

// sendQueuedBatches sends the batches that exist at the time of the call, while there is a Redactor.
func (forwarder *Forwarder) sendQueuedBatches(ctx context.Context) {
	forwarder.mutex.Lock()
	batchCount := len(forwarder.batches)
	forwarder.mutex.Unlock()
	for range batchCount {
		redactor := forwarder.redactor.Load()
		if redactor == nil || ctx.Err() != nil {
			return
		}
		forwarder.mutex.Lock()
		batch := forwarder.batches[0]
		forwarder.batches = slices.Delete(forwarder.batches, 0, 1)
		forwarder.mutex.Unlock()
		isAnswered := forwarder.sendBatch(ctx, batch, redactor)
		forwarder.mutex.Lock()
		if isAnswered {
			forwarder.queuedBytes -= batch.Size()
		} else {
			forwarder.batches = slices.Insert(forwarder.batches, 0, batch)
		}
		forwarder.mutex.Unlock()
	}
}

// sendBatch retries until the destination accepts or rejects the batch. It returns false if ctx ends first.
func (forwarder *Forwarder) sendBatch(ctx context.Context, batch *otlp.Builder, redactor *redaction.Redactor) bool {
	request, spanCount := encodeBatch(batch, redactor), int64(batch.Count())
	for attempt := 0; ctx.Err() == nil; attempt++ {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		answer, err := forwarder.client.Send(attemptCtx, request)
		cancel()
		if err != nil && attempt == 0 {
			forwarder.logger.Warn("forwarding failed", "span_count", spanCount, "error", err)
		}
		if errors.Is(err, otlpclient.ErrRejected) || otlpclient.ConcernsRequest(err) && attempt >= maxRetryCount {
			answer = otlpclient.PartialSuccess{RejectedSpanCount: spanCount, Message: err.Error()}
			err = nil
		}
		if err == nil {
			answer = answer.LimitTo(spanCount)
			forwarder.partialSuccessLog.WriteEntry(forwarder.logger, answer, "span_count", spanCount)
			forwarder.rejectedSpans.Add(float64(answer.RejectedSpanCount))
			forwarder.sentSpans.Add(float64(spanCount - answer.RejectedSpanCount))
			return true
		}
		wait.Sleep(ctx, otlpclient.GetRetryDelay(err, attempt))
	}
	return false
}

// encodeBatch redacts the spans and repairs their UTF-8, outside the ingest path. Neither scan can fail, because
// AddSpan takes only valid spans.
func encodeBatch(batch *otlp.Builder, redactor *redaction.Redactor) []byte {
	var redacted otlp.Builder
	_ = otlp.ScanRequest(batch.AppendRequest(nil), func(source *otlp.Source, _ model.TraceID, span []byte) {
		redacted.Add(redactor.Redact(source, span))
	})
	request, _ := otlp.RepairUTF8(redacted.AppendRequest(nil))
	return request
}
