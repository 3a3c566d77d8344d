package raftgroup

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dalmora-pay/retrace/internal/raftgroup/raftlog"
)

// Fork is the start of a group that continues the state, the indexes and the terms of another from one of its entries.
type Fork struct {
	Index, Term uint64
	State       []byte // As StateMachine.Snapshot encodes it.
}

// CreateForkedLog writes this node's log of a group that is not open, with the nodes of placement as voters. Every one of them must be
// passed the same key, placement and entry, and none may call it again once it has opened the group.
func (h *Host) CreateForkedLog(key GroupKey, placement Placement, fork Fork) error {
	config := &configuration{}
	for _, peer := range placement.Peers {
		hash := xxhash.Sum64(fmt.Appendf(nil, "%s/%s/%d/%s", key.ClusterID, key.Name, placement.Version, peer.Name))
		config.Members = append(config.Members, Member{ID: bootstrapSenderID + 1 + hash>>1, Name: peer.Name, Address: peer.Address, Voter: true})
	}
	self, isMember := config.findMemberByName(h.options.NodeName)
	if !isMember {
		return fmt.Errorf("create group %s: node %s is not in its placement", key.Name, h.options.NodeName)
	}
	if err := h.RemoveLog(key.Name); err != nil {
		return err
	}
	log, err := raftlog.Open(h.getLogOptions(key.Name))
	if err != nil {
		return err
	}
	defer log.Close()
	snapshot := encodeSnapshot(position{Term: fork.Term, Index: fork.Index}, config, fork.State)
	return log.Replace(self.ID, snapshot, &raftpb.HardState{Term: &fork.Term, Commit: &fork.Index}, nil)
}

// Resign ends this replica's leadership in term, by a transfer if a follower is current.
func (g *Group) Resign(term uint64) {
	r := g.replica.Load()
	view := r.getLeaderView()
	if view == nil || view.term != term {
		return
	}
	// Without one, Raft ignores the transfer, and the replica resigns at its timeout.
	target, _ := view.config.findMember(func(member Member) bool { return member.ID != r.id && member.Voter && view.replicating[member.ID] })
	r.transferLeadership(target)
}
