package buffer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/fingerprint"
	"github.com/dalmora-pay/retrace/internal/model"
)

// sendFeed returns the ack of a section with the keys of ids, and the reports that precede it.
func (f *fixture) sendFeed(header model.FeedHeader, ids ...model.TraceID) (ack model.FeedAck, reports []*model.Report) {
	feed := model.Feed{FeedHeader: header, Credit: 1 << 20}
	for _, id := range ids {
		feed.Keys = feed.Keys.Append(id.FeedKey())
	}
	if header.IsReplay {
		f.Resync(int(header.Shard))
	}
	send := func(report *model.Report) { reports = append(reports, cloneReport(report)) }
	f.HandleFeed(&feed, send, &ack)
	f.FlushReports(send)
	f.FinishAck(send, &ack)
	if !ack.HasCoverage {
		ack.Coverage = f.GetCoverage()
	}
	return ack, reports
}

func (f *fixture) feedTraces(ids ...model.TraceID) model.FeedAck {
	ack, _ := f.sendFeed(model.FeedHeader{}, ids...)
	return ack
}

func TestMatchIsReportedOnceWithItsSpans(t *testing.T) {
	f := newFixture(t)
	held, requested, absent := makeTraceID(1), makeTraceID(2), makeTraceID(4)
	expected := f.addVisit(held, 1, 2, 100)
	f.pinTrace(requested)
	f.addVisit(requested, 1, 1, 100)

	ack, reports := f.sendFeed(model.FeedHeader{To: 1}, held, requested, absent)
	require.Empty(t, ack.Matches)
	require.Len(t, reports, 2)
	require.Equal(t, model.ReportAnswer, reports[0].Flags)
	requireSpans(t, expected, reports[0].Data)
	require.Equal(t, requested, reports[1].TraceID)
	f.evictEverything()
	ack, repeated := f.sendFeed(model.FeedHeader{To: 1}, held, requested, absent)
	require.Empty(t, repeated)
	require.Empty(t, ack.Overwritten)
	requireSpans(t, expected, f.pinTrace(held).Data)
	f.releaseReport(reports[0], true)
	require.Empty(t, f.feedTraces(held).Overwritten)
}

func TestArrivalWithARecentKeyIsReportedWithoutARequest(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.sendFeed(model.FeedHeader{To: 3}, id)
	expected := f.addVisit(id, 1, 2, 100)
	ack, reports := f.sendFeed(model.FeedHeader{From: 3, To: 4})
	require.Empty(t, ack.Matches)
	require.Len(t, reports, 1)
	requireSpans(t, expected, reports[0].Data)
	f.releaseReport(reports[0], true)
	f.requireNoPins()
}

func TestDismissalPreservesAMatchOfALaterTrigger(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 2, 100)
	f.sendFeed(model.FeedHeader{To: 1}, id)
	_, reports := f.sendFeed(model.FeedHeader{From: 1, To: 2}, id)
	require.Len(t, reports, 1)
	f.Release(&model.Release{TraceID: id, TriggerIndex: 1, PinID: reports[0].PinID, Discard: true})
	require.EqualValues(t, 1, f.GetStatus().PinCount)
	f.discardReport(reports[0])
	f.requireNoPins()
}

func (f *fixture) discardReport(report *model.Report) {
	f.Release(&model.Release{TraceID: report.TraceID, TriggerIndex: report.TriggerIndex, PinID: report.PinID, Discard: true})
}

// A request shares its key with an earlier trigger, and then has its own.
func TestTriggerAfterAFalseMatchReportsEverySpan(t *testing.T) {
	for _, isOrigin := range []bool{false, true} {
		for _, isDiscardLate := range []bool{false, true} {
			f, id := newFixture(t), makeTraceID(1)
			expected := f.addVisit(id, 1, 2, 100)
			require.True(t, !isOrigin || f.PinProvisional(id))
			_, falseReports := f.sendFeed(model.FeedHeader{To: 1}, id)
			f.compactRecentLog()
			if !isDiscardLate {
				f.discardReport(falseReports[0])
			}
			_, reports := f.sendFeed(model.FeedHeader{From: 1, To: 2}, id)
			require.Len(t, reports, 1)
			f.discardReport(falseReports[0])
			requireSpans(t, expected, f.pinTrace(id).Data)
		}
	}
}

