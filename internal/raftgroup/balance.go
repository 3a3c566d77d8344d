package raftgroup

import "time"

// transferDelay is how long a preferred node must stay healthy before it gets leadership back. It keeps a node that
// restarts repeatedly from interrupting the group each time, and lets agents reconnect to it first.
const transferDelay = 2 * time.Second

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
	if target.ID == 0 || !view.diskDegraded && time.Since(b.healthySince) < transferDelay {
		return
	}
	if current := r.getLeaderView(); current != nil && current.replicating[target.ID] {
		r.group.logger.Info("transferring leadership", "target", target.Name, "disk_degraded", view.diskDegraded)
		r.transferLeadership(target)
	}
}

// findTransferTarget returns the first healthy voter that precedes this node in the placement, or any healthy voter
// if this node's disk is degraded. It returns the zero Member if there is none.
func (r *replica) findTransferTarget(view *leaderView) Member {
	candidates := view.placement.Peers
	if !view.diskDegraded {
		candidates = candidates[:view.placement.getRank(r.host.options.NodeName)]
	}
	for _, peer := range candidates {
		member, _ := view.config.findMemberByName(peer.Name)
		if member.ID == r.id || !member.Voter || !view.responsive[member.ID] {
			continue
		}
		peerReport := r.host.fetchReports(r.ctx, r.group.key, []Peer{peer}, false)[peer.Name]
		if peerReport != nil && peerReport.ID == member.ID && peerReport.Healthy {
			return member
		}
	}
	return Member{}
}
