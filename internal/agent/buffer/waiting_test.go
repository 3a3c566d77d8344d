package buffer

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// deferTraces is sendFeed for keys of the class model.KeyDeferred.
func (f *fixture) deferTraces(ids ...model.TraceID) (ack model.FeedAck, reports []*model.Report) {
	feed := model.Feed{FeedHeader: model.FeedHeader{To: 1}, Credit: 1 << 20}
	for _, id := range ids {
		feed.DeferredKeys = feed.DeferredKeys.Append(id.FeedKey())
	}
	send := func(report *model.Report) { reports = append(reports, cloneReport(report)) }
	f.HandleFeed(&feed, send, &ack)
	f.FlushReports(send)
	f.FinishAck(send, &ack)
	return ack, reports
}

func (f *fixture) requireSilentDeferral(ids ...model.TraceID) {
	f.t.Helper()
	ack, reports := f.deferTraces(ids...)
	require.Empty(f.t, reports)
	require.Empty(f.t, ack.Matches)
	require.Empty(f.t, ack.Overwritten)
}

func (f *fixture) requireGrant(id model.TraceID, expected [][]byte) *model.Report {
	f.t.Helper()
	ack, reports := f.sendFeed(model.FeedHeader{From: 1, To: 2}, id)
	require.Empty(f.t, ack.Overwritten)
	require.Len(f.t, reports, 1)
	require.Equal(f.t, model.ReportAnswer, reports[0].Flags&^model.ReportHintSpans)
	require.Zero(f.t, reports[0].EvictedSpanCount)
	requireSpans(f.t, expected, reports[0].Data)
	return reports[0]
}

// deferVisits adds a visit of 1 KB to each of count traces, and defers them.
func (f *fixture) deferVisits(count int) (ids []model.TraceID) {
	for number := range uint64(count) {
		ids = append(ids, makeTraceID(number))
		f.addVisit(ids[number], 1, 1, 1000)
		f.arena.WaitForDisk(time.Minute)
		f.requireSilentDeferral(ids[number])
	}
	return ids
}

func getDeferredSpans(id model.TraceID) [][]byte { return [][]byte{makeSpan(id, 1<<32, 1000, false)} }

func TestWaitingPinIsSilentUntilItsGrant(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := f.addVisit(id, 1, 2, 100)
	f.requireSilentDeferral(id)
	expected = append(expected, f.addVisit(id, 2, 1, 100)...)
	f.Resync(0)
	f.requireSilentDeferral(id) // As in a replay.
	require.Empty(t, f.collectReports(time.Minute))

	f.evictEverything()
	expected = append(expected, f.addVisit(id, 3, 1, 100)...)
	f.requireSilentDeferral()
	f.restartBuffer()
	f.evictEverything()
	f.overwritten.Initialize(f.clock.Now) // Only the pin knows the trace now, and the next feed rebuilds the filter.
	f.feed.keyCache.Reset()
	require.Empty(t, f.collectReports(time.Minute))
	require.Equal(t, 1, f.GetWaitingPinCount())

	report := f.requireGrant(id, expected)
	require.Zero(t, f.GetWaitingPinCount())
	f.restartBuffer()
	require.Equal(t, model.ReportReminder, f.requireOneReport(flushInterval).Flags)
	f.releaseReport(report, true)
	require.Zero(t, f.GetStatus().PinCount)
}

func TestWaitingPinAnswersARequest(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := f.addVisit(id, 1, 2, 100)
	f.requireSilentDeferral(id)
	requireSpans(t, expected, f.pinTrace(id).Data)
	f.requireSilentDeferral(id)
	added := f.addVisit(id, 2, 1, 100)
	requireSpans(t, added, f.requireOneReport(flushInterval).Data)
}

func TestPinOfTheTriggeringHostWaits(t *testing.T) {
	for name, isAnswerFirst := range map[string]bool{"answer first": true, "key first": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			const count = 3000 // Their blocks exceed the arena's memory.
			for number := range uint64(count) {
				id := makeTraceID(number)
				f.addVisit(id, 1, 1, 1000)
				f.arena.WaitForDisk(time.Minute)
				require.True(t, f.PinProvisional(id), "number=%d", number)
				if !isAnswerFirst {
					f.requireSilentDeferral(id)
				}
				f.ResolveProvisional(id, model.OutcomeAcceptedUnstored)
				f.requireSilentDeferral(id)
			}
			require.Empty(t, f.collectReports(time.Minute))
			for number := range uint64(count) {
				f.releaseReport(f.requireGrant(makeTraceID(number), getDeferredSpans(makeTraceID(number))), true)
			}
			f.requireNoPins()
		})
	}
}

