package buffer

import (
	"bytes"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const flushInterval = 10 * time.Millisecond

func TestPinOfRunningVisitReportsLaterRecords(t *testing.T) {
	f, id := newRunningFixture(t), makeTraceID(1)
	first, second := makeSpan(id, 1, 100, false), makeSpan(id, 2, 100, false)
	f.startVisit(id, 1)
	f.AddEvent(&model.Event{TraceID: id, Kind: model.EventCall, Call: model.Call{ID: 7, Flags: model.CallAwaitingResult}})
	f.AddSpan(f.source, id, first, model.InputLibrary)
	f.advanceTime(time.Second)
	answer := f.pinTrace(id)
	requireEqual(t, "flags", model.ReportAnswer, answer.Flags)
	requireEqual(t, "visits", []model.Visit{{Flags: model.VisitRoot | model.VisitOpen}}, answer.Visits)
	requireEqual(t, "trace age", time.Second+MinStall, answer.TraceAge)
	requireSpans(t, [][]byte{first}, answer.Data)
	requireEqual(t, "repeated answer", answer, f.pinTrace(id))
	requireEqual(t, "reports without a change", 0, len(f.collectReports(flushInterval)))

	call := model.Call{ID: 7, Callee: model.HashHostName("b"), Flags: model.CallDirect}
	f.AddEvent(&model.Event{TraceID: id, Kind: model.EventCall, Call: call})
	f.AddSpan(f.source, id, second, model.InputLibrary)
	f.endVisit(id, 1, 2, 1)
	update := f.requireOneReport(flushInterval)
	requireEqual(t, "flags", 0, update.Flags)
	requireEqual(t, "version", answer.Version+1, update.Version)
	requireEqual(t, "visits", []model.Visit{{Flags: model.VisitRoot}}, update.Visits)
	requireEqual(t, "calls", []model.Call{call}, update.Calls)
	requireEqual(t, "data offset", answer.EndOffset, update.DataOffset)
	requireSpans(t, [][]byte{second}, update.Data)

	f.releaseReport(update, true)
	f.requireNoPins()
}

func TestCreditLimitsData(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := f.addVisit(id, 1, 300, 1000)
	report := f.Pin(&model.PinRequest{TraceID: id, Credit: 1000})
	requireEqual(t, "data bytes within a credit below one block", 0, len(report.Data))

	var stream []byte
	for fetchCount := 0; uint64(len(stream)) < report.EndOffset; fetchCount++ {
		report = f.Pin(&model.PinRequest{TraceID: id, PinID: report.PinID, Offset: uint64(len(stream)), Credit: 1, Fetch: true})
		requireEqual(t, "data offset", uint64(len(stream)), report.DataOffset)
		if len(report.Data) == 0 || len(report.Data) > 64<<10 {
			t.Fatalf("fetch %d returned %d bytes, expected one block", fetchCount, len(report.Data))
		}
		stream = append(stream, report.Data...)
	}
	requireSpans(t, expected, stream)
	requireSpans(t, expected, f.Pin(&model.PinRequest{TraceID: id, PinID: report.PinID + 1, Offset: report.EndOffset, Credit: unlimitedCredit}).Data)
}

func TestFinalReleaseKeepsPinThatItDoesNotCover(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 2, 100)
	stored := f.pinTrace(id)

	f.Release(&model.Release{TraceID: id, TriggerIndex: 9, PinID: stored.PinID + 1, Version: 9, Offset: stored.EndOffset, Final: true})
	requireEqual(t, "report after a release of another pin", stored, f.pinTrace(id))

	late := f.addVisit(id, 2, 1, 100)
	f.releaseReport(stored, true)
	reminder := f.requireOneReport(flushInterval)
	requireEqual(t, "flags", model.ReportReminder, reminder.Flags)
	requireEqual(t, "released offset", stored.EndOffset, reminder.ReleasedOffset)
	requireSpans(t, nil, reminder.Data)

	requireSpans(t, late, f.Pin(&model.PinRequest{TraceID: id, TriggerIndex: 2, Credit: unlimitedCredit}).Data)
	f.releaseReport(reminder, true)
	requireEqual(t, "pin count after a release for an earlier trigger", 1, f.GetStatus().PinCount)
	f.releaseReport(f.pinTrace(id), true)
	f.requireNoPins()
}

