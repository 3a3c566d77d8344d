package hub

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/network/wire"
)

func TestDetachedBodiesOutliveAReusedFrame(t *testing.T) {
	var frame []byte
	var expected, actual [][]byte
	for index, messageType := range []wire.Type{wire.TypeReport, wire.TypeFeedAck, wire.TypeTriggerRequest, wire.TypeReport} {
		expected = append(expected, bytes.Repeat([]byte{byte(index + 1)}, 20+index))
		frame = wire.AppendMessage(frame, wire.Message{Type: messageType, Body: expected[index]})
	}
	_, directBytes := countItems(frame)
	s := stream{reusesFrame: true, copies: make([]byte, 0, directBytes)}
	for messageType, body := range wire.Messages(frame) {
		actual = append(actual, s.detachBody(wire.Message{Type: messageType, Body: body}))
	}
	clear(frame)
	require.Equal(t, expected, actual)
	require.Zero(t, cap(s.copies))
}
