package raftgroup

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
)

const (
	requestTimeout        = 2 * time.Second
	confirmTimeout        = 1500 * time.Millisecond
	snapshotRetryInterval = 500 * time.Millisecond
)

type reportRequest struct {
	Group          GroupKey `json:"group"`
	NodeName       string   `json:"node_name"` // The node that the caller expects at this address.
	Confirm        bool     `json:"confirm"`   // Asks a leader to commit an entry before it answers.
	DiscardWitness bool     `json:"discard_witness"`
	// UnplacedSender names a sender that has a log but is outside the placement, so that a forced recovery can find it.
	UnplacedSender Peer `json:"unplaced_sender,omitzero"`
}

// report is the state of one replica. It is the input of every decision that raft itself cannot make.
type report struct {
	ID       uint64        `json:"id,string"`
	Name     string        `json:"name"`
	LogState logState      `json:"log_state"`
	Term     uint64        `json:"term"`
	Last     position      `json:"last"`
	Config   configuration `json:"config"`
	// ConfirmedLeader says that the replica committed an entry that it appended after it got the request.
	ConfirmedLeader bool `json:"confirmed_leader"`
	// Healthy says that the replica is ready, holds all data, and has a disk that has not stalled recently.
	Healthy      bool          `json:"healthy"`
	WriteLatency time.Duration `json:"write_latency_ns"`
	// IsUnstable says that the node has repeatedly lost leadership, so that none should return to it yet.
	IsUnstable bool `json:"unstable,omitempty"`
	Condition
	PartnerID     uint64  `json:"partner_id,string"`
	Witness       witness `json:"witness"`
	UnplacedPeers []Peer  `json:"unplaced_peers,omitempty"`
}

func (h *Host) serveReport(ctx context.Context, request reportRequest) (*report, error) {
	if request.NodeName != h.options.NodeName {
		return nil, fmt.Errorf("node is named %q, expected %q", h.options.NodeName, request.NodeName)
	}
	r, err := h.findReplica(request.Group)
	if err != nil {
		return nil, err
	}
	if sender := request.UnplacedSender; sender.Name != "" {
		r.group.unplacedPeers.Store(sender.Name, sender)
	}
	if request.DiscardWitness {
		r.mutex.Lock()
		r.pairing.releaseTick = r.tickCount
		r.mutex.Unlock()
	}
	isConfirmed := false
	if request.Confirm {
		ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
		defer cancel()
		isConfirmed = r.proposeAndWait(ctx, func() error { return r.node.Propose(nil) }) == nil
	}
	result, err := r.buildReport()
	if err != nil {
		return nil, err
	}
	result.ConfirmedLeader, result.UnplacedPeers = isConfirmed, r.group.listUnplacedPeers()
	result.Healthy = result.Healthy && r.group.holdsAllData()
	return result, nil
}

func (r *replica) buildReport() (*report, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil || r.applied.Index < r.snapshotIndex || !r.logState.participates() && r.applied.Index < r.commitIndex {
		return nil, errReplicaLoading // r.config may be older than the log.
	}
	return &report{
		ID: r.id, Name: r.host.options.NodeName, LogState: r.logState, Term: r.term, Last: r.last, Config: *r.config,
		Healthy: r.getUnreadyReasonLocked() == "" && !r.isDiskDegradedLocked(), WriteLatency: r.disk.writeLatency,
		IsUnstable: r.host.losses.isUnstable(time.Now()),
		Condition:  *r.host.condition.Load(), PartnerID: r.pairing.partner.ID, Witness: r.pairing.getWitness(),
	}, nil
}

// reportSet holds the reports of the nodes that answered, by node name.
type reportSet map[string]*report

func (h *Host) fetchReport(ctx context.Context, request reportRequest, peer Peer) (report, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request.NodeName = peer.Name
	return peerrpc.Call[report](ctx, h.options.Network.Client(), peer.Address, reportPath, request)
}

// fetchReports asks all peers in parallel. A confirmed leader's answer ends the wait for the others.
func (h *Host) fetchReports(ctx context.Context, request reportRequest, peers []Peer) reportSet {
	fetchReport := func(ctx context.Context, peer Peer) (report, error) { return h.fetchReport(ctx, request, peer) }
	reports := reportSet{}
	for index, result := range peerrpc.CallEach(ctx, requestTimeout, peers, fetchReport) {
		if result.Err != nil {
			h.options.Logger.Debug("fetch replica report", "group", request.Group.Name, "peer", peers[index].Name, "error", result.Err)
		} else if reports[peers[index].Name] = &result.Response; result.Response.ConfirmedLeader {
			break
		}
	}
	return reports
}

func (s reportSet) listMissingNames(peers []Peer) (names []string) {
	for _, peer := range peers {
		if s[peer.Name] == nil {
			names = append(names, peer.Name)
		}
	}
	return names
}

func (s reportSet) isHealthy(name string) bool { return s[name] != nil && s[name].Healthy }

func (s reportSet) findConfirmedLeader() *report {
	for _, candidate := range s {
		if candidate.ConfirmedLeader {
			return candidate
		}
	}
	return nil
}

// findNewest returns the report with the newest log, or a zero report if no replica has a log.
func (s reportSet) findNewest() *report {
	newest := &report{}
	for _, candidate := range s {
		if cmp.Or(cmp.Compare(candidate.Config.Epoch, newest.Config.Epoch), candidate.Last.compare(newest.Last)) > 0 {
			newest = candidate
		}
	}
	return newest
}

// computeFloor leaves out the entries of a stale replica, which can never lead and so could not supply them.
// That replica is part of the tolerated minority, so another one has every committed entry.
func (s reportSet) computeFloor() (floor votingFloor) {
	for _, peer := range s {
		floor.Term = max(floor.Term, peer.Term, peer.Last.Term)
		if peer.LogState != logStale && peer.Last.compare(floor.Last) > 0 {
			floor.Last = peer.Last
		}
	}
	return floor
}
