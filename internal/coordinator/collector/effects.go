package collector

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// This file implements traversal.Effects and feed.Sender.

// recoveryDuration is the time after a host has lagged in which its pin pressure refuses no other host's triggers.
const recoveryDuration = 30 * time.Second

func (l *eventLoop) SendPin(view *feed.Host, request *model.PinRequest) {
	host := l.fleet.byKey[view.Key]
	if host == nil {
		return
	}
	l.outbox.addHost(host)
	host.pins = wire.AppendPinRequest(host.pins, request)
	l.pinRequestCount++
	if pressure := host.agent.GetStatus().PinPressure; admission.IsChargeable(pressure) && l.now-view.GetLagTime() >= recoveryDuration {
		triggers := l.options.State.GetTriggers(request.TraceID)
		l.intake.updateAdmission(func(controller *admission.Controller, now time.Duration) {
			for _, trigger := range triggers {
				controller.ChargePressure(now, trigger.Name, pressure)
			}
		})
	}
}

func (l *eventLoop) SendRelease(view *feed.Host, release *model.Release) {
	if host := l.fleet.byKey[view.Key]; host != nil {
		l.outbox.addHost(host)
		host.releases = wire.AppendRelease(host.releases, release)
	}
}

// SendFeed sends the pins first, so that their hosts do not list them as matches.
func (l *eventLoop) SendFeed(batch *model.Feed) {
	l.outbox.sendAll()
	l.message = wire.AppendFeed(l.message[:0], batch)
	lane := wire.Batched // The periodic batches of all shards then share a frame.
	if l.tracker.IsBatchImmediate() {
		lane = wire.Paced
	}
	l.options.Hub.Broadcast(lane, l.message)
	l.options.Metrics.feedBytes.Add(float64(len(l.message) * len(l.fleet.byKey)))
	l.options.Metrics.feedKeys.Add(float64(batch.Keys.Len()))
}

func (l *eventLoop) SendReplay(key model.HostKey, batch *model.Feed) {
	host := l.fleet.byKey[key]
	if host == nil {
		return
	}
	l.message = wire.AppendFeed(l.message[:0], batch)
	host.agent.Send(wire.Paced, l.message)
	l.options.Metrics.feedBytes.Add(float64(len(l.message)))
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

func (l *eventLoop) Reopen(id model.TraceID, host string) { l.intake.reopen(id, host) }

func (l *eventLoop) CountGaps(id model.TraceID, gaps []manifest.Missing) {
	now := time.Now()
	for _, gap := range gaps {
		l.options.Metrics.Unresolved.CountGap(now, id, gap.Reason, gap.Destination)
	}
}
