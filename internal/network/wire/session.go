package wire

import (
	"fmt"
	"net/netip"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/version"
	"github.com/dalmora-pay/retrace/internal/network/wire/wirepb"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// Hello announces an agent.
type Hello struct {
	model.HostInfo
	// Generation orders the agent processes of a host. It is the start time in Unix nanoseconds, unless a Close raised it.
	Generation uint64
	// AttachSequence is that of the Attach that opened the session. The coordinator that received the Attach sets it.
	AttachSequence uint64
	// ConnectionID names the agent's connection in model.Straggler. The same coordinator sets it.
	ConnectionID uint64
	// Settings is the version of the cluster settings that the agent has applied.
	Settings settings.Version
	// Redaction is that of those settings, so that the cluster can restore it after a forced recovery. It may be nil.
	Redaction *settings.Redaction
	Build     version.Build
	// IsLeaving asks that the host leave the fleet as of IdleTime ago. It is final for this Generation.
	IsLeaving bool
	IdleTime  time.Duration
}

// TypeDeparted tells an agent that the departure of its Hello is committed. It has no body.
const TypeDeparted Type = 33

// AppendHello appends a TypeHello message.
func AppendHello(dst []byte, hello *Hello) []byte {
	message := wirepb.Hello{
		Name: toUTF8(hello.Name), Addresses: convertEach(hello.Addresses, encodeAddress), Services: convertEach(hello.Services, toUTF8),
		Roles: uint32(hello.Roles), Incarnation: hello.Incarnation, Generation: hello.Generation,
		AttachSequence: hello.AttachSequence, ConnectionId: hello.ConnectionID,
		SettingsClusterId: toUTF8(hello.Settings.ClusterID), SettingsRevision: hello.Settings.Revision,
		Release: toUTF8(hello.Build.Release), OldestVersion: uint32(hello.Build.Oldest), NewestVersion: uint32(hello.Build.Newest),
		IsLeaving: hello.IsLeaving, IdleNanoseconds: int64(hello.IdleTime),
	}
	if redaction := hello.Redaction; redaction != nil {
		message.Redaction = &wirepb.Redaction{
			Keys: convertEach(redaction.Keys, toUTF8), Patterns: convertEach(redaction.Patterns, toUTF8), CardNumbers: redaction.CardNumbers,
		}
	}
	return appendProtobuf(dst, TypeHello, &message)
}

func encodeAddress(address netip.Addr) []byte {
	encoded, _ := address.MarshalBinary() // It never fails.
	return encoded
}

// DecodeHello decodes the body of a TypeHello message.
func DecodeHello(body []byte, hello *Hello) error {
	var message wirepb.Hello
	if err := proto.Unmarshal(body, &message); err != nil {
		return err
	}
	*hello = Hello{
		HostInfo:   model.HostInfo{Name: message.Name, Services: message.Services, Roles: model.HostRoles(message.Roles), Incarnation: message.Incarnation},
		Generation: message.Generation, AttachSequence: message.AttachSequence, ConnectionID: message.ConnectionId,
		Settings:  settings.Version{ClusterID: message.SettingsClusterId, Revision: message.SettingsRevision},
		Build:     version.Build{Release: message.Release, Oldest: int(message.OldestVersion), Newest: int(message.NewestVersion)},
		IsLeaving: message.IsLeaving, IdleTime: time.Duration(message.IdleNanoseconds),
	}
	for _, encoded := range message.Addresses {
		var address netip.Addr
		if err := address.UnmarshalBinary(encoded); err != nil {
			return fmt.Errorf("host address of %d bytes: %w", len(encoded), err)
		}
		hello.Addresses = append(hello.Addresses, address)
	}
	if redaction := message.Redaction; redaction != nil { // The settings have empty lists, never nil ones.
		hello.Redaction = &settings.Redaction{
			Keys: append([]string{}, redaction.Keys...), Patterns: append([]string{}, redaction.Patterns...), CardNumbers: redaction.CardNumbers,
		}
	}
	return nil
}

// Attach lists all channels of a connection on which the agent has a session from now on.
type Attach struct {
	// Sequence increases over all connections of an agent process, so it orders sessions that opened on different paths.
	Sequence uint64
	Channels []ChannelID
}

// AppendAttach appends a TypeAttach message.
func AppendAttach(dst []byte, attach *Attach) []byte {
	channels := convertEach(attach.Channels, func(channel ChannelID) uint32 { return uint32(channel) })
	return appendProtobuf(dst, TypeAttach, &wirepb.Attach{Sequence: attach.Sequence, Channels: channels})
}

// DecodeAttach decodes the body of a TypeAttach message.
func DecodeAttach(body []byte, attach *Attach) error {
	var message wirepb.Attach
	err := proto.Unmarshal(body, &message)
	*attach = Attach{Sequence: message.Sequence, Channels: convertEach(message.Channels, func(channel uint32) ChannelID { return ChannelID(channel) })}
	return err
}

// Close ends a session.
type Close struct {
	// Generation is the highest that the coordinator knows for the host, or zero. An agent whose clock was set back
	// continues above it.
	Generation uint64
}

// AppendClose appends a TypeClose message.
func AppendClose(dst []byte, closed *Close) []byte {
	return appendProtobuf(dst, TypeClose, &wirepb.Close{Generation: closed.Generation})
}

// DecodeClose decodes the body of a TypeClose message.
func DecodeClose(body []byte, closed *Close) error {
	var message wirepb.Close
	err := proto.Unmarshal(body, &message)
	closed.Generation = message.Generation
	return err
}
