package wire

import (
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/network/wire/wirepb"
)

// Routing tells an agent about the cluster and about the coordinator that sends it.
type Routing struct {
	ClusterID  string
	ShardCount int
	// ClusterVersion is supported by every coordinator, so an agent may send the messages of that version.
	ClusterVersion int
	// Sender is the name of the sending coordinator, so that an agent keeps one connection to a node with two addresses.
	Sender            string
	Coordinators      []Coordinator
	Targets           []Target
	IndexedAttributes []string
	// RecoveryAdvice says why a shard may need a forced recovery. It is usually empty.
	RecoveryAdvice string
	// TimeoutScale is the factor by which the sender's round trips to its peers require longer timeouts. Zero means 1.
	TimeoutScale int
}

// GetTimeoutScale returns at least 1, also for a nil Routing.
func (r *Routing) GetTimeoutScale() int {
	if r == nil {
		return 1
	}
	return max(r.TimeoutScale, 1)
}

// Coordinator is a member of the cluster.
type Coordinator struct {
	Name    string
	Address string
	Zone    string
}

// Target is a coordinator with which an agent can have a session on this connection: the sender, or a peer to which
// the sender has a link. Each new link has a new Channel.
type Target struct {
	Name    string
	Channel ChannelID
	// Silent says that the link has stopped delivering frames, and has not timed out yet.
	Silent bool
	// Slow says that the coordinator finds its own network much slower than those of its peers.
	Slow bool
	// ShedShare is the fraction of its agents and fragments that a coordinator with a lower rate than its peers gives up.
	ShedShare float32
	Leading   []Leadership
}

// GetWorkShare returns the fraction of its usual work that the coordinator should get.
func (t *Target) GetWorkShare() float64 {
	if t.Slow {
		return 0
	}
	return 1 - float64(t.ShedShare)
}

// Leadership is a claim to lead a shard. Of several claims, the one with the highest term holds.
type Leadership struct {
	Shard int
	Term  uint64
}

// AppendRouting appends a TypeRouting message.
func AppendRouting(dst []byte, routing *Routing) []byte {
	return appendProtobuf(dst, TypeRouting, &wirepb.Routing{
		ClusterId: toUTF8(routing.ClusterID), ShardCount: uint32(routing.ShardCount), ClusterVersion: uint32(routing.ClusterVersion),
		Sender: toUTF8(routing.Sender), Targets: convertEach(routing.Targets, encodeTarget),
		IndexedAttributes: convertEach(routing.IndexedAttributes, toUTF8), RecoveryAdvice: toUTF8(routing.RecoveryAdvice),
		TimeoutScale: uint32(routing.TimeoutScale),
		Coordinators: convertEach(routing.Coordinators, func(node Coordinator) *wirepb.Coordinator {
			return &wirepb.Coordinator{Name: toUTF8(node.Name), Address: toUTF8(node.Address), Zone: toUTF8(node.Zone)}
		}),
	})
}

func encodeTarget(target Target) *wirepb.Target {
	return &wirepb.Target{
		Name: toUTF8(target.Name), Channel: uint32(target.Channel), IsSilent: target.Silent, IsSlow: target.Slow, ShedShare: encodeShare(target.ShedShare),
		Leading: convertEach(target.Leading, func(claim Leadership) *wirepb.Leadership {
			return &wirepb.Leadership{Shard: uint32(claim.Shard), Term: claim.Term}
		}),
	}
}

// DecodeRouting decodes the body of a TypeRouting message.
func DecodeRouting(body []byte, routing *Routing) error {
	var message wirepb.Routing
	if err := proto.Unmarshal(body, &message); err != nil {
		return err
	}
	*routing = Routing{
		ClusterID: message.ClusterId, ShardCount: int(message.ShardCount), ClusterVersion: int(message.ClusterVersion),
		Sender: message.Sender, Targets: convertEach(message.Targets, decodeTarget),
		IndexedAttributes: message.IndexedAttributes, RecoveryAdvice: message.RecoveryAdvice, TimeoutScale: int(message.TimeoutScale),
		Coordinators: convertEach(message.Coordinators, func(node *wirepb.Coordinator) Coordinator {
			return Coordinator{Name: node.Name, Address: node.Address, Zone: node.Zone}
		}),
	}
	return nil
}

func decodeTarget(message *wirepb.Target) Target {
	return Target{
		Name: message.Name, Channel: ChannelID(message.Channel), Silent: message.IsSilent, Slow: message.IsSlow, ShedShare: decodeShare(message.ShedShare),
		Leading: convertEach(message.Leading, func(claim *wirepb.Leadership) Leadership {
			return Leadership{Shard: int(claim.Shard), Term: claim.Term}
		}),
	}
}
