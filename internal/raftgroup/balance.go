package raftgroup

import (
	"slices"
	"time"
)

// transferDelay is how long a preferred node must stay healthy before it gets leadership back. It keeps a node that
// restarts repeatedly from interrupting the group each time, and lets agents reconnect to it first.
const transferDelay = 2 * time.Second

// slowWriteLatency is the mean log write latency from which a node yields leadership to one with a faster disk.
const slowWriteLatency = 100 * time.Millisecond

// Condition is what a node knows about itself, apart from its logs.
type Condition struct {
	// SlowNetwork makes the node give its leaderships to others, and take none back.
	SlowNetwork bool `json:"slow_network"`
	// ShedGroups has the same effect on the named groups only.
	ShedGroups []string `json:"shed_groups,omitempty"`
	// Loaded keeps it from taking a leadership that another node sheds, unless its SpareRate exceeds that node's Rate. A change of
	// leader repeats work, and so would deepen an overload.
	Loaded bool `json:"loaded"`
	// Rate is the work that the node does for each group that it leads, and SpareRate what it could do with one more group.
	Rate      float64 `json:"-"`
	SpareRate float64 `json:"spare_rate,omitempty"`
	// FailedStore says that the state machines cannot write their files. It counts as a failed write of the log.
	FailedStore bool `json:"-"`
}

func (c *Condition) shedsGroup(name string) bool {
	return c.SlowNetwork || slices.Contains(c.ShedGroups, name)
}

// SetCondition replaces the node's Condition.
func (h *Host) SetCondition(condition Condition) { h.condition.Store(&condition) }

// leaderBalancer moves leadership to the first healthy node of the placement. Placements spread their first nodes
// evenly, so leaders spread without coordination between groups.
type leaderBalancer struct {
	term         uint64
	targetID     uint64
	healthySince time.Time
}

func (b *leaderBalancer) balanceLeadership(r *replica, view *leaderView) {
	target := r.findTransferTarget(view)
	if target.ID != b.targetID || view.term != b.term {
		*b = leaderBalancer{term: view.term, targetID: target.ID, healthySince: time.Now()}
	}
	if target.ID == 0 || !view.isDegraded() && time.Since(b.healthySince) < transferDelay {
		return
	}
	if current := r.getLeaderView(); current != nil && current.replicating[target.ID] {
		r.group.logger.Info("transferring leadership", "target", target.Name, "disk_stuck", view.diskStuck, "shed", view.isShed)
		r.transferLeadership(target)
	}
}

// findTransferTarget returns the first healthy voter that should lead instead of this node, or the zero Member.
func (r *replica) findTransferTarget(view *leaderView) Member {
	ownRank := view.placement.getRank(r.host.options.NodeName)
	for rank, peer := range view.placement.Peers {
		if rank >= ownRank && !view.isDegraded() && view.writeLatency < slowWriteLatency {
			break
		}
		member, _ := view.config.findMemberByName(peer.Name)
		if member.ID == r.id || !member.Voter || !view.responsive[member.ID] {
			continue
		}
		peerReport := r.host.fetchReports(r.ctx, reportRequest{Group: r.group.key}, []Peer{peer})[peer.Name]
		if peerReport != nil && peerReport.ID == member.ID && peerReport.Healthy && view.prefersPeer(rank, ownRank, peerReport) {
			return member
		}
	}
	return Member{}
}

func (v *leaderView) isDegraded() bool { return v.diskStuck || v.isShed }

// prefersPeer compares disks, because a leader on a slow disk needs both followers for a quick commit. The two ratios differ,
// so that leadership does not alternate between similar disks.
func (v *leaderView) prefersPeer(peerRank, ownRank int, peer *report) bool {
	switch {
	case v.diskStuck:
		return true
	case peer.shedsGroup(v.groupName) || v.isShed && peer.Loaded && peer.SpareRate <= v.rate && peerRank > ownRank:
		return false
	case v.isShed || ownRank == len(v.placement.Peers):
		return true
	case peerRank < ownRank:
		return !peer.IsUnstable && peer.WriteLatency < max(slowWriteLatency, 2*v.writeLatency)
	default:
		return 4*peer.WriteLatency < v.writeLatency
	}
}
