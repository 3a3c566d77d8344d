package raftgroup

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
)

// logState is what a replica knows about whether its log holds all that it ever acknowledged.
//
//	empty ───── snapshot from the leader ───────────────────────> current
//	log with a matching mark ───────────────────────────────────> current
//	unverified ── a fresh commit, all logs, or a witness ─────> below floor ──> current
//	stale ───── a leader is found: delete the log ──> empty
type logState string

const (
	logEmpty      logState = "empty"       // No log. The ID is new, so it has promised nothing.
	logUnverified logState = "unverified"  // A log without a mark. The replica ignores all messages.
	logStale      logState = "stale"       // The log lost records. The replica ignores all messages.
	logBelowFloor logState = "below_floor" // The replica follows a leader, and votes only within its votingFloor.
	logCurrent    logState = "current"
)

func (s logState) participates() bool { return s != logUnverified && s != logStale }

// votingFloor is an upper bound on what a replica may have promised and then lost in a rollback. The replica votes
// as if it had voted in Term and held a log that ends at Last, and so keeps any such promise.
type votingFloor struct {
	Term uint64   `json:"term"`
	Last position `json:"last"`
}

func (f votingFloor) raiseTo(other votingFloor) votingFloor {
	return votingFloor{max(f.Term, other.Term), slices.MaxFunc([]position{f.Last, other.Last}, position.compare)}
}

func (r *replica) setLogStateLocked(value logState, reason string) {
	r.logState, r.logStateReason, r.advice = value, reason, recoveryAdvice{}
}

func (r *replica) classifyLogLocked(isEmpty bool) {
	damage := r.log.GetDamage()
	if damage != nil {
		r.group.logger.Warn("raft log lost records: the replica will rejoin under a new ID", "error", damage)
	}
	switch {
	case isEmpty:
		r.setLogStateLocked(logEmpty, "replica has no log and is waiting for a leader to add it")
	case damage != nil:
		r.setStaleLocked(damage.Error())
	case r.log.IsMarked():
		r.setLogStateLocked(logCurrent, "")
	default:
		r.setLogStateLocked(logUnverified, "log has no mark and is being compared with its peers")
	}
}

func (r *replica) setStaleLocked(cause string) {
	r.setLogStateLocked(logStale, cause+"; waiting for a leader to rejoin under a new ID")
}

// admitMessageLocked decides whether raft may see a message.
func (r *replica) admitMessageLocked(message *raftpb.Message) bool {
	if !r.logState.participates() || r.ctx.Err() != nil || !r.pairing.admitsSender(message.GetFrom()) {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		candidateLast := position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		return r.logState != logEmpty && message.GetTerm() > r.floor.Term && candidateLast.compare(r.floor.Last) >= 0
	case raftpb.MsgTimeoutNow:
		return r.logState == logCurrent
	case raftpb.MsgHeartbeat:
		if r.isRolledBackLocked(message) {
			r.setStaleLocked(fmt.Sprintf("log lacks entry %d, which it acknowledged", message.GetCommit()))
			return false
		}
	}
	return true
}

// isRolledBackLocked checks a heartbeat, whose commit index never exceeds what this replica acknowledged to that
// leader. Raft would panic on a missing entry, and would commit a different one.
func (r *replica) isRolledBackLocked(heartbeat *raftpb.Message) bool {
	if heartbeat.GetTerm() < r.term || heartbeat.GetCommit() <= r.commitIndex {
		return false
	}
	if heartbeat.GetCommit() > r.last.Index {
		return true
	}
	term, err := r.log.GetStorage().Term(heartbeat.GetCommit())
	return err == nil && heartbeat.GetLogTerm() != 0 && term != heartbeat.GetLogTerm()
}

// verifyLog tries to give an unverified replica its floor, from reports requested after it started.
func (r *replica) verifyLog(reports reportSet) {
	// The leader committed an entry after the request, on a quorum without this replica. It therefore holds all
	// committed entries, and no candidate that this replica voted for earlier can still win.
	if leader := reports.findConfirmedLeader(); leader != nil {
		r.adoptFloor(votingFloor{Term: leader.Term, Last: leader.Last})
		return
	}
	// Every vote and committed entry is on a majority. Unless a majority was rolled back, one member still has it.
	peers := r.listOtherNodes(&reports.findNewest().Config)
	if missingNames := reports.listMissingNames(peers); len(missingNames) == 0 {
		// The replica may have lost a pairing together with its mark.
		if len(r.host.fetchReports(r.ctx, reportRequest{Group: r.group.key, DiscardWitness: true}, peers)) == len(peers) {
			r.adoptFloor(reports.computeFloor())
		}
	} else if !r.verifyLogByWitness(reports) {
		r.adviseRecovery("log has no mark (power loss or rollback), the group has no leader, and there is no answer from " + strings.Join(missingNames, ", "))
	}
}

// adoptFloor lets an unverified replica take part, or replaces a floor that has not been reached.
func (r *replica) adoptFloor(floor votingFloor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.logState != logUnverified && r.logState != logBelowFloor {
		return
	}
	r.floor = votingFloor{Term: max(r.floor.Term, floor.Term), Last: floor.Last}
	if floor.Term > r.term {
		r.forgetLeaderLocked(floor.Term)
		r.dispatchLocked()
	}
	r.setLogStateLocked(logBelowFloor, fmt.Sprintf(
		"log is behind entry %d of term %d, which a peer holds, and is waiting for a leader", floor.Last.Index, floor.Last.Term))
	r.checkFloorReachedLocked()
}

// checkFloorReachedLocked queues the first mark behind the writes that reach the floor.
func (r *replica) checkFloorReachedLocked() {
	if r.logState != logBelowFloor || r.last.compare(r.floor.Last) < 0 {
		return
	}
	r.setLogStateLocked(logCurrent, "")
	r.floor.Last = position{} // From here on, raft compares candidates with the log itself.
	floorTerm := r.floor.Term
	r.queueWriteTaskLocked(writeTask{operation: func(state *raftpb.HardState) error {
		if state.GetTerm() == floorTerm && state.GetVote() == 0 {
			state.Vote = &r.id // The floor is not stored, so this rules out a second vote after the next restart.
		}
		if err := r.log.Append(state, nil); err != nil {
			return err
		}
		return r.log.EnableMark()
	}})
}
