package raftgroup

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// A group starts from a snapshot with no state, which appears to come from a leader that never existed.
const (
	bootstrapIndex    = 1
	bootstrapTerm     = 1
	bootstrapSenderID = 1
)

// Bootstrap creates a group whose voters are the empty replicas on peers, and waits for those replicas to start.
// This node need not be one of them. Nothing else turns empty replicas into a group.
func (h *Host) Bootstrap(ctx context.Context, key GroupKey, peers []Peer) error {
	for {
		reports := h.fetchReports(ctx, reportRequest{Group: key}, peers)
		if newest := reports.findNewest(); newest.Last.Index > 0 {
			return fmt.Errorf("create group %s: node %s already has a log", key.Name, newest.Name)
		}
		if len(reports) == len(peers) {
			return h.sendBootstrapSnapshots(ctx, peers, reports)
		}
		if !wait.Sleep(ctx, tickInterval) {
			return fmt.Errorf("create group %s: not all of its %d replicas answered: %w", key.Name, len(peers), ctx.Err())
		}
	}
}

func (h *Host) sendBootstrapSnapshots(ctx context.Context, peers []Peer, reports reportSet) error {
	config := &configuration{}
	for _, peer := range peers {
		config.Members = append(config.Members, Member{ID: reports[peer.Name].ID, Name: peer.Name, Address: peer.Address, Voter: true})
	}
	var err error
	for _, member := range config.Members {
		err = errors.Join(err, h.postSnapshot(ctx, member.Address, &raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(uint64(bootstrapSenderID)), To: &member.ID, Term: new(uint64(bootstrapTerm)),
			Snapshot: encodeSnapshot(position{Term: bootstrapTerm, Index: bootstrapIndex}, config, nil),
		}))
	}
	return err
}