func TestLaterTriggerBeforeReleaseReportsThatTheTraceMayBeStored(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 1, 100)
	f.pinTrace(id)
	requireEqual(t, "flags for the same trigger", model.ReportAnswer, f.pinTrace(id).Flags)
	later := f.Pin(&model.PinRequest{TraceID: id, TriggerIndex: 2})
	requireEqual(t, "flags for a later trigger", model.ReportAnswer|model.ReportPreviouslyStored, later.Flags)
}

func TestFirmPinRemindsUntilReleased(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := f.addVisit(id, 1, 1, 100)
	f.pinTrace(id)
	requireEqual(t, "reports after 4 s", 0, len(f.collectReports(4*time.Second)))
	for range 100 {
		requireEqual(t, "flags", model.ReportReminder, f.requireOneReport(10*time.Second).Flags)
	}
	f.pins.Resync(0)
	requireEqual(t, "flags", model.ReportReminder, f.requireOneReport(time.Second).Flags)
	report := f.pinTrace(id)
	requireSpans(t, expected, report.Data)
	f.releaseReport(report, true)
	requireEqual(t, "reports after the release", 0, len(f.collectReports(time.Minute)))
}

func TestLateSpanReopensFinishedTrace(t *testing.T) {
	compactAll := func(f *fixture) { f.addVisit(makeTraceID(2), 1, 15, 100_000) }
	for name, test := range map[string]struct {
		earlySpanCount              int
		beforeRelease, afterRelease func(*fixture)
	}{
		"recent":                   {1, nil, nil},
		"compacted before release": {1, compactAll, nil},
		"compacted after release":  {1, nil, compactAll},
		"empty pin":                {0, nil, nil},
		"compacted empty pin":      {0, nil, compactAll},
		"restart":                  {1, nil, func(f *fixture) { f.restartBuffer() }},
		"summary evicted":          {0, (*fixture).evictEverything, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f, id := newFixture(t), makeTraceID(1)
			if test.earlySpanCount > 0 {
				f.addVisit(id, 1, test.earlySpanCount, 100)
			}
			first := f.pinTrace(id)
			for _, step := range []func(*fixture){test.beforeRelease, func(f *fixture) { f.releaseReport(first, true) }, test.afterRelease} {
				if step != nil {
					step(f)
				}
			}
			expected := f.addVisit(id, 2, 1, 100)
			var storedFlag model.ReportFlags
			if test.earlySpanCount > 0 {
				storedFlag = model.ReportEvictedStored
			}
			requireEqual(t, "flags", model.ReportReminder|model.ReportPreviouslyStored|storedFlag, f.requireOneReport(flushInterval).Flags)
			f.evictEverything()
			second := f.pinTrace(id)
			requireEqual(t, "pin ID is higher", true, second.PinID > first.PinID)
			requireEqual(t, "count of omitted spans", uint32(test.earlySpanCount), second.EvictedSpanCount)
			requireEqual(t, "visit count", test.earlySpanCount+1, len(second.Visits))
			requireSpans(t, expected, second.Data)
		})
	}
}

func TestProvisionalPinOutcomes(t *testing.T) {
	for name, test := range map[string]struct {
		outcomes                   []model.Outcome
		expectedNow, expectedLater uint64
	}{
		"accepted":              {[]model.Outcome{model.OutcomeAccepted}, 1, 1},
		"refused":               {[]model.Outcome{model.OutcomeOverloaded}, 0, 0},
		"refused twice":         {[]model.Outcome{model.OutcomeOverloaded, model.OutcomeStorageFull}, 0, 0},
		"refused then accepted": {[]model.Outcome{model.OutcomeOverloaded, model.OutcomeAccepted}, 1, 1},
		"accepted then refused": {[]model.Outcome{model.OutcomeAccepted, model.OutcomeOverloaded}, 1, 1},
		"unknown then refused":  {[]model.Outcome{model.OutcomeUnknown, model.OutcomeOverloaded}, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, id := newFixture(t), makeTraceID(1)
			expected := f.addVisit(id, 1, 2, 100)
			for range test.outcomes {
				requireEqual(t, "pinned", true, f.PinProvisional(id))
			}
			f.fillUntil(100_000, func() bool { return !f.HoldsSpans(id) })
			for _, outcome := range test.outcomes {
				f.ResolveProvisional(id, outcome)
			}
			requireEqual(t, "pin count", test.expectedNow, f.GetStatus().PinCount)
			requireEqual(t, "reminder count", int(test.expectedLater), len(f.collectReports(time.Minute)))
			if test.expectedLater == 0 {
				f.requireNoPins()
			} else {
				requireSpans(t, expected, f.pinTrace(id).Data)
			}
		})
	}
}