func TestFirstRecordAfterADeferredKeyWaits(t *testing.T) {
	f, waiting, granted := newFixture(t), makeTraceID(1), makeTraceID(2)
	f.requireSilentDeferral(waiting, granted)
	f.sendFeed(model.FeedHeader{From: 1, To: 2}, granted)
	expected := f.addVisit(waiting, 1, 2, 100)
	f.addVisit(granted, 1, 2, 100)
	ack, reports := f.deferTraces()
	require.Empty(t, ack.Matches)
	require.Len(t, reports, 1)
	require.Equal(t, granted, reports[0].TraceID)
	f.releaseReport(reports[0], true)
	require.Empty(t, f.collectReports(time.Minute))
	require.Zero(t, f.GetUnansweredCount())
	f.requireGrant(waiting, expected)
}

func TestOverwrittenDeferredTraceIsListedAtOnce(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 2, 100)
	f.evictEverything()
	ack, _ := f.deferTraces(id)
	require.Len(t, ack.Overwritten, 1)
}

func TestWaitingPinThatLosesASpanIsReportedAtOnce(t *testing.T) {
	f := newFixture(t, func(o *Options) { o.SpillBytes = 0 })
	grown, large := makeTraceID(1), makeTraceID(2)
	f.addVisit(grown, 1, 1, 100)
	f.requireSilentDeferral(grown)
	f.addVisit(large, 1, 120, 10_000)
	_, reports := f.deferTraces(large)
	require.NotEmpty(t, reports)
	require.Equal(t, large, reports[0].TraceID)
	require.NotZero(t, reports[0].Flags&model.ReportPinCapacity)

	f.addVisit(grown, 2, 20, 10_000)
	report := f.requireOneReport(flushInterval)
	require.Equal(t, grown, report.TraceID)
	require.NotZero(t, report.Flags&model.ReportPinCapacity)
	require.Zero(t, f.GetWaitingPinCount())
}

func TestHostWakesWaitingPins(t *testing.T) {
	const count = 2500
	for name, test := range map[string]struct {
		startWaking func(*fixture)
		wakesAll    bool
	}{
		"drain":   {(*fixture).StartDrain, true},
		"timeout": {func(f *fixture) { f.advanceTime(30 * time.Minute) }, true},
		"lack of space": {func(f *fixture) {
			for number := uint64(count); f.GetStatus().PinPressure < 0.55; number++ {
				f.addVisit(makeTraceID(number), 1, 1, 10_000)
				f.pinTrace(makeTraceID(number))
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, func(o *Options) { o.SpillBytes = 8 << 20 })
			remaining := map[model.TraceID]bool{}
			for _, id := range f.deferVisits(count) {
				remaining[id] = true
			}
			require.Empty(t, f.collectReports(time.Minute))
			test.startWaking(f)
			for range 5 {
				for _, reminder := range f.collectReports(200 * time.Millisecond) {
					require.Equal(t, model.ReportReminder, reminder.Flags)
					report := f.pinTrace(reminder.TraceID)
					requireSpans(t, getDeferredSpans(reminder.TraceID), report.Data)
					f.releaseReport(report, true)
					delete(remaining, reminder.TraceID)
				}
			}
			require.Less(t, len(remaining), count)
			require.Len(t, remaining, f.GetWaitingPinCount())
			require.True(t, len(remaining) == 0 || !test.wakesAll)
		})
	}
}

// observedFile is a spill file that counts its writes, and can fail them or lose its page cache.
type observedFile struct {
	arena.File
	writeCount, writtenBytes, readCount atomic.Int64
	isFailing, isEvicted                atomic.Bool
	loaded                              chan struct{} // While isEvicted, a read waits for it.
}

