package wire

import (
	"encoding/binary"
	"encoding/json"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/version"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// Hello announces an agent.
type Hello struct {
	model.HostInfo
	// Generation orders the agent processes of a host. It is the start time in Unix nanoseconds, unless a Close raised it.
	Generation uint64 `json:"generation,string"`
	// AttachSequence is that of the Attach that opened the session. The coordinator that received the Attach sets it.
	AttachSequence uint64 `json:"attach_sequence,omitempty"`
	// ConnectionID names the agent's connection in model.Straggler. The same coordinator sets it.
	ConnectionID uint64 `json:"connection_id,omitempty"`
	// Settings is the version of the cluster settings that the agent has applied.
	Settings settings.Version `json:"settings,omitzero"`
	// Redaction is that of those settings, so that the cluster can restore it after a forced recovery. It may be nil.
	Redaction *settings.Redaction `json:"redaction,omitempty"`
	Build     version.Build       `json:"build,omitzero"`
	// IsLeaving asks that the host leave the fleet as of IdleTime ago. It is final for this Generation.
	IsLeaving bool          `json:"leaving,omitempty"`
	IdleTime  time.Duration `json:"idle_ns,omitempty"`
}

// TypeDeparted tells an agent that the departure of its Hello is committed. It has no body.
const TypeDeparted Type = 33

// AppendHello appends a TypeHello message.
func AppendHello(dst []byte, hello *Hello) []byte { return appendJSONMessage(dst, TypeHello, hello) }

// DecodeHello decodes the body of a TypeHello message.
func DecodeHello(body []byte, hello *Hello) error {
	*hello = Hello{}
	return json.Unmarshal(body, hello)
}

// Attach lists all channels of a connection on which the agent has a session from now on.
type Attach struct {
	// Sequence increases over all connections of an agent process, so it orders sessions that opened on different paths.
	Sequence uint64
	Channels []ChannelID
}

// AppendAttach appends a TypeAttach message.
func AppendAttach(dst []byte, attach *Attach) []byte {
	dst, bodyOffset := beginMessage(dst, TypeAttach)
	dst = binary.AppendUvarint(dst, attach.Sequence)
	dst = binary.AppendUvarint(dst, uint64(len(attach.Channels)))
	for _, channel := range attach.Channels {
		dst = binary.AppendUvarint(dst, uint64(channel))
	}
	return endMessage(dst, bodyOffset)
}

// DecodeAttach decodes the body of a TypeAttach message.
func DecodeAttach(body []byte, attach *Attach) error {
	reader := codec.NewReader(body)
	attach.Sequence, attach.Channels = reader.ReadUvarint(), attach.Channels[:0]
	for range reader.ReadCount(1) {
		attach.Channels = append(attach.Channels, ChannelID(reader.ReadUvarint32()))
	}
	return finishMessage(&reader)
}

// Close ends a session.
type Close struct {
	// Generation is the highest that the coordinator knows for the host, or zero. An agent whose clock was set back
	// continues above it.
	Generation uint64
}

// AppendClose appends a TypeClose message.
func AppendClose(dst []byte, message *Close) []byte {
	dst, bodyOffset := beginMessage(dst, TypeClose)
	return endMessage(binary.AppendUvarint(dst, message.Generation), bodyOffset)
}

// DecodeClose decodes the body of a TypeClose message.
func DecodeClose(body []byte, message *Close) error {
	reader := codec.NewReader(body)
	message.Generation = reader.ReadUvarint()
	return finishMessage(&reader)
}
