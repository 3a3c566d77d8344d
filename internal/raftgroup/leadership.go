package raftgroup

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// campaignStaggerTicks separates the early campaigns of two followers by more than a round trip, to avoid a split vote.
const campaignStaggerTicks = 6

// scheduledCampaign is this replica's turn to campaign. It lapses if the term changes or a leader is heard.
type scheduledCampaign struct{ term, tick uint64 }

type pendingProposal struct {
	index  uint64
	result chan error
}

// handleDisconnect starts an election early when the stream from the leader closes, as it does when the leader's
// process ends. If the leader is alive, the other replicas still hear it and refuse the pre-vote.
func (r *replica) handleDisconnect(peerID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leaderID == peerID {
		r.scheduleCampaignLocked()
	}
}

// scheduleCampaignLocked gives up on the leader. Followers campaign in the order of the placement, which splits fewer
// votes than raft's random timeouts do. Those remain for the case that this round elects no leader.
func (r *replica) scheduleCampaignLocked() {
	placement := r.group.placement.Load()
	leader, _ := r.config.findMemberByID(r.leaderID)
	rank := placement.getRank(r.host.options.NodeName)
	if placement.getRank(leader.Name) < rank {
		rank--
	}
	r.campaign = scheduledCampaign{term: r.term, tick: r.tickCount + 2 + uint64(rank)*campaignStaggerTicks*r.host.electionScale.Load()}
	r.forgetLeaderLocked(r.term)
	r.dispatchLocked()
}

// forgetLeaderLocked lets a follower vote without waiting for the election timeout. If term is above the current one,
// the replica becomes a follower in that term, whatever its role.
func (r *replica) forgetLeaderLocked(term uint64) {
	r.stepLocked(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: new(raft.LocalAppendThread), Term: &term})
}

func (r *replica) tickElectionLocked() {
	switch {
	case r.role == raft.StateCandidate && r.disk.pendingCount > 0:
		// The election timeout starts when the candidate's vote is durable, or slow disks could never elect anyone.
	case r.tickCount == r.resignTick:
		r.forgetLeaderLocked(r.term + 1)
	case r.term == bootstrapTerm && r.leaderID == bootstrapSenderID:
		r.forgetLeaderLocked(r.term)
	case r.isCampaignDueLocked():
		_ = r.node.Campaign() // Never fails. A learner ignores it.
	case r.leaderID == raft.None && r.campaign.term == r.term && r.tickCount < r.campaign.tick:
		// Raft's own timeout must not start a campaign out of turn.
	case r.role == raft.StateFollower && r.leaderID != raft.None && r.tickCount >= r.leaderHeardTick+r.getElectionTicksLocked():
		r.scheduleCampaignLocked()
	case r.tickCount%r.host.electionScale.Load() == 0:
		r.node.Tick()
	}
	// Raft's own heartbeats are as much rarer as its ticks, but a follower may have the usual timeout.
	if r.role == raft.StateLeader && r.host.electionScale.Load() > 1 && r.tickCount%heartbeatTicks == 0 {
		r.stepLocked(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
}

func (r *replica) getElectionTicksLocked() uint64 { return electionTicks * r.host.electionScale.Load() }

func (r *replica) isCampaignDueLocked() bool {
	if r.leaderID != raft.None {
		return false
	}
	if r.term == bootstrapTerm || len(r.config.Members) == 1 {
		return r.tickCount%campaignStaggerTicks == 0 && r.group.placement.Load().getRank(r.host.options.NodeName) == 0
	}
	return r.campaign == scheduledCampaign{r.term, r.tickCount}
}

// updateLeadershipLocked queues the end of a term as leader, before any entry of a later term can be queued.
func (r *replica) updateLeadershipLocked() {
	var electedTerm uint64
	if r.role == raft.StateLeader {
		electedTerm = r.term
	}
	if electedTerm == r.electedTerm {
		return
	}
	if r.leading {
		r.host.losses.recordLoss(time.Now())
	}
	r.electedTerm, r.leading, r.resignTick = electedTerm, false, 0
	r.commits.proposed = nil
	clear(r.lastHeardTicks)
	r.applyQueue.push(r.applier.endLeadership)
}

// transferLeadership ends the term for proposals, because raft drops them during a transfer. If the transfer does not
// finish, the replica resigns, so that a refused proposal is never followed by an accepted one in the same term.
func (r *replica) transferLeadership(target Member) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leading {
		r.leading, r.resignTick = false, r.tickCount+r.getElectionTicksLocked()
		r.node.TransferLeader(target.ID)
		r.dispatchLocked()
	}
}

// proposeLocked calls appendEntry, which appends one entry to r.node, if this replica is leading in term.
func (r *replica) proposeLocked(term uint64, appendEntry func() error) error {
	if !r.leading || term != r.term {
		return ErrNotLeader
	}
	err := appendEntry()
	if errors.Is(err, raft.ErrProposalDropped) { // maxUncommittedBytes is reached.
		r.forgetLeaderLocked(r.term + 1)
		err = ErrNotLeader
	}
	r.dispatchLocked()
	return err
}

// proposeAndWait calls appendEntry with the mutex held, and waits until that entry is applied.
func (r *replica) proposeAndWait(ctx context.Context, appendEntry func() error) error {
	result := make(chan error, 1)
	r.mutex.Lock()
	if err := r.proposeLocked(r.term, appendEntry); err != nil {
		r.mutex.Unlock()
		return err
	}
	r.proposals = append(r.proposals, pendingProposal{r.last.Index, result})
	r.mutex.Unlock()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// resolveProposalsLocked gives result to the proposals up to lastIndex.
func (r *replica) resolveProposalsLocked(lastIndex uint64, result error) {
	for len(r.proposals) > 0 && r.proposals[0].index <= lastIndex {
		r.proposals[0].result <- result
		r.proposals = r.proposals[1:]
	}
}