func TestDiscardKeepsThePinOfAPendingTrigger(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := f.addVisit(id, 1, 2, 100)
	require.True(t, f.PinProvisional(id))
	_, reports := f.sendFeed(model.FeedHeader{To: 1}, id)
	f.discardReport(reports[0])
	f.evictEverything()
	f.ResolveProvisional(id, model.OutcomeAccepted)
	requireSpans(t, expected, f.pinForTrigger(id, 2).Data)
}

func TestDiscardKeepsThePinOfAnAcceptedTrigger(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := f.addVisit(id, 1, 2, 100)
	require.True(t, f.PinProvisional(id))
	_, reports := f.sendFeed(model.FeedHeader{To: 1}, id)
	f.ResolveProvisional(id, model.OutcomeAccepted)
	f.discardReport(reports[0])
	f.evictEverything()
	requireSpans(t, expected, f.pinForTrigger(id, 2).Data)
}

func TestDiscardOfALatePinLeavesSpansInTheRing(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 2, 100)
	f.releaseReport(f.pinTrace(id), true)
	f.compactRecentLog()
	expected := f.addVisit(id, 2, 2, 100)
	f.discardReport(f.requireOneReport(time.Second))
	f.requireNoPins()
	f.compactRecentLog()
	requireSpans(t, expected, f.pinForTrigger(id, 2).Data)
}

func TestFalseMatchOfARefusedTriggerLeavesNoPin(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 2, 100)
	require.True(t, f.PinProvisional(id))
	f.sendFeed(model.FeedHeader{To: 1}, id)
	f.ResolveProvisional(id, model.OutcomeOverloaded)
	f.discardReport(f.collectReports(time.Minute)[0])
	f.requireNoPins()
}

func TestCoverageIsSentAfterAChangeAndOnAReplay(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.feedTraces().HasCoverage)
	require.False(t, f.feedTraces().HasCoverage)
	f.RecordLoss(time.Second, false)
	require.True(t, f.feedTraces().HasCoverage)
	ack, _ := f.sendFeed(model.FeedHeader{IsReplay: true})
	require.True(t, ack.HasCoverage)
}

func TestOverwrittenTraceIsReported(t *testing.T) {
	f, forgotten, revisited := newFixture(t), makeTraceID(1), makeTraceID(2)
	f.addVisit(forgotten, 1, 1, 100)
	f.addVisit(revisited, 1, 1, 100)
	writtenAt := f.clock.Now
	f.evictEverything()
	f.addVisit(revisited, 2, 1, 100)
	f.restartBuffer()
	f.advanceTime(time.Hour)

	ack := f.feedTraces(forgotten, makeTraceID(3), revisited)
	require.Equal(t, model.MaxWrappedHistoryAge, ack.Coverage.HistoryAge)
	require.EqualValues(t, 1, f.GetStatus().PinCount)
	require.Len(t, ack.Overwritten, 2)
	for index, id := range []model.TraceID{forgotten, revisited} {
		report := f.pinTrace(id)
		require.Equal(t, model.ReportAnswer|model.ReportOverwritten, report.Flags)
		require.Equal(t, model.OverwrittenTrace{Hash: id.Hash(), Age: report.OverwrittenAge}, ack.Overwritten[index])
		require.GreaterOrEqual(t, report.OverwrittenAge, time.Hour)
		require.LessOrEqual(t, report.OverwrittenAge, writtenAt.GetAge(f.clock.Now))
	}

	f.fillUntil(0, func() bool {
		return f.fillerCount%100 == 0 && len(f.feedTraces(forgotten, makeTraceID(1<<40+1)).Overwritten) == 0
	})
	require.LessOrEqual(t, f.feedTraces().Coverage.HistoryAge, writtenAt.GetAge(f.clock.Now))
}

