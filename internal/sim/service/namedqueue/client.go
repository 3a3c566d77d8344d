// Package namedqueue writes a named queue of docs/formats/queue.md, as the SDK plug-ins do.
//
// The Go library's queue holds the same facts, but costs an agent less: a plug-in's records are lines of text, each in a
// frame with a checksum. This client writes one frame for each record, as the Java plug-in does. It shares no code with the
// agent's end, and it submits no trigger.
//
// Invariants:
//   - A record goes to the subqueue only while the backlog is empty, so both keep their order.
//   - The agent knows of every started visit: from the subqueue, the lane, the word "backlog since" or the waiting FIFO.
package namedqueue

import (
	"context"
	"encoding/binary"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// The kinds of records.
const (
	kindSpan           = 1
	kindFirstFragment  = 3
	kindMiddleFragment = 4
	kindLastFragment   = 5
	kindLine           = 6
	kindDropped        = 9
)

const (
	recordHeaderBytes = 4
	maxPayloadBytes   = 16 << 10
	maxBacklogBytes   = 64 << 20
	maxWakeupBytes    = 1 << 20
	flushInterval     = time.Millisecond
)

// Client is one process's end of its queue. It is not safe for concurrent use, and no method but Close blocks.
type Client struct {
	socketPath, service string
	sourceTable         []byte
	scopeOffset         uint16
	logger              *slog.Logger

	// These are shared with the goroutine of the connection.
	newQueues     chan newQueue
	wakeup        wait.Signal
	connected     chan struct{}
	markConnected func()
	isWaiting     atomic.Bool // The client has records and has never had a queue.
	cancel        context.CancelFunc
	running       sync.WaitGroup

	file           *queueFile // Nil before the first connection.
	waitingFIFO    *os.File
	wakeupPosition uint32
	record         []byte
	backlog        []byte
	// backlogOffset counts the bytes that have left the backlog.
	backlogOffset int
	// hiddenStarts are the starts that are only in the backlog, oldest first.
	hiddenStarts []hiddenStart
	earlyLoss    time.Time // Of a record that was dropped before the first connection.
	droppedCount int64
}

type hiddenStart struct {
	endOffset int // As backlogOffset counts.
	time      time.Time
}

// NewClient connects in the background. resource has the fields of a ResourceSpans other than scope_spans.
func NewClient(socketPath, service string, resource []byte, logger *slog.Logger) *Client {
	c := &Client{
		socketPath: socketPath, service: service, logger: logger, sourceTable: codec.AppendBytes(nil, resource),
		newQueues: make(chan newQueue, 1), wakeup: wait.NewSignal(), connected: make(chan struct{}),
	}
	c.scopeOffset = uint16(len(c.sourceTable))
	c.sourceTable = codec.AppendBytes(c.sourceTable, "")
	c.markConnected = sync.OnceFunc(func() { close(c.connected) })
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(context.Background())
	c.running.Go(func() { c.maintainConnection(ctx) })
	return c
}

// WaitUntilConnected may be called concurrently with the other methods.
func (c *Client) WaitUntilConnected(ctx context.Context) error {
	wait.ForChannel(ctx, c.connected)
	return ctx.Err()
}

// WriteLine writes the line of counted visits that describes event.
func (c *Client) WriteLine(event *model.Event, line []byte) {
	c.record = appendRecord(c.record[:0], kindLine, line)
	if c.writeToSubqueue(c.record) {
		return
	}
	isStart := event.Kind == model.EventVisitStart
	if isStart && c.file != nil && c.file.lane.writeFrame(c.record) {
		return
	}
	if !c.addToBacklog(c.record) {
		c.reportDroppedLine(event)
	} else if isStart {
		c.hiddenStarts = append(c.hiddenStarts, hiddenStart{endOffset: c.backlogOffset + len(c.backlog), time: time.Now()})
		c.publishBacklogTime()
	}
}

// WriteSpan writes an encoded OTLP Span. The end of its visit reveals it if it is dropped.
func (c *Client) WriteSpan(traceID model.TraceID, span []byte) {
	payloadBytes := len(traceID) + 2 + len(span)
	c.record = binary.LittleEndian.AppendUint32(c.record[:0], kindSpan<<24|uint32(payloadBytes))
	c.record = append(binary.LittleEndian.AppendUint16(append(c.record, traceID[:]...), c.scopeOffset), span...)
	if payloadBytes > maxPayloadBytes {
		c.addToBacklog(encodeFragments(c.record[recordHeaderBytes:]))
		c.moveBacklog()
	} else if !c.writeToSubqueue(c.record) {
		c.addToBacklog(c.record)
	}
}

func appendRecord(destination []byte, kind uint32, payload []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(destination, kind<<24|uint32(len(payload))), payload...)
}

