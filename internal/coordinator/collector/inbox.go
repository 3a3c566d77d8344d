package collector

import (
	"sync"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// minInboxLimitBytes is the size up to which an inbox makes no producer wait.
	minInboxLimitBytes = 1 << 20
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

	messageBytes int           // The memory of the messages among events.
	taken        chan struct{} // Closed by the next takeEvents. Nil while no producer waits.
}

// addMessages queues all messages except trigger requests, and returns their count.
func (q *inbox) addMessages(messages []hub.Message) (count int) {
	q.mutex.Lock()
	for _, message := range messages {
		if message.Type != wire.TypeTriggerRequest {
			q.events = append(q.events, event{message: message})
			q.messageBytes += eventBytes + len(message.Body)
			count++
		}
	}
	q.mutex.Unlock()
	if count > 0 && q.clock.GetTick() == 0 { // A busy loop takes them at its next tick.
		q.wake.Notify()
	}
	return count
}

// waitForCapacity waits for the consumer, or until stopped is closed, if the inbox is long and the node is short of memory.
// Admission does not limit what hosts send about traces that are already accepted.
func (q *inbox) waitForCapacity(stopped <-chan struct{}, getMemoryLoad func() float64) {
	q.mutex.Lock()
	if q.messageBytes <= minInboxLimitBytes || getMemoryLoad() < 1 {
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

// takeEvents returns the queued events, and reuses the slice that it returned before.
func (q *inbox) takeEvents(previous []event) []event {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	events := q.events
	if q.events, q.messageBytes = previous[:0], 0; q.taken != nil {
		close(q.taken)
		q.taken = nil
	}
	return events
}