// A new leader repeats the key of a trace that waits for its status.
func TestStoredTraceIsNotReportedAsOverwrittenBetweenTheEvictionsOfItsFragments(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 1, 100)
	startedAt := f.clock.Now
	f.fillUntil(500, func() bool { return f.ring.GetWrittenBytes() > f.ring.GetPoolBytes()/2 })
	f.addVisit(id, 2, 1, 100)
	f.releaseReport(f.pinTrace(id), true)
	f.fillUntil(500, func() bool { return f.ring.GetEvictionTime() > startedAt })
	state, _ := f.overwritten.Find(id.Hash())
	require.Equal(t, fingerprint.StateLost, state)
	require.Empty(t, f.feedTraces(id).Overwritten)
}

func TestArrivalIsKeptUntilItIsAnswered(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addUnreliableKey(id)
	f.feedTraces(id)
	f.restartBuffer()
	f.feed.keyCache.Reset() // As after a crash.
	f.addVisit(makeTraceID(2), 1, 1, 100)
	expected := f.addVisit(id, 1, 2, 100)
	require.Equal(t, []model.TraceID{id}, f.feedTraces().Matches)
	require.Empty(t, f.feedTraces().Matches)
	f.requireNoPins()
	ack, _ := f.sendFeed(model.FeedHeader{IsReplay: true})
	require.Equal(t, []model.TraceID{id}, ack.Matches)

	f.restartBuffer()
	for range 100 {
		require.Empty(t, f.collectReports(3*time.Second))
	}
	f.evictEverything()
	require.Equal(t, []model.TraceID{id}, f.feedTraces().Matches)
	report := f.pinTrace(id)
	requireSpans(t, expected, report.Data)
	f.releaseReport(report, true)
	f.restartBuffer()
	require.Empty(t, f.feedTraces().Matches)
}

func TestFalseMatchLeavesTraceAsItWas(t *testing.T) {
	f, held, late := newFixture(t), makeTraceID(1), makeTraceID(2)
	expected := map[model.TraceID][][]byte{held: f.addVisit(held, 1, 2, 100)}
	f.addUnreliableKey(late)
	_, reports := f.sendFeed(model.FeedHeader{}, held, late)
	f.feed.keyCache.Reset()
	expected[late] = f.addVisit(late, 1, 2, 100)
	f.collectReports(2 * time.Second)
	require.EqualValues(t, 1, f.GetStatus().PinCount, "the pin of an arrival is not counted")
	f.compactRecentLog()
	f.discardReport(reports[0])
	f.Release(&model.Release{TraceID: late, Discard: true})
	for id := range expected {
		expected[id] = append(expected[id], f.addVisit(id, 2, 1, 100)...)
	}
	require.Zero(t, f.GetStatus().PinCount)
	ack, _ := f.sendFeed(model.FeedHeader{IsReplay: true})
	require.Empty(t, ack.Matches)
	for id, spans := range expected {
		report := f.pinTrace(id)
		requireSpans(t, spans, report.Data)
		f.releaseReport(report, true)
	}
	f.requireNoPins()
}

func (f *fixture) compactRecentLog() {
	f.fillerCount++
	f.addVisit(makeTraceID(1<<40+f.fillerCount), 1, 15, 100_000)
}

func TestFalseMatchBeforeCompactionLeavesSpansInTheRing(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := f.addVisit(id, 1, 2, 100)
	_, reports := f.sendFeed(model.FeedHeader{To: 1}, id)
	f.discardReport(reports[0])
	f.requireNoPins()
	f.compactRecentLog()
	requireSpans(t, expected, f.pinTrace(id).Data)
}

