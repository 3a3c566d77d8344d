package wire

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/network/wire/wirepb"
)

// TypeProbe measures the round trip of a link: the node that accepted the link answers at once with a TypeProbe.
const TypeProbe Type = 34

// AppendProbe appends a TypeProbe message with the sender's network delay.
func AppendProbe(dst []byte, delay time.Duration) []byte {
	return appendProtobuf(dst, TypeProbe, &wirepb.Probe{DelayNanoseconds: int64(delay)})
}

// DecodeProbe decodes the body of a TypeProbe message.
func DecodeProbe(body []byte, delay *time.Duration) error {
	var message wirepb.Probe
	err := proto.Unmarshal(body, &message)
	*delay = time.Duration(message.DelayNanoseconds)
	return err
}
