package buffer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

func TestSummaryOutlivesSpans(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	call := model.Call{ID: 7, Callee: model.HashHostName("b"), Flags: model.CallDirect}
	f.addVisit(id, 1, 5, 100)
	f.AddEvent(&model.Event{TraceID: id, Kind: model.EventCall, Call: call})
	f.endVisit(id, 2, 0, 1)
	requireEqual(t, "wrapped", false, f.GetStatus().Wrapped)
	f.fillUntil(5000, func() bool { return !f.HoldsSpans(id) })
	requireEqual(t, "wrapped", true, f.GetStatus().Wrapped)
	requireEqual(t, "matches", []model.TraceID{id}, f.findSummaries(id))

	expected := f.addVisit(id, 3, 7, 100)
	report := f.pinTrace(id)
	requireEqual(t, "flags", model.ReportAnswer, report.Flags)
	requireEqual(t, "seen and evicted spans", []uint32{12, 5}, []uint32{report.SeenSpanCount, report.EvictedSpanCount})
	requireEqual(t, "calls", []model.Call{call}, report.Calls)
	requireSpans(t, expected, report.Data)

	f.evictEverything()
	f.releaseReport(report, true)
	requireEqual(t, "match count", 0, len(f.findSummaries(id)))
	report = f.pinTrace(id)
	requireEqual(t, "summary ID", 0, report.SummaryID)
	requireEqual(t, "flags after the trace was stored and evicted", model.ReportAnswer|model.ReportPreviouslyStored, report.Flags)
}

func TestHistoryExcludesSpanEvictedWithAnOlderOne(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 1, 100)
	f.fillUntil(5000, func() bool { return f.fillerCount == 100 })
	f.addVisit(id, 2, 1, 100)
	lastSpanAt := f.now
	f.fillUntil(5000, func() bool { return !f.HoldsSpans(id) })
	if actual, limit := f.GetStatus().SpanHistory, f.now.Sub(lastSpanAt); actual > limit {
		t.Fatalf("history is %v, but a span of age %v is evicted", actual, limit)
	}
}

func TestRingHoldsEverySpanWithinItsHistory(t *testing.T) {
	t.Parallel()
	for _, workload := range []struct{ payloadBytes, sourceCount, sourceBytes int }{{10, 1, 10}, {200, 50, 300}, {5000, 3, 10}, {500, 4, 5000}} {
		f := newFixture(t)
		var sources []*otlp.Source
		for index := range workload.sourceCount {
			sources = append(sources, makeSource(fmt.Sprint(index, strings.Repeat("s", workload.sourceBytes))))
		}
		const traceInterval = 10 * time.Microsecond
		for number := range 4 * MinSizeBytes / (workload.payloadBytes + 150) {
			f.advanceTime(traceInterval)
			id := makeTraceID(uint64(number))
			f.AddSpan(sources[number/20%len(sources)], id, makeSpan(id, 1, workload.payloadBytes, false), model.InputLibrary)
			if number%997 != 0 {
				continue
			}
			oldest := number - int(f.GetStatus().SpanHistory/traceInterval) + 1
			for checked := oldest; checked <= number; checked += 1 + (checked-oldest)/8 {
				require.True(t, f.HoldsSpans(makeTraceID(uint64(checked))), "trace %d of %d to %d with %+v", checked, oldest, number, workload)
			}
		}
	}
}

func TestTracesWithOneFingerprintStayApart(t *testing.T) {
	f, seen := newFixture(t), map[model.Fingerprint]model.TraceID{}
	second := makeTraceID(0)
	for number := uint64(1); seen[second.Fingerprint()] == (model.TraceID{}); number++ {
		seen[second.Fingerprint()], second = second, makeTraceID(number)
	}
	first := seen[second.Fingerprint()]
	firstSpans, secondSpans := f.addVisit(first, 1, 2, 100), f.addVisit(second, 1, 3, 100)
	for range 2 {
		requireEqual(t, "matches", []model.TraceID{second, first}, append(f.findSummaries(second), f.findSummaries(first)...))
		f.addVisitSpans(makeTraceID(1<<50), 1, slices.Repeat([][]byte{makeSpan(makeTraceID(1<<50), 1, 100_000, true)}, 15)) // Compacts both traces.
	}
	requireSpans(t, firstSpans, f.pinTrace(first).Data)
	requireSpans(t, secondSpans, f.pinTrace(second).Data)
}

func TestPinnedTraceLargerThanRingIsComplete(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.pinTrace(id)
	expected := f.addVisit(id, 1, 20, 1<<20)
	report := f.pinTrace(id)
	requireEqual(t, "evicted span count", 0, report.EvictedSpanCount)
	requireSpans(t, expected, append(report.Data, f.requireOneReport(flushInterval).Data...))
}

func TestTraceThatFollowsItsKeyOutlastsTheRing(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.feedTraces(id)
	expected := f.addVisit(id, 1, 2, 100)
	f.evictEverything()
	requireSpans(t, expected, f.pinTrace(id).Data)
}

