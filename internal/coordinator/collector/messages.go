package collector

import (
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// This file decodes the events of the event loop.

const (
	// maxClockError is how far the shard time may be behind a host's lower bound of it.
	maxClockError = 10 * time.Millisecond
	// prefetchBytes covers the header of a typical report.
	prefetchBytes = 256
)

// prefetchReports loads the reports among events and their traces into the CPU cache.
func (l *eventLoop) prefetchReports(events []event) {
	for index := range events {
		body := events[index].message.Body
		prefetch.LoadSlice(body[:min(len(body), prefetchBytes)])
	}
	ids := make([]model.TraceID, 0, collect.PrefetchCount)
	for index := range events {
		if message := &events[index].message; message.Type == wire.TypeReport {
			ids = append(ids, wire.PeekTraceID(message.Body))
		}
	}
	l.engine.PrefetchTraces(ids)
}

func (l *eventLoop) handleEvent(event *event) {
	message := &event.message
	switch {
	case event.action != nil:
		event.action(l)
	case message.Type == wire.TypeGatewayAck:
		if err := wire.DecodeGatewayAck(message.Body, &l.gatewayAck); err != nil {
			l.options.Logger.Warn("gateway sent an invalid ack", "error", err)
		} else {
			l.tracker.HandleGatewayAck(l.now, message.Session.GatewayID, &l.gatewayAck)
		}
	default: // A message of an earlier session is discarded, because the next one repeats it.
		host := l.fleet.bySession[message.Session]
		if host == nil {
			return
		}
		if err := l.handleHostMessage(host, message); err != nil {
			l.fleet.setSession(l.now, host, nil)
			message.Session.Fail(fmt.Errorf("decode message of type %d: %w", message.Type, err))
		}
	}
}

func (l *eventLoop) handleHostMessage(host *fleetHost, message *hub.Message) (err error) {
	if message.Type == wire.TypeReport {
		if err = l.engine.HandleReport(l.now, host.view, host.incarnation, message.Body); err == nil {
			l.samplePin(host, wire.PeekTraceID(message.Body))
		}
	} else if err = wire.DecodeFeedAck(message.Body, &l.ack); err == nil {
		if l.ack.IsReplay { // An outage precedes the term. A later difference is the drift of the host's clock.
			l.correctClock(l.ack.ShardTime)
		}
		l.countRefusals(l.ack.Refusals)
		l.engine.HandleAck(l.now, host.view, &l.ack)
	}
	return err
}

// correctClock adds the time in which the shard had no leader, as far as a host has measured it.
func (l *eventLoop) correctClock(lowerBound time.Duration) {
	if lowerBound <= l.now { // l.now was read before this batch of events.
		return
	}
	missed := lowerBound - l.options.clock.getTime()
	if missed <= maxClockError {
		l.advanceClock()
		return
	}
	l.options.proposer.correctClock(missed, func() []byte {
		l.tracker.Phase -= missed
		l.advanceClock()
		l.engine.HandleClockJump(l.now, missed)
		return l.tracker.TakeRecord(l.now)
	})
}