func (f *observedFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.isFailing.Load() {
		return 0, syscall.ENOSPC
	}
	f.writeCount.Add(1)
	f.writtenBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *observedFile) ReadAt(dst []byte, offset int64) (int, error) {
	if f.readCount.Add(1); f.isEvicted.Load() {
		<-f.loaded
		f.isEvicted.Store(false)
	}
	return f.File.ReadAt(dst, offset)
}

func (f *observedFile) ReadCached(dst []byte, offset int64) (count int, mayWait bool) {
	if f.isEvicted.Load() {
		return 0, true
	}
	count, _ = f.ReadAt(dst, offset)
	return count, false
}

func (f *fixture) observeSpillFile() *observedFile {
	file := &observedFile{File: f.spillFile, loaded: make(chan struct{})}
	*f.arena = *arena.New(make([]byte, 512<<10), make([]byte, 512<<10), file, 64<<20)
	return file
}

func TestGrantDoesNotWaitForTheDisk(t *testing.T) {
	f := newFixture(t)
	file, ids := f.observeSpillFile(), f.deferVisits(1000)
	f.evictEverything()
	f.arena.WaitForDisk(time.Minute)
	file.isEvicted.Store(true)
	ack, reports := f.sendFeed(model.FeedHeader{From: 1, To: 2}, ids[300])
	require.Empty(t, reports)
	require.Equal(t, []model.TraceID{ids[300]}, ack.Matches)
	require.Empty(t, ack.Overwritten)
	close(file.loaded)
	require.Equal(t, ids[300], f.requireOneReport(flushInterval).TraceID)
	requireSpans(t, getDeferredSpans(ids[300]), f.pinTrace(ids[300]).Data)
}

func TestGrantReadsTheSpillFileOnceForEachPin(t *testing.T) {
	f := newFixture(t)
	file, ids := f.observeSpillFile(), f.deferVisits(1000)
	f.arena.WaitForDisk(time.Minute)
	for index := range ids {
		id, readCount := ids[index*37%len(ids)], file.readCount.Load()
		f.releaseReport(f.requireGrant(id, getDeferredSpans(id)), true)
		require.LessOrEqual(t, file.readCount.Load()-readCount, int64(1))
	}
	require.Positive(t, file.readCount.Load())
}

func TestWaitingPinsAreWrittenInSequenceAndNotReadAgain(t *testing.T) {
	f := newFixture(t)
	file := f.observeSpillFile()
	for number := range uint64(10_000) {
		id := makeTraceID(number)
		f.arena.WaitForDisk(time.Minute)
		for visitID := range uint64(3) { // Each record leaves a gap where the pin's last state was.
			f.addVisit(id, visitID, 1, 100)
			f.advanceTime(time.Millisecond)
			f.requireSilentDeferral(id)
		}
	}
	require.Greater(t, file.writtenBytes.Load()/file.writeCount.Load(), int64(64<<10))
	f.collectReports(time.Second)
	readCount := file.readCount.Load()
	f.Resync(0)
	require.Empty(t, f.collectReports(time.Minute))
	f.evictEverything()
	require.Equal(t, readCount, file.readCount.Load())
}

func TestFailedDiskWakesWaitingPins(t *testing.T) {
	f := newFixture(t)
	file, ids := f.observeSpillFile(), f.deferVisits(1000)
	file.isFailing.Store(true)
	for number := uint64(len(ids)); f.GetWaitingPinCount() >= len(ids); number++ {
		require.Less(t, number, uint64(2*len(ids)))
		f.addVisit(makeTraceID(number), 1, 1, 1000)
		f.deferTraces(makeTraceID(number))
		f.collectReports(200 * time.Millisecond)
	}
	require.Greater(t, f.GetStatus().PinPressure, 0.5)
	for _, id := range ids {
		requireSpans(t, getDeferredSpans(id), f.pinTrace(id).Data)
	}
}