func TestFalseMatchAfterCompactionKeepsSpansForTheHistoryOfTheRing(t *testing.T) {
	f, triggered, expired := newFixture(t), makeTraceID(1), makeTraceID(2)
	expected := f.addVisit(triggered, 1, 2, 100)
	f.addVisit(expired, 1, 2, 100)
	_, matches := f.sendFeed(model.FeedHeader{To: 1}, triggered, expired)
	f.compactRecentLog()
	require.False(t, f.HoldsSpans(triggered), "compaction discards the spans of a match")
	f.discardReport(matches[0])
	f.discardReport(matches[1])
	for range 2 {
		require.True(t, f.PinProvisional(triggered))
		f.ResolveProvisional(triggered, model.OutcomeOverloaded)
		require.Empty(t, f.collectReports(time.Hour))
		require.Zero(t, f.GetStatus().PinCount)
		f.restartBuffer()
	}

	expected = append(expected, f.addVisit(triggered, 2, 1, 100)...)
	_, reports := f.sendFeed(model.FeedHeader{From: 1, To: 2}, triggered)
	require.Len(t, reports, 1)
	require.Equal(t, model.ReportAnswer, reports[0].Flags)
	require.Zero(t, reports[0].EvictedSpanCount)
	requireSpans(t, expected, reports[0].Data)
	f.discardReport(matches[0]) // A delayed duplicate.
	require.EqualValues(t, 1, f.GetStatus().PinCount)
	requireSpans(t, expected, f.pinForTrigger(triggered, 2).Data)
	f.releaseReport(reports[0], true)

	f.evictEverything()
	require.Empty(t, f.collectReports(time.Hour))
	f.requireNoPins()
}

func TestFalseMatchStaysFirmWhileProvisionalPinsAreAtTheirCap(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := f.addVisit(id, 1, 2, 1000)
	_, reports := f.sendFeed(model.FeedHeader{To: 1}, id)
	f.compactRecentLog()
	for number := uint64(2); f.PinProvisional(makeTraceID(number)); {
		number++
	}
	f.discardReport(reports[0])
	reminder := f.requireOneReport(time.Minute) // The other pins expire.
	require.Equal(t, model.ReportReminder, reminder.Flags)
	f.discardReport(reminder)
	require.Zero(t, f.GetStatus().PinCount)
	requireSpans(t, expected, f.pinTrace(id).Data)
}

func TestFeedFindsEveryTraceAcrossRebuildsOfTheFilter(t *testing.T) {
	for _, sizeBytes := range []int64{MinSizeBytes, maxFilteredBytes + 1<<20} {
		f := newFixture(t, func(o *Options) { o.SizeBytes = sizeBytes })
		const stride, count = 1000, 140_000 // The smallest filter is rebuilt after 65,536 traces.
		for number := range uint64(count) {
			f.advanceTime(time.Microsecond)
			if f.addVisit(makeTraceID(number), 1, 1, 10); number%stride != 0 {
				continue
			}
			for _, age := range []uint64{0, 5*stride + 1, 60*stride + 2} { // Recent, compacted, and in a small ring overwritten.
				if age > number {
					break
				}
				ack, reports := f.sendFeed(model.FeedHeader{To: number}, makeTraceID(number-age))
				require.Equal(t, 1, len(reports)+len(ack.Overwritten), "size_bytes=%d number=%d age=%d", sizeBytes, number, age)
			}
		}
	}
}

func TestResyncRemindsOnlyItsShard(t *testing.T) {
	f := newFixture(t)
	f.SetCluster("cluster", 3)
	var expected, actual []model.TraceID
	for number := range uint64(7000) {
		if id := f.pinTrace(makeTraceID(number)).TraceID; id.Shard(3) == 1 {
			expected = append(expected, id)
		}
	}
	_, reminders := f.sendFeed(model.FeedHeader{Shard: 1, IsReplay: true})
	for _, reminder := range reminders {
		require.Equal(t, model.ReportReminder, reminder.Flags)
		actual = append(actual, reminder.TraceID)
	}
	require.ElementsMatch(t, expected, actual)
}

func TestDelayedUpdateIsListedAsMatch(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	for visitID := range uint64(1000) {
		f.startVisit(id, visitID)
	}
	f.pinTrace(id)
	f.endVisit(id, 1, 0, 0)
	f.requireOneReport(0)
	f.endVisit(id, 2, 0, 0)
	ack, updates := f.sendFeed(model.FeedHeader{})
	require.Empty(t, updates)
	require.Equal(t, []model.TraceID{id}, ack.Matches)
}