func TestRefusalKeepsLateSpanOfFinishedTrace(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.releaseReport(f.pinTrace(id), true)
	f.PinProvisional(id)
	f.addVisit(id, 1, 1, 100)
	f.ResolveProvisional(id, model.OutcomeOverloaded)
	requireEqual(t, "seen span count", 1, f.requireOneReport(flushInterval).SeenSpanCount)
}

func (f *fixture) getSpillFileBytes() int64 {
	f.arena.WaitForDisk(time.Minute)
	info, err := os.Stat(filepath.Join(f.options.SpillDirectory, spillFileName))
	require.NoError(f.t, err)
	return info.Size()
}

func TestProvisionalPinsAreCappedAndNeverSpilled(t *testing.T) {
	f, pinnedCount := newFixture(t), 0
	for number := range uint64(200) {
		f.addVisit(makeTraceID(number), 1, 1, 10_000)
		if f.PinProvisional(makeTraceID(number)) {
			pinnedCount++
		}
	}
	requireEqual(t, "provisional pins of 10 KB in a quarter of the arena", 23, pinnedCount)
	f.addVisit(makeTraceID(0), 2, 20, 100_000)
	f.collectReports(flushInterval)
	requireEqual(t, "pin count after one pin outgrew the cap", 22, f.GetStatus().PinCount)
	requireEqual(t, "spill file bytes", 0, f.getSpillFileBytes())
	requireEqual(t, "pin pressure", 0, f.GetStatus().PinPressure)
}

func TestFirmPinsSpillAndThenReportCapacity(t *testing.T) {
	f := newFixture(t, func(o *Options) { o.SpillBytes = 12 << 20 })
	var expected [][][]byte
	for number := uint64(0); ; number++ {
		spans := f.addVisit(makeTraceID(number), 1, 3, 10_000)
		if report := f.pinTrace(makeTraceID(number)); report.Flags&model.ReportPinCapacity != 0 {
			f.releaseReport(report, true)
			break
		}
		expected = append(expected, spans)
	}
	if pressure := f.GetStatus().PinPressure; pressure < 0.95 {
		t.Fatalf("first pin without capacity at pressure %.2f, expected at least 0.95", pressure)
	}
	f.restartBuffer()
	for number, spans := range expected {
		report := f.pinTrace(makeTraceID(uint64(number)))
		requireSpans(t, spans, report.Data)
		f.releaseReport(report, true)
	}
	f.requireNoPins()
	f.collectReports(time.Minute)
	requireEqual(t, "spill file bytes", 0, f.getSpillFileBytes())
}

func TestLateSpanWaitsForPinCapacity(t *testing.T) {
	for name, spillBytes := range map[string]int64{"arena full": 0, "all roots in use": 64 << 20} {
		t.Run(name, func(t *testing.T) {
			f, id := newFixture(t, func(o *Options) { o.SpillBytes = spillBytes }), makeTraceID(0)
			f.releaseReport(f.pinTrace(id), true)
			reports := []*model.Report{f.pinTrace(makeTraceID(1))}
			for reports[len(reports)-1].Flags&model.ReportPinCapacity == 0 {
				reports = append(reports, f.pinTrace(makeTraceID(uint64(len(reports)+1))))
			}
			expected := f.addVisit(id, 1, 1, 1000)
			requireEqual(t, "reports while full", 0, len(f.collectReports(time.Second)))
			for _, report := range reports {
				f.releaseReport(report, true)
			}
			requireEqual(t, "trace of the reminder", id, f.requireOneReport(time.Second).TraceID)
			requireSpans(t, expected, f.pinTrace(id).Data)
		})
	}
}

