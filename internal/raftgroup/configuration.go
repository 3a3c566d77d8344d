package raftgroup

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// Peer is a node that holds a replica.
type Peer struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// Placement lists the nodes that should be a group's voters, in order of preference for leadership.
type Placement struct {
	Version uint64 // A leader does not act on a placement older than one that an earlier leader acted on.
	Peers   []Peer
}

// getRank returns the index of the named node, or len(p.Peers) if it is absent.
func (p *Placement) getRank(name string) int {
	if index := slices.IndexFunc(p.Peers, func(peer Peer) bool { return peer.Name == name }); index >= 0 {
		return index
	}
	return len(p.Peers)
}

func (p *Placement) contains(name string) bool { return p.getRank(name) < len(p.Peers) }

// Member is a voter or learner. No two members of a group have the same name.
type Member struct {
	ID      uint64 `json:"id,string"`
	Name    string `json:"name"`
	Address string `json:"address"`
	Voter   bool   `json:"voter"`
}

// configuration is the replicated membership. It is immutable, and every change and snapshot carries it in full.
type configuration struct {
	Epoch            uint64   `json:"epoch"`
	PlacementVersion uint64   `json:"placement_version"`
	Members          []Member `json:"members"`
}

func (c *configuration) findMember(matches func(Member) bool) (Member, bool) {
	if index := slices.IndexFunc(c.Members, matches); index >= 0 {
		return c.Members[index], true
	}
	return Member{}, false
}

func (c *configuration) findMemberByID(id uint64) (Member, bool) {
	return c.findMember(func(member Member) bool { return member.ID == id })
}

func (c *configuration) findMemberByName(name string) (Member, bool) {
	return c.findMember(func(member Member) bool { return member.Name == name })
}

// extendPeers returns a copy of peers, followed by the members that it does not name.
func (c *configuration) extendPeers(peers []Peer) []Peer {
	members := make([]Peer, len(c.Members))
	for index, member := range c.Members {
		members[index] = Peer{member.Name, member.Address}
	}
	return mergePeers(peers, members)
}

// mergePeers returns a copy of peers, followed by those of added that it does not name.
func mergePeers(peers, added []Peer) []Peer {
	all := Placement{Peers: slices.Clone(peers)}
	for _, peer := range added {
		if !all.contains(peer.Name) {
			all.Peers = append(all.Peers, peer)
		}
	}
	return all.Peers
}

func (c *configuration) encode() []byte {
	data, _ := json.Marshal(c) // Cannot fail: the fields are numbers and strings.
	return data
}

func decodeConfiguration(data []byte) (*configuration, error) {
	config := &configuration{}
	if err := json.Unmarshal(data, config); err != nil {
		return nil, fmt.Errorf("decode group configuration: %w", err)
	}
	return config, nil
}

func (c *configuration) newSnapshotMetadata(at position) *raftpb.SnapshotMetadata {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range c.Members {
		if member.Voter {
			state.Voters = append(state.Voters, member.ID)
		} else {
			state.Learners = append(state.Learners, member.ID)
		}
	}
	return &raftpb.SnapshotMetadata{ConfState: state, Index: new(at.Index), Term: new(at.Term)}
}

// encodeSnapshot returns a snapshot whose data is the length-prefixed configuration, then the state machine's state.
func encodeSnapshot(at position, config *configuration, state []byte) *raftpb.Snapshot {
	data := append(protowire.AppendBytes(nil, config.encode()), state...)
	return &raftpb.Snapshot{Metadata: config.newSnapshotMetadata(at), Data: data}
}

func decodeSnapshot(snapshot *raftpb.Snapshot) (config *configuration, state []byte, err error) {
	encoded, length := protowire.ConsumeBytes(snapshot.GetData())
	if length < 0 {
		return nil, nil, fmt.Errorf("decode snapshot: %w", protowire.ParseError(length))
	}
	config, err = decodeConfiguration(encoded)
	return config, snapshot.Data[length:], err
}

// position identifies a log entry.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// compare orders logs by their last entries, as a Raft voter does.
func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// getPosition returns the position of an entry or of a snapshot's metadata.
func getPosition(of interface {
	GetTerm() uint64
	GetIndex() uint64
}) position {
	return position{Term: of.GetTerm(), Index: of.GetIndex()}
}

// generateReplicaID avoids the IDs that raft reserves, and bootstrapSenderID.
func generateReplicaID() uint64 { return bootstrapSenderID + 1 + rand.Uint64()>>1 }
