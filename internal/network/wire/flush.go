package wire

// Enqueue copies messages into the queue, in order with those of Send, and schedules no write. Flush, WakeWriter or Send must follow.
// A sender can thus fix the order of its messages under its own lock, and write them after it has released the lock.
func (c *Conn) Enqueue(messages []byte) {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	c.enqueueLocked(&c.control, DirectChannel, Immediate, messages)
}

// WakeWriter makes the writer send the queue at once. It never blocks.
func (c *Conn) WakeWriter() { c.wake.Notify() }

// maxFlushBytes is the size from which a write is likely to wait for the network.
const maxFlushBytes = 32 << 10

// Flush writes a short queue on the calling goroutine. It wakes the writer for a long one, or if a write is in progress.
// It may block until the connection is closed.
func (c *Conn) Flush() {
	if c.GetQueuedBytes() > maxFlushBytes || !c.writeLock.TryAcquire(1) {
		c.WakeWriter()
		return
	}
	defer c.writeLock.Release(1)
	c.writeFramesLocked()
}
