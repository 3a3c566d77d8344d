package buffer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// addArrivals starts count traces whose keys only the set of triggers has.
func (f *fixture) addArrivals(count int) map[model.TraceID]bool {
	ids := map[model.TraceID]bool{}
	for number := range uint64(count) {
		id := makeTraceID(number)
		f.addUnreliableKey(id)
		f.startVisit(id, 1)
		ids[id] = true
	}
	return ids
}

func TestArrivalsBeyondTheTableReachEachShardThatAnswers(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f := newFixture(t)
		unanswered := f.addArrivals(10 * getMaxArrivalCount(f.options.SizeBytes)) // They exceed the arena too.
		require.Len(t, f.GetCoverage().Losses, 1)
		if restarts {
			f.restartBuffer()
		}
		f.SetCluster("cluster", 2)
		for shard := range 2 {
			for range 300 {
				f.advanceTime(200 * time.Millisecond)
				ack, _ := f.sendFeed(model.FeedHeader{Shard: uint32(shard)})
				for _, id := range ack.Matches {
					delete(unanswered, id)
					f.Release(&model.Release{TraceID: id, Discard: true})
				}
				f.arena.WaitForDisk(time.Minute)
			}
			for id := range unanswered {
				require.Greater(t, id.Shard(2), shard, "restarts=%v", restarts)
			}
		}
		require.Zero(t, f.pins.GetUnansweredCount())
		f.requireNoPins()
	}
}

func TestArrivalsBeyondTheArenaAndTheSpillFileAreALoss(t *testing.T) {
	f := newFixture(t, func(o *Options) { o.SpillBytes = 0 })
	f.addArrivals(getMaxArrivalCount(f.options.SizeBytes) + getArenaBudget(f.options.SizeBytes)/len(model.TraceID{}))
	require.Len(t, f.GetCoverage().Losses, 2)
}

func TestLossOfAnArrivalCoversItsTimeInTheQueue(t *testing.T) {
	const inputLag = 5 * time.Second
	f := newFixture(t, func(o *Options) {
		o.SpillBytes = 0
		o.GetInputLag = func() time.Duration { return inputLag }
	})
	f.addArrivals(getMaxArrivalCount(f.options.SizeBytes) + getArenaBudget(f.options.SizeBytes)/len(model.TraceID{}))
	losses := f.GetCoverage().Losses
	require.Len(t, losses, 2)
	require.GreaterOrEqual(t, losses[1].StartAge, inputLag)
}

func TestLateSpansOutlastTheRingDuringAnOutage(t *testing.T) {
	f, expected := newFixture(t), map[model.TraceID][][]byte{}
	for number := range uint64(600) {
		f.feedTraces(makeTraceID(number))
	}
	for number := range uint64(600) {
		expected[makeTraceID(number)] = f.addVisit(makeTraceID(number), 1, 1, 2000)
	}
	f.evictEverything()
	_, reminders := f.sendFeed(model.FeedHeader{IsReplay: true})
	require.Len(t, reminders, len(expected))
	for id, spans := range expected {
		requireSpans(t, spans, f.pinTrace(id).Data)
	}
}

// The store may have expired the trace since.
func TestKeyOfAStoredTraceIsAnsweredWithoutData(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := f.addVisit(id, 1, 2, 100)
	stored := f.pinTrace(id)
	f.releaseReport(stored, true)
	_, reports := f.sendFeed(model.FeedHeader{From: 1, To: 2}, id)
	require.Len(t, reports, 1)
	require.Equal(t, model.ReportAnswer|model.ReportPreviouslyStored, reports[0].Flags)
	require.Equal(t, stored.SummaryID, reports[0].SummaryID)
	require.Empty(t, reports[0].Data)
	requireSpans(t, expected, f.pinForTrigger(id, 2).Data)
	f.releaseReport(reports[0], true)
	f.requireNoPins()
}

func TestArrivalReportsItsLossAfterTheOverwrittenSetHasExpiredIt(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addUnreliableKey(id)
	for number := uint64(2); f.PinProvisional(makeTraceID(number)); {
		number++
	}
	f.addVisit(id, 1, 1, 100)
	f.evictEverything()
	evictedAt := f.clock.Now
	f.fillUntil(0, func() bool { return f.overwritten.GetForgottenTime() > evictedAt })
	require.Equal(t, []model.TraceID{id}, f.feedTraces().Matches)
	require.Equal(t, model.ReportAnswer|model.ReportOverwritten, f.pinTrace(id).Flags)
}
