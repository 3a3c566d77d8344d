package raftgroup

import (
	"errors"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dalmora-pay/retrace/internal/raftgroup/raftlog"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	retryInterval = 100 * time.Millisecond
	// After diskStallTicks without a finished write, a replica accepts no leadership.
	diskStallTicks = uint64(time.Second / tickInterval)
	// After diskStuckTicks, a leader gives up its leadership. A transfer and the return cost more than a shorter stall
	// (journal/disk-stalls.md), and an agent's trigger still outlasts this time and the transfer.
	diskStuckTicks = uint64(3 * time.Second / tickInterval)
	// diskRecoveryTicks is how long a replica avoids leadership after its disk stalled or failed.
	diskRecoveryTicks = uint64(5 * time.Second / tickInterval)
	// After latencyExpiryTicks without a write, the mean latency is forgotten. An idle group would otherwise avoid a node for
	// ever after one slow period.
	latencyExpiryTicks = uint64(10 * time.Second / tickInterval)
)

// diskHealth is the writer's progress as the rest of the replica sees it.
type diskHealth struct {
	pendingCount      int    // Tasks queued or in progress.
	progressTick      uint64 // When the writer was last idle or finished a task.
	err               error  // The failure that is being retried.
	degradedUntilTick uint64
	writeLatency      time.Duration // Moving average.
	writeTick         uint64        // When writeLatency last got a sample.
}

func (d *diskHealth) update(tick uint64) {
	if d.pendingCount == 0 {
		d.progressTick = tick
		if tick > d.writeTick+latencyExpiryTicks {
			d.writeLatency = 0
		}
	} else if d.err != nil || tick > d.progressTick+diskStallTicks {
		d.degradedUntilTick = tick + diskRecoveryTicks
	}
}

// isDiskStuckLocked reports whether the writes fail now, or have made no progress for diskStuckTicks.
func (r *replica) isDiskStuckLocked() bool {
	return r.disk.err != nil || r.tickCount > r.disk.progressTick+diskStuckTicks || r.host.condition.Load().FailedStore
}

// isDiskDegradedLocked reports whether the writes have failed or stalled within diskRecoveryTicks.
func (r *replica) isDiskDegradedLocked() bool {
	return r.tickCount < r.disk.degradedUntilTick || r.host.condition.Load().FailedStore
}

// writeTask is either raft's MsgStorageAppend, or another operation on the log that is ordered with those.
type writeTask struct {
	message     *raftpb.Message
	mustSync    bool
	commitIndex uint64
	operation   func(state *raftpb.HardState) error
}

// queueWriteLocked skips the writer if there is nothing to write and no earlier write to wait for. A change of the
// commit index alone is stored with the next record.
func (r *replica) queueWriteLocked(message *raftpb.Message, mustSync bool) {
	if mustSync || message.Snapshot != nil || len(message.Responses) > 0 && r.disk.pendingCount > 0 {
		r.queueWriteTaskLocked(writeTask{message: message, mustSync: mustSync})
		return
	}
	r.routeResponsesLocked(message.Responses)
}

func (r *replica) queueWriteTaskLocked(task writeTask) {
	task.commitIndex = r.commitIndex
	r.disk.pendingCount++
	r.writeQueue.push(task)
}

// logWriter is the goroutine that owns the log. All appends that are queued share one record and one fsync.
type logWriter struct {
	replica *replica
	state   *raftpb.HardState
	// hasFile is false until the first snapshot. Until then the replica neither votes nor holds entries, and a
	// restart changes its ID, so it has nothing to store.
	hasFile bool

	// The batch that flush writes.
	taskCount int
	mustSync  bool
	entries   []*raftpb.Entry
	responses []*raftpb.Message
}

func newLogWriter(r *replica) *logWriter {
	state, _, _ := r.log.GetStorage().InitialState()
	lastIndex, _ := r.log.GetStorage().LastIndex()
	return &logWriter{replica: r, state: &raftpb.HardState{Term: new(state.GetTerm()), Vote: new(state.GetVote())}, hasFile: lastIndex > 0}
}

