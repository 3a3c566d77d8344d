package collector

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// This file implements traversal.Effects and feed.Sender.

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
	l.options.Metrics.feedBytes.Add(float64(len(section.Keys) * len(l.fleet.byKey)))
	l.options.Metrics.feedKeys.Add(float64(section.Keys.Len()))
}

func (l *eventLoop) SendReplay(view *feed.Host, section *model.Feed) {
	l.fleet.getHost(view).session.Send(wire.Paced, wire.AppendFeed(nil, section))
	l.options.Metrics.feedBytes.Add(float64(len(section.Keys)))
	l.options.Metrics.replays.Inc()
}

func (l *eventLoop) LoadRevisions(load traversal.Load) {
	if load.WithData {
		l.dataLoader.queueLoads(load)
	} else {
		l.manifestLoader.queueLoads(load)
	}
}

func (l *eventLoop) StoreRevision(revision *model.Revision, triggerIndex uint64) {
	if l.options.Metrics.revisions[revision.Header.Status].Inc(); revision.Header.ConfirmedLoss {
		l.options.Metrics.confirmedLoss.Inc()
	}
	l.segments.addRevision(l.ctx, revision, triggerIndex)
}

func (l *eventLoop) DiscardTrace(id model.TraceID, triggerIndex uint64) {
	l.options.proposer.queueCommand(&shard.Command{Completions: []shard.Completion{{TraceID: id, TriggerIndex: triggerIndex}}}, func(uint64) {
		l.inbox.addAction(func(loop *eventLoop) { loop.engine.HandleCommitted(loop.now, id) })
	})
}

func (l *eventLoop) Reopen(id model.TraceID, host string) {
	if host != "" {
		l.options.Metrics.reopened.Inc()
	}
	l.intake.reopen(id, host)
}

func (l *eventLoop) CountGaps(id model.TraceID, gaps []manifest.Missing) {
	now := time.Now()
	for _, gap := range gaps {
		l.options.Metrics.Unresolved.CountGap(now, id, gap.Reason, gap.Destination)
	}
}