func TestFeedPositionAndShardTimeSurviveRestart(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct{ from, to, expected uint64 }{{5, 9, 0}, {0, 9, 0}, {9, 12, 9}, {3, 10, 12}, {11, 20, 10}, {10, 10, 10}} {
		ack, _ := f.sendFeed(model.FeedHeader{From: step.from, To: step.to, Time: time.Hour})
		require.Equal(t, step.expected, ack.Position)
	}
	f.advanceTime(time.Minute)
	f.restartBuffer()
	ack, _ := f.sendFeed(model.FeedHeader{From: 10, To: 10, Time: time.Second})
	require.EqualValues(t, 10, ack.Position)
	require.Equal(t, time.Hour+time.Minute, ack.ShardTime.Truncate(time.Minute))
	f.SetCluster("other", 1)
	ack = f.feedTraces()
	require.Zero(t, ack.Position)
	require.Zero(t, ack.ShardTime)
}

func TestChildShardContinuesFromItsParentsPosition(t *testing.T) {
	f := newFixture(t)
	getPosition := func(shard uint32) uint64 {
		ack, _ := f.sendFeed(model.FeedHeader{Shard: shard, From: 100, To: 100})
		return ack.Position
	}
	f.sendFeed(model.FeedHeader{To: 9})
	f.SetCluster("cluster", 2)
	f.sendFeed(model.FeedHeader{From: 9, To: 20})
	f.SetCluster("cluster", 1) // From a coordinator that has missed the split.
	f.SetCluster("cluster", 4)
	require.Equal(t, []uint64{20, 9, 20, 9}, []uint64{getPosition(0), getPosition(1), getPosition(2), getPosition(3)})
}

func TestInputDelayAndRolesFollowInput(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	requireState := func(delay time.Duration, roles model.HostRoles) {
		t.Helper()
		require.Equal(t, delay, f.feedTraces().ExportWait)
		require.Equal(t, roles, f.GetRoles())
	}
	f.addVisit(id, 1, 1, 10)
	requireState(0, 0)
	f.RecordPluginProcess()
	requireState(300*time.Millisecond, 0)
	f.AddSpan(f.source, id, makeSpan(id, 1, 10, false), model.InputPlugin)
	requireState(300*time.Millisecond, 0)
	f.AddSpan(f.source, id, makeSpan(id, 2, 10, false), model.InputStock)
	requireState(6*time.Second, model.RoleUnlinked)
	f.restartBuffer()
	require.GreaterOrEqual(t, f.feedTraces().Coverage.Losses[1].StartAge, 6*time.Second)
	f.advanceTime(7 * time.Second)
	require.GreaterOrEqual(t, f.feedTraces().Backlog, time.Second, "exporters may still be in their backoff")
	f.advanceTime(model.LateWindow)
	requireState(0, model.RoleIdleExporter)
	f.AddEvent(&model.Event{TraceID: id, Kind: model.EventVisitStart, Visit: model.Visit{Flags: model.VisitRemoteParent | model.VisitMessage}})
	requireState(0, model.RoleUnlinked|model.RoleConsumer|model.RoleIdleExporter)
}

func TestResentPluginSpanIsCountedOnce(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := [][]byte{makeSpan(id, 1, 10, false), makeSpan(id, 2, 10, false)}
	f.AddSpan(f.source, id, expected[0], model.InputPlugin)
	f.AddSpan(f.source, id, expected[0], model.InputPlugin)
	f.endVisit(id, 1, 2, 0)
	require.NotZero(t, f.pinTrace(id).Flags&model.ReportSpansDropped)
	f.AddSpan(f.source, id, expected[1], model.InputPlugin)
	report := f.pinTrace(id)
	require.Equal(t, model.ReportAnswer, report.Flags)
	requireSpans(t, expected, report.Data)
}

