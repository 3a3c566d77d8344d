package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestBackoffOfExportersDelaysTheStatusButNoAcceptance(t *testing.T) {
	f := newTrackerFixture()
	f.commitTrigger()
	f.isPaused = true // The gateway lists a host with a backlog as a straggler, which the fixture does not.
	for backoff := time.Second; backoff <= 8*time.Second; backoff += time.Second {
		f.runFor(time.Second)
		header := f.sentSections[len(f.sentSections)-1].FeedHeader
		watermark := model.Watermark{Backlog: backoff + time.Second, WatchAge: model.UnlimitedAge}
		f.HandleGatewayAck(f.now, 0, &model.GatewayAck{FeedHeader: header, Watermark: model.Watermark{WatchAge: model.UnlimitedAge}, Stragglers: []model.Straggler{
			{ConnectionID: f.sessionCount, Time: header.Time, To: header.To, Backlog: watermark.Backlog, RetryDelay: backoff},
		}})
		f.Refresh(f.now, 0)
		require.InDelta(t, f.now-time.Second, f.GetReportedTime(), float64(2*waitingInterval))
		require.Equal(t, "waiting", f.getVerdict())
	}
}

func TestHostThatRewindsItsPositionGetsOneReplay(t *testing.T) {
	f := newTrackerFixture()
	f.commitTrigger()
	id := f.commitTrigger()
	f.runFor(time.Second)
	f.position, f.receivedKeys = 1, nil
	f.requireVerdict(t, time.Second, "verified")
	require.Equal(t, model.FeedKeys{}.Append(id.FeedKey()), f.receivedKeys)
	f.commitTrigger()
	f.requireVerdict(t, time.Second, "verified")
}
