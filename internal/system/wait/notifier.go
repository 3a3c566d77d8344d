package wait

import "sync"

// Notifier is a condition variable that works in a select statement. A waiter gets the channel, tests its condition
// and then receives. The zero value is ready for use.
type Notifier struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// GetChannel returns a channel that the next NotifyAll closes.
func (n *Notifier) GetChannel() <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel == nil {
		n.channel = make(chan struct{})
	}
	return n.channel
}

// NotifyAll wakes every waiter.
func (n *Notifier) NotifyAll() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel != nil {
		close(n.channel)
		n.channel = nil
	}
}
