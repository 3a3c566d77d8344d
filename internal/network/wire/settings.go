package wire

import (
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/network/wire/wirepb"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// TypeSettings carries the cluster settings to an agent whose Hello names an older version.
const TypeSettings Type = 32

// AppendSettings appends a TypeSettings message.
func AppendSettings(dst []byte, current *settings.Settings) []byte {
	return appendProtobuf(dst, TypeSettings, &wirepb.Settings{Document: current.Encode()})
}

// DecodeSettings decodes the body of a TypeSettings message.
func DecodeSettings(body []byte) (*settings.Settings, error) {
	var message wirepb.Settings
	if err := proto.Unmarshal(body, &message); err != nil {
		return nil, err
	}
	return settings.Decode(message.Document)
}
