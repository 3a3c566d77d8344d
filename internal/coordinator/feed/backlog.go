package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// This file measures how far the hosts lag, weighted by their pins. See journal/admission.md.

const (
	// A host that has answered nothing for silenceTimeout is silent. After that, and on a new connection, its lag is not
	// load. It counts again once the lag is below recoveredLag, or after MaxLag.
	silenceTimeout = 2 * time.Second
	recoveredLag   = 200 * time.Millisecond
	// Up to maxLatency of an ack's delay is not lag, if refusals cannot shorten it. That part is the host's lowest recent delay,
	// or the median delay at its gateway, which shows a busy gateway or link. The former rises by the elapsed time over latencyRiseDivisor.
	maxLatency         = 400 * time.Millisecond
	latencyRiseDivisor = 20
	// minLaggingShare is the sum of model.HostLoad.PinShare from which lagging hosts are a backlog.
	minLaggingShare = 0.5
)

// receiverLoad is the state of an agent at its last ack.
type receiverLoad struct {
	answeredAt, recoveringUntil           time.Duration
	answerDelay, minAnswerDelay, inputLag time.Duration
	pinShare                              float32
	hasAnswered                           bool
}

func (l *receiverLoad) getLag(medianAnswerDelay time.Duration) time.Duration {
	return max(l.answerDelay-min(max(l.minAnswerDelay, medianAnswerDelay), maxLatency), l.inputLag)
}

func (r *Receiver) isSilent(now time.Duration) bool {
	oldest := r.acknowledged.next
	return !r.load.hasAnswered || oldest != nil && now-max(oldest.sentAt, r.load.answeredAt) >= silenceTimeout
}

// recordLoad follows the update of r.acknowledged.
func (r *Receiver) recordLoad(now time.Duration, wasSilent bool, reported model.HostLoad) {
	load := &r.load
	load.answerDelay, load.inputLag = now-r.acknowledged.sentAt, reported.InputLag
	load.minAnswerDelay = min(load.minAnswerDelay+(now-load.answeredAt)/latencyRiseDivisor, load.answerDelay)
	load.answeredAt, load.hasAnswered = now, true
	// A host that lags matches too few keys, because it has not read their spans or has lost them.
	load.pinShare = max(load.pinShare, reported.PinShare)
	if load.getLag(0) < recoveredLag {
		load.pinShare, load.recoveringUntil = reported.PinShare, 0
	} else if wasSilent {
		load.recoveringUntil = now + MaxLag
	}
}

func (m *Merger) getMedianAnswerDelay() time.Duration {
	delays := make([]time.Duration, 1, 256) // The zero selects the lower median, and stands for a gateway with no agent.
	for _, r := range m.receivers {
		delays = append(delays, r.load.answerDelay)
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

func (m *Merger) measureLags(now time.Duration, lags *model.LagHistogram) {
	clear(lags[:])
	medianAnswerDelay := m.getMedianAnswerDelay()
	for _, r := range m.receivers {
		if stepCount := int(r.load.getLag(medianAnswerDelay) / model.LagStep); stepCount > 0 && now >= r.load.recoveringUntil && !r.isSilent(now) {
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
