package raftgroup

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/raftgroup/raftlog"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// A checkpoint is due when the entries since the last one exceed both the host's checkpointBytes and
	// checkpointRatio times the snapshot, which bounds write amplification at 1 + 1/checkpointRatio.
	defaultCheckpointBytes = 16 << 20
	checkpointRatio        = 2
	// From checkpointTicks after the last checkpoint, minCheckpointBytes replaces checkpointBytes. The entries in
	// memory then follow the current load, and do not accumulate for many minutes (journal/soak.md).
	checkpointTicks    = uint64(10 * time.Second / tickInterval)
	minCheckpointBytes = 256 << 10
)

// applier is the goroutine that owns the state machine. It alone changes replica.applied and replica.config,
// so it reads them without the mutex.
type applier struct {
	replica           *replica
	announcedTerm     uint64 // The term in which the state machine is leading, or 0.
	loadedCommitIndex uint64 // The commit index in the log file when the replica started.
	logBytes          int    // Applied since the last checkpoint.
	snapshotBytes     int
	checkpointTick    uint64 // When the last checkpoint started.
	checkpointRunning atomic.Bool
}

func (a *applier) run() {
	defer a.endLeadership()
	for r := a.replica; r.ctx.Err() == nil; {
		for _, task := range r.applyQueue.popAll(r.ctx) {
			if r.ctx.Err() == nil { // An interrupted restore must not be followed by the entries after it.
				task()
			}
		}
	}
}

// applyEntries handles a call of queueEntriesLocked that was made while raft was leader in electedTerm (0 if it was not).
func (a *applier) applyEntries(entries []*raftpb.Entry, responses []*raftpb.Message, electedTerm uint64) {
	r := a.replica
	for _, entry := range entries {
		switch {
		case entry.GetType() == raftpb.EntryConfChange:
			a.applyConfigurationChange(entry)
		case len(entry.Data) > 0:
			if r.group.machine.Apply(entry.GetIndex(), entry.GetTerm(), entry.Data); r.group.IsHalted() {
				return
			}
		case entry.GetTerm() == electedTerm && a.announcedTerm != electedTerm:
			a.startLeadership(electedTerm) // The first entry of every term is empty.
		}
	}
	a.logBytes += raftlog.SumEntryBytes(entries)
	r.mutex.Lock()
	if len(entries) > 0 {
		r.applied = getPosition(entries[len(entries)-1])
	}
	r.resolveProposalsLocked(r.applied.Index, nil)
	r.releaseReadsLocked()
	r.routeResponsesLocked(responses)
	r.dispatchLocked()
	isCurrent, tick := r.logState == logCurrent, r.tickCount
	r.mutex.Unlock()
	if isCurrent && a.isCheckpointDue(tick, r.host.options.checkpointBytes) {
		a.startCheckpoint(tick)
	}
}

func (a *applier) isCheckpointDue(tick uint64, checkpointBytes int) bool {
	if tick >= a.checkpointTick+checkpointTicks {
		checkpointBytes = min(checkpointBytes, minCheckpointBytes)
	}
	return a.logBytes >= max(checkpointBytes, checkpointRatio*a.snapshotBytes) && !a.checkpointRunning.Load()
}

func (a *applier) applyConfigurationChange(entry *raftpb.Entry) {
	change := &raftpb.ConfChange{}
	var config *configuration
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		config, err = decodeConfiguration(change.Context)
	}
	if err != nil {
		panic(fmt.Sprintf("raftgroup: committed configuration change at index %d: %v", entry.GetIndex(), err))
	}
	r := a.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if entry.GetIndex() > r.snapshotIndex {
		// Otherwise raft already has the later configuration of a snapshot that arrived after the entry was queued.
		r.node.ApplyConfChange(change)
	}
	r.config, r.applied, r.configTick = config, getPosition(entry), r.tickCount
	r.dispatchLocked()
	r.flushAppendsLocked() // Until followers learn of the commit, they count a removed voter toward their quorum.
	if entry.GetIndex() > a.loadedCommitIndex {
		// Stores the commit index. A replica that restarted with the old members or addresses might find no quorum.
		r.queueWriteTaskLocked(writeTask{operation: func(state *raftpb.HardState) error { return r.log.Append(state, nil) }})
	}
}

