package raftgroup

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// removalDelayTicks separates a promotion from the removal that it allows. Under load, holdsAllData disregards the
// newest writes, and those must all have counted the new voter in their majority.
const removalDelayTicks = uint64(3 * time.Second / tickInterval)

// leaderView is a leader's knowledge of its group at one moment.
type leaderView struct {
	selfID         uint64
	term           uint64
	config         *configuration
	placement      *Placement
	configIsRecent bool
	diskStuck      bool
	groupName      string
	isShed         bool
	rate           float64 // Condition.Rate.
	writeLatency   time.Duration
	responsive     map[uint64]bool // Members that answered a heartbeat within the election timeout, and the leader.
	replicating    map[uint64]bool // Responsive members that have been sent every entry within the flow control window.
}

// getLeaderView returns nil unless r is leading.
func (r *replica) getLeaderView() *leaderView {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.leading {
		return nil
	}
	condition := r.host.condition.Load()
	view := &leaderView{
		selfID: r.id, term: r.term, config: r.config, placement: r.group.placement.Load(),
		diskStuck: r.isDiskStuckLocked(), writeLatency: r.disk.writeLatency,
		groupName: r.group.key.Name, isShed: condition.shedsGroup(r.group.key.Name), rate: condition.Rate,
		configIsRecent: r.tickCount < r.configTick+removalDelayTicks,
		responsive:     map[uint64]bool{}, replicating: map[uint64]bool{},
	}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		heardTick, wasHeard := r.lastHeardTicks[id]
		view.responsive[id] = id == r.id || wasHeard && r.tickCount < heardTick+r.getElectionTicksLocked()
		view.replicating[id] = view.responsive[id] && progress.State == tracker.StateReplicate && progress.Next > r.commitIndex
	})
	return view
}

// memberChange is one step toward the placement. member is the member's state after it.
type memberChange struct {
	kind   raftpb.ConfChangeType
	member Member
}

// listUnsettledPeers returns the nodes whose reports planChange needs.
func (v *leaderView) listUnsettledPeers() []Peer {
	if _, hasSilent := v.findSilentOutgoing(); hasSilent && len(v.config.Members) == len(v.placement.Peers) {
		return v.config.extendPeers(v.placement.Peers)
	}
	if _, hasOutgoing := v.config.findMember(func(m Member) bool { return !v.placement.contains(m.Name) }); hasOutgoing {
		return v.placement.Peers
	}
	return slices.DeleteFunc(slices.Clone(v.placement.Peers), func(peer Peer) bool {
		member, _ := v.config.findMemberByName(peer.Name)
		return member.Address == peer.Address && v.responsive[member.ID]
	})
}

// planChange returns the next membership change, or nil if none is needed or safe. At most one member beyond the
// placement's size exists at a time, so replicas move one by one.
func (v *leaderView) planChange(reports reportSet) *memberChange {
	if v.placement.Version < v.config.PlacementVersion {
		return nil
	}
	for _, member := range v.config.Members {
		if change := v.planMemberUpdate(member, reports[member.Name]); change != nil {
			return change
		}
	}
	if len(v.config.Members) > len(v.placement.Peers) {
		return v.planRemoval(reports)
	}
	for _, peer := range v.placement.Peers {
		_, isMember := v.config.findMemberByName(peer.Name)
		if peerReport := reports[peer.Name]; !isMember && v.canJoin(peerReport) {
			if change := v.planEarlyRemoval(reports); change != nil {
				return change
			}
			return &memberChange{raftpb.ConfChangeAddLearnerNode, Member{ID: peerReport.ID, Name: peer.Name, Address: peer.Address}}
		}
	}
	return nil
}

func (v *leaderView) findSilentOutgoing() (Member, bool) {
	return v.config.findMember(func(m Member) bool { return !v.placement.contains(m.Name) && !v.responsive[m.ID] })
}

// planEarlyRemoval removes a dead voter outside the placement before its successor joins, if all other members hold all data. As a
// fourth member it would prevent a pairing, and so keep a replica that reboots from verifying its log.
func (v *leaderView) planEarlyRemoval(reports reportSet) *memberChange {
	const minRemainingCount = 2
	outgoing, found := v.findSilentOutgoing()
	_, hasUnhealthy := v.config.findMember(func(m Member) bool {
		return m != outgoing && (!m.Voter || !v.responsive[m.ID] || !reports.isHealthy(m.Name))
	})
	if !found || reports[outgoing.Name] != nil || hasUnhealthy || len(v.config.Members) <= minRemainingCount {
		return nil
	}
	return &memberChange{raftpb.ConfChangeRemoveNode, outgoing}
}