// findSummaries returns the traces in the ring that have the key of id.
func (f *fixture) findSummaries(id model.TraceID) []model.TraceID {
	return f.ring.AppendMatches(nil, id.FeedKey())
}

func TestChangeAfterReminderPrecedesTheNextAck(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.startVisit(id, 1)
	f.pinTrace(id)
	f.restartBuffer()
	_, before := f.sendFeed(model.FeedHeader{IsReplay: true})
	f.advanceTime(flushInterval)
	f.endVisit(id, 1, 0, 0)
	_, after := f.sendFeed(model.FeedHeader{})
	require.Len(t, after, 1)
	require.Greater(t, after[0].Version, before[0].Version)
}

func TestMergedBatchGivesEachMatchToItsShard(t *testing.T) {
	const shardCount = 4
	f := newFixture(t)
	f.SetCluster("cluster", shardCount)
	var overwritten, held [shardCount]model.TraceID
	fillIDs := func(ids *[shardCount]model.TraceID, firstNumber uint64) {
		for number := firstNumber; slices.Contains(ids[:], model.TraceID{}); number++ {
			if id := makeTraceID(number); ids[id.Shard(shardCount)] == (model.TraceID{}) {
				ids[id.Shard(shardCount)] = id
				f.addVisit(id, 1, 2, 100)
			}
		}
	}
	fillIDs(&overwritten, 1)
	writtenAt := f.clock.Now
	f.advanceTime(time.Second)
	f.fillUntil(0, func() bool { return f.ring.GetEvictionTime() > writtenAt })
	fillIDs(&held, 1000)

	var batch model.FeedBatch
	for shard := range shardCount { // Shard 3 has no section, so its keys stand for false matches.
		section := &model.Feed{FeedHeader: model.FeedHeader{Shard: uint32(shard), To: uint64(10 + shard)}, Credit: 1 << 20}
		section.Keys = section.Keys.Append(overwritten[shard].FeedKey()).Append(held[shard].FeedKey())
		if classes := batch.AddKeys(section); shard < 3 {
			batch.Sections = append(batch.Sections, model.BatchSection{Feed: section, Classes: classes})
		}
	}
	var acks [shardCount]model.FeedAck
	positions := map[model.TraceID]uint64{}
	f.HandleBatch(&batch, func(report *model.Report) { positions[report.TraceID] = report.TriggerIndex }, func(shard uint32) *model.FeedAck { return &acks[shard] })
	require.Equal(t, map[model.TraceID]uint64{held[0]: 10, held[1]: 11, held[2]: 12}, positions)
	for shard, ack := range acks[:3] {
		require.Len(t, ack.Overwritten, 1)
		require.Equal(t, overwritten[shard].Hash(), ack.Overwritten[0].Hash)
	}
}

func TestOnlyShardsWithSomethingToSayAreDue(t *testing.T) {
	f := newFixture(t)
	f.SetCluster("cluster", 8)
	listDueShards := func() (shards []int) {
		f.PrepareBatchAck(new(model.BatchAck), func(shard int) { shards = append(shards, shard) })
		return shards
	}
	f.addVisit(makeTraceID(1), 1, 2, 100)
	require.Len(t, listDueShards(), 8, "no shard has the coverage")
	require.Empty(t, listDueShards())

	id := makeTraceID(2)
	header := model.FeedHeader{Shard: uint32(id.Shard(8)), To: 5}
	ack, _ := f.sendFeed(header, id)
	f.addVisit(id, 1, 2, 100)
	require.Equal(t, []int{id.Shard(8)}, listDueShards(), "a watched trace has arrived")
	f.FinishAck(func(*model.Report) {}, &ack)
	require.Empty(t, listDueShards())

	f.RecordLoss(time.Second, false)
	require.Len(t, listDueShards(), 8)

	f.rewindFeed()
	require.Len(t, listDueShards(), 8)
	f.FinishAck(func(*model.Report) {}, &ack)
	require.Less(t, ack.Position, ack.From, "the ack asks for a replay")
}
