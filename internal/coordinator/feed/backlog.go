package feed

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// This file measures how far the hosts lag, weighted by their pins. See journal/admission.md.

const (
	// A host that has answered nothing for silenceTimeout is silent. After that, and on a new connection, its lag is not
	// load. It counts again once the lag is below recoveredLag, or after MaxLag.
	silenceTimeout = 2 * time.Second
	recoveredLag   = 200 * time.Millisecond
	// answerAllowance is the delay of an ack that is not lag. It delays pins but loses no input, and in a large fleet
	// some gateway, whose agents have a pin in most traces, often has it.
	answerAllowance = 400 * time.Millisecond
	// minLaggingShare is the sum of model.HostLoad.PinShare from which lagging hosts are a backlog.
	minLaggingShare = 0.5
)

// receiverLoad is the state of an agent at its last ack.
type receiverLoad struct {
	answeredAt, lag, recoveringUntil time.Duration
	pinShare                         float32
	hasAnswered                      bool
}

func (r *Receiver) isSilent(now time.Duration) bool {
	oldest := r.acknowledged.next
	return !r.load.hasAnswered || oldest != nil && now-max(oldest.sentAt, r.load.answeredAt) >= silenceTimeout
}

// recordLoad follows the update of r.acknowledged.
func (r *Receiver) recordLoad(now time.Duration, wasSilent bool, reported model.HostLoad) {
	load := &r.load
	load.answeredAt, load.hasAnswered, load.lag = now, true, max(now-r.acknowledged.sentAt-answerAllowance, reported.InputLag)
	// A host that lags matches too few keys, because it has not read their spans or has lost them.
	load.pinShare = max(load.pinShare, reported.PinShare)
	if load.lag < recoveredLag {
		load.pinShare, load.recoveringUntil = reported.PinShare, 0
	} else if wasSilent {
		load.recoveringUntil = now + MaxLag
	}
}

func (m *Merger) measureLags(now time.Duration, lags *model.LagHistogram) {
	clear(lags[:])
	for _, r := range m.receivers {
		if stepCount := int(r.load.lag / model.LagStep); stepCount > 0 && now >= r.load.recoveringUntil && !r.isSilent(now) {
			lags[min(stepCount, len(lags))-1] += r.load.pinShare
		}
	}
	for index := len(lags) - 1; index > 0; index-- {
		lags[index-1] += lags[index]
	}
}

// GetHostLag returns the highest lag that hosts with at least minLaggingShare pins per trace have reached, in their
// answers to the feed or in reading their input. Silent hosts and gateways do not count.
func (t *Tracker) GetHostLag() (lag time.Duration) {
	for index := range len(model.LagHistogram{}) {
		var share float32
		for _, g := range t.gateways {
			if g.lag < silenceTimeout {
				share += g.lags[index]
			}
		}
		if share < minLaggingShare {
			break
		}
		lag += model.LagStep
	}
	return lag
}

// GetSettleTimeout returns the time in which a gateway that keeps up settles a section, however slow its hosts are.
func (t *Tracker) GetSettleTimeout() time.Duration { return ackTimeout + 2*t.GetInterval() }
