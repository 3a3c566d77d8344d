package collector

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

// This file implements collect.Effects and feed.Sender.

func (l *eventLoop) SendPin(view *feed.Host, request *model.PinRequest) {
	if host := l.fleet.getHost(view); host != nil {
		l.outbox.addHost(host)
		host.pins = wire.AppendPinRequest(host.pins, request)
		l.pinRequestCount++
	}
}

func (l *eventLoop) SendRelease(view *feed.Host, release *model.Release) {
	if host := l.fleet.getHost(view); host != nil {
		l.outbox.addHost(host)
		host.releases = wire.AppendRelease(host.releases, release)
	}
}

// SendFeed sends the pin requests first, so that their hosts do not report twice.
func (l *eventLoop) SendFeed(section *model.Feed) {
	l.outbox.sendAll()
	l.options.Hub.SendFeed(section)
	l.options.Metrics.feedKeys.Add(float64(section.Keys.Len() + section.DeferredKeys.Len()))
}

func (l *eventLoop) SendReplay(view *feed.Host, section *model.Feed) {
	l.fleet.getHost(view).session.SendReplay(section)
	l.options.Metrics.replays.Inc()
}

func (l *eventLoop) HasBacklog(view *feed.Host) bool {
	return l.fleet.getHost(view).session.HasBacklog()
}

func (l *eventLoop) LoadRevisions(load collect.Load) {
	if load.WithData {
		l.dataLoader.queueLoads(load)
	} else {
		l.manifestLoader.queueLoads(load)
	}
}

func (l *eventLoop) StoreRevision(revision *model.Revision) {
	l.options.Metrics.countRevision(&revision.Header)
	l.segments.addRevision(l.ctx, revision)
}

func (l *eventLoop) RenewKey(id model.TraceID) { l.intake.submitNameless(id, shard.NotDeferred) }

func (l *eventLoop) GrantTrace(id model.TraceID) { l.intake.submitNameless(id, shard.Granted) }

func (l *eventLoop) GetPending(id model.TraceID) shard.PendingTrace {
	return l.options.State.GetPending(id)
}

func (l *eventLoop) GetTraceState(id model.TraceID) status.State {
	return l.options.State.GetTraceState(id)
}

func (l *eventLoop) CountFinished(id model.TraceID, judged *manifest.Manifest, gap model.Gap) {
	l.options.Metrics.countFinished(judged.Status, gap)
	for _, entry := range judged.Gaps {
		l.options.Metrics.Unresolved.CountGap(time.Now(), id, entry.Reason, entry.Destination)
	}
}
