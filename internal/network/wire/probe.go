package wire

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

// TypeProbe measures the round trip of a link: the node that accepted the link answers at once with a TypeProbe.
const TypeProbe Type = 34

// AppendProbe appends a TypeProbe message with the sender's network delay.
func AppendProbe(dst []byte, delay time.Duration) []byte {
	dst, bodyOffset := beginMessage(dst, TypeProbe)
	return endMessage(codec.AppendDuration(dst, delay), bodyOffset)
}

// DecodeProbe decodes the body of a TypeProbe message.
func DecodeProbe(body []byte, delay *time.Duration) error {
	reader := codec.NewReader(body)
	*delay = reader.ReadDuration()
	return finishMessage(&reader)
}
