package wire

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestTrafficCountsTheMessagesInEnvelopes(t *testing.T) {
	release := AppendRelease(nil, &model.Release{})
	frame := AppendOnChannel(release, 7, Paced, func(dst []byte) []byte { return append(dst, release...) })
	frame = AppendMessage(frame, Message{Type: 200})
	var traffic Traffic
	traffic.countReceivedFrame(frame)

	_, received := traffic.GetFrames()
	require.Equal(t, Volume{1, uint64(frameHeaderBytes + len(frame))}, received)
	require.Equal(t, map[string]Volume{"release": {2, 2 * uint64(len(release))}}, maps.Collect(traffic.ReceivedMessages()))
}
