package raftgroup

import (
	"context"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dalmora-pay/retrace/internal/raftgroup/raftlog"
)

const (
	tickInterval   = 20 * time.Millisecond
	heartbeatTicks = 5
	electionTicks  = 32

	maxMessageBytes     = 1 << 20
	maxInflightMessages = 1024
	maxInflightBytes    = 16 << 20
	maxApplyingBytes    = 16 << 20
	maxUncommittedBytes = 256 << 20
)

// replica is a group's member on this node under one Raft ID.
type replica struct {
	group         *Group
	host          *Host
	id            uint64
	log           *raftlog.Log // Owned by the writer goroutine while the replica runs.
	writeQueue    *batchQueue[writeTask]
	applyQueue    *batchQueue[func()]
	applier       applier // Owned by the applier goroutine while the replica runs.
	ctx           context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	writerStopped chan struct{}
	// partnerFileMutex is acquired before mutex. A change of pairing.partner holds both.
	partnerFileMutex sync.Mutex

	mutex           sync.Mutex // Guards the fields below.
	node            *raft.RawNode
	config          *configuration // As of applied.
	configTick      uint64         // When a change was last applied to config.
	term            uint64
	role            raft.StateType
	leaderID        uint64
	leaderAddress   string   // From the last heartbeat. The leader may be missing from an old or empty config.
	last            position // The last entry, durable or not.
	commitIndex     uint64
	commits         commitQueue
	snapshotIndex   uint64 // Of the last snapshot from a leader, durable or not.
	applied         position
	electedTerm     uint64 // The term in which raft is leader, or 0.
	leading         bool   // Proposals are accepted: electedTerm has an applied entry and is not being given up.
	caughtUp        bool   // A linearizable read has succeeded.
	logState        logState
	logStateReason  string // Why logState is not logCurrent.
	floor           votingFloor
	pairing         pairing
	advice          recoveryAdvice
	proposals       []pendingProposal // Ordered by index.
	reads           readState
	disk            diskHealth
	tickCount       uint64
	lastHeardTicks  map[uint64]uint64 // By follower ID.
	leaderHeardTick uint64
	deferredAppends map[uint64]*raftpb.Message // By follower ID.
	campaign        scheduledCampaign
	resignTick      uint64 // When an unfinished leadership transfer becomes a resignation, or 0.
}

// storage gives raft the metadata of a snapshot that does not exist yet. The applier takes the snapshot when raft
// sends one, so none is kept in memory and it always includes the member that it is sent to.
type storage struct {
	raft.Storage
	replica *replica
}

// Snapshot implements raft.Storage. Raft calls it with the replica's mutex held.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: s.replica.config.newSnapshotMetadata(s.replica.applied)}, nil
}

func openReplica(g *Group) (*replica, error) {
	log, err := raftlog.Open(g.host.getLogOptions(g.key.Name))
	if err != nil {
		return nil, err
	}
	r := &replica{
		group: g, host: g.host, id: log.GetReplicaID(), log: log, config: &configuration{},
		writeQueue: newBatchQueue[writeTask](), applyQueue: newBatchQueue[func()](),
		lastHeardTicks: map[uint64]uint64{}, deferredAppends: map[uint64]*raftpb.Message{},
		pairing: pairing{heardTicks: map[uint64]uint64{}}, tickCount: 1, writerStopped: make(chan struct{}),
	}
	r.applier.replica = r
	if err := r.load(); err != nil {
		log.Close()
		return nil, err
	}
	r.ctx, r.cancel = context.WithCancel(g.ctx)
	return r, nil
}

// load runs before any other goroutine can reach r.
func (r *replica) load() (err error) {
	r.queueWriteTaskLocked(writeTask{operation: func(*raftpb.HardState) error { return r.log.Stabilize() }})
	snapshot := r.log.TakeSnapshot()
	r.classifyLogLocked(snapshot == nil)
	if snapshot == nil {
		r.id = generateReplicaID()
	} else if err := r.applier.restoreSnapshot(snapshot); err != nil {
		return err
	}
	if err := r.loadPartner(); err != nil {
		return err
	}
	durableState := r.log.GetStorage()
	r.node, err = raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: storage{durableState, r}, Applied: r.applied.Index, Logger: newRaftLogger(r.group.logger),
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxApplyingBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		return fmt.Errorf("create raft node: %w", err)
	}
	status := r.node.BasicStatus()
	r.term, r.commitIndex = status.GetTerm(), status.GetCommit()
	r.applier.loadedCommitIndex = r.commitIndex
	r.last.Index, _ = durableState.LastIndex()
	r.last.Term, err = durableState.Term(r.last.Index)
	return err
}

func (r *replica) start() {
	r.goroutines.Go(newLogWriter(r).run)
	r.goroutines.Go(r.applier.run)
	r.host.replicas.Store(r.id, r)
	r.tick(1)
	r.host.needsTick.Notify()
}

// stop waits for the replica's goroutines and leaves the log open.
func (r *replica) stop() {
	r.host.replicas.CompareAndDelete(r.id, r)
	r.mutex.Lock()
	r.cancel()
	r.leading, r.electedTerm = false, 0
	r.mutex.Unlock()
	r.goroutines.Wait()
}

func (r *replica) getUnreadyReasonLocked() string {
	self, _ := r.config.findMemberByID(r.id)
	switch {
	case r.group.IsHalted():
		return *r.group.haltReason.Load()
	case r.ctx.Err() != nil:
		return "replica is stopped"
	case r.disk.err != nil:
		return "storage operation failed: " + r.disk.err.Error()
	case r.getRecoveryAdviceLocked() != "":
		return r.advice.text
	case r.logState != logCurrent:
		return r.logStateReason
	case !self.Voter:
		return "replica is not a voter"
	case r.leaderID == raft.None:
		return "group has no leader"
	case !r.caughtUp:
		return "replica is catching up with the leader"
	}
	return ""
}
