package wire

import "github.com/dalmora-pay/retrace/internal/settings"

// TypeSettings carries the cluster settings to an agent whose Hello names an older version. settings.Decode reads its body.
const TypeSettings Type = 32

// AppendSettings appends a TypeSettings message.
func AppendSettings(dst []byte, current *settings.Settings) []byte {
	return appendJSONMessage(dst, TypeSettings, current)
}