func TestDroppedRecordsAreDetected(t *testing.T) {
	id := makeTraceID(1)
	for name, addRecords := range map[string]func(*fixture){
		"span":                func(f *fixture) { f.endVisit(id, 2, 1, 0) },
		"call":                func(f *fixture) { f.endVisit(id, 2, 0, 1) },
		"visit start and end": func(f *fixture) { f.AddSpan(f.source, id, makeSpan(id, 9, 10, false), model.InputLibrary) },
		"rejected span":       func(f *fixture) { f.MarkDropped(id) },
		"oversized span":      func(f *fixture) { f.AddSpan(f.source, id, makeSpan(id, 9, 2<<20, false), model.InputStock) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addVisit(id, 1, 2, 100)
			addRecords(f)
			expected := model.ReportAnswer | model.ReportRecordsDropped
			if strings.HasSuffix(name, "span") {
				expected |= model.ReportSpansDropped
			}
			requireEqual(t, "flags", expected, f.pinTrace(id).Flags)
		})
	}
}

func TestResentBatchIsPinnedOnce(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	var batch [][]byte
	for number := range uint64(300) {
		batch = append(batch, makeSpan(id, number/2, 1000+int(number%2), false)) // Pairs share a span ID and differ in content.
	}
	for _, span := range slices.Concat(batch, batch) {
		f.AddSpan(f.source, id, span, model.InputStock)
	}
	requireSpans(t, batch, f.pinTrace(id).Data)
	for _, span := range batch[200:] {
		f.AddSpan(f.source, id, span, model.InputStock)
	}
	f.AddSpan(makeSource("other"), id, batch[299], model.InputStock)
	requireSpans(t, append(batch, batch[299]), f.pinTrace(id).Data)
}

func TestPinRedactsAndDescribesSpans(t *testing.T) {
	f, id := newFixture(t, func(o *Options) {
		o.Redact = func(source *otlp.Source, span []byte) (*otlp.Source, []byte) {
			return source, bytes.ReplaceAll(span, []byte("secret"), []byte("******"))
		}
	}), makeTraceID(1)
	f.SetIndexedAttributes([]string{"payment.id", "token"})
	f.advanceTime(2 * time.Second) // Input in the first second of a buffer may have waited for it.
	start, end := uint64(f.now.Add(-8*time.Second).UnixMicro()*1000), uint64(f.now.Add(-5*time.Second).UnixMicro()*1000)
	f.AddSpan(f.source, id, marshalMessage(&tracepb.Span{
		TraceId: id[:], SpanId: []byte("12345678"), Name: "publish", Kind: tracepb.Span_SPAN_KIND_PRODUCER, TraceState: "retrace=host-a",
		StartTimeUnixNano: start, EndTimeUnixNano: end, Status: &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR},
		Attributes: []*commonpb.KeyValue{
			makeAttribute("payment.id", "p-1"), makeAttribute("token", "secret"), makeAttribute("retrace.breadcrumb", "host-b"),
			makeAttribute("server.address", "example.com"), makeAttribute("network.peer.address", "10.0.0.7"),
		},
	}), model.InputStock)

	report := f.pinTrace(id)
	requireEqual(t, "flags", model.ReportAnswer|model.ReportHintSpans|model.ReportProducerSpan, report.Flags)
	requireEqual(t, "times", []uint64{start, end}, []uint64{report.StartUnixNano, report.EndUnixNano})
	requireEqual(t, "trace age", 9*time.Second, report.TraceAge)
	requireEqual(t, "hints", []model.HostKey{
		model.HashHostName("host-a"), model.HashHostName("host-b"), model.HashHostAddress(netip.MustParseAddr("10.0.0.7")),
	}, report.Hints)
	terms := model.AppendTerm(model.AppendTerm(nil, model.TermService, "checkout"), model.TermError, "")
	terms = model.AppendTerm(model.AppendTerm(terms, model.TermOperation, "checkout\x00publish"), model.TermRoot, "checkout\x00publish")
	terms = model.AppendTerm(model.AppendTerm(terms, model.TermAttribute, "payment.id\x00p-1"), model.TermAttribute, "token\x00******")
	requireEqual(t, "terms", string(terms), string(report.Terms))
	requireEqual(t, "data contains the secret", false, bytes.Contains(decodeSpans(t, report.Data)[0], []byte("secret")))
}

