package rules

import (
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// A match above max_per_second adds 1 to the weight of a trigger of its rule and service, so the weights sum to the matches. A burst may end
// with such matches, so the triggers that take the last tokens are held until the next token is due, and share them.
const (
	maxHeldTokenCount = 100
	minHoldDuration   = 250 * time.Millisecond // It covers the evaluation of one large export.
	maxHoldDuration   = 2 * time.Second        // The trace is not pinned meanwhile.
)

// skippedMatches distributes the matches of one service that one rule has not triggered. Dispatcher.mutex guards it.
type skippedMatches struct {
	held         []*pendingTrigger // In order of sendAt. The first ones may have been sent.
	nextIndex    int               // Of held.
	carriedCount uint32            // The matches that found no held trigger. They go to the next one.
}

// getHoldDuration returns the delay of the trigger that has just taken a token.
func (l *ruleLimiter) getHoldDuration(now time.Time, share *serviceShare) time.Duration {
	heldTokenCount := min(max(int(l.getShareBurst())/5, 1), maxHeldTokenCount)
	if l.countTokens(now, share) >= float64(heldTokenCount) {
		return 0
	}
	tokenInterval := time.Duration(float64(len(l.shares)) * float64(time.Second) / float64(l.total.Limit()))
	return min(max(tokenInterval, minHoldDuration), maxHoldDuration)
}

func addWeights(a, b uint32) uint32 { return uint32(min(uint64(a)+uint64(b), math.MaxUint32)) }

func (skipped *skippedMatches) removeSent() {
	heldIndex := slices.IndexFunc(skipped.held, func(trigger *pendingTrigger) bool { return !trigger.sendAt.IsZero() })
	if heldIndex < 0 {
		skipped.held = nil
	} else {
		skipped.held = skipped.held[heldIndex:]
	}
}

func (d *Dispatcher) carriesWeight(skipped *skippedMatches) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return skipped.carriedCount > 0
}

// addSkippedMatch records a match that exceeds max_per_second.
func (d *Dispatcher) addSkippedMatch(skipped *skippedMatches) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	skipped.removeSent()
	if len(skipped.held) == 0 {
		skipped.carriedCount = addWeights(skipped.carriedCount, 1)
		return
	}
	skipped.nextIndex = (skipped.nextIndex + 1) % len(skipped.held)
	request := &skipped.held[skipped.nextIndex].request
	request.Weight = addWeights(request.Weight, 1)
}

// addMatch queues the trigger of a matching trace, and submits it after holdDuration.
func (d *Dispatcher) addMatch(ruleName string, request model.TriggerRequest, skipped *skippedMatches, holdDuration time.Duration) {
	defer d.flushLog()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	request.Weight = addWeights(skipped.carriedCount, 1)
	trigger := d.addTriggerLocked(ruleName, request, request.TraceID)
	if trigger == nil {
		skipped.carriedCount = request.Weight
		return
	}
	skipped.carriedCount = 0
	if holdDuration > 0 {
		trigger.sendAt = time.Now().Add(holdDuration)
		skipped.removeSent()
		skipped.held = append(skipped.held, trigger)
	}
}

// takeUnsentLocked removes the requests that are not held. nextSendAt is zero if none remains.
func (d *Dispatcher) takeUnsentLocked(now time.Time) (requests []model.TriggerRequest, nextSendAt time.Time) {
	var held []model.TriggerRequest
	for _, request := range d.unsent {
		trigger := d.pending[request.RequestID]
		if trigger == nil { // It has a result already.
			continue
		}
		if trigger.sendAt.After(now) {
			held = append(held, request)
			if nextSendAt.IsZero() || trigger.sendAt.Before(nextSendAt) {
				nextSendAt = trigger.sendAt
			}
			continue
		}
		trigger.sendAt = time.Time{}
		if trigger.request.Weight != request.Weight {
			d.unlogged = append(d.unlogged, trigger.createRecord())
		}
		requests = append(requests, trigger.request)
	}
	d.unsent = held
	return requests, nextSendAt
}
