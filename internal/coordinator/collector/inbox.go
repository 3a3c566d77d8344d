package collector

import (
	"sync"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// event is a message from an agent, or an action to run on the event loop.
type event struct {
	message hub.Message
	action  func(*eventLoop)
}

// inbox is the ordered queue of the event loop. Producers never block, and the consumer takes all events at once.
type inbox struct {
	clock  *pacing.Clock
	wake   wait.Signal
	mutex  sync.Mutex
	events []event
}

// addMessages queues all messages except trigger requests, and returns their count.
func (q *inbox) addMessages(messages []hub.Message) (count int) {
	q.mutex.Lock()
	for _, message := range messages {
		if message.Type != wire.TypeTriggerRequest {
			q.events = append(q.events, event{message: message})
			count++
		}
	}
	q.mutex.Unlock()
	if count > 0 && q.clock.GetTick() == 0 { // A busy loop takes them at its next tick.
		q.wake.Notify()
	}
	return count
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
	q.events = previous[:0]
	return events
}