func TestStockSpanCountsAtLeastTheExportWait(t *testing.T) {
	const duration = time.Second
	for clockOffset, expected := range map[time.Duration]time.Duration{0: duration + 6*time.Second, -time.Minute: duration + time.Minute, -time.Hour: duration + 6*time.Second, time.Hour: duration + 6*time.Second} {
		f, id := newRunningFixture(t), makeTraceID(1)
		end := uint64(f.now.Add(clockOffset).UnixMicro() * 1000)
		f.AddSpan(f.source, id, marshalMessage(&tracepb.Span{
			TraceId: id[:], SpanId: []byte("12345678"), StartTimeUnixNano: end - uint64(duration), EndTimeUnixNano: end,
		}), model.InputStock)
		requireEqual(t, "trace age at clock offset "+clockOffset.String(), expected, f.pinTrace(id).TraceAge)
	}
}

func TestRecordWithAnyTimestampIsDatedFromTheStartOfAStall(t *testing.T) {
	const stall = 5 * time.Second
	f := newRunningFixture(t)
	measureAges := func(firstNumber uint64) (ages [3]time.Duration) {
		for index, clockOffset := range []time.Duration{0, -time.Hour} {
			id, end := makeTraceID(firstNumber+uint64(index)), uint64(f.now.Add(clockOffset).UnixMicro()*1000)
			f.AddSpan(f.source, id, marshalMessage(&tracepb.Span{
				TraceId: id[:], SpanId: []byte("12345678"), StartTimeUnixNano: end, EndTimeUnixNano: end,
			}), model.InputLibrary)
		}
		f.startVisit(makeTraceID(firstNumber+2), 1)
		f.advanceTime(time.Second)
		for index := range ages {
			report := f.pinTrace(makeTraceID(firstNumber + uint64(index)))
			ages[index] = (report.TraceAge + report.StallDuration).Round(time.Microsecond)
		}
		return ages
	}
	const names = "ages with a correct clock, a wrong clock and no span"
	f.advanceTime(stall)
	f.RecordBacklog(stall)
	requireEqual(t, names+", after a stall", [3]time.Duration{time.Second + stall + MinStall, time.Second + stall + MinStall, time.Second + stall}, measureAges(1))
	f.advanceTime(time.Second)
	requireEqual(t, names+", 2 s later", [3]time.Duration{time.Second + MinStall, time.Second + MinStall, time.Second}, measureAges(4))
	f.RecordBacklog(2 * time.Second)
	continued := 4*time.Second + stall
	requireEqual(t, names+", in the stall's backlog", [3]time.Duration{continued + MinStall, continued + MinStall, continued}, measureAges(7))
}

// addTimedSpan adds a span that ends now.
func (f *fixture) addTimedSpan(id model.TraceID, duration time.Duration, kind model.InputKind) {
	end := uint64(f.now.UnixMicro() * 1000)
	f.AddSpan(f.source, id, marshalMessage(&tracepb.Span{
		TraceId: id[:], SpanId: []byte("12345678"), StartTimeUnixNano: end - uint64(duration), EndTimeUnixNano: end,
	}), kind)
}

func TestSpanOfAVisitDoesNotRemoveItsStall(t *testing.T) {
	const stall = 5 * time.Second
	f, id := newRunningFixture(t), makeTraceID(1)
	f.advanceTime(stall)
	f.RecordBacklog(stall)
	f.startVisit(id, 1)
	f.advanceTime(time.Second)
	running := f.pinTrace(id)
	requireEqual(t, "ages of the open visit", []time.Duration{time.Second, stall}, []time.Duration{running.TraceAge, running.StallDuration})
	f.addTimedSpan(id, time.Second, model.InputLibrary)
	f.endVisit(id, 1, 1, 0)
	ended := f.pinTrace(id)
	requireEqual(t, "ages of the ended visit", []time.Duration{2*time.Second + stall + MinStall, 0}, []time.Duration{ended.TraceAge, ended.StallDuration})
	f.releaseReport(ended, true)
	f.endVisit(id, 2, 0, 0)
	late := f.requireOneReport(time.Second)
	requireEqual(t, "ages in a later pin with no span", []time.Duration{2 * time.Second, 0}, []time.Duration{late.TraceAge, late.StallDuration})
}

func TestCompactionDoesNotAddToTheAgeOfALongSpan(t *testing.T) {
	const duration = 30 * time.Second
	for kind, expected := range map[model.InputKind]time.Duration{model.InputLibrary: duration, model.InputStock: duration + 6*time.Second} {
		f, id := newRunningFixture(t), makeTraceID(1)
		if kind == model.InputLibrary {
			f.startVisit(id, 1)
		}
		f.addTimedSpan(id, 0, kind)
		f.advanceTime(duration)
		f.addTimedSpan(id, duration, kind)
		f.compactRecentLog()
		requireEqual(t, "trace age", expected, f.pinTrace(id).TraceAge.Truncate(time.Second))
	}
}