func (v *leaderView) canJoin(peerReport *report) bool {
	if peerReport == nil {
		return false
	}
	if _, isCopy := v.config.findMemberByID(peerReport.ID); isCopy {
		return false // The node was started from a copy of another node's data directory.
	}
	return peerReport.LogState == logEmpty || peerReport.LogState != logStale && peerReport.Config.Epoch == v.config.Epoch
}

func (v *leaderView) planMemberUpdate(member Member, memberReport *report) *memberChange {
	if !v.placement.contains(member.Name) {
		if member.Voter {
			return nil
		}
		return &memberChange{raftpb.ConfChangeRemoveNode, member}
	}
	address := v.placement.Peers[v.placement.getRank(member.Name)].Address
	switch {
	case memberReport != nil && memberReport.ID != member.ID && !v.responsive[member.ID]:
		// The node lost that ID for good. Removing it first never enlarges the quorum, as adding its successor would.
		return &memberChange{raftpb.ConfChangeRemoveNode, member}
	case memberReport != nil && memberReport.ID == member.ID && member.Address != address:
		member.Address = address
		return &memberChange{raftpb.ConfChangeUpdateNode, member}
	case !member.Voter && v.replicating[member.ID]:
		member.Voter = true
		return &memberChange{raftpb.ConfChangeAddNode, member}
	}
	return nil
}

// planRemoval removes a voter that is outside the placement, an unresponsive one first. Every placed member must be a
// voter, those that answer must hold all data, and the responsive voters that remain must be a majority.
func (v *leaderView) planRemoval(reports reportSet) *memberChange {
	if v.configIsRecent {
		return nil
	}
	var outgoing *Member
	responsiveCount := 0
	for _, member := range v.config.Members {
		isResponsive := v.responsive[member.ID]
		if isResponsive {
			responsiveCount++
		}
		if !v.placement.contains(member.Name) {
			if member.ID != v.selfID && (outgoing == nil || !isResponsive) {
				outgoing = &member
			}
		} else if memberReport := reports[member.Name]; !member.Voter || isResponsive && (memberReport == nil || !memberReport.Healthy) {
			return nil
		}
	}
	if outgoing == nil {
		return nil // Only the leader is outgoing, and it transfers leadership first.
	}
	if v.responsive[outgoing.ID] && responsiveCount < len(v.config.Members) {
		return nil // The unresponsive member may be the new one, which may still lack data.
	}
	if responsiveCount <= (len(v.config.Members)-1)/2 {
		return nil
	}
	return &memberChange{raftpb.ConfChangeRemoveNode, *outgoing}
}

// reconcileMembers makes the membership changes that one round of reports allows.
func (r *replica) reconcileMembers(view *leaderView) {
	reports := r.host.fetchReports(r.ctx, reportRequest{Group: r.group.key}, view.listUnsettledPeers())
	if reports.findNewest().Config.Epoch > view.config.Epoch {
		r.discardLog("a forced recovery replaced the group")
		return
	}
	for {
		current := r.getLeaderView()
		if current == nil || current.term != view.term || current.placement.Version != view.placement.Version {
			return
		}
		change := current.planChange(reports)
		if change == nil {
			return
		}
		logger := r.group.logger.With("change", change.kind, "member", change.member.Name, "id", change.member.ID)
		if err := r.commitChange(current, change); err != nil {
			logger.Warn("membership change did not finish", "error", err)
			return
		}
		logger.Info("membership changed")
	}
}

func (r *replica) commitChange(view *leaderView, change *memberChange) error {
	members := slices.DeleteFunc(slices.Clone(view.config.Members), func(m Member) bool { return m.ID == change.member.ID })
	if change.kind != raftpb.ConfChangeRemoveNode {
		members = append(members, change.member)
	}
	config := &configuration{Epoch: view.config.Epoch, PlacementVersion: view.placement.Version, Members: members}
	ctx, cancel := context.WithTimeout(r.ctx, requestTimeout)
	defer cancel()
	return r.proposeAndWait(ctx, func() error {
		if r.config != view.config {
			return errors.New("configuration changed after the plan was made")
		}
		// Raft turns the entry into an empty one if an earlier change is not applied yet.
		return r.node.ProposeConfChange(&raftpb.ConfChange{Type: &change.kind, NodeId: &change.member.ID, Context: config.encode()})
	})
}
