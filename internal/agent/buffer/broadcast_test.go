package buffer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestBroadcastSubscribesToLaterArrivals(t *testing.T) {
	f := newFixture(t)
	held, late, lastPassHeld, lastPassLate := model.TraceID{1}, model.TraceID{2}, model.TraceID{3}, model.TraceID{4}
	f.MarkDropped(held)
	f.MarkDropped(lastPassHeld)
	var reply model.BroadcastReply
	f.MatchBroadcast(1, &model.Broadcast{
		Fingerprints:         []model.Fingerprint{held.Fingerprint(), late.Fingerprint()},
		LastPassFingerprints: []model.Fingerprint{lastPassHeld.Fingerprint(), lastPassLate.Fingerprint()},
	}, &reply)
	requireEqual(t, "matches", []model.TraceID{held, lastPassHeld}, reply.Matches)
	for _, id := range []model.TraceID{held, late, late, lastPassLate} {
		f.MarkDropped(id)
	}
	f.MatchBroadcast(1, &model.Broadcast{}, &reply)
	requireEqual(t, "arrivals", []model.TraceID{late}, reply.Matches)
}

func TestRecentOTLPSummariesOutliveSpansLonger(t *testing.T) {
	for name, test := range map[string]struct {
		isExact            bool
		interval           time.Duration
		minRatio, maxRatio float64
	}{
		"busy OTLP host":    {false, 100 * time.Microsecond, 1.8, 3},
		"quiet OTLP host":   {false, time.Millisecond, 1, 1.2},
		"busy library host": {true, 100 * time.Microsecond, 1, 1.2},
	} {
		f := newFixture(t)
		for index := range uint64(100_000) {
			id := makeTraceID(index + 1)
			f.advanceTime(test.interval)
			f.AddSpan(f.source, id, makeSpan(id, index, 200, false), test.isExact)
		}
		ratio := f.GetCoverage().HistoryAge.Seconds() / f.GetStatus().SpanHistory.Seconds()
		require.True(t, test.minRatio < ratio && ratio < test.maxRatio, "%s: summaries last %.2f times as long as spans", name, ratio)
	}
}
