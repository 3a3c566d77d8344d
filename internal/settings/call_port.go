package settings

import "github.com/dalmora-pay/retrace/internal/otlp"

// GetCallPorts returns the port that an encoded client or producer span states, or else the port of its URL, which may be the
// default of the scheme. At least one result is zero.
func GetCallPorts(source *otlp.Source, span []byte) (statedPort, urlPort uint16) {
	c := readCall(source, span)
	return uint16(c.port), uint16(c.urlPort)
}
