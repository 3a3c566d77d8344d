package wire

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// runWithPair runs test on a simulated clock with both ends of an unbuffered connection.
func runWithPair(t *testing.T, test func(t *testing.T, sender, receiver *Conn)) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		left, right := net.Pipe()
		sender, receiver := NewConn(left, ConnOptions{}), NewConn(right, ConnOptions{})
		defer sender.Close()
		defer receiver.Close()
		test(t, sender, receiver)
	})
}

func readFrame(t *testing.T, conn *Conn) []byte {
	t.Helper()
	frame, err := conn.ReadFrame(nil)
	if err != nil {
		t.Fatal(err)
	}
	return frame
}

func TestPrioritySelectsDelayOnQuietConnection(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, receiver *Conn) {
		for priority, expected := range map[Priority]time.Duration{Immediate: 0, Paced: 0, Bulk: 0, Lazy: LazyDelay, Deferred: DeferredDelay} {
			start := time.Now()
			sender.Send(priority, []byte("m"))
			if frame := readFrame(t, receiver); string(frame) != "m" || time.Since(start) != expected {
				t.Errorf("priority %d: frame %q after %v, expected \"m\" after %v", priority, frame, time.Since(start), expected)
			}
		}
	})
}

func TestLazyMessageGoesWithNextFrameInOrder(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, receiver *Conn) {
		sender.Send(Lazy, []byte("release,"))
		go sender.SendInline([]byte("pin"))
		if frame := readFrame(t, receiver); string(frame) != "release,pin" {
			t.Errorf("frame is %q, expected both messages", frame)
		}
	})
}

func TestBusyConnectionCoalescesPacedMessages(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, receiver *Conn) {
		const messagesPerPeriod, phase = 20, 3500 * time.Microsecond
		sender.pacer.Phase = phase
		var sending sync.WaitGroup
		defer sending.Wait()
		sending.Go(func() {
			for range 100 * messagesPerPeriod {
				time.Sleep(pacing.Period / messagesPerPeriod)
				sender.Send(Paced, []byte("m"))
			}
		})
		for start := time.Now(); time.Since(start) < time.Second; {
			readFrame(t, receiver)
		}
		for range 10 {
			frame := readFrame(t, receiver)
			if actual := time.Duration(time.Now().UnixNano()) % pacing.Period; len(frame) != messagesPerPeriod || actual != phase {
				t.Errorf("frame has %d messages at phase %v, expected %d at %v", len(frame), actual, messagesPerPeriod, phase)
			}
		}
	})
}

func TestControlMessageOvertakesQueuedBulkData(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, receiver *Conn) {
		for range 10 {
			sender.Send(Bulk, make([]byte, targetFrameBytes))
		}
		synctest.Wait()
		sender.Send(Paced, []byte("control"))
		readFrame(t, receiver)
		if !bytes.HasPrefix(readFrame(t, receiver), []byte("control")) {
			t.Error("the second frame does not start with the control message")
		}
	})
}

func TestFullQueueEndsConnection(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, _ *Conn) {
		for range 6 {
			sender.Send(Bulk, make([]byte, MaxFrameBytes/4))
		}
		if _, err := sender.ReadFrame(nil); err == nil || sender.GetQueuedBytes() > MaxFrameBytes {
			t.Errorf("read error is %v with %d queued bytes, expected an error", err, sender.GetQueuedBytes())
		}
	})
}

func TestOversizedFrameIsRefusedBeforeItsBody(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, receiver *Conn) {
		go func() { _, _ = sender.socket.Write(binary.LittleEndian.AppendUint32(nil, MaxFrameBytes+1)) }()
		if _, err := receiver.ReadFrame(nil); err == nil || !strings.Contains(err.Error(), "exceeds the limit") {
			t.Errorf("error is %v, expected the frame limit", err)
		}
	})
}

