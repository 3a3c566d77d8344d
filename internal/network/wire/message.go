// Package wire is the protocol between agents and coordinators (docs/formats/wire.md).
//
// A connection is an HTTP request to a coordinator's cluster listener, upgraded to a stream of frames. A frame is a
// 4-byte little-endian length and that many bytes of messages. A message is a type byte, a 4-byte length and a body.
//
// An agent has one session with each coordinator. It runs on the agent's connection to that coordinator, or through a
// gateway: another coordinator, which copies envelopes between its agents' connections and its links to its peers.
//
// The bodies that each trace or key causes are hand-coded. All others are protobuf (package wirepb).
//
// Append functions append one whole message. Decode functions reuse the slices of their target, and byte fields of
// the result alias the body.
package wire

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

const (
	// Path is the HTTP path of the agent stream. It carries the protocol version.
	Path = "/agent/v1"
	// LinkPath is the HTTP path of a gateway's stream to another coordinator.
	LinkPath = "/link/v1"
	// AgentConnectionCount is the number of working connections that an agent keeps.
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
	_ // Types 10 and 11 are reserved.
	_
	TypeAttach
	TypeEnvelope
	TypeClose
	TypeFeed
	TypeFeedAck
	TypeBatchEnd
	TypeBatchAck
	TypeGatewayAck
)

// Message is an undecoded message.
type Message struct {
	Type Type
	Body []byte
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

// AppendMessage appends a message that was received.
func AppendMessage(dst []byte, message Message) []byte {
	dst, bodyOffset := beginMessage(dst, message.Type)
	return endMessage(append(dst, message.Body...), bodyOffset)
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

func appendUvarints(dst []byte, values ...uint64) []byte {
	for _, value := range values {
		dst = binary.AppendUvarint(dst, value)
	}
	return dst
}

// finishMessage skips the optional fields that a later release appends to a body, and returns the reader's error.
func finishMessage(reader *codec.Reader) error {
	for reader.HasMore() {
		reader.ReadBytes()
	}
	return reader.Finish()
}
