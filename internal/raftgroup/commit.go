package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// Raft hands out a committed entry only once the local log has it. A leader need not wait for that: the entry is committed, so a
// majority has it on disk, and a restart applies it again from any of those. So a leader queues its own committed entries
// itself, and a stall of its disk delays no command (journal/disk-stalls.md).

// commitQueue gives each committed entry to the applier once, in order.
type commitQueue struct {
	queuedIndex uint64          // Of the last entry that the applier was given.
	proposed    []*raftpb.Entry // The consecutive entries of the current term as leader that it was not given yet.
}

// takeNew returns those of entries, which are committed and consecutive, that the applier was not given yet.
func (q *commitQueue) takeNew(entries []*raftpb.Entry) []*raftpb.Entry {
	entries = dropUpTo(entries, q.queuedIndex)
	if len(entries) > 0 {
		q.queuedIndex = entries[len(entries)-1].GetIndex()
		q.proposed = dropUpTo(q.proposed, q.queuedIndex)
	}
	return entries
}

// takeProposed returns the next proposed entries up to commitIndex. A configuration change, which raft must apply too, ends them.
func (q *commitQueue) takeProposed(commitIndex uint64) []*raftpb.Entry {
	if len(q.proposed) == 0 || q.proposed[0].GetIndex() != q.queuedIndex+1 {
		return nil
	}
	count := slices.IndexFunc(q.proposed, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() > commitIndex || entry.GetType() != raftpb.EntryNormal
	})
	if count < 0 {
		count = len(q.proposed)
	}
	return q.takeNew(q.proposed[:count:count])
}

func dropUpTo(entries []*raftpb.Entry, index uint64) []*raftpb.Entry {
	for len(entries) > 0 && entries[0].GetIndex() <= index {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return nil // The array would keep the entries in memory.
	}
	return entries
}

// queueEntriesLocked makes the applier apply entries, and then deliver responses.
func (r *replica) queueEntriesLocked(entries []*raftpb.Entry, responses []*raftpb.Message) {
	if len(entries)+len(responses) > 0 {
		electedTerm := r.electedTerm
		r.applyQueue.push(func() { r.applier.applyEntries(entries, responses, electedTerm) })
	}
}

// waitUntilRaftHasApplied returns false if the replica stops first. Until then raft may still read the entries up to index.
func (r *replica) waitUntilRaftHasApplied(index uint64) bool {
	for {
		r.mutex.Lock()
		appliedIndex := r.node.BasicStatus().Applied
		r.mutex.Unlock()
		if appliedIndex >= index {
			return true
		}
		if !wait.Sleep(r.ctx, tickInterval) {
			return false
		}
	}
}
