package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestRetryDelayFollowsTheFlagsOfTheRefusals(t *testing.T) {
	for _, refusals := range [][]model.RefusalCount{nil, {{Name: "a", Count: 1}, {Name: "b", Count: 2, IsMuted: true}}} {
		sent, received := model.FeedAck{RetryDelay: 3 * time.Second, Refusals: refusals}, model.FeedAck{}
		require.NoError(t, DecodeFeedAck(AppendFeedAck(nil, &sent)[5:], &received))
		require.Equal(t, sent, received)
	}
}
