// Package wire is the protocol between agents and coordinators (docs/formats/wire.md).
//
// A connection is an HTTP request to a coordinator's cluster listener, upgraded to a stream of frames. A frame is a
// 4-byte little-endian length and that many bytes of messages. A message is a type byte, a 4-byte length and a body.
//
// An agent has one session with each coordinator. It runs on the agent's connection to that coordinator, or through a
// gateway: another coordinator, which copies envelopes between its agents' connections and its links to its peers.
//
// Append functions append one whole message. Decode functions reuse the slices of their target, and byte fields of
// the result alias the body.
package wire

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// Path is the HTTP path of the agent stream. It carries the protocol version.
	Path = "/agent/v1"
	// LinkPath is the HTTP path of a gateway's stream to another coordinator.
	LinkPath = "/link/v1"
	// AgentConnectionCount is the number of working connections that an agent keeps. A cluster with no more
	// coordinators than that has no links.
	AgentConnectionCount = 3
	// HeartbeatInterval is the period of an agent's heartbeats on each connection.
	HeartbeatInterval = time.Second

	messageHeaderBytes = 5
)

// Type identifies a message.
type Type uint8

// TypeMalformed is never sent: Messages yields it for a truncated frame.
const (
	TypeMalformed Type = iota
	TypeHello
	TypeRouting
	TypeHeartbeat
	TypeKeepalive
	TypeTriggerRequest
	TypeTriggerResult
	TypePinRequest
	TypeReport
	TypeRelease
	TypeBroadcast
	TypeBroadcastReply
	TypeAttach
	TypeEnvelope
	TypeClose
)

// Hello announces an agent.
type Hello struct {
	model.HostInfo
	// Generation orders the agent processes of a host. It is the start time in Unix nanoseconds, unless a Close raised it.
	Generation uint64 `json:"generation,string"`
	// AttachSequence is that of the Attach that opened the session. The coordinator that received the Attach sets it.
	AttachSequence uint64 `json:"attach_sequence,omitempty"`
}

// Routing tells an agent about the cluster and about the coordinator that sends it.
type Routing struct {
	ClusterID  string `json:"cluster_id"`
	ShardCount int    `json:"shard_count"`
	// Sender is the name of the sending coordinator, so that an agent keeps one connection to a node with two addresses.
	Sender            string        `json:"sender"`
	Coordinators      []Coordinator `json:"coordinators"`
	Targets           []Target      `json:"targets"`
	IndexedAttributes []string      `json:"indexed_attributes,omitempty"`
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
	Silent  bool         `json:"silent,omitempty"`
	Leading []Leadership `json:"leading,omitempty"`
}

// Leadership is a claim to lead a shard. Of several claims, the one with the highest term holds.
type Leadership struct {
	Shard int    `json:"shard"`
	Term  uint64 `json:"term"`
}

// Messages iterates over the type and body of each message in frame.
func Messages(frame []byte) iter.Seq2[Type, []byte] {
	return func(yield func(Type, []byte) bool) {
		for rest := frame; len(rest) > 0; {
			var message Message
			if message, rest = cutMessage(rest); !yield(message.Type, message.Body) {
				return
			}
		}
	}
}

// cutMessage returns the first of messages and the others. A truncated message has TypeMalformed and is the last.
func cutMessage(messages []byte) (first Message, rest []byte) {
	if len(messages) < messageHeaderBytes || int(binary.LittleEndian.Uint32(messages[1:])) > len(messages)-messageHeaderBytes {
		return Message{Type: TypeMalformed}, nil
	}
	end := messageHeaderBytes + int(binary.LittleEndian.Uint32(messages[1:]))
	return Message{Type(messages[0]), messages[messageHeaderBytes:end:end]}, messages[end:]
}

// beginMessage appends a header and returns the offset of the body, for endMessage.
func beginMessage(dst []byte, messageType Type) ([]byte, int) {
	dst = append(dst, byte(messageType), 0, 0, 0, 0)
	return dst, len(dst)
}

func endMessage(dst []byte, bodyOffset int) []byte {
	binary.LittleEndian.PutUint32(dst[bodyOffset-4:], uint32(len(dst)-bodyOffset))
	return dst
}

func appendJSONMessage(dst []byte, messageType Type, value any) []byte {
	body, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode message of type %d: %v", messageType, err))
	}
	dst, bodyOffset := beginMessage(dst, messageType)
	return endMessage(append(dst, body...), bodyOffset)
}

// AppendHello appends a TypeHello message.
func AppendHello(dst []byte, hello *Hello) []byte { return appendJSONMessage(dst, TypeHello, hello) }

// DecodeHello decodes the body of a TypeHello message.
func DecodeHello(body []byte, hello *Hello) error {
	*hello = Hello{}
	return json.Unmarshal(body, hello)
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