func (w *logWriter) run() {
	defer close(w.replica.writerStopped)
	for {
		tasks := w.replica.writeQueue.popAll(w.replica.ctx)
		for _, task := range tasks {
			if !w.processTask(task) {
				return
			}
		}
		if tasks == nil || !w.flush() {
			return
		}
	}
}

// processTask, like the other methods, returns false if the replica stopped before a write succeeded.
func (w *logWriter) processTask(task writeTask) bool {
	if (task.operation != nil || task.message.Snapshot != nil) && !w.flush() {
		return false
	}
	w.taskCount++
	w.state.Commit = &task.commitIndex
	if task.operation != nil {
		return w.replica.retryUntilSuccess(func() error { return task.operation(w.state) })
	}
	if task.message.Term != nil {
		w.state.Term, w.state.Vote = task.message.Term, task.message.Vote
	}
	w.responses = append(w.responses, task.message.Responses...)
	if task.message.Snapshot != nil {
		return w.installSnapshot(task.message.Snapshot, task.message.Entries)
	}
	w.mustSync = w.mustSync || task.mustSync
	w.entries = append(w.entries, task.message.Entries...)
	return true
}

// flush makes the batch durable, and only then releases its acknowledgements and votes.
func (w *logWriter) flush() bool {
	r := w.replica
	var latency time.Duration
	if w.mustSync && w.hasFile {
		start := time.Now()
		if !r.retryUntilSuccess(func() error { return r.log.Append(w.state, w.entries) }) {
			return false
		}
		latency = time.Since(start)
		r.host.metrics.writeSeconds.Observe(latency.Seconds())
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if latency > 0 {
		r.disk.writeLatency += (min(latency, time.Second) - r.disk.writeLatency) / 16 // One outlier stays below slowWriteLatency.
		r.disk.writeTick = r.tickCount
	}
	r.disk.pendingCount -= w.taskCount
	r.disk.progressTick = r.tickCount
	r.routeResponsesLocked(w.responses)
	r.dispatchLocked()
	w.taskCount, w.mustSync, w.entries, w.responses = 0, false, nil, nil
	return true
}

func (w *logWriter) installSnapshot(snapshot *raftpb.Snapshot, entries []*raftpb.Entry) bool {
	r := w.replica
	var checkpoint *raftlog.Checkpoint
	if !r.retryUntilSuccess(func() (err error) {
		checkpoint, err = r.log.PrepareCheckpoint(r.id, snapshot)
		return err
	}) {
		return false
	}
	defer checkpoint.Discard()
	if !r.retryUntilSuccess(func() error { return r.log.Reset(checkpoint, w.state, entries) }) {
		return false
	}
	if !w.hasFile && !r.retryUntilSuccess(r.log.EnableMark) {
		return false
	}
	w.hasFile = true
	r.applyQueue.push(func() { r.retryUntilSuccess(func() error { return r.applier.restoreSnapshot(snapshot) }) })
	return true
}

// retryUntilSuccess repeats a storage operation that the replica cannot proceed without. The replica is not ready
// meanwhile. It returns false if the replica stops first.
func (r *replica) retryUntilSuccess(operation func() error) bool {
	err := operation()
	if err == nil {
		return true
	}
	r.group.logger.Error("raft storage operation failed and will be retried", "error", err)
	for ; err != nil; err = operation() {
		r.host.metrics.writeFailures.Inc()
		r.setDiskError(err)
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			r.host.reserve.release()
		}
		if !wait.Sleep(r.ctx, retryInterval) {
			return false
		}
	}
	r.setDiskError(nil)
	r.group.logger.Info("raft storage operation succeeded after a failure")
	return true
}

func (r *replica) setDiskError(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.disk.err = err
}
