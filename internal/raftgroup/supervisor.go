package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const supervisionInterval = 100 * time.Millisecond

// runSupervisor makes the decisions that need requests to other nodes: as leader, membership changes and leadership
// transfers; otherwise, verifying or discarding the local log.
func (g *Group) runSupervisor() {
	balancer := &leaderBalancer{}
	for running := true; running; running = wait.SleepAligned(g.ctx, supervisionInterval) {
		r := g.replica.Load()
		if r.ctx.Err() != nil {
			g.retryFailedRestart(r)
			continue
		}
		peers := r.listPeers()
		for _, peer := range peers {
			g.host.sender.Connect(peer.Address)
		}
		r.supervisePairing(peers)
		if view := r.getLeaderView(); view != nil {
			r.reconcileMembers(view)
			balancer.balanceLeadership(r, view)
		} else {
			r.superviseFollower(peers)
		}
		r.confirmCaughtUp()
	}
}

func (g *Group) retryFailedRestart(r *replica) {
	if err := g.restartReplica(r, func() error { return nil }); err != nil && g.ctx.Err() == nil && g.replica.Load() == r {
		g.logger.Error("restart replica", "error", err)
		wait.Sleep(g.ctx, time.Second)
	}
}

// listPeers returns the other nodes of the placement and of the configuration.
func (r *replica) listPeers() []Peer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.listOtherNodes(r.config)
}

func (r *replica) listOtherNodes(config *configuration) []Peer {
	peers := config.extendPeers(r.group.placement.Load().Peers)
	return slices.DeleteFunc(peers, func(peer Peer) bool { return peer.Name == r.host.options.NodeName })
}

func (r *replica) superviseFollower(peers []Peer) {
	own, err := r.buildReport()
	if err != nil {
		return
	}
	isPlaced := r.group.placement.Load().contains(own.Name)
	needsLeader := !own.LogState.participates() || !isPlaced
	r.mutex.Lock()
	hasLeader := r.leaderID != raft.None
	r.mutex.Unlock()
	if !needsLeader && (hasLeader && own.Healthy || own.LogState == logEmpty) {
		r.group.removed.Store(false)
		return
	}
	request := reportRequest{Group: r.group.key, Confirm: needsLeader}
	if self, isMember := own.Config.findMemberByName(own.Name); isMember && !isPlaced {
		request.UnplacedSender = Peer{self.Name, self.Address}
	}
	reports := r.host.fetchReports(r.ctx, request, peers)
	leader := reports.findConfirmedLeader()
	if leader != nil {
		_, isMember := leader.Config.findMemberByName(own.Name)
		r.group.removed.Store(!isMember && !isPlaced && (r.group.removed.Load() || r.areSuccessorsHealthy()))
	}
	reports[own.Name] = own
	switch {
	case own.LogState == logEmpty:
	case reports.findNewest().Config.Epoch > own.Config.Epoch:
		r.discardLog("a forced recovery replaced the group")
	case own.LogState == logStale && leader != nil:
		r.discardLog("the log is stale and the group has a leader")
	case own.LogState == logUnverified || own.LogState == logBelowFloor && !hasLeader:
		// A floor is computed again, because the only replica that could supply its entries may have lost its disk.
		r.verifyLog(reports)
	}
	if !hasLeader && reports.isMajorityLost() {
		r.adviseRecovery("a majority of the replicas has lost its log")
	}
}

// areSuccessorsHealthy reports whether a majority of the placement answers, and each of those nodes holds all data, so that this node may delete its copy.
func (r *replica) areSuccessorsHealthy() bool {
	peers := r.group.placement.Load().Peers
	reports := r.host.fetchReports(r.ctx, reportRequest{Group: r.group.key}, peers)
	return len(reports) > len(peers)/2 && !slices.ContainsFunc(peers, func(peer Peer) bool { return reports[peer.Name] != nil && !reports.isHealthy(peer.Name) })
}

// discardLog replaces r with an empty replica under a new ID, which the leader then adds as a learner.
func (r *replica) discardLog(reason string) {
	r.group.logger.Warn("discarding raft log in order to rejoin", "reason", reason)
	r.host.metrics.logsDiscarded.Inc()
	err := r.group.restartReplica(r, func() error { return r.host.RemoveLog(r.group.key.Name) })
	if err != nil && r.group.ctx.Err() == nil {
		r.group.logger.Error("discard raft log", "error", err)
	}
}

// confirmCaughtUp makes the linearizable read that readiness waits for.
func (r *replica) confirmCaughtUp() {
	r.mutex.Lock()
	caughtUp := r.caughtUp
	r.mutex.Unlock()
	if !caughtUp {
		_, _ = r.joinReadBatch() // Fails while the replica is not current; the next round repeats it.
	}
}
