package wire

import "encoding/json"

// Routing tells an agent about the cluster and about the coordinator that sends it.
type Routing struct {
	ClusterID  string `json:"cluster_id"`
	ShardCount int    `json:"shard_count"`
	// ClusterVersion is supported by every coordinator, so an agent may send the messages of that version.
	ClusterVersion int `json:"cluster_version"`
	// Sender is the name of the sending coordinator, so that an agent keeps one connection to a node with two addresses.
	Sender            string        `json:"sender"`
	Coordinators      []Coordinator `json:"coordinators"`
	Targets           []Target      `json:"targets"`
	IndexedAttributes []string      `json:"indexed_attributes,omitempty"`
	// RecoveryAdvice says why a shard may need a forced recovery. It is usually empty.
	RecoveryAdvice string `json:"recovery_advice,omitempty"`
}

// Coordinator is a member of the cluster.
type Coordinator struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
}

// Target is a coordinator with which an agent can have a session on this connection: the sender, or a peer to which
// the sender has a link. Each new link has a new Channel.
type Target struct {
	Name    string    `json:"name"`
	Channel ChannelID `json:"channel"`
	// Silent says that the link has stopped delivering frames, and has not timed out yet.
	Silent bool `json:"silent,omitempty"`
	// Slow says that the coordinator finds its own network much slower than those of its peers.
	Slow    bool         `json:"slow,omitempty"`
	Leading []Leadership `json:"leading,omitempty"`
}

// Leadership is a claim to lead a shard. Of several claims, the one with the highest term holds.
type Leadership struct {
	Shard int    `json:"shard"`
	Term  uint64 `json:"term"`
}

// AppendRouting appends a TypeRouting message.
func AppendRouting(dst []byte, routing *Routing) []byte {
	return appendJSONMessage(dst, TypeRouting, routing)
}

// DecodeRouting decodes the body of a TypeRouting message.
func DecodeRouting(body []byte, routing *Routing) error {
	*routing = Routing{}
	return json.Unmarshal(body, routing)
}