// A later record of the fragment makes the timestamps of the first span plausible.
func TestCompactedSpanWithAClockThatIsAheadKeepsItsDuration(t *testing.T) {
	const clockLead = 5 * time.Second
	for _, duration := range []time.Duration{3 * time.Second, MinStall - 100*time.Millisecond} {
		f, id := newRunningFixture(t), makeTraceID(1)
		expected := clockLead + MinStall
		if f.advanceTime(duration); duration >= MinStall {
			f.RecordBacklog(duration)
			expected += duration
		}
		end := uint64(f.now.Add(clockLead).UnixMicro() * 1000)
		f.addVisitSpans(id, 1, [][]byte{marshalMessage(&tracepb.Span{
			TraceId: id[:], SpanId: []byte("12345678"), StartTimeUnixNano: end - uint64(duration), EndTimeUnixNano: end,
		})})
		f.advanceTime(clockLead)
		f.endVisit(id, 2, 0, 0)
		f.compactRecentLog()
		requireEqual(t, "trace age", expected, f.pinTrace(id).TraceAge.Round(time.Millisecond))
	}
}

func TestShardTimeOfAReportFollowsTheFeed(t *testing.T) {
	f, id := newRunningFixture(t), makeTraceID(1)
	f.sendFeed(model.FeedHeader{Time: time.Hour})
	f.advanceTime(time.Minute)
	requireEqual(t, "shard time after a partition", time.Hour+time.Minute, f.pinTrace(id).ShardTime)
	const sectionCount = 5
	slowerTime := time.Hour + time.Minute - sectionCount*minDriftStep
	for range sectionCount {
		f.sendFeed(model.FeedHeader{Time: slowerTime})
	}
	requireEqual(t, "shard time after the host's clock ran fast", slowerTime, f.pinTrace(id).ShardTime)
}

func TestEndlessTraceHasBoundedReportVolume(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.pinTrace(id)
	const callCount = 70_000
	reportedCallCount := 0
	for number := range model.CallID(callCount) {
		f.AddEvent(&model.Event{TraceID: id, Kind: model.EventCall, Call: model.Call{ID: number + 1}})
		for _, report := range f.collectReports(50 * time.Microsecond) {
			reportedCallCount += len(report.Calls)
		}
	}
	if reportedCallCount > 10*callCount {
		t.Fatalf("updates for %d calls listed %d calls, expected at most 10 times as many", callCount, reportedCallCount)
	}
	requireEqual(t, "flags", model.ReportAnswer|model.ReportRecordsDropped, f.pinTrace(id).Flags)
}

func TestPinStopsAtTraceSizeLimit(t *testing.T) {
	t.Parallel()
	f, id := newFixture(t), makeTraceID(1)
	f.pinTrace(id)
	span := makeSpan(id, 1, 1<<20, true)
	f.addVisitSpans(id, 1, slices.Repeat([][]byte{span}, 257))
	report := f.pinTrace(id)
	for report.TriggerIndex == 0 {
		report = f.pinTrace(id)
	}
	requireEqual(t, "flags", model.ReportAnswer|model.ReportSizeLimit, report.Flags)
	requireEqual(t, "span bytes", uint64(255*len(span)), report.SpanBytes)
}

// newRunningFixture returns a buffer that has read the input from before its creation.
func newRunningFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.advanceTime(2 * time.Second)
	return f
}

func TestSpanThatEndsShortlyAfterItsArrivalHasAWrongClock(t *testing.T) {
	f, id := newRunningFixture(t), makeTraceID(1)
	end := uint64(f.now.Add(300*time.Millisecond).UnixMicro() * 1000)
	f.AddSpan(f.source, id, marshalMessage(&tracepb.Span{
		TraceId: id[:], SpanId: []byte("12345678"), StartTimeUnixNano: end, EndTimeUnixNano: end,
	}), model.InputLibrary)
	requireEqual(t, "trace age", MinStall, f.pinTrace(id).TraceAge.Round(time.Millisecond))
}
