package peerstream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// startSender connects a Sender to a receiver in memory. wrap changes the receiving end of the first connection.
func startSender(t *testing.T, wrap func(net.Conn) net.Conn) (*Sender, <-chan *raftpb.Message, *atomic.Int32) {
	received, dialCount := make(chan *raftpb.Message, queueLength), &atomic.Int32{}
	sender := NewSender(func(context.Context, string) (net.Conn, error) {
		local, remote := net.Pipe()
		if dialCount.Add(1) == 1 {
			remote = wrap(remote)
		}
		go func() { _ = Receive(t.Context(), remote, func(message *raftpb.Message) { received <- message }) }()
		return local, nil
	}, slog.New(slog.DiscardHandler))
	t.Cleanup(func() {
		sender.Close()
		time.Sleep(time.Second) // Lets a slowConn's read return.
	})
	return sender, received, dialCount
}

func TestSenderRedialsAfterSilentPartition(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		sender, received, _ := startSender(t, func(net.Conn) net.Conn {
			unconnected, _ := net.Pipe()
			return unconnected
		})
		for range 2 * queueLength {
			sender.Send("peer", &raftpb.Message{Index: new(uint64(1))})
		}
		time.Sleep(livenessTimeout + 2*redialInterval)
		sender.Send("peer", &raftpb.Message{Index: new(uint64(2))})
		if actual := (<-received).GetIndex(); actual != 2 {
			t.Errorf("expected index 2, actual %d", actual)
		}
	})
}

// slowConn reads 100 KiB per second.
type slowConn struct{ net.Conn }

func (c slowConn) Read(buffer []byte) (int, error) {
	defer time.Sleep(100 * time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), 10<<10)])
}

func TestLargeEntryOnSlowLinkDelaysNoHeartbeat(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		sender, received, dialCount := startSender(t, func(conn net.Conn) net.Conn { return slowConn{conn} })
		sender.Send("peer", &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{{Data: make([]byte, 1<<20)}}})
		synctest.Wait()
		sender.Send("peer", &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()})
		for _, expected := range []raftpb.MessageType{raftpb.MsgHeartbeat, raftpb.MsgApp} {
			if actual := (<-received).GetType(); actual != expected {
				t.Errorf("expected %s, actual %s", expected, actual)
			}
		}
		time.Sleep(3 * idleTimeout)
		synctest.Wait()
		if dialCount.Load() != 2 || len(sender.streams) != 0 {
			t.Errorf("expected 2 dials and no idle stream, actual %d and %d", dialCount.Load(), len(sender.streams))
		}
	})
}

func TestOversizedFrameIsRefusedUnread(t *testing.T) {
	if err := readFrames(bytes.NewReader([]byte{1, 0, 0, 2}), nil); errors.Is(err, io.EOF) {
		t.Errorf("expected a size error, actual %v", err)
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 2, 0, 0, 0, 8, 3})
	f.Fuzz(func(t *testing.T, data []byte) {
		messageCount := 0
		err := readFrames(bytes.NewReader(data), func(*raftpb.Message) { messageCount++ })
		if err == nil || messageCount*(lengthBytes+1) > len(data) {
			t.Errorf("%d bytes gave %d messages and error %v", len(data), messageCount, err)
		}
	})
}
