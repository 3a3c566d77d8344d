package rules

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	maxPendingPerName = 4096
	// minPendingPerService triggers of a service may wait beyond maxPendingPerName, which another service may have used up.
	minPendingPerService = 64
	maxPendingTotal      = 16384
	minPendingTotal      = 256 // That many need no spare memory.
	minRetryDelay        = 500 * time.Millisecond
	maxRetryDelay        = 8 * time.Second
	relatedSuffix        = ".related"
)

// finalResults has the outcomes that end a trigger. A retry would defeat the setting trigger_limits, and fill the queue.
var finalResults = map[model.Outcome]string{
	model.OutcomeAccepted: resultAccepted, model.OutcomeAcceptedUnstored: resultAccepted, model.OutcomeMuted: resultMuted, model.OutcomeLimited: resultLimited,
}

type pendingTrigger struct {
	request  model.TriggerRequest
	ruleName string
	origin   model.TraceID // The trace that matched. The trigger is retried while the buffer has spans of it or of its own trace.
	delay    time.Duration
	retryAt  time.Time
	sendAt   time.Time // Zero unless the trigger is held, which lets its weight grow.
}

// Dispatcher submits the triggers of an Evaluator outside the ingest path. It is safe for concurrent use.
type Dispatcher struct {
	resultCounter
	isMuted       func(name string) bool
	wake          wait.Signal
	hasFreeMemory func() bool

	logMutex sync.Mutex  // Acquired before mutex, which is not held during a write.
	log      *triggerLog // Nil until OpenLog.

	mutex          sync.Mutex
	pending        map[uint64]*pendingTrigger // By RequestID. Each is in flight, in unsent or in refused.
	unsent         []model.TriggerRequest
	refused        []*pendingTrigger
	countByName    map[string]int
	countByService map[string]int
	lastRequestID  uint64
	unlogged       []logRecord // The changes of pending since the last flushLog.
}

// NewDispatcher returns a Dispatcher that queues triggers until Run. While hasFreeMemory returns false, neither
// its queue nor the statistics of its Evaluator grow past a minimum.
func NewDispatcher(registry prometheus.Registerer, hasFreeMemory func() bool, isMuted func(name string) bool) *Dispatcher {
	return &Dispatcher{
		resultCounter:  resultCounter{results: newResultMetric(registry)},
		isMuted:        isMuted,
		hasFreeMemory:  hasFreeMemory,
		wake:           wait.NewSignal(),
		pending:        map[uint64]*pendingTrigger{},
		countByName:    map[string]int{},
		countByService: map[string]int{},
	}
}

// Run submits triggers until ctx ends. submit must lead to one result for each request, through SendResults. A
// trigger that is not in finalResults is submitted again, with exponential backoff, while holdsSpans is true for its trace.
func (d *Dispatcher) Run(ctx context.Context, submit func([]model.TriggerRequest), holdsSpans func(model.TraceID) bool) {
	var retryTimer, holdTimer <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.wake:
		case <-holdTimer:
		case now := <-retryTimer:
			retryTimer = nil
			d.requeueRefused(now, holdsSpans)
		}
		d.mutex.Lock()
		requests, nextSendAt := d.takeUnsentLocked(time.Now())
		hasRefused := len(d.refused) > 0
		d.mutex.Unlock()
		holdTimer = nil
		if !nextSendAt.IsZero() {
			holdTimer = time.After(time.Until(nextSendAt))
		}
		if len(requests) > 0 {
			submit(requests)
		}
		if needsRetry := d.flushLog() || hasRefused; needsRetry && retryTimer == nil {
			retryTimer = time.After(minRetryDelay)
		}
	}
}

// GetPendingCount returns the count of triggers that are neither accepted nor expired.
func (d *Dispatcher) GetPendingCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.pending)
}

// SendResults receives the outcomes of submitted triggers. It does not block: Run writes them to the log.
func (d *Dispatcher) SendResults(results []model.TriggerResult) {
	defer d.wake.Notify()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, result := range results {
		trigger := d.pending[result.RequestID]
		if final, isFinal := finalResults[result.Outcome]; isFinal {
			d.finishTriggerLocked(trigger, final)
			continue
		}
		trigger.delay = min(max(2*trigger.delay, minRetryDelay), maxRetryDelay)
		trigger.retryAt = time.Now().Add(trigger.delay/2 + rand.N(trigger.delay/2))
		d.refused = append(d.refused, trigger)
	}
}

func (d *Dispatcher) requeueRefused(now time.Time, holdsSpans func(model.TraceID) bool) {
	var due []*pendingTrigger
	d.mutex.Lock()
	d.refused = slices.DeleteFunc(d.refused, func(trigger *pendingTrigger) bool {
		if trigger.retryAt.After(now) {
			return false
		}
		due = append(due, trigger)
		return true
	})
	d.mutex.Unlock()
	for _, trigger := range due {
		isBuffered := holdsSpans(trigger.origin) || holdsSpans(trigger.request.TraceID) // Takes the buffer's lock, under which addTrigger is called.
		d.mutex.Lock()
		if isBuffered {
			d.unsent = append(d.unsent, trigger.request)
		} else {
			d.finishTriggerLocked(trigger, resultExpired)
		}
		d.mutex.Unlock()
	}
}

func (d *Dispatcher) addTrigger(ruleName string, request model.TriggerRequest, origin model.TraceID) {
	defer d.flushLog()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addTriggerLocked(ruleName, request, origin)
}

// addTriggerLocked returns nil if the queue is full.
func (d *Dispatcher) addTriggerLocked(ruleName string, request model.TriggerRequest, origin model.TraceID) *pendingTrigger {
	request.ID = model.NewTriggerID() // Each retry repeats it.
	isNameFull := d.countByName[request.Name] >= maxPendingPerName && d.countByService[request.Service] >= minPendingPerService
	if len(d.pending) == maxPendingTotal || isNameFull || len(d.pending) >= minPendingTotal && !d.hasFreeMemory() {
		d.countResult(ruleName, resultQueueFull)
		return nil
	}
	trigger := d.enqueueLocked(ruleName, request, origin)
	d.unlogged = append(d.unlogged, trigger.createRecord())
	return trigger
}

func (d *Dispatcher) enqueueLocked(ruleName string, request model.TriggerRequest, origin model.TraceID) *pendingTrigger {
	d.lastRequestID++
	request.RequestID = d.lastRequestID
	trigger := &pendingTrigger{request: request, ruleName: ruleName, origin: origin}
	d.pending[trigger.request.RequestID] = trigger
	d.countByName[request.Name]++
	d.countByService[request.Service]++
	d.unsent = append(d.unsent, trigger.request)
	d.wake.Notify()
	return trigger
}

func (d *Dispatcher) addRelated(ruleName string, origin model.TriggerRequest, ids []model.TraceID) {
	request := origin
	if len(origin.Name)+len(relatedSuffix) <= model.MaxTriggerNameBytes {
		request.Name += relatedSuffix
	}
	for _, request.TraceID = range ids {
		d.addTrigger(ruleName, request, origin.TraceID)
	}
}

func decrementCount(counts map[string]int, key string) {
	counts[key]--
	if counts[key] == 0 {
		delete(counts, key)
	}
}

func (d *Dispatcher) finishTriggerLocked(trigger *pendingTrigger, result string) {
	delete(d.pending, trigger.request.RequestID)
	decrementCount(d.countByName, trigger.request.Name)
	decrementCount(d.countByService, trigger.request.Service)
	d.countResult(trigger.ruleName, result)
	d.unlogged = append(d.unlogged, logRecord{RequestID: trigger.request.RequestID})
}
