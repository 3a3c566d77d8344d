package feed

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func readUnwatchedUntil(t *testing.T, encoded []byte) time.Duration {
	var decoded watchRecord
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	return decoded.UnwatchedUntil
}

func TestRecordKeepsTheEarlyEndOfAWatchAcrossTerms(t *testing.T) {
	f := newTrackerFixture()
	reportWatchAge := func(age time.Duration) []byte {
		f.runFor(maxRecordInterval)
		header := model.FeedHeader{Term: f.options.Term, Time: f.now}
		f.HandleGatewayAck(f.now, 0, &model.GatewayAck{FeedHeader: header, Watermark: model.Watermark{WatchAge: age}})
		return f.TakeRecord(f.now)
	}
	require.Zero(t, readUnwatchedUntil(t, reportWatchAge(model.LateWindow)))
	encoded := reportWatchAge(time.Minute)
	expected := f.now - time.Minute
	require.Equal(t, expected, readUnwatchedUntil(t, encoded))
	f.startTerm(encoded)
	require.Equal(t, expected, readUnwatchedUntil(t, reportWatchAge(model.UnlimitedAge)))

	f.options.Log.Append(1, f.now, make(model.FeedKeys, model.FeedKeyBytes))
	f.now += 2 * minLateWindow
	f.options.Log.Append(2, f.now, make(model.FeedKeys, maxLateKeys*model.FeedKeyBytes))
	require.Equal(t, f.now, readUnwatchedUntil(t, f.TakeRecord(f.now)))
}
