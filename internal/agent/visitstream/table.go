// Package visitstream reads the TCP connections on which plug-ins with no queue write the start of each visit before its
// handler runs. docs/formats/counted-visits.md defines them.
//
// A watermark needs a running process. A stream needs only its kernel, which delivers what the process has written, answers
// keepalive probes while the process is frozen, and sends FIN when it is gone.
//
// Invariants:
//   - A stream covers its process only after a watermark has delivered the visits that started before the stream.
//   - It covers no time after the last segment of the peer, or after the start of the last read that emptied it.
//   - Only FIN means that the process is gone. After any other end, its watermarks alone count.
//   - The agent writes nothing to a stream, because the exit of a process with unread input sends RST.
package visitstream

import (
	"bytes"
	"errors"
	"maps"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

const (
	// MaxStreamCount equals the limit on the processes whose watermarks are tracked.
	MaxStreamCount = 4096

	// readInterval is a third of buffer.PluginExportWait. The rest covers a delayed ACK.
	readInterval = 100 * time.Millisecond
	// exitedLifetime exceeds the time for which the last request of a process can wait in the agent.
	exitedLifetime = 30 * time.Second
	// maxProbeCount unanswered keepalive probes take as long as the timeout of a watermark.
	maxProbeCount = 4
	chunkBytes    = 16 << 10
	// maxChunkCount bounds the time for which one stream holds the buffer's lock.
	maxChunkCount = 32
	maxLineBytes  = 1024
)

var errMalformedLine = errors.New("malformed line")

// Sink is the agent's buffer.
type Sink interface {
	IsFull() bool
	AddEvent(event *model.Event)
}

// peerState is what the kernel knows of the other end of a stream.
type peerState struct {
	silence    time.Duration // Since its last segment.
	probeCount int           // Of the unanswered keepalive probes.
}

type streamState uint8

const (
	stateOpen        streamState = iota
	stateUnreachable             // The peer answers no probe, and may still serve.
	stateExiting                 // FIN has arrived and the descriptor is closed. The last request of the process may follow.
	stateExited                  // Its open visits are aborted.
)

type stream struct {
	descriptor  int
	state       streamState
	partialLine []byte
	startTime   time.Duration // Of the first line, on the process's clock. Zero before that line.
	watermark   time.Duration // The greatest since the stream was added.
	readAt      time.Time     // The last read that emptied the socket, or that found FIN.
	heardAt     time.Time     // The sink has each start that was written before then.
}

func (s *stream) coversProcess() bool { return s.startTime != 0 && s.watermark > s.startTime }

// Table holds the stream of each process. It is not safe for concurrent use.
type Table struct {
	getKey    func() *breadcrumb.Key
	streams   map[uint64]*stream // By process ID.
	visits    visitSet
	checkedAt time.Time
	// hasUnreachable is the result of the last pass of ReadStreams.
	hasUnreachable bool
	chunk          []byte
	record         counted.Record
}

// NewTable returns an empty Table. getKey returns the key that verifies breadcrumbs.
func NewTable(getKey func() *breadcrumb.Key) *Table {
	return &Table{getKey: getKey, streams: map[uint64]*stream{}, visits: newVisitSet()}
}

// AddStream takes the descriptor of a non-blocking socket after ConfigureSocket, unless it returns false.
// It ends an earlier stream of the process.
func (t *Table) AddStream(processID uint64, descriptor int) (isAdded bool) {
	t.removeStream(processID)
	if len(t.streams) >= MaxStreamCount {
		return false
	}
	if t.chunk == nil {
		t.chunk = make([]byte, maxLineBytes+chunkBytes)
	}
	t.streams[processID] = &stream{descriptor: descriptor}
	return true
}

// GetStreamCount includes the streams that have ended within exitedLifetime.
func (t *Table) GetStreamCount() int { return len(t.streams) }

// CountCoveredProcesses returns the number of running processes whose kill would concern only their own traces.
func (t *Table) CountCoveredProcesses() (count int) {
	for _, s := range t.streams {
		if s.state == stateOpen && s.coversProcess() {
			count++
		}
	}
	return count
}

// RecordEnds takes the events of an OTLP request.
func (t *Table) RecordEnds(events []model.Event) {
	if len(t.streams) == 0 {
		return
	}
	for index := range events {
		if events[index].Kind == model.EventVisitEnd {
			t.visits.addEnd(&events[index])
		}
	}
}

// RecordWatermark follows an OTLP request. It reads the stream of that process, so that a busy one is read more often.
func (t *Table) RecordWatermark(now time.Time, watermark counted.Watermark, sink Sink) {
	if s := t.streams[watermark.ProcessID]; s != nil {
		s.watermark = max(s.watermark, watermark.Time)
		if s.state == stateOpen {
			t.readStream(now, watermark.ProcessID, s, sink)
		}
	}
}

// ReadStreams reads each stream that is due, and aborts the open visits of the processes that are gone. It reports whether a
// process may be serving although it cannot reach the agent.
func (t *Table) ReadStreams(now time.Time, sink Sink) (hasUnreachable bool) {
	if now.Sub(t.checkedAt) < readInterval {
		return t.hasUnreachable
	}
	t.checkedAt, t.hasUnreachable = now, false
	for processID, s := range t.streams {
		switch {
		case s.state < stateExiting:
			t.readStream(now, processID, s, sink)
			t.hasUnreachable = t.hasUnreachable || s.state == stateUnreachable
		case s.state == stateExiting && now.Sub(s.readAt) >= readInterval:
			if t.visits.abortVisits(s, sink) {
				s.state = stateExited
			}
		case s.state == stateExited && (!s.coversProcess() || now.Sub(s.readAt) > exitedLifetime):
			t.removeStream(processID)
		}
	}
	return t.hasUnreachable
}

// GetCoverage returns a time before which the buffer has the start of each visit of a process, or zero. With hasExited, the
// stream ended at that time.
func (t *Table) GetCoverage(processID uint64) (until time.Time, hasExited bool) {
	s := t.streams[processID]
	if s == nil || !s.coversProcess() {
		return time.Time{}, false
	}
	if s.state >= stateExiting {
		return s.readAt, true
	}
	return s.heardAt, false
}

// Close ends all streams. Their processes connect to the next agent.
func (t *Table) Close() {
	for processID := range t.streams {
		t.removeStream(processID)
	}
}

func (t *Table) removeStream(processID uint64) {
	s := t.streams[processID]
	if s == nil {
		return
	}
	if s.state < stateExiting {
		_ = unix.Close(s.descriptor)
	}
	delete(t.streams, processID)
	if s.state != stateExited {
		maps.DeleteFunc(t.visits.open, func(_ visitKey, owner *stream) bool { return owner == s })
	}
}

func (t *Table) readStream(now time.Time, processID uint64, s *stream, sink Sink) {
	peer, err := readPeerState(s.descriptor)
	// After an outage the peer retransmits with a backoff, so its next ACK does not show that its data has arrived.
	if err != nil || s.state == stateUnreachable && peer.probeCount == 0 {
		t.removeStream(processID)
		return
	}
	if peer.probeCount >= maxProbeCount {
		s.state = stateUnreachable
	}
	for count := 0; count < maxChunkCount && !sink.IsFull(); count++ {
		offset := copy(t.chunk, s.partialLine)
		byteCount, err := unix.Read(s.descriptor, t.chunk[offset:])
		switch {
		case errors.Is(err, unix.EAGAIN):
			s.readAt, s.heardAt = now, now.Add(-peer.silence)
			return
		case err == nil && byteCount == 0:
			_ = unix.Close(s.descriptor)
			s.readAt, s.state = now, stateExiting
			return
		case err == nil:
			err = t.addLines(s, t.chunk[:offset+byteCount], sink)
		}
		if err != nil {
			t.removeStream(processID)
			return
		}
	}
}

func (t *Table) addLines(s *stream, data []byte, sink Sink) error {
	key := t.getKey()
	for {
		line, rest, isWhole := bytes.Cut(data, []byte("\n"))
		if !isWhole {
			break
		}
		if err := t.addLine(s, line, key, sink); err != nil {
			return err
		}
		data = rest
	}
	if len(data) > maxLineBytes {
		return errMalformedLine
	}
	s.partialLine = append(s.partialLine[:0], data...)
	return nil
}

func (t *Table) addLine(s *stream, line []byte, key *breadcrumb.Key, sink Sink) error {
	if s.startTime == 0 {
		digits, isWatermark := bytes.CutPrefix(line, []byte("W "))
		milliseconds, err := strconv.ParseUint(string(digits), 10, 43) // A Duration holds that many.
		if !isWatermark || err != nil || milliseconds == 0 {
			return errMalformedLine
		}
		s.startTime = time.Duration(milliseconds) * time.Millisecond
		return nil
	}
	t.record.Parse(line, key)
	if t.record.Event.Kind != model.EventVisitStart {
		return errMalformedLine
	}
	if hasEnded := t.visits.addStart(s, &t.record.Event); !hasEnded {
		sink.AddEvent(&t.record.Event)
	}
	return nil
}
