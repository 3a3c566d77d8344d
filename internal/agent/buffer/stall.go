package buffer

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// CheckInterval is the longest time between two calls of CheckStall by a running agent.
	CheckInterval = 500 * time.Millisecond
	// MinStall is below the second by which the default export wait exceeds the batch delay of stock SDKs, so the export
	// wait covers any shorter delay.
	MinStall = summary.MinStall
	// ExportTimeout is the default timeout of OTLP exporters, after which an export has failed.
	ExportTimeout = 10 * time.Second

	// After failed exports, an exporter's backoff lasts up to firstRetryDelay plus the outage. Retries end within
	// maxRetryDelay, but a gRPC channel may wait maxReconnectDelay before it connects again.
	firstRetryDelay   = 8 * time.Second
	maxRetryDelay     = 20 * time.Second
	maxReconnectDelay = 150 * time.Second
)

// stallState describes the latest period in which the agent did not read its input: the process was stopped, starved,
// down or being replaced, or requests waited in it. Stalls less than summary.CatchUpDuration apart count as one.
type stallState struct {
	checkedAt          summary.Time
	startedAt, endedAt summary.Time
	retriesRecordedAt  summary.Time // The loss log covers the retries of stock SDKs until then.
}

// CheckStall must be called every CheckInterval. waitAge is the time for which connections or requests have been waiting.
// It returns the time for which an export may have been waiting.
func (b *Buffer) CheckStall(waitAge time.Duration) (exportDelay time.Duration) {
	return b.checkStall(waitAge, false)
}

// checkStall with wasDown also records that the OTLP ports were closed since the last check.
func (b *Buffer) checkStall(waitAge time.Duration, wasDown bool) (exportDelay time.Duration) {
	stall, now := &b.stall, b.clock.Now
	duration := max(stall.checkedAt.GetAge(now), waitAge)
	if duration >= MinStall || wasDown {
		b.RecordBacklog(duration)
	}
	if duration >= MinStall {
		if start := now.Add(-duration); start > stall.endedAt.Add(summary.CatchUpDuration) || start < stall.startedAt {
			stall.startedAt = start
		}
		stall.endedAt = now
	}
	if duration > ExportTimeout || wasDown {
		b.recordOutage(duration)
	}
	b.recordRetries()
	if stall.checkedAt = now; stall.endedAt.GetAge(now) < summary.CatchUpDuration {
		exportDelay = stall.startedAt.GetAge(now)
	}
	return exportDelay
}

// SetExportDelay stores the age of the oldest OTLP input that has not arrived, apart from the export wait. The next
// process takes that input to have waited for it.
func (b *Buffer) SetExportDelay(delay time.Duration) { b.header.exportDelay = delay }

// recordOutage records that exports have been failing for duration.
func (b *Buffer) recordOutage(duration time.Duration) {
	input, now := &b.trailer.input, b.clock.Now
	if now.Add(-duration) < input.retriesEndAt {
		duration = max(duration, input.resumedAt.GetAge(now))
	}
	b.header.losses.Add(summary.LossOutage, now.Add(-duration-b.getMaxExportWait()), now)
	input.renewExportWaits(now, duration)
	b.expectRetries(min(firstRetryDelay+duration, maxReconnectDelay))
}

func (b *Buffer) expectRetries(duration time.Duration) {
	input, now := &b.trailer.input, b.clock.Now
	input.resumedAt, input.retriesEndAt = now, max(input.retriesEndAt, now.Add(duration))
}

// recordRetries extends an outage, because a stock SDK in its backoff drops new spans once its queue is full.
func (b *Buffer) recordRetries() {
	input, now := &b.trailer.input, b.clock.Now
	if b.stall.retriesRecordedAt < input.retriesEndAt && input.lastStockSpanAt != 0 {
		b.header.losses.Add(summary.LossOutage, input.resumedAt, now)
	}
	b.stall.retriesRecordedAt = now
}

// getRetryDelay returns the time for which exporters may have held their spans in a backoff.
func (b *Buffer) getRetryDelay() time.Duration {
	input, now := &b.trailer.input, b.clock.Now
	if now < min(input.retriesEndAt, input.resumedAt.Add(maxRetryDelay)) && b.mayReceiveOTLP() {
		return input.resumedAt.GetAge(now)
	}
	return 0
}

// RecordBacklog records that the input that arrives now may have waited for age.
func (b *Buffer) RecordBacklog(age time.Duration) {
	b.header.stalls.RecordBacklog(b.clock.Now.Add(-min(age, model.UnlimitedAge)), b.clock.Now)
}

// RecordQueueLag is RecordBacklog for the producer queues. Their lag is model.UnlimitedAge until this process has finished a pass
// over them. The log has any earlier backlog, and any pause between the processes, of at least MinStall.
func (b *Buffer) RecordQueueLag(lag time.Duration) {
	if lag >= model.UnlimitedAge {
		lag = b.openedAtClock.GetAge(b.clock.Now) + 2*MinStall
	}
	b.RecordBacklog(min(lag, model.LateWindow))
}
