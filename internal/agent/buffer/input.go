package buffer

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

// PluginExportWait covers the 200 ms batch delay of the SDK plug-ins.
const PluginExportWait = 300 * time.Millisecond

// exportWaitLifetime is how long a host imposes an export wait after the last input that needs it. The wait delays the status of
// every trace in the fleet, so a service that has moved to the queue must not impose it for good.
const exportWaitLifetime = model.LateWindow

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

// renewExportWaits follows an outage of this duration, in which no exporter could be heard.
func (l *inputLog) renewExportWaits(now summary.Time, duration time.Duration) {
	for _, lastSpanAt := range []*summary.Time{&l.lastStockSpanAt, &l.lastPluginSpanAt} {
		if *lastSpanAt > now.Add(-duration-exportWaitLifetime) {
			*lastSpanAt = now
		}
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

// RecordPluginProcess gives the host the export wait of plug-ins, because the process may already hold its first span.
func (b *Buffer) RecordPluginProcess() { b.trailer.input.recordSpan(b.clock.Now, model.InputPlugin) }

// RecordStockExporter gives the host the export wait of stock SDKs, for one whose spans do not reach the buffer.
func (b *Buffer) RecordStockExporter() { b.trailer.input.recordSpan(b.clock.Now, model.InputStock) }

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
	if b.getExportWait() < b.getExportWaitSince(0) {
		b.exporterIdleAt = b.clock.Now
	}
	// The exporter may still hold a span of the time that the host has proved with no wait.
	if b.exporterIdleAt.GetAge(b.clock.Now) <= b.exportWait+CheckInterval {
		roles |= model.RoleIdleExporter
	}
	return roles
}

// HasReceivedOTLP reports whether a span has arrived over OTLP in this incarnation.
func (b *Buffer) HasReceivedOTLP() bool {
	return b.trailer.input.lastStockSpanAt != 0 || b.trailer.input.lastPluginSpanAt != 0
}

// mayReceiveOTLP is also true before the first record, because a new buffer does not know the input of the one it replaced.
func (b *Buffer) mayReceiveOTLP() bool {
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

// getExportWait returns the export wait that the host imposes on every status. A service may be idle for any time, and then hold a
// span again. That span adds a revision when it arrives, and every loss interval covers it through getMaxExportWait.
func (b *Buffer) getExportWait() time.Duration {
	return b.getExportWaitSince(b.clock.Now.Add(-exportWaitLifetime))
}

// getExportWaitSince returns the longest export wait among the kinds of input after start.
func (b *Buffer) getExportWaitSince(start summary.Time) (wait time.Duration) {
	if b.trailer.input.lastPluginSpanAt > start {
		wait = PluginExportWait
	}
	if b.trailer.input.lastStockSpanAt > start {
		wait = max(wait, b.exportWait)
	}
	return wait
}

// getMaxExportWait returns the export wait of any OTLP input that the host has had, or may have for the first time.
func (b *Buffer) getMaxExportWait() time.Duration {
	if b.HasReceivedOTLP() {
		return b.getExportWaitSince(0)
	}
	return b.exportWait
}

// getInputDelay returns model.FeedAck.InputDelay, apart from the input that waits in the agent's sockets and queues.
func (b *Buffer) getInputDelay() time.Duration {
	return max(b.getExportWait(), b.getRetryDelay())
}

// RecordLoss records that input of unknown traces may have been lost during the last period of length since.
// otlpOnly says that producer queues lost nothing. The interval then starts earlier by the export wait, because it is
// in terms of the times at which spans ended.
func (b *Buffer) RecordLoss(since time.Duration, otlpOnly bool) {
	kind, since := summary.LossDropped, max(since, 0)
	if otlpOnly {
		kind, since = summary.LossDroppedOTLP, since+b.getMaxExportWait()
	}
	b.header.losses.Add(kind, b.clock.Now.Add(-since), b.clock.Now)
}

// RecordOverflow is RecordLoss for the records that a client has dropped.
func (b *Buffer) RecordOverflow(since time.Duration, isOTLP bool) {
	if since = max(since, 0); isOTLP {
		since += b.getMaxExportWait()
	}
	b.header.losses.Add(summary.LossOverflow, b.clock.Now.Add(-since), b.clock.Now)
}

// GetCoverage returns the times for which the host can account for every trace. The next call reuses Losses.
func (b *Buffer) GetCoverage() model.Coverage {
	b.recordRetries()
	b.losses = b.header.losses.AppendIntervals(b.losses[:0], b.clock.Now, b.mayReceiveOTLP())
	return model.Coverage{HistoryAge: b.overwritten.GetForgottenTime().GetAge(b.clock.Now), Losses: b.losses}
}
