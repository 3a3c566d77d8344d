package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/raftgroup/peerstream"
	"github.com/dalmora-pay/retrace/internal/raftgroup/raftlog"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// PathPrefix is where peers expect the handler from Host.NewHandler. It carries the protocol version.
const PathPrefix = "/raft/v1/"

const (
	streamPath       = PathPrefix + "stream"
	snapshotPath     = PathPrefix + "snapshot"
	reportPath       = PathPrefix + "report"
	recoverPath      = PathPrefix + "recover"
	maxSnapshotBytes = 1 << 30
)

// HostOptions configure a Host.
type HostOptions struct {
	NodeName      string
	LogDirectory  string
	MarkDirectory string // On a file system that a restore of LogDirectory does not affect and a reboot empties.
	Network       *transport.Network
	Logger        *slog.Logger
	Registry      prometheus.Registerer

	// Tests set these to inject faults and to keep files small. The zero values select production behavior.
	checkpointBytes int
	reserveBytes    int64
	syncFile        func(*os.File) error
	filterMessage   func(*raftpb.Message) bool
}

// Host is what the groups of one node share: streams, the tick and the disk reserve.
type Host struct {
	options       HostOptions
	sender        *peerstream.Sender
	reserve       *diskReserve
	metrics       *metrics
	condition     atomic.Pointer[Condition]
	electionScale atomic.Uint64
	losses        lossHistory
	groups        sync.Map    // GroupKey to *Group.
	replicas      sync.Map    // Raft ID to *replica. IDs are random, so a message needs no group or cluster ID.
	needsTick     wait.Signal // A replica may need every tick on time.
	ctx           context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
}

// NewHost creates the directories and starts the tick.
func NewHost(options HostOptions) (*Host, error) {
	if err := errors.Join(durable.CreateDirectory(options.LogDirectory), os.MkdirAll(options.MarkDirectory, 0o700)); err != nil {
		return nil, fmt.Errorf("create raft directories: %w", err)
	}
	options.checkpointBytes = cmp.Or(options.checkpointBytes, defaultCheckpointBytes)
	if options.syncFile == nil {
		options.syncFile = (*os.File).Sync
	}
	h := &Host{options: options, needsTick: wait.NewSignal()}
	h.SetCondition(Condition{})
	h.electionScale.Store(1)
	h.reserve = &diskReserve{options.LogDirectory, cmp.Or(options.reserveBytes, defaultReserveBytes), options.Logger}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.metrics = newMetrics(options.Registry)
	if options.Registry != nil {
		options.Registry.MustRegister(newLogMemoryCollector(h))
	}
	h.sender = peerstream.NewSender(func(ctx context.Context, address string) (net.Conn, error) {
		return options.Network.DialStream(ctx, address, streamPath)
	}, options.Logger)
	h.goroutines.Go(h.tickReplicas)
	h.goroutines.Go(func() { h.reserve.maintain(h.ctx) })
	return h, nil
}

// SetTimeoutScales sets the factors, of at least 1, by which a congested network lengthens the timeouts of elections and of streams.
func (h *Host) SetTimeoutScales(election, stream int) {
	h.electionScale.Store(uint64(election))
	h.sender.SetTimeoutScale(stream)
}

// Close stops the host. Its groups must be closed first.
func (h *Host) Close() {
	h.cancel()
	h.goroutines.Wait()
	h.sender.Close()
}

// NewGroup returns a group that is not yet started. holdsAllData reports whether this node has the data that the
// applied log refers to; until it does, the node is not given leadership and no replica is removed in its favor.
func (h *Host) NewGroup(key GroupKey, placement Placement, holdsAllData func() bool) *Group {
	g := &Group{host: h, key: key, holdsAllData: holdsAllData, logger: h.options.Logger.With("group", key.Name)}
	g.ctx, g.cancel = context.WithCancel(h.ctx)
	g.SetPlacement(placement)
	return g
}

