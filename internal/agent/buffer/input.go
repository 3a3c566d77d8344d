package buffer

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// PluginExportWait covers the 200 ms batch delay of the SDK plug-ins.
	PluginExportWait = 300 * time.Millisecond
	// After downtime, an exporter's backoff delays its later spans too. It lasts up to firstRetryDelay plus the downtime,
	// and at most maxRetryDelay.
	firstRetryDelay = 8 * time.Second
	maxRetryDelay   = 20 * time.Second
)

// inputLog records what kinds of input the host receives. It is in mapped memory. Each time is zero for never.
type inputLog struct {
	lastRecordAt, lastStockSpanAt, lastPluginSpanAt summary.Time
	lastUnlinkedVisitAt, lastMessageAt              summary.Time
	// Exporters may hold the spans that ended after resumedAt until retriesEndAt.
	resumedAt, retriesEndAt summary.Time
}

func (l *inputLog) recordSpan(now summary.Time, kinds model.InputKind) {
	if kinds&model.InputStock != 0 {
		l.lastStockSpanAt = now
	}
	if kinds&model.InputPlugin != 0 {
		l.lastPluginSpanAt = now
	}
}

func (l *inputLog) recordVisit(now summary.Time, flags model.VisitFlags) {
	if flags&model.VisitRemoteParent != 0 {
		l.lastUnlinkedVisitAt = now
	}
	if flags&model.VisitMessage != 0 {
		l.lastMessageAt = now
	}
}

// SetExportWait sets the time for which a stock SDK may hold a span that has ended.
func (b *Buffer) SetExportWait(exportWait time.Duration) { b.exportWait = exportWait }

// GetStockExportWait implements pin.InputInfo.
func (b *Buffer) GetStockExportWait() time.Duration { return b.exportWait }

// HasReceivedPluginSpans implements pin.InputInfo.
func (b *Buffer) HasReceivedPluginSpans() bool { return b.trailer.input.lastPluginSpanAt != 0 }

// RecordConsumerSpan gives the host model.RoleConsumer.
func (b *Buffer) RecordConsumerSpan() { b.trailer.input.lastMessageAt = b.clock.Now }

// GetRoles returns model.HostInfo.Roles.
func (b *Buffer) GetRoles() (roles model.HostRoles) {
	input := &b.trailer.input
	if max(input.lastUnlinkedVisitAt, input.lastStockSpanAt).GetAge(b.clock.Now) < model.LateWindow {
		roles |= model.RoleUnlinked
	}
	if input.lastMessageAt != 0 {
		roles |= model.RoleConsumer
	}
	return roles
}

// HasReceivedOTLP reports whether a span has arrived over OTLP in this incarnation.
func (b *Buffer) HasReceivedOTLP() bool {
	return b.trailer.input.lastStockSpanAt != 0 || b.trailer.input.lastPluginSpanAt != 0
}

// MayReceiveOTLP is also true before the first record, because a new buffer does not know the input of the one it replaced.
func (b *Buffer) MayReceiveOTLP() bool {
	return b.HasReceivedOTLP() || b.trailer.input.lastRecordAt == 0
}

// GetLastRecordAge returns the time since the latest span, event or rejection, or model.UnlimitedAge.
func (b *Buffer) GetLastRecordAge() time.Duration {
	return b.trailer.input.lastRecordAt.GetAge(b.clock.Now)
}

// GetIdleTime returns the time since the host last received input, or may have lost some.
func (b *Buffer) GetIdleTime() time.Duration {
	idleTime := b.GetLastRecordAge()
	for _, loss := range b.GetCoverage().Losses {
		idleTime = min(idleTime, loss.EndAge)
	}
	return idleTime
}

// getExportWait returns the longest export wait among the kinds of input that have arrived within maxAge.
func (b *Buffer) getExportWait(maxAge time.Duration) (wait time.Duration) {
	if b.trailer.input.lastPluginSpanAt.GetAge(b.clock.Now) < maxAge {
		wait = PluginExportWait
	}
	if b.trailer.input.lastStockSpanAt.GetAge(b.clock.Now) < maxAge {
		wait = max(wait, b.exportWait)
	}
	return wait
}

// getInputDelay returns model.FeedAck.InputDelay, apart from the input that waits in the agent's sockets and queues.
func (b *Buffer) getInputDelay() time.Duration {
	delay, input := b.getExportWait(model.LateWindow), &b.trailer.input
	if b.clock.Now < input.retriesEndAt {
		delay = max(delay, input.resumedAt.GetAge(b.clock.Now))
	}
	return delay
}

// RecordLoss records that input of unknown traces may have been lost during the last period of length since.
// otlpOnly says that producer queues lost nothing. The interval then starts earlier by the export wait, because it is
// in terms of the times at which spans ended.
func (b *Buffer) RecordLoss(since time.Duration, otlpOnly bool) {
	kind, since := summary.LossDropped, max(since, 0)
	if otlpOnly && b.HasReceivedOTLP() {
		kind, since = summary.LossDroppedOTLP, since+b.getExportWait(model.UnlimitedAge)
	} else if otlpOnly {
		kind, since = summary.LossDroppedOTLP, since+b.exportWait
	}
	b.header.losses.Add(kind, b.clock.Now.Add(-since), b.clock.Now)
}

// recordDowntime records that no agent has read the queues or served the OTLP ports for downtime.
func (b *Buffer) recordDowntime(downtime time.Duration) {
	b.RecordBacklog(downtime)
	if input := &b.trailer.input; b.MayReceiveOTLP() {
		if b.clock.Now.Add(-downtime) < input.retriesEndAt {
			downtime = input.resumedAt.GetAge(b.clock.Now)
		}
		b.RecordLoss(downtime, true)
		input.resumedAt, input.retriesEndAt = b.clock.Now, b.clock.Now.Add(min(firstRetryDelay+downtime, maxRetryDelay))
	}
}

// RecordBacklog records that the input that arrives now may have waited for age.
func (b *Buffer) RecordBacklog(age time.Duration) {
	b.header.stalls.RecordBacklog(b.clock.Now.Add(-age), b.clock.Now)
}
