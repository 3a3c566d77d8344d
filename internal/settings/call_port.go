package settings

import "github.com/dalmora-pay/retrace/internal/otlp"

// GetCallPort returns the port that an encoded client or producer span calls, or zero.
func GetCallPort(source *otlp.Source, span []byte) uint16 { return uint16(readCall(source, span).port) }