// HasLog reports whether this node has a log file of the named group.
func (h *Host) HasLog(groupName string) bool {
	_, err := os.Stat(h.getLogOptions(groupName).Path)
	return err == nil
}

// RemoveLog deletes the files of the named group, which must not be running.
func (h *Host) RemoveLog(groupName string) error { return raftlog.Remove(h.getLogOptions(groupName)) }

func (h *Host) getLogOptions(groupName string) raftlog.Options {
	return raftlog.Options{
		Path:     filepath.Join(h.options.LogDirectory, groupName+".log"),
		MarkPath: filepath.Join(h.options.MarkDirectory, groupName+".mark"),
		SyncFile: h.options.syncFile,
	}
}

// NewHandler returns the handler for PathPrefix. Only coordinators may be allowed to reach it.
func (h *Host) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(streamPath, h.serveStream)
	mux.HandleFunc("POST "+snapshotPath, h.serveSnapshot)
	mux.Handle("POST "+reportPath, peerrpc.NewHandler(h.serveReport))
	mux.Handle("POST "+recoverPath, peerrpc.NewHandler(h.serveRecovery))
	return mux
}

func (h *Host) findReplica(key GroupKey) (*replica, error) {
	if g, found := h.groups.Load(key); found {
		return g.(*Group).replica.Load(), nil
	}
	if h.HasLog(key.Name) {
		return nil, errReplicaLoading
	}
	return nil, fmt.Errorf("node %s has no replica of group %q in cluster %q", h.options.NodeName, key.Name, key.ClusterID)
}

func (h *Host) deliverMessage(message *raftpb.Message) bool {
	if h.options.filterMessage != nil && !h.options.filterMessage(message) {
		return false
	}
	r, found := h.replicas.Load(message.GetTo())
	return found && r.(*replica).receiveMessage(message)
}

func (h *Host) serveStream(w http.ResponseWriter, request *http.Request) {
	conn, err := transport.AcceptStream(w, request)
	if err != nil {
		h.options.Logger.Debug("accept raft stream", "error", err)
		return
	}
	leaderIDs := map[uint64]uint64{} // By the ID of the local follower.
	err = peerstream.Receive(h.ctx, conn, func(message *raftpb.Message) {
		if h.deliverMessage(message) && message.GetType() == raftpb.MsgHeartbeat {
			leaderIDs[message.GetTo()] = message.GetFrom()
		}
	})
	h.options.Logger.Debug("inbound raft stream closed", "remote", request.RemoteAddr, "error", err)
	for followerID, leaderID := range leaderIDs {
		if r, found := h.replicas.Load(followerID); found {
			r.(*replica).handleDisconnect(leaderID)
		}
	}
}

func (h *Host) serveSnapshot(w http.ResponseWriter, request *http.Request) {
	message, err := readSnapshotMessage(http.MaxBytesReader(w, request.Body, maxSnapshotBytes))
	if err != nil {
		http.Error(w, "read snapshot: "+err.Error(), http.StatusBadRequest)
	} else if !h.deliverMessage(message) {
		http.Error(w, fmt.Sprintf("replica %x accepts no snapshot", message.GetTo()), http.StatusServiceUnavailable)
	}
}

func readSnapshotMessage(reader io.Reader) (*raftpb.Message, error) {
	body, err := io.ReadAll(reader)
	if err != nil {
		return nil, err
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(body, message); err != nil {
		return nil, err
	}
	_, _, err = decodeSnapshot(message.Snapshot)
	return message, err
}

// postSnapshot sends a MsgSnap in its own request, so that it delays no other message. It allows for 1 MB/s.
func (h *Host) postSnapshot(ctx context.Context, address string, message *raftpb.Message) error {
	body, err := proto.Marshal(message)
	if err != nil {
		return fmt.Errorf("encode snapshot: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout+time.Duration(len(body))*time.Microsecond)
	defer cancel()
	_, err = peerrpc.Post(ctx, h.options.Network.Client(), address, snapshotPath, body)
	return err
}
