package settings

import "github.com/dalmora-pay/retrace/internal/otlp"

// GetCallPort returns the port that an encoded client or producer span states, or zero. It omits the default port of a URL,
// because a lower layer, such as service discovery, may select another one.
func GetCallPort(source *otlp.Source, span []byte) uint16 { return uint16(readCall(source, span).port) }