func TestHugeTraceIsPinnedInSteps(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := slices.Repeat([][]byte{makeSpan(id, 1, 1<<20, true)}, 20)
	f.addVisitSpans(id, 1, expected)
	first := f.requestPin(id)
	if first.TriggerIndex != 0 || first.Flags != 0 || first.SeenSpanCount > 8 || len(first.Data) != 0 {
		t.Fatalf("expected a report of at most 8 spans that is no answer, actual %+v", first)
	}
	requireEqual(t, "reports after the second step", 0, len(f.collectReports(0)))
	var reports []*model.Report
	for range expected {
		reports = append(reports, f.collectReports(0)...)
	}
	requireEqual(t, "report count", 1, len(reports))
	answer := reports[0]
	requireEqual(t, "flags", model.ReportAnswer, answer.Flags)
	requireEqual(t, "trigger index", 1, answer.TriggerIndex)
	requireSpans(t, expected, answer.Data)
}

func TestCompressionExtendsHistory(t *testing.T) {
	t.Parallel()
	var histories []time.Duration
	for _, compression := range []Compression{ring.CompressionNone, ring.CompressionImmediate, ring.CompressionDelayed} {
		f := newFixture(t, func(o *Options) { o.Compression = compression })
		for number := uint64(0); !f.GetStatus().Wrapped; number++ {
			f.advanceTime(time.Millisecond)
			id := makeTraceID(number)
			f.addVisitSpans(id, 1, [][]byte{makeSpan(id, 1, 1000, false), makeSpan(id, 2, 4000, true)})
		}
		histories = append(histories, f.GetStatus().SpanHistory)
	}
	if !slices.IsSorted(histories) || histories[1] < 2*histories[0] {
		t.Fatalf("history without, with immediate and with delayed compression is %v, expected at least twice as much with it", histories)
	}
}

func TestIngestAndPinDoNotAllocate(t *testing.T) {
	f := newFixture(t, func(o *Options) { o.Compression = ring.CompressionNone }) // The race detector makes MinLZ's pools allocate.
	f.evictEverything()
	spans, number := [][]byte{makeSpan(makeTraceID(1), 1, 500, false)}, uint64(0)
	requireEqual(t, "allocations per trace", 0, testing.AllocsPerRun(20_000, func() {
		number++
		f.addVisitSpans(makeTraceID(number), 1, spans)
		f.releaseReport(f.Pin(&model.PinRequest{TraceID: makeTraceID(number), Credit: unlimitedCredit}), true)
	}))
}

func TestStoredSpansTakeNoHistoryFromOtherTraces(t *testing.T) {
	f, untriggered := newFixture(t), makeTraceID(1)
	expected := f.addVisit(untriggered, 1, 2, 100)
	const payloadBytes = 5000
	for number := range uint64(2 * f.options.SizeBytes / payloadBytes) {
		f.addVisit(makeTraceID(2+number), 1, 1, payloadBytes)
		f.releaseReport(f.pinTrace(makeTraceID(2+number)), true)
	}
	requireSpans(t, expected, f.pinTrace(untriggered).Data)
	report := f.pinTrace(makeTraceID(2))
	requireEqual(t, "flags", model.ReportAnswer|model.ReportPreviouslyStored|model.ReportEvictedStored, report.Flags)
	requireEqual(t, "evicted spans", 1, report.EvictedSpanCount)
}

func TestOnlyFirmlyPinnedSpansLeaveTheRingEarly(t *testing.T) {
	f := newFixture(t)
	firm, refused, extended := makeTraceID(1), makeTraceID(2), makeTraceID(3)
	expected := map[model.TraceID][][]byte{}
	for _, id := range []model.TraceID{firm, refused, extended} {
		expected[id] = f.addVisit(id, 1, 2, 100)
	}
	f.pinTrace(firm)
	f.PinProvisional(refused)
	f.pinTrace(extended)
	expected[extended] = append(expected[extended], f.addVisit(extended, 2, 1, 100)...)
	f.addVisit(makeTraceID(4), 1, 15, 100_000) // Compacts the three traces.
	f.ResolveProvisional(refused, model.OutcomeOverloaded)

	requireEqual(t, "ring holds the firm pin's spans", false, f.HoldsSpans(firm))
	f.restartBuffer()
	for id, spans := range expected {
		report := f.pinTrace(id)
		requireEqual(t, "evicted spans", 0, report.EvictedSpanCount)
		requireSpans(t, spans, report.Data)
	}
}

func TestRingKeepsSpansThatThePinHadNoCapacityFor(t *testing.T) {
	f, id := newFixture(t, func(o *Options) { o.SpillBytes = 0 }), makeTraceID(1)
	f.addVisit(id, 1, 1, 1<<20)
	requireEqual(t, "flags", model.ReportAnswer|model.ReportPinCapacity, f.pinTrace(id).Flags)
	f.addVisit(makeTraceID(2), 1, 15, 100_000)
	requireEqual(t, "ring holds the span", true, f.HoldsSpans(id))
}

func TestSlowRedactionIsDoneInSteps(t *testing.T) {
	f, id := newFixture(t, func(o *Options) {
		o.Redact = func(source *otlp.Source, span []byte) (*otlp.Source, []byte) {
			time.Sleep(25 * time.Millisecond)
			return source, span
		}
	}), makeTraceID(1)
	expected := slices.Repeat([][]byte{makeSpan(id, 1, 300_000, true)}, 4)
	f.addVisitSpans(id, 1, expected)
	requireEqual(t, "spans after the first call", 2, f.requestPin(id).SeenSpanCount)
	requireSpans(t, expected, f.pinTrace(id).Data)
}
