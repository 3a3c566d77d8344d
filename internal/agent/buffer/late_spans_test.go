package buffer

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// addUnreliableKey adds the trace's key to the set of triggers, and other keys to its cell until a match may be false.
func (f *fixture) addUnreliableKey(id model.TraceID) {
	for lowByte := model.FeedKey(0); lowByte == 0 || lowByte < 256 && f.triggers.HasReliableMatch(id.FeedKey()); lowByte++ {
		f.triggers.Add([]model.FeedKey{id.FeedKey() ^ lowByte})
	}
}

func TestLateSpansOutlastTheRingDuringAnOutageAfterARestart(t *testing.T) {
	f, expected := newFixture(t), map[model.TraceID][][]byte{}
	for number := range uint64(600) {
		f.feedTraces(makeTraceID(number))
	}
	f.restartBuffer()
	f.feed.keyCache.Reset() // As after a crash.
	for number := range uint64(600) {
		expected[makeTraceID(number)] = f.addVisit(makeTraceID(number), 1, 1, 2000)
	}
	f.evictEverything()
	for id, spans := range expected {
		requireSpans(t, spans, f.pinTrace(id).Data)
	}
}

func TestReplayReportsAnOverwrittenArrivalThatHadNoSpace(t *testing.T) {
	f, lostID := newFixture(t, func(o *Options) { o.SpillBytes = 0 }), makeTraceID(1<<31)
	f.sendFeed(model.FeedHeader{To: 5}, lostID)
	for number := uint64(1 << 32); f.pinTrace(makeTraceID(number)).Flags&model.ReportPinCapacity == 0; {
		number++
	}
	f.addArrivals(getMaxArrivalCount(f.options.SizeBytes))
	f.addVisit(lostID, 1, 1, 100)
	f.evictEverything()
	var ack model.FeedAck
	for range 30 {
		f.advanceTime(200 * time.Millisecond)
		ack, _ = f.sendFeed(model.FeedHeader{From: 5, To: 5})
		for _, id := range ack.Matches {
			require.NotEqual(t, lostID, id)
			f.Release(&model.Release{TraceID: id, Discard: true})
		}
	}
	require.EqualValues(t, 1, ack.Position)
	ack, _ = f.sendFeed(model.FeedHeader{From: 1, To: 5, IsReplay: true}, lostID)
	require.Len(t, ack.Overwritten, 1)
	ack, _ = f.sendFeed(model.FeedHeader{From: 5, To: 5})
	require.EqualValues(t, 5, ack.Position)
}

func TestBackoffOfExportersIsReportedApartFromTheBacklog(t *testing.T) {
	f := newFixture(t)
	f.restartBuffer()
	f.advanceTime(3 * time.Second)
	ack := f.feedTraces()
	require.GreaterOrEqual(t, ack.RetryDelay, 3*time.Second)
	require.Equal(t, ack.RetryDelay, ack.Backlog)
}

func TestLateSpansOutlastTheRingDuringAnOutageAfterAStormAndARestart(t *testing.T) {
	requireLateSpansAfterStorm(t, func(f *fixture) { f.restartBuffer() })
}

func TestLateSpansOutlastTheRingDuringAnOutageAfterAStormAndACrash(t *testing.T) {
	requireLateSpansAfterStorm(t, func(f *fixture) {
		f.SetTime(time.Now())
		require.NoError(t, f.closeFiles())
		f.openBuffer(f.options)
	})
}

// The predecessor is an earlier release, or lacked the space for a mapping.
func TestLateSpansOutlastTheRingDuringAnOutageAfterAStormWithTheKeysOnTheHeap(t *testing.T) {
	requireLateSpansAfterStorm(t, func(f *fixture) {
		f.feed.keyCache.SetMemory(slices.Clone(f.feed.keyCache.GetMemory()))
		require.NoError(t, errors.Join(f.keyFile.Close(), os.Remove(f.getKeyCachePath())))
		f.keyFile = nil
		f.restartBuffer()
	})
}

func requireLateSpansAfterStorm(t *testing.T, restart func(*fixture)) {
	t.Helper()
	f, expected := newFixture(t), map[model.TraceID][][]byte{}
	for number := range uint64(600) {
		f.addUnreliableKey(makeTraceID(number))
		f.feedTraces(makeTraceID(number))
	}
	restart(f)
	for number := range uint64(600) {
		expected[makeTraceID(number)] = f.addVisit(makeTraceID(number), 1, 1, 2000)
	}
	f.evictEverything()
	for id, spans := range expected {
		requireSpans(t, spans, f.pinTrace(id).Data)
	}
}
