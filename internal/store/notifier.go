package store

import "sync"

// notifier is a condition variable that works in a select statement. A waiter gets the channel, tests its condition
// and then receives. The zero value is ready for use.
type notifier struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// getChannel returns a channel that the next notifyAll closes.
func (n *notifier) getChannel() <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel == nil {
		n.channel = make(chan struct{})
	}
	return n.channel
}

func (n *notifier) notifyAll() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel != nil {
		close(n.channel)
		n.channel = nil
	}
}
