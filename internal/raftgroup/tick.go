package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// steadySilenceTicks is how long a follower that does not hear its leader stays steady.
const steadySilenceTicks = 3 * heartbeatTicks

// tickReplicas delivers the ticks. While every replica is steady, it delivers those of a heartbeat interval together, so
// that an idle node wakes once for all heartbeats (journal/idle-cost.md). It drops the ticks that a paused or starved process
// misses, so timeouts count running time.
func (h *Host) tickReplicas() {
	for isSteady := false; h.ctx.Err() == nil; {
		tickCount := 1
		if isSteady {
			delay, start := wait.GetAlignedDelay(heartbeatTicks*tickInterval), time.Now()
			wait.ForChannelOrTimeout(h.ctx, h.needsTick, delay)
			tickCount = int(min(time.Since(start), delay).Round(tickInterval) / tickInterval)
		} else {
			wait.SleepAligned(h.ctx, tickInterval)
		}
		isSteady = true
		for _, r := range h.replicas.Range {
			isSteady = r.(*replica).tick(tickCount) && isSteady
		}
	}
}

// tick delivers tickCount ticks, but only one to a replica that is not steady. It reports whether the replica is steady afterwards.
func (r *replica) tick(tickCount int) (isSteady bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.dropRedundantAppendsLocked()
	r.flushAppendsLocked()
	for range tickCount {
		r.tickCount++
		r.disk.update(r.tickCount)
		if r.logState.participates() {
			r.tickElectionLocked()
			r.retryReadLocked()
		}
		if r.dispatchLocked(); !r.isSteadyLocked() {
			return false
		}
	}
	return r.isSteadyLocked()
}

// isSteadyLocked reports whether no election is near, so that no tick of the next heartbeat interval is urgent.
func (r *replica) isSteadyLocked() bool {
	return r.leading || r.role == raft.StateFollower && r.leaderID != raft.None && r.tickCount < r.leaderHeardTick+steadySilenceTicks
}

// dropRedundantAppendsLocked leaves the commit index to the next heartbeat, for followers that have acknowledged every entry.
func (r *replica) dropRedundantAppendsLocked() {
	if len(r.deferredAppends) == 0 {
		return
	}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateReplicate && progress.Match >= r.deferredAppends[id].GetIndex() {
			delete(r.deferredAppends, id)
		}
	})
}
