package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// receiveMessage steps a message from a peer, and reports whether the replica was in a state to accept it.
func (r *replica) receiveMessage(message *raftpb.Message) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.admitMessageLocked(message) {
		return false
	}
	r.pairing.heardTicks[message.GetFrom()] = r.tickCount
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		if message.GetTerm() >= r.term && len(message.Entries) == 1 {
			r.leaderAddress = string(message.Entries[0].Data)
		}
	case raftpb.MsgHeartbeatResp, raftpb.MsgAppResp:
		r.lastHeardTicks[message.GetFrom()] = r.tickCount
	case raftpb.MsgReadIndex:
		if !r.leading {
			return false // See sendReadLocked.
		}
		r.flushAppendsLocked()
	case raftpb.MsgApp, raftpb.MsgSnap, raftpb.MsgPreVote, raftpb.MsgVote:
		if r.disk.err != nil {
			return false // The response needs a write, so the message would only lengthen the write queue.
		}
	}
	r.stepLocked(message)
	r.dispatchLocked()
	if message.GetFrom() == r.leaderID {
		r.leaderHeardTick = r.tickCount
	}
	return true
}

func (r *replica) stepLocked(message *raftpb.Message) {
	if err := r.node.Step(message); err != nil {
		r.group.logger.Debug("raft message ignored", "type", message.GetType(), "error", err)
	}
}

// routeResponsesLocked delivers the messages that waited for a write or an apply.
func (r *replica) routeResponsesLocked(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == r.id {
			r.stepLocked(response)
		} else {
			r.sendLocked(response)
		}
	}
}

// dispatchLocked moves raft's output to the queues. It follows every call that changes r.node.
func (r *replica) dispatchLocked() {
	for r.ctx.Err() == nil && r.node.HasReady() {
		ready := r.node.Ready()
		r.observeStateLocked(&ready)
		r.updateLeadershipLocked()
		if r.electedTerm != 0 {
			r.commits.proposed = append(r.commits.proposed, ready.Entries...)
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				r.queueWriteLocked(message, ready.MustSync)
			case raftpb.MsgStorageApply:
				r.queueEntriesLocked(r.commits.takeNew(message.Entries), message.Responses)
			case raftpb.MsgSnap:
				r.applyQueue.push(func() { r.applier.sendSnapshot(message) })
			case raftpb.MsgApp:
				r.sendAppendLocked(message)
			default:
				r.sendLocked(message)
			}
		}
		r.queueEntriesLocked(r.commits.takeProposed(r.commitIndex), nil)
		r.checkFloorReachedLocked()
		for _, state := range ready.ReadStates {
			r.confirmReadLocked(state)
		}
	}
}

func (r *replica) observeStateLocked(ready *raft.Ready) {
	if ready.SoftState != nil {
		r.role, r.leaderID = ready.RaftState, ready.Lead
		r.host.needsTick.Notify()
	}
	if ready.HardState != nil {
		r.term, r.commitIndex = ready.GetTerm(), ready.GetCommit()
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		r.last = getPosition(ready.Snapshot.Metadata)
		r.snapshotIndex = r.last.Index
	}
	if count := len(ready.Entries); count > 0 {
		r.last = getPosition(ready.Entries[count-1])
	}
}

// sendAppendLocked defers a MsgApp that only carries a new commit index until the next tick or follower read.
// Under load the next entry supersedes it, which halves the messages per entry (journal/raft-replication.md).
func (r *replica) sendAppendLocked(message *raftpb.Message) {
	if len(message.Entries) == 0 {
		r.deferredAppends[message.GetTo()] = message
		return
	}
	delete(r.deferredAppends, message.GetTo())
	r.sendLocked(message)
}

func (r *replica) flushAppendsLocked() {
	for _, message := range r.deferredAppends {
		r.sendLocked(message)
	}
	clear(r.deferredAppends)
}

func (r *replica) sendLocked(message *raftpb.Message) {
	if r.ctx.Err() != nil {
		return
	}
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if r.logState != logCurrent {
			return // A campaign includes this replica's own vote.
		}
	case raftpb.MsgHeartbeat:
		// Raft leaves both fields of a heartbeat unused. See isRolledBackLocked and leaderAddress.
		commitTerm, _ := r.log.GetStorage().Term(message.GetCommit())
		self, _ := r.config.findMemberByID(r.id)
		message.LogTerm, message.Entries = &commitTerm, []*raftpb.Entry{{Data: []byte(self.Address)}}
	}
	member, found := r.config.findMemberByID(message.GetTo())
	if found {
		r.host.sender.Send(member.Address, message)
	}
	// Either this replica's configuration or the leader's may have the older address.
	if message.GetTo() == r.leaderID && r.leaderAddress != "" && r.leaderAddress != member.Address {
		r.host.sender.Send(r.leaderAddress, message)
	}
}