func TestStalledDiskNeitherWakesPinsNorRaisesThePressureAtOnce(t *testing.T) {
	f := newFixture(t)
	file := f.observeSpillFile()
	count := len(f.deferVisits(3000))
	unblocked := make(chan struct{})
	defer close(unblocked)
	f.arena.WaitForDisk(time.Minute)
	file.File = blockedFile{file.File, unblocked}
	deferVisit := func() {
		count++
		f.addVisit(makeTraceID(uint64(count)), 1, 1, 1000)
		f.advanceTime(200 * time.Millisecond)
		f.requireSilentDeferral(makeTraceID(uint64(count)))
	}
	for f.arena.WaitForDisk(0) {
		deferVisit()
	}
	require.Eventually(t, func() bool { return f.GetStatus().PinCapacityBytes < 32<<20 }, time.Minute, 10*time.Millisecond)
	require.Less(t, f.GetStatus().PinPressure, 0.2)
	for f.GetStatus().PinPressure < 0.6 {
		require.Less(t, count, 4000)
		deferVisit()
	}
	require.Equal(t, count, f.GetWaitingPinCount())
}

func TestDamagedWaitingPinReportsItsLoss(t *testing.T) {
	f := newFixture(t)
	ids := f.deferVisits(2000)
	f.evictEverything()
	f.restartBuffer()
	path := filepath.Join(f.options.SpillDirectory, spillFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := 0; offset < len(content); offset += 5001 {
		content[offset] ^= 1
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
	coverage, lostCount := f.GetCoverage().Losses[0], 0
	for _, id := range ids {
		if report := f.pinTrace(id); len(report.Data) > 0 {
			requireSpans(t, getDeferredSpans(id), report.Data)
		} else {
			require.NotZero(t, report.Flags&(model.ReportPinCapacity|model.ReportOverwritten))
			lostCount++
		}
	}
	require.Positive(t, lostCount)
	require.Less(t, f.GetCoverage().Losses[0].EndAge, coverage.EndAge)
}

func TestKeyIsWatchedWhileInputLags(t *testing.T) {
	var lag time.Duration
	f, id := newFixture(t, func(o *Options) { o.GetInputLag = func() time.Duration { return lag } }), makeTraceID(1)
	f.feedTraces(id)
	keys := make([]model.FeedKey, 1<<17) // They fill a generation.
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += time.Second {
		if elapsed > f.exportWait {
			lag = elapsed
		}
		f.triggers.Add(keys)
		f.advanceTime(time.Second)
		f.feedTraces()
		require.True(t, f.MayBeTriggered(id), "elapsed=%v", elapsed)
	}
}

// BenchmarkDeferral pins two minutes of all visits of a host at 50 MB/s, restarts, and grants them. TMPDIR selects the disk.
func BenchmarkDeferral(b *testing.B) {
	const visitCount, batchSize = 1_200_000, 200
	spillDirectory := b.TempDir()
	load := newTraffic(b, trafficShape{"attributes", 10, 500, 10_000}, 1e9, 0)
	load.options.SpillDirectory, load.options.SpillBytes = spillDirectory, 4e9
	load.restartBuffer()
	measure := func(name string, count int, run func()) {
		start := time.Now()
		run()
		b.ReportMetric(float64(time.Since(start))/float64(count), name)
	}
	for b.Loop() {
		var ids []model.TraceID
		startBytes := testutil.MeasureLiveHeapBytes()
		measure("ns/deferred_visit", visitCount, func() {
			for len(ids) < visitCount {
				for range batchSize {
					ids = append(ids, makeTraceID(load.writeStep()))
				}
				load.deferTraces(ids[len(ids)-batchSize:]...)
			}
		})
		require.Equal(b, visitCount, load.GetWaitingPinCount())
		b.ReportMetric(float64(testutil.MeasureLiveHeapBytes()-startBytes-int64(16*cap(ids)))/1e6, "heap_MB")
		b.ReportMetric(float64(load.GetStatus().PinnedBytes)/1e6, "pinned_MB")
		measure("ns/idle_sweep", 200, func() {
			for range 200 {
				load.collectReports(100 * time.Millisecond)
			}
		})
		measure("ms/restart", 1e6, func() { load.restartBuffer() })
		measure("ns/granted_visit", visitCount, func() {
			for start := 0; start < visitCount; start += batchSize {
				_, reports := load.sendFeed(model.FeedHeader{From: 1, To: 2}, ids[start:start+batchSize]...)
				for _, report := range reports {
					load.releaseReport(report, true)
				}
			}
		})
		require.Zero(b, load.GetWaitingPinCount())
	}
}
