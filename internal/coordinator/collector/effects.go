package collector

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/wire"
)

// This file implements traversal.Effects.

func (l *eventLoop) SendPin(key model.HostKey, request *model.PinRequest) {
	host := l.fleet.byKey[key]
	if host == nil {
		return
	}
	l.outbox.addHost(host)
	host.pins = wire.AppendPinRequest(host.pins, request)
	l.pinRequestCount++
	if pressure := host.agent.GetStatus().PinPressure; admission.IsChargeable(pressure) && host.view.Connected {
		triggers := l.options.State.GetTriggers(request.TraceID)
		l.intake.updateAdmission(func(controller *admission.Controller, now time.Duration) {
			for _, trigger := range triggers {
				controller.ChargePressure(now, trigger.Name, pressure)
			}
		})
	}
}

func (l *eventLoop) SendRelease(key model.HostKey, release *model.Release) {
	if host := l.fleet.byKey[key]; host != nil {
		l.outbox.addHost(host)
		host.releases = wire.AppendRelease(host.releases, release)
	}
}

func (l *eventLoop) SendBroadcast(message *model.Broadcast) {
	l.message = wire.AppendBroadcast(l.message[:0], message)
	l.options.Hub.Broadcast(l.message)
	l.chargeBroadcast(len(l.fleet.hosts))
	l.options.Metrics.broadcastFingerprints.Add(float64(len(message.Fingerprints) + len(message.LastPassFingerprints)))
}

func (l *eventLoop) SendBroadcastTo(keys []model.HostKey, message *model.Broadcast) {
	l.message = wire.AppendBroadcast(l.message[:0], message)
	for _, key := range keys {
		l.fleet.byKey[key].agent.Send(wire.Paced, l.message)
	}
	l.chargeBroadcast(len(keys))
}

// chargeBroadcast counts hostCount copies of l.message. A broadcast never waits for the budget, because accepted triggers
// are racing the buffers. An overdraft is charged to admission.
func (l *eventLoop) chargeBroadcast(hostCount int) {
	byteCount := float64(len(l.message) * hostCount)
	cost := time.Duration(byteCount / float64(l.options.BroadcastBytesPerSecond) * float64(time.Second))
	l.broadcastPaidAt = max(l.broadcastPaidAt, l.now) + cost
	l.options.Metrics.broadcastBytes.Add(byteCount)
}

func (l *eventLoop) LoadRevisions(id model.TraceID) {
	l.loadingCount++
	l.loader.queueLoads(id)
}

func (l *eventLoop) StoreRevision(revision *model.Revision, triggerIndex uint64) {
	l.options.Metrics.revisions[revision.Header.Status].Inc()
	l.segments.addRevision(l.ctx, revision, triggerIndex)
}

func (l *eventLoop) Reopen(id model.TraceID, key model.HostKey) {
	if host := l.fleet.byKey[key]; host != nil {
		l.intake.reopen(id, host.view.Name)
	}
}