func encodeFragments(payload []byte) (records []byte) {
	var kind uint32 = kindFirstFragment
	for len(payload) > maxPayloadBytes {
		records = appendRecord(records, kind, payload[:maxPayloadBytes])
		kind, payload = kindMiddleFragment, payload[maxPayloadBytes:]
	}
	return appendRecord(records, kindLastFragment, payload)
}

func (c *Client) writeToSubqueue(record []byte) bool {
	if c.file == nil {
		c.adoptNewQueue()
	}
	if len(c.backlog) > 0 {
		c.moveBacklog()
	}
	return len(c.backlog) == 0 && c.publishRecord(record)
}

func (c *Client) publishRecord(record []byte) bool {
	if c.file == nil {
		return false
	}
	subqueue := &c.file.subqueue
	isWritten := subqueue.writeFrame(record)
	unannouncedBytes := int(subqueue.position - c.wakeupPosition)
	if unannouncedBytes >= min(len(subqueue.data)/4, maxWakeupBytes) || !isWritten && unannouncedBytes > 0 {
		c.wakeupPosition = subqueue.position
		c.wakeup.Notify()
	}
	return isWritten
}

// addToBacklog reports whether the backlog had space.
func (c *Client) addToBacklog(records []byte) bool {
	if c.file == nil && !c.isWaiting.Swap(true) {
		c.waitingFIFO, _ = os.OpenFile(c.socketPath+".waiting", os.O_RDWR, 0) // A client goes on without that file.
		_, _ = c.waitingFIFO.Write([]byte{1})
	}
	if len(c.backlog)+len(records) > maxBacklogBytes {
		c.droppedCount++
		return false
	}
	c.backlog = append(c.backlog, records...)
	return true
}

func (c *Client) reportDroppedLine(event *model.Event) {
	if c.file == nil {
		if c.earlyLoss.IsZero() {
			c.earlyLoss = time.Now()
		}
		return
	}
	payload := append([]byte(nil), event.TraceID[:]...)
	if event.Kind == model.EventVisitEnd {
		payload = binary.BigEndian.AppendUint64(payload, event.VisitID)
	}
	if !c.file.lane.writeFrame(appendRecord(nil, kindDropped, payload)) {
		c.file.reportLoss(time.Now())
	}
}

func (c *Client) moveBacklog() {
	for len(c.backlog) > 0 {
		recordBytes := recordHeaderBytes + int(binary.LittleEndian.Uint32(c.backlog)%(1<<24))
		if !c.publishRecord(c.backlog[:recordBytes]) {
			break
		}
		c.backlog = c.backlog[recordBytes:]
		c.backlogOffset += recordBytes
	}
	hiddenCount := len(c.hiddenStarts)
	for len(c.hiddenStarts) > 0 && c.hiddenStarts[0].endOffset <= c.backlogOffset {
		c.hiddenStarts = c.hiddenStarts[1:]
	}
	if len(c.hiddenStarts) < hiddenCount {
		c.publishBacklogTime()
	}
}

func (c *Client) publishBacklogTime() {
	var oldest time.Time
	if len(c.hiddenStarts) > 0 {
		oldest = c.hiddenStarts[0].time
	}
	if c.file != nil {
		c.file.writeTime(backlogSinceOffset, oldest)
	}
}

// adoptNewQueue switches to the queue that the connection has opened, if there is one.
func (c *Client) adoptNewQueue() {
	var next newQueue
	select {
	case next = <-c.newQueues:
	default:
		return
	}
	if c.file != nil {
		c.file.close()
	}
	c.file, c.wakeupPosition = next.file, 0
	for _, since := range []time.Time{next.lossSince, c.earlyLoss} {
		if !since.IsZero() {
			c.file.reportLoss(since)
		}
	}
	c.earlyLoss = time.Time{}
	c.publishBacklogTime()
	if c.isWaiting.Swap(false) {
		_, _ = c.waitingFIFO.Write([]byte{0})
		_ = c.waitingFIFO.Close()
	}
}

// Flush moves what it can from the backlog to the queue, and reports whether the backlog is empty. It must be called often.
func (c *Client) Flush() bool {
	c.adoptNewQueue()
	c.moveBacklog()
	return len(c.backlog) == 0
}

// GetDroppedCount returns the number of records that found the queue and the backlog full.
func (c *Client) GetDroppedCount() int64 { return c.droppedCount }

// Close waits for the backlog until ctx ends, and then releases what the kernel releases at an exit.
func (c *Client) Close(ctx context.Context) {
	for !c.Flush() {
		if !wait.Sleep(ctx, flushInterval) {
			break
		}
	}
	c.cancel()
	c.running.Wait()
	c.adoptNewQueue()
	if c.file != nil {
		c.file.close()
	} else {
		_ = c.waitingFIFO.Close()
	}
}