func TestBusyNodeBatchesAQuietConnection(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, receiver *Conn) {
		clock := new(pacing.Clock)
		sender.options.Clock, sender.options.Phase = clock, pacing.PhaseToGateways
		clock.GetTick()
		clock.AddItems(1e6)
		time.Sleep(time.Second)
		expected := clock.GetPhaseDelay(time.Now(), pacing.PhaseToGateways)
		start := time.Now()
		Channel{sender, 7}.Send(Paced, AppendKeepalive(nil, 0))
		var envelope Envelope
		err := DecodeEnvelope(readFrame(t, receiver)[messageHeaderBytes:], &envelope)
		if err != nil || envelope.Channel != 7 || envelope.Priority != Paced || expected == 0 || time.Since(start) != expected {
			t.Errorf("envelope %+v with error %v after %v, expected channel 7 and priority %d after %v", envelope, err, time.Since(start), Paced, expected)
		}
	})
}

func TestBacklogArrivesInOrderInBoundedFrames(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, receiver *Conn) {
		var expected, actual []byte
		for index := range 3000 {
			message := bytes.Repeat([]byte{byte(index)}, index)
			sender.Send(Lazy, message)
			expected = append(expected, message...)
		}
		require.Equal(t, len(expected), sender.GetQueuedBytes())
		for len(actual) < len(expected) {
			frame := readFrame(t, receiver)
			require.LessOrEqual(t, len(frame), targetFrameBytes)
			actual = append(actual, frame...)
		}
		require.True(t, bytes.Equal(expected, actual))
		require.Zero(t, sender.GetQueuedBytes())
	})
}

func TestPartOfAFrameShowsThatThePeerIsAlive(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, receiver *Conn) {
		go func() { _, _ = receiver.ReadFrame(nil) }()
		_, err := sender.socket.Write(append(binary.LittleEndian.AppendUint32(nil, 1000), "part"...))
		require.NoError(t, err)
		synctest.Wait()
		require.EqualValues(t, frameHeaderBytes+len("part"), receiver.CountReceivedBytes())
	})
}

func BenchmarkSendBacklog(b *testing.B) {
	left, right := net.Pipe()
	sender, message := NewConn(left, ConnOptions{}), make([]byte, 1000)
	defer sender.Close()
	go func() { _, _ = io.Copy(io.Discard, right) }()
	b.ReportAllocs()
	for b.Loop() {
		for range 4000 {
			sender.Send(Deferred, message)
		}
		sender.Flush()
	}
}

func TestFlushOfALongQueueDoesNotWaitForTheNetwork(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, receiver *Conn) {
		messages := make([]byte, 2*maxFlushBytes)
		sender.Enqueue(messages)
		sender.Flush() // The receiver does not read yet.
		require.Equal(t, messages, readFrame(t, receiver))
	})
}

func TestOnlyMessagesBehindAWriteAreBlocked(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, _ *Conn) {
		sender.Send(Lazy, []byte("first"))
		require.Zero(t, sender.GetBlockedBytes())
		time.Sleep(2 * LazyDelay)
		sender.Send(Lazy, []byte("second"))
		require.Positive(t, sender.GetBlockedBytes())
	})
}

// BenchmarkFillFrame queues the reports of one tick of a link.
func TestMessagesBehindAShortWriteAreNotBlocked(t *testing.T) {
	runWithPair(t, func(t *testing.T, sender, _ *Conn) {
		sender.Send(Immediate, []byte("first"))
		time.Sleep(blockedWriteTime / 2)
		sender.Send(Immediate, []byte("second"))
		require.Zero(t, sender.GetBlockedBytes())
	})
}

func BenchmarkFillFrame(b *testing.B) {
	var queue frameQueue
	var frames []*bufferpool.Buffer
	report := make([]byte, 600)
	b.SetBytes(400 * int64(len(report)))
	for b.Loop() {
		for range 400 {
			queue.appendMessages(1, Paced, report)
		}
		frames = queue.takeFrames(frames[:0], len(queue.frames))
		for _, frame := range frames {
			frame.Release()
		}
	}
}
