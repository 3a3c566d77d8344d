package shmqueue

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	maxPendingTriggers = 1 << 18
	// A trigger ends at most triggerTimeout + expiryInterval after its submission, which is under 10 s.
	triggerTimeout = 9500 * time.Millisecond
	expiryInterval = 200 * time.Millisecond
)

// The errors of a trigger.
var (
	ErrOverloaded     = errors.New("trigger refused and not recorded: overloaded")
	ErrLimited        = fmt.Errorf("%w: its name is above its rate in the setting trigger_limits", ErrOverloaded)
	ErrMuted          = errors.New("trigger refused and not recorded: the setting trigger_limits mutes its name")
	ErrStorageFull    = errors.New("trigger refused and not recorded: storage is full")
	ErrInvalidTrigger = errors.New("invalid trigger")
	ErrUnavailable    = errors.New("trigger outcome is unknown: the agent or the coordinator did not answer")
	ErrClosed         = errors.New("trigger not sent: the provider is shut down")
)

// TriggerCallback receives the result of a trigger: nil if it was accepted. It must not block.
type TriggerCallback func(id model.TraceID, token uint64, err error)

// TriggerResult describes a trigger that was accepted.
type TriggerResult struct {
	// Stored says that the spans which the agents held are durable. Otherwise only the trigger is durable so far.
	Stored bool
}

// TriggerResultCallback is a TriggerCallback that also receives the TriggerResult, which is zero with an error.
type TriggerResultCallback func(id model.TraceID, token uint64, result TriggerResult, err error)

// TriggerHandler is a TriggerCallback or a TriggerResultCallback. Neither conversion allocates.
type TriggerHandler interface {
	HandleResult(id model.TraceID, token uint64, result TriggerResult, err error)
}

// HandleResult calls callback.
func (callback TriggerCallback) HandleResult(id model.TraceID, token uint64, _ TriggerResult, err error) {
	callback(id, token, err)
}

// HandleResult calls callback.
func (callback TriggerResultCallback) HandleResult(id model.TraceID, token uint64, result TriggerResult, err error) {
	callback(id, token, result, err)
}

type pendingTrigger struct {
	id        model.TriggerID
	traceID   model.TraceID
	name      string
	token     uint64
	callback  TriggerHandler // Nil once the trigger has ended.
	deadline  time.Duration  // Relative to triggerTable.epoch.
	sendCount uint32
	outcome   model.Outcome
}

// getError maps the outcome to an error. A refusal of a repeated request says nothing about the earlier attempt.
func (t *pendingTrigger) getError() error {
	switch {
	case t.outcome.IsAccepted():
		return nil
	case t.outcome == model.OutcomeInvalid:
		return ErrInvalidTrigger
	case t.outcome == model.OutcomeOverloaded && t.sendCount == 1:
		return ErrOverloaded
	case t.outcome == model.OutcomeStorageFull && t.sendCount == 1:
		return ErrStorageFull
	case t.outcome == model.OutcomeLimited && t.sendCount == 1:
		return ErrLimited
	case t.outcome == model.OutcomeMuted && t.sendCount == 1:
		return ErrMuted
	default:
		return ErrUnavailable
	}
}

func runCallbacks(ended []pendingTrigger) {
	for index := range ended {
		trigger := &ended[index]
		trigger.callback.HandleResult(trigger.traceID, trigger.token, TriggerResult{Stored: trigger.outcome == model.OutcomeAccepted}, trigger.getError())
	}
	clear(ended)
}

func validateTrigger(id model.TraceID, name string) error {
	if id == (model.TraceID{}) {
		return fmt.Errorf("%w: trace ID must not be zero", ErrInvalidTrigger)
	}
	if err := model.ValidateTriggerName(name); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidTrigger, err)
	}
	return nil
}

// triggerTable holds the unanswered triggers in a circular buffer indexed by request ID, so it is also in deadline
// order. oldestID <= nextID and unsentID <= nextID.
type triggerTable struct {
	epoch time.Time

	mutex    sync.Mutex
	entries  []pendingTrigger // The length is zero or a power of two.
	oldestID uint64
	unsentID uint64
	nextID   uint64
	closed   bool
}

func (t *triggerTable) getEntryLocked(requestID uint64) *pendingTrigger {
	return &t.entries[requestID&uint64(len(t.entries)-1)]
}

func (t *triggerTable) add(trigger pendingTrigger) error {
	trigger.deadline = time.Since(t.epoch) + triggerTimeout
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch pendingCount := int(t.nextID - t.oldestID); {
	case t.closed:
		return ErrClosed
	case pendingCount == maxPendingTriggers:
		return ErrOverloaded
	case pendingCount == len(t.entries):
		grown := make([]pendingTrigger, max(16, 2*pendingCount))
		for id := t.oldestID; id < t.nextID; id++ {
			grown[id&uint64(len(grown)-1)] = *t.getEntryLocked(id)
		}
		t.entries = grown
	}
	*t.getEntryLocked(t.nextID) = trigger
	t.nextID++
	return nil
}

// appendUnsent encodes the triggers that the current connection has not carried.
func (t *triggerTable) appendUnsent(destination []byte, agentVersion uint8) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := max(t.unsentID, t.oldestID); id < t.nextID; id++ {
		if trigger := t.getEntryLocked(id); trigger.callback != nil {
			trigger.sendCount++
			destination = appendTrigger(destination, agentVersion, &model.TriggerRequest{RequestID: id, ID: trigger.id, TraceID: trigger.traceID, Name: trigger.name})
		}
	}
	t.unsentID = t.nextID
	return destination
}

func (t *triggerTable) markAllUnsent() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unsentID = t.oldestID
}

// takeAnswered removes the triggers that results answer and appends them to ended.
func (t *triggerTable) takeAnswered(ended []pendingTrigger, results []model.TriggerResult) []pendingTrigger {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, result := range results {
		if result.RequestID >= t.oldestID && result.RequestID < t.nextID {
			ended = t.takeLocked(ended, result)
		}
	}
	return ended
}

// takeExpired removes the triggers whose deadline is at most now.
func (t *triggerTable) takeExpired(now time.Duration) (ended []pendingTrigger) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.oldestID < t.nextID && t.getEntryLocked(t.oldestID).deadline <= now {
		ended = t.takeLocked(ended, model.TriggerResult{RequestID: t.oldestID, Outcome: model.OutcomeUnknown})
	}
	return ended
}

func (t *triggerTable) takeLocked(ended []pendingTrigger, result model.TriggerResult) []pendingTrigger {
	if trigger := t.getEntryLocked(result.RequestID); trigger.callback != nil {
		trigger.outcome = result.Outcome
		ended = append(ended, *trigger)
		*trigger = pendingTrigger{}
	}
	for t.oldestID < t.nextID && t.getEntryLocked(t.oldestID).callback == nil {
		t.oldestID++
	}
	return ended
}

func (t *triggerTable) isEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.oldestID == t.nextID
}

// close makes add fail.
func (t *triggerTable) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.closed = true
}
