package replicated

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"weak"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func openTestBackend(t *testing.T, replicas ...peer.Replica) *Backend {
	t.Helper()
	network, err := transport.New(transport.Config{}, transport.RoleCoordinator)
	if err != nil {
		t.Fatal(err)
	}
	backend, err := Open(Options{
		Directory: t.TempDir(), HasSpace: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
		Peers: &peer.Client{LocalName: "local", Network: network, GetReplicas: func() []peer.Replica { return replicas }},
	}, http.NewServeMux())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(backend.Close)
	return backend
}

func buildSegment(offset int64) *segment.Segment {
	var builder segment.Builder
	builder.Add(&model.Revision{})
	encoded := builder.Encode(true)
	encoded.SetLocation(segment.Location{Pack: catalog.PackID{Term: 1, Number: 1}, Offset: offset})
	return encoded
}

func TestFailedFsyncIsNotAcknowledged(t *testing.T) {
	backend, written := openTestBackend(t, peer.Replica{Name: "local", Voter: true}), buildSegment(0)
	var hasFailed atomic.Bool
	// As on Linux, the failure discards the dirty data, and the next fsync succeeds.
	backend.disk.syncFile = func(file *os.File) error {
		if hasFailed.Swap(true) {
			return nil
		}
		return errors.Join(syscall.EIO, file.Truncate(0))
	}
	err := backend.Write(t.Context(), written)
	if held := backend.disk.getState(written.Pack).held; !errors.Is(err, syscall.EIO) || len(held) > 0 {
		t.Fatalf("write returned %v and holds %v, expected EIO and nothing", err, held)
	}
	if err := backend.Write(t.Context(), written); err != nil {
		t.Fatal(err)
	}
	if valid, err := backend.disk.scanPack(written.Pack, nil); !valid.Contains(written.GetExtent()) {
		t.Errorf("after the retry the file has extents %v with error %v, expected %v", valid, err, written.GetExtent())
	}
}

func TestOnlyDistinctVotersCountTowardMajority(t *testing.T) {
	unreachable := peer.Replica{Name: "other", Address: "127.0.0.1:0", Voter: true}
	for name, replicas := range map[string][]peer.Replica{
		"no voters":        {{Name: "local"}},
		"local learner":    {{Name: "local"}, unreachable},
		"local node twice": {{Name: "local", Voter: true}, {Name: "local", Voter: true}, unreachable},
	} {
		if err := openTestBackend(t, replicas...).Write(t.Context(), buildSegment(0)); err == nil {
			t.Errorf("%s: write succeeded without a majority", name)
		}
	}
}

func TestMaintenanceClosesSurplusIdleStreams(t *testing.T) {
	for name, test := range map[string]struct {
		nodeName  string
		isLeading bool
		expected  int
	}{
		"leader":        {"other", true, retainedStreamCount},
		"former leader": {"other", false, 0},
		"removed node":  {"removed", true, 0},
	} {
		backend := openTestBackend(t, peer.Replica{Name: "local", Voter: true}, peer.Replica{Name: "other", Voter: true})
		destination := &target{idleStreams: make(chan net.Conn, maxInFlightCount)}
		backend.targets[test.nodeName] = destination
		var remoteEnds []net.Conn
		for range maxInFlightCount {
			local, remote := net.Pipe()
			destination.idleStreams <- local
			remoteEnds = append(remoteEnds, remote)
		}
		for range maxInFlightCount {
			if err := backend.Maintain(t.Context(), &catalog.Catalog{}, test.isLeading); err != nil {
				t.Fatal(err)
			}
		}
		isClosed := func(remote net.Conn) bool { return errors.Is(remote.SetDeadline(time.Time{}), io.ErrClosedPipe) }
		if actual := len(slices.DeleteFunc(remoteEnds, isClosed)); actual != test.expected {
			t.Errorf("%s: expected %d open streams, actual %d", name, test.expected, actual)
		}
	}
}

func TestPausedReplicaRetainsBoundedSegments(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	backend := openTestBackend(t, peer.Replica{Name: "local", Voter: true}, peer.Replica{Name: "paused", Address: listener.Addr().String()})
	segments := make(map[weak.Pointer[segment.Segment]]bool)
	for offset := int64(0); len(segments) < 4*maxInFlightCount; {
		written := buildSegment(offset)
		if err := backend.Write(t.Context(), written); err != nil {
			t.Fatal(err)
		}
		segments[weak.Make(written)], offset = true, offset+written.Length
	}
	testutil.WaitForSuccess(t, func() error {
		runtime.GC()
		for pointer := range segments {
			if pointer.Value() == nil {
				delete(segments, pointer)
			}
		}
		if len(segments) > maxInFlightCount {
			return errors.New("more than maxInFlightCount segments are in memory")
		}
		return nil
	})
	if len(segments) == 0 {
		t.Error("the segments were freed only by the transfer timeout")
	}
}