func (a *applier) startLeadership(term uint64) {
	r := a.replica
	r.mutex.Lock()
	isElected := r.electedTerm == term
	if isElected {
		r.leading = true
		r.sendReadLocked()
		r.dispatchLocked()
	}
	r.mutex.Unlock()
	if isElected {
		a.announcedTerm = term
		r.host.metrics.electionsWon.Inc()
		r.group.logger.Info("leadership started", "term", term)
		r.group.machine.SetLeadership(term, true)
	}
}

func (a *applier) endLeadership() {
	if a.announcedTerm == 0 {
		return
	}
	r := a.replica
	r.mutex.Lock()
	r.leading = false
	r.resolveProposalsLocked(math.MaxUint64, ErrLeadershipLost)
	r.mutex.Unlock()
	r.group.logger.Info("leadership ended", "term", a.announcedTerm)
	r.group.machine.SetLeadership(a.announcedTerm, false)
	a.announcedTerm = 0
}

func (a *applier) restoreSnapshot(snapshot *raftpb.Snapshot) error {
	r, at := a.replica, getPosition(snapshot.Metadata)
	config, state, err := decodeSnapshot(snapshot)
	if err == nil && (at.Index != bootstrapIndex || len(state) > 0) {
		err = r.group.machine.Restore(state)
	}
	if err != nil {
		return fmt.Errorf("restore snapshot at index %d: %w", at.Index, err)
	}
	a.logBytes, a.snapshotBytes = 0, len(state)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.config, r.applied = config, at
	if r.logState == logEmpty {
		r.setLogStateLocked(logCurrent, "")
	}
	r.releaseReadsLocked()
	return nil
}

// takeSnapshot returns the applied state with config as its membership.
func (a *applier) takeSnapshot(config *configuration) (*raftpb.Snapshot, error) {
	state, err := a.replica.group.machine.Snapshot()
	if err != nil {
		return nil, fmt.Errorf("take snapshot at index %d: %w", a.replica.applied.Index, err)
	}
	a.snapshotBytes = len(state)
	return encodeSnapshot(a.replica.applied, config, state), nil
}

// sendSnapshot replaces the metadata that storage.Snapshot gave raft with a snapshot that is at least as new.
func (a *applier) sendSnapshot(message *raftpb.Message) {
	r := a.replica
	member, _ := r.config.findMemberByID(message.GetTo())
	var err error
	message.Snapshot, err = a.takeSnapshot(r.config)
	r.goroutines.Go(func() {
		if err == nil {
			err = r.host.postSnapshot(r.ctx, member.Address, message)
		}
		status := raft.SnapshotFinish
		if err != nil {
			status = raft.SnapshotFailure
			r.group.logger.Warn("send snapshot", "member", member.Name, "error", err)
			wait.Sleep(r.ctx, snapshotRetryInterval)
		} else {
			r.host.metrics.snapshotsSent.Inc()
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.node.ReportSnapshot(member.ID, status)
		r.dispatchLocked()
	})
}

// startCheckpoint truncates the log in the background. After a failure, the next one is due at the usual distance.
func (a *applier) startCheckpoint(tick uint64) {
	r := a.replica
	snapshot, err := a.takeSnapshot(r.config)
	a.logBytes, a.checkpointTick = 0, tick
	a.checkpointRunning.Store(true)
	r.goroutines.Go(func() {
		defer a.checkpointRunning.Store(false)
		if err == nil {
			err = r.compactLog(snapshot)
		}
		if err != nil {
			r.group.logger.Error("truncate raft log", "error", err)
		}
	})
}

// compactLog writes the snapshot, and leaves only the entries after it and the rename to the writer.
func (r *replica) compactLog(snapshot *raftpb.Snapshot) error {
	if !r.waitUntilRaftHasApplied(snapshot.GetMetadata().GetIndex()) {
		return nil
	}
	checkpoint, err := r.log.PrepareCheckpoint(r.id, snapshot)
	if err != nil {
		return err
	}
	defer checkpoint.Discard()
	result := make(chan error, 1)
	r.mutex.Lock()
	r.queueWriteTaskLocked(writeTask{operation: func(state *raftpb.HardState) error {
		err := r.log.Compact(checkpoint, state)
		if err != nil && checkpoint.IsRenamed() {
			return err
		}
		result <- err
		return nil
	}})
	r.mutex.Unlock()
	select {
	case err = <-result:
	case <-r.writerStopped:
	}
	return err
}
