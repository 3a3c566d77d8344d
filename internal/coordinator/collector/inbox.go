package collector

import (
	"slices"
	"sync"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// minInboxLimitBytes is the size up to which an inbox takes all span data.
	minInboxLimitBytes = 1 << 20
	maxControlBytes    = 1 << 20
	eventBytes         = 48
)

// event is a message from an agent, or an action to run on the event loop.
type event struct {
	message hub.Message
	action  func(*eventLoop)
}

// inbox is the ordered queue of the event loop. The consumer takes all events at once.
type inbox struct {
	clock  *pacing.Clock
	wake   wait.Signal
	mutex  sync.Mutex
	events []event
	// applied has the actions of applied commands, in log order. They overtake events, so that no key waits behind reports.
	applied []func(*eventLoop)

	messageBytes int           // The memory of the messages among events.
	controlBytes int           // The part of it that removeInlineData has returned without span data.
	taken        chan struct{} // Closed by the next takeEvents. Nil while no producer waits.
}

// addMessages queues all messages except trigger requests, and returns their count. Admission does not limit what hosts send
// about traces that are already accepted. So a long inbox takes no unrequested span data while the node is short of memory.
func (q *inbox) addMessages(messages []hub.Message, getMemoryLoad func() float64) (count int) {
	q.mutex.Lock()
	isFull := q.messageBytes > minInboxLimitBytes && getMemoryLoad() >= 1
	for _, message := range messages {
		if message.Type != wire.TypeTriggerRequest {
			if isFull {
				message.Body = q.removeInlineData(message.Message)
			}
			q.events = append(q.events, event{message: message})
			q.messageBytes += eventBytes + len(message.Body)
			count++
		}
	}
	q.mutex.Unlock()
	if count > 0 && (isFull || q.clock.GetTick() == 0) { // A busy loop takes them at its next tick.
		q.wake.Notify()
	}
	return count
}

// removeInlineData returns a body that does not keep its frame in memory, and that of a report has no data. The engine fetches
// it within its budget. Data above the inline credit is kept, because a fetch has reserved its memory.
func (q *inbox) removeInlineData(message wire.Message) (body []byte) {
	var report model.Report
	if message.Type != wire.TypeReport || wire.DecodeReport(message.Body, &report) != nil || len(report.Data) == 0 {
		body = slices.Clone(message.Body)
	} else if len(report.Data) > collect.InlineCreditBytes {
		return message.Body
	} else {
		// An answer that ends before the requested offset would count as a repeated one, and not end the fetch.
		report.DataOffset, report.Data = report.DataOffset+uint64(len(report.Data)), nil
		for _, encoded := range wire.Messages(wire.AppendReport(nil, &report)) {
			body = encoded
		}
	}
	q.controlBytes += eventBytes + len(body)
	return body
}

// waitForCapacity waits for the consumer, or until stopped is closed, if messages without span data exceed maxControlBytes.
// Those cannot be discarded.
func (q *inbox) waitForCapacity(stopped <-chan struct{}) {
	q.mutex.Lock()
	if q.controlBytes <= maxControlBytes {
		q.mutex.Unlock()
		return
	}
	if q.taken == nil {
		q.taken = make(chan struct{})
	}
	taken := q.taken
	q.mutex.Unlock()
	q.wake.Notify()
	select {
	case <-taken:
	case <-stopped:
	}
}

func (q *inbox) addAction(action func(*eventLoop)) {
	q.mutex.Lock()
	q.events = append(q.events, event{action: action})
	q.mutex.Unlock()
	q.wake.Notify()
}

func (q *inbox) addApplied(action func(*eventLoop)) {
	q.mutex.Lock()
	q.applied = append(q.applied, action)
	q.mutex.Unlock()
	q.wake.Notify()
}

func (q *inbox) takeApplied() []func(*eventLoop) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	actions := q.applied
	q.applied = nil
	return actions
}

// takeEvents returns the queued events, and reuses the slice that it returned before.
func (q *inbox) takeEvents(previous []event) []event {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	events := q.events
	if q.events, q.messageBytes, q.controlBytes = previous[:0], 0, 0; q.taken != nil {
		close(q.taken)
		q.taken = nil
	}
	return events
}
