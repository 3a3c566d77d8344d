package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
)

// ErrDataLossNotAccepted means that a group can be recovered only from a minority of its voters.
var ErrDataLossNotAccepted = errors.New("recovery may lose acknowledged data")

// recoveryTermGap puts the terms of a rebuilt group above any that its lost majority reached. Segment names and
// agents' routing rely on terms that never repeat.
const recoveryTermGap = 1 << 16

// termsPerEpoch converts an epoch, in Unix milliseconds, to a term. It lets the clock pass recoveryTermGap between two recoveries, and keeps
// terms exact in JSON numbers.
const termsPerEpoch = 1 << 10

// RecoveryAction is what a forced recovery did to a group.
type RecoveryAction string

// The actions, from harmless to most destructive.
const (
	RecoveryNone      RecoveryAction = "none"      // The group has a leader.
	RecoveryAdopted   RecoveryAction = "adopted"   // A majority continues from its newest log.
	RecoveryRebuilt   RecoveryAction = "rebuilt"   // A minority's newest log starts a new epoch.
	RecoveryRecreated RecoveryAction = "recreated" // No log was left, so the group starts empty.
)

// Recovery is the outcome of a forced recovery for one group.
type Recovery struct {
	Group  string         `json:"group"`
	Action RecoveryAction `json:"action"`
	Source string         `json:"source,omitempty"` // The node whose log was chosen.
	// LostBytes is the size of the data outside the log that was given up.
	// The owner of the state machine sets it and the following fields.
	LostBytes int64 `json:"lost_bytes"`
	// LossUnknown says that a lost or restored disk may have held data after LastWriteAt, which no node can count.
	LossUnknown bool      `json:"loss_unknown"`
	LastWriteAt time.Time `json:"last_write_at,omitzero"`
}

type recoveryRequest struct {
	Group     GroupKey    `json:"group"`
	ReplicaID uint64      `json:"replica_id,string"`
	Floor     votingFloor `json:"floor"`
	// Epoch, if not 0, makes the replica the only voter of that epoch, at Address.
	Epoch   uint64 `json:"epoch"`
	Address string `json:"address"`
}

// ForceRecovery restores a leaderless group from the replicas on placed and running, which is the result of ListRunningNodes. The
// operator asserts that the other nodes will not return with their logs, and that no log without a mark was rolled back.
func (h *Host) ForceRecovery(ctx context.Context, key GroupKey, placed, running []Peer, acceptDataLoss bool) (Recovery, error) {
	peers, reports, err := h.surveyReplicas(ctx, key, placed, running)
	if err != nil {
		return Recovery{}, fmt.Errorf("recover %s: %w", key.Name, err)
	}
	if reports.findConfirmedLeader() != nil {
		return Recovery{Group: key.Name, Action: RecoveryNone}, nil
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool { return reports[peer.Name] == nil })
	if len(peers) == 0 {
		return Recovery{}, fmt.Errorf("recover %s: no replica answered", key.Name)
	}
	h.fetchReports(ctx, reportRequest{Group: key, DiscardWitness: true}, peers)
	sendRequest := func(peer Peer, epoch uint64) error {
		request := recoveryRequest{key, reports[peer.Name].ID, reports.computeFloor(), epoch, peer.Address}
		_, err := peerrpc.Call[struct{}](ctx, h.options.Network.Client(), peer.Address, recoverPath, request)
		return err
	}
	newest := reports.findNewest()
	intactCount, voterCount := reports.countIntactVoters(&newest.Config)
	if intactCount > voterCount/2 {
		var err error
		for _, peer := range peers {
			err = errors.Join(err, sendRequest(peer, 0))
		}
		return Recovery{Group: key.Name, Action: RecoveryAdopted, Source: newest.Name}, err
	}
	if !acceptDataLoss {
		return Recovery{}, fmt.Errorf("%w: %s has %d intact voters, which is not a majority", ErrDataLossNotAccepted, key.Name, intactCount)
	}
	// The clock orders two recoveries that had no surviving replica in common.
	epoch := max(newest.Config.Epoch+1, uint64(time.Now().UnixMilli()))
	if index := slices.IndexFunc(peers, func(peer Peer) bool { return peer.Name == newest.Name }); index >= 0 {
		return Recovery{Group: key.Name, Action: RecoveryRebuilt, Source: newest.Name}, sendRequest(peers[index], epoch)
	}
	return Recovery{Group: key.Name, Action: RecoveryRecreated}, sendRequest(peers[0], epoch)
}

// countIntactVoters counts the voters of config that still have their ID and no known loss.
func (s reportSet) countIntactVoters(config *configuration) (intactCount, voterCount int) {
	for _, member := range config.Members {
		if !member.Voter {
			continue
		}
		voterCount++
		if voter := s[member.Name]; voter != nil && voter.isIntact(member) {
			intactCount++
		}
	}
	return intactCount, voterCount
}

func (h *Host) serveRecovery(_ context.Context, request recoveryRequest) (struct{}, error) {
	r, err := h.findReplica(request.Group)
	if err != nil {
		return struct{}{}, err
	}
	if r.id != request.ReplicaID {
		return struct{}{}, fmt.Errorf("recover %s: replica has ID %x, expected %x", request.Group.Name, r.id, request.ReplicaID)
	}
	r.group.logger.Warn("forced recovery", "epoch", request.Epoch, "term", request.Floor.Term, "index", request.Floor.Last.Index)
	if request.Epoch == 0 {
		r.adoptFloor(request.Floor)
		return struct{}{}, r.setPartner(Member{})
	}
	return struct{}{}, r.group.restartReplica(r, func() error { return r.rewriteAsOnlyVoter(request) })
}

// rewriteAsOnlyVoter commits every entry of a stopped replica's log, in a group whose only member is this node under
// a new ID. No message of the old group can reach that ID.
func (r *replica) rewriteAsOnlyVoter(request recoveryRequest) error {
	self := Member{ID: generateReplicaID(), Name: r.host.options.NodeName, Address: request.Address, Voter: true}
	r.mutex.Lock()
	if r.applied.Index == 0 {
		r.applied = position{Term: bootstrapTerm, Index: bootstrapIndex}
	}
	r.mutex.Unlock()
	if firstIndex, _ := r.log.GetStorage().FirstIndex(); firstIndex > r.applied.Index+1 {
		return fmt.Errorf("snapshot at index %d was not restored yet: repeat the recovery", firstIndex-1)
	}
	snapshot, err := r.applier.takeSnapshot(&configuration{Epoch: request.Epoch, Members: []Member{self}})
	if err != nil {
		return err
	}
	entries := slices.Clone(r.log.GetEntriesAfter(r.applied.Index))
	for i, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			entries[i] = &raftpb.Entry{Term: entry.Term, Index: entry.Index}
		}
	}
	// The epoch follows the clock, so the term also exceeds those of an earlier recovery of which no log is left.
	state := &raftpb.HardState{Term: new(max(request.Floor.Term+recoveryTermGap, request.Epoch*termsPerEpoch)), Commit: new(r.applied.Index + uint64(len(entries)))}
	return r.log.Replace(self.ID, snapshot, state, entries)
}
