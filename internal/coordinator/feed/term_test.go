package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// The reports that precede such an ack went to the earlier leader.
func TestAnswerToTheReplayOfAnEarlierTermVerifiesNothing(t *testing.T) {
	f := newTrackerFixture()
	f.startTerm(nil)
	f.openSession(1)
	f.isPaused = true
	f.commitTrigger()
	f.runFor(waitingInterval)
	replay := f.sentSections[0]
	require.True(t, replay.IsReplay)
	replay.Term--
	f.answerSection(replay)
	f.requireVerdict(t, waitingInterval, "waiting")
	f.isPaused = false
	f.requireVerdict(t, waitingInterval, "verified")
}

func TestStragglerHasNoPositionFromAnEarlierTerm(t *testing.T) {
	m := NewMerger()
	receiver := m.AddReceiver(1)
	m.AddSection(model.FeedHeader{Term: 1, Time: time.Hour, To: 5})
	m.HandleAck(0, receiver, &model.BatchAck{Number: m.CloseBatch(0)})
	m.AddSection(model.FeedHeader{Term: 2, Time: time.Minute, To: 5})
	m.CloseBatch(0)
	var stragglers []model.Straggler
	m.Settle(ackTimeout, func(ack *model.GatewayAck) { stragglers = slices.Clone(ack.Stragglers) })
	require.Equal(t, []model.Straggler{{ConnectionID: 1}}, stragglers)
}
