package wire

import "github.com/dalmora-pay/retrace/internal/system/bufferpool"

// Reports carry span data, and must stay in order with the acks that follow them. A trigger depends only on its session being open,
// and its pins race against the hosts' buffers. So it may overtake a backlog of reports.

// overtakingQueue holds the messages that are written between the frames of a backlog.
type overtakingQueue struct {
	frameQueue
	writingBytes int // Of the control frames of the write in progress.
	// Nothing overtakes while the control queue, or the write in progress, has a barrier.
	isBarrierQueued, isBarrierInWrite bool
}

func (q *overtakingQueue) startWrite(controlBytes int) {
	q.writingBytes = controlBytes
	q.isBarrierInWrite = q.isBarrierQueued
	q.isBarrierQueued = false
}

func (q *overtakingQueue) finishWrite() {
	q.writingBytes = 0
	q.isBarrierInWrite = false
}

// SendAhead is Send, but the messages may overtake all that were sent since the last AddBarrier.
func (c Channel) SendAhead(priority Priority, messages []byte) {
	conn := c.Conn
	conn.queueMutex.Lock()
	defer conn.queueMutex.Unlock()
	queue := &conn.control
	hasBacklog := conn.control.byteCount+conn.ahead.writingBytes > targetFrameBytes // Otherwise another frame is not worth its write.
	if hasBacklog && !conn.ahead.isBarrierQueued && !conn.ahead.isBarrierInWrite {
		queue = &conn.ahead.frameQueue
	}
	conn.sendLocked(queue, c.ID, priority, messages)
}

// AddBarrier keeps later messages of SendAhead behind those that have been sent so far.
func (c *Conn) AddBarrier() {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	c.ahead.isBarrierQueued = true
}

func (c *Conn) takeOvertakingFrames() []*bufferpool.Buffer {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	return c.ahead.takeFrames(nil, len(c.ahead.frames))
}

// HasOnlyTriggers reports whether all of messages are trigger requests.
func HasOnlyTriggers(messages []byte) bool {
	for messageType := range Messages(messages) {
		if messageType != TypeTriggerRequest {
			return false
		}
	}
	return true
}
