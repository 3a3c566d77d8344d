package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	requestTimeout = 30 * time.Second
	// A request that cannot be split is refused after this many attempts.
	refusalAttemptCount    = 3
	exhaustionAttemptCount = 10
	// A span of largeSpanBytes that gets otlpclient.ErrExhausted has probably met a size limit, not an overload.
	largeSpanBytes = 64 << 10
	// maxRefusedRequestCount bounds the requests that are spent on finding the refused spans of one trace.
	maxRefusedRequestCount = 8
	// maxPostponedTraceCount bounds the traces that one shard retries concurrently outside its limit on requests in flight.
	maxPostponedTraceCount = 16
	// rateLimitPeriod is longer than exhaustionAttemptCount attempts take.
	rateLimitPeriod = time.Minute
)

// delivery sends requests one at a time and collects the traces that the destination refuses.
type delivery struct {
	*shardExport
	onOverload func() // Called after a failure that more concurrent requests would not help.
	onFailure  func(error)
	progress   *resendProgress // Nil except in a resend, whose attempts delay no trace that is not refused.

	// postponedSlots is nil unless deliverRequest may leave requests to deliverPostponed. Each of postponedIDs holds one slot.
	// The requests with otlpclient.ErrFailed share one.
	postponedSlots      *semaphore.Weighted
	postponed           []request
	postponedIDs        []model.TraceID
	hasPostponedFailure bool
	// acceptedCountAtPostponement is Exporter.acceptedRequestCount at the first postponement.
	acceptedCountAtPostponement uint64

	refusals        catalog.Refusals
	refusedCounts   map[model.TraceID]int // Of requests.
	hasAcceptedSpan bool
	hasFailed       bool
}

// deliverRequest returns nil once each span is accepted, postponed or of a trace in refusals, and otherwise the error of ctx.
func (d *delivery) deliverRequest(ctx context.Context, r request) error {
	if d.progress != nil {
		return d.resumeRequest(ctx, r)
	}
	return d.attemptRequest(ctx, r)
}

func (d *delivery) deliverHalves(ctx context.Context, r request) error {
	halves := r.splitInHalves()
	if err := d.deliverRequest(ctx, halves[0]); err != nil {
		return err
	}
	return d.deliverRequest(ctx, halves[1])
}

// attemptRequest sends r until it is accepted, postponed, split or refused.
// A failure of the destination as a whole is retried without limit. So is any failure while the destination also fails an
// empty request. Otherwise the request is split, so that one bad trace or span costs no other.
func (d *delivery) attemptRequest(ctx context.Context, r request) error {
	wasExhausted := false
	for attemptIndex, refusalCount := 0, 0; ; attemptIndex++ {
		if !d.waitWhilePaused(ctx) {
			return ctx.Err()
		}
		if r = r.removeTraces(d.source.IsDeleted); len(r.data) == 0 {
			break
		}
		err := d.sendRequest(ctx, r)
		if err == nil {
			if d.hasAcceptedSpan = true; wasExhausted {
				d.rateLimitedAt.Store(new(time.Now()))
			}
			break
		}
		if d.hasFailed = true; ctx.Err() != nil {
			return ctx.Err()
		}
		d.failedRequests.Inc()
		d.onFailure(err)
		d.logFailure("export request failed", err)
		isRefusal := otlpclient.ConcernsRequest(err) && d.waitWhilePaused(ctx) && d.sendRequest(ctx, request{}) == nil
		if wasExhausted = errors.Is(err, otlpclient.ErrExhausted); !isRefusal || wasExhausted {
			d.onOverload()
		}
		hasFailed := errors.Is(err, otlpclient.ErrFailed)
		if isRefusal && (wasExhausted && d.postponeRequest(r) || hasFailed && d.postponeFailedRequest(r)) {
			break
		}
		if isRefusal && d.canSplit(r, err) {
			return d.deliverHalves(ctx, r)
		}
		if refusalCount++; !isRefusal {
			refusalCount = 0
		} else if refusalCount >= d.getAttemptLimit(r, err) {
			d.recordRefusal(r.parts[0], err)
			break
		}
		if isRefusal && (errors.Is(err, otlpclient.ErrRejected) || hasFailed && d.acceptsOtherSpans()) {
			continue // A backoff cannot make the request valid, and would delay other traces.
		}
		if !wait.Sleep(ctx, otlpclient.GetRetryDelay(err, attemptIndex)) {
			return ctx.Err()
		}
	}
	return nil
}

// postponeRequest reports whether it has left r to deliverPostponed. It does so for a small request of one trace, whose many
// attempts would delay other traces, and then for the further requests of that trace. Under a rate limit it postpones no
// further trace, because more concurrent retries would use up their attempts.
func (d *delivery) postponeRequest(r request) bool {
	if d.postponedSlots == nil || len(r.parts) > 1 {
		return false
	}
	if id := r.parts[0].id; !slices.Contains(d.postponedIDs, id) {
		if len(r.data) >= largeSpanBytes || d.isRateLimited() || !d.postponedSlots.TryAcquire(1) {
			return false
		}
		d.postponedIDs = append(d.postponedIDs, id)
	}
	d.addPostponed(r)
	return true
}

