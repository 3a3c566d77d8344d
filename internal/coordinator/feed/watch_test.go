package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestRecordKeepsTheEarlyEndOfAWatchAcrossTerms(t *testing.T) {
	f := newTrackerFixture()
	reportWatchAge := func(age time.Duration) []byte {
		f.runFor(maxRecordInterval)
		header := model.FeedHeader{Term: f.options.Term, Time: f.now}
		f.HandleGatewayAck(f.now, 0, &model.GatewayAck{FeedHeader: header, Watermark: model.Watermark{WatchAge: age}})
		return f.TakeRecord(f.now)
	}
	require.Zero(t, ReadUnwatchedUntil(reportWatchAge(model.LateWindow)))
	encoded := reportWatchAge(time.Minute)
	expected := f.now - time.Minute
	require.Equal(t, expected, ReadUnwatchedUntil(encoded))
	f.startTerm(encoded)
	require.Equal(t, expected, ReadUnwatchedUntil(reportWatchAge(model.UnlimitedAge)))

	f.options.Log.Append(1, f.now, make(model.FeedKeys, model.FeedKeyBytes))
	f.now += 2 * minLateWindow
	f.options.Log.Append(2, f.now, make(model.FeedKeys, maxLateKeys*model.FeedKeyBytes))
	require.Equal(t, f.now, ReadUnwatchedUntil(f.TakeRecord(f.now)))
}