// postponeFailedRequest is postponeRequest after otlpclient.ErrFailed. deliverPostponed retries one trace at a time, and keeps
// the backoffs until the destination accepts other spans, so an outage does not get every trace refused at once.
func (d *delivery) postponeFailedRequest(r request) bool {
	if d.postponedSlots == nil || len(r.parts) > 1 || !d.hasPostponedFailure && !d.postponedSlots.TryAcquire(1) {
		return false
	}
	d.hasPostponedFailure = true
	d.addPostponed(r)
	return true
}

func (d *delivery) addPostponed(r request) {
	if d.postponed = append(d.postponed, r); len(d.postponed) == 1 {
		d.acceptedCountAtPostponement = d.acceptedRequestCount.Load()
	}
}

// acceptsOtherSpans reports whether the destination has accepted a request with spans since the first postponement.
func (d *delivery) acceptsOtherSpans() bool {
	return len(d.postponed) > 0 && d.acceptedRequestCount.Load() > d.acceptedCountAtPostponement
}

// deliverPostponed is deliverRequest for the postponed requests. It releases their slots, also if ctx has ended.
func (d *delivery) deliverPostponed(ctx context.Context) error {
	defer d.postponedSlots.Release(int64(len(d.postponedIDs)))
	if d.hasPostponedFailure {
		defer d.postponedSlots.Release(1)
	}
	d.postponedSlots = nil
	for _, r := range d.postponed {
		if err := d.deliverRequest(ctx, r); err != nil {
			return err
		}
	}
	return nil
}

// canSplit divides a trace only after an error that a single span or the size may cause.
func (d *delivery) canSplit(r request, cause error) bool {
	return len(r.parts) > 1 ||
		r.parts[0].spanCount > 1 && !errors.Is(cause, otlpclient.ErrFailed) && d.refusedCounts[r.parts[0].id] < maxRefusedRequestCount
}

func (d *delivery) getAttemptLimit(r request, cause error) int {
	switch {
	case d.refusedCounts[r.parts[0].id] > 0:
		return 1
	case errors.Is(cause, otlpclient.ErrExhausted) && len(r.data) >= largeSpanBytes && d.progress == nil:
		return 1 // The trace is queued, and its resend makes the further attempts.
	case d.progress != nil && d.progress.isRepeated && !d.hasAcceptedSpan && !d.isRateLimited():
		return 1 // The trace stays queued, and backoffs would delay the resends of other traces.
	case d.acceptsOtherSpans() && !d.isRateLimited():
		return refusalAttemptCount // The destination accepts other spans, so it is not overloaded.
	case errors.Is(cause, otlpclient.ErrExhausted):
		return exhaustionAttemptCount
	}
	return refusalAttemptCount
}

func (d *delivery) recordRefusal(part tracePart, cause error) {
	d.rejectedSpans.Add(float64(part.spanCount))
	if d.refusedCounts == nil {
		d.refusedCounts = map[model.TraceID]int{}
	}
	d.refusedCounts[part.id]++
	d.refusals = d.refusals.Apply(catalog.RefusalChange{Updated: catalog.Refusals{{
		TraceID: part.id, Position: part.position, RefusedAtUnixMicro: time.Now().UnixMicro(),
		Reason: strings.ToValidUTF8(fmt.Sprintf("%.250s", cause), "?"), IsQueued: !errors.Is(cause, otlpclient.ErrRejected) || isQueued(d.refusals, part.id),
	}}})
}

// isRateLimited reports whether a retry after otlpclient.ErrExhausted has succeeded recently, which no size limit explains.
func (e *Exporter) isRateLimited() bool {
	limitedAt := e.rateLimitedAt.Load()
	return limitedAt != nil && time.Since(*limitedAt) < rateLimitPeriod
}

// waitWhilePaused returns false if ctx ends during a pause that the destination has asked this coordinator for.
func (e *Exporter) waitWhilePaused(ctx context.Context) bool {
	for pause := e.extendPause(0); pause > 0; pause = e.extendPause(0) {
		if !wait.Sleep(ctx, pause+otlpclient.GetRetryDelay(nil, 0)) {
			return false
		}
	}
	return true
}

// sendRequest makes one attempt.
func (e *Exporter) sendRequest(ctx context.Context, r request) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	answer, err := e.client.Send(ctx, r.data)
	if err != nil {
		e.extendPause(otlpclient.GetRetryAfter(err))
		return err
	}
	spanCount := int64(r.countSpans())
	if spanCount > 0 {
		e.acceptedRequestCount.Add(1)
	}
	answer = answer.LimitTo(spanCount)
	e.reportPartialSuccess(r, answer)
	e.sentSpans.Add(float64(spanCount - answer.RejectedSpanCount))
	return nil
}

// extendPause stops all requests for at least delay, and returns the remaining time of the pause.
func (e *Exporter) extendPause(delay time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Now()
	delay = max(delay, e.pausedUntil.Sub(now))
	e.pausedUntil = now.Add(delay)
	return delay
}
