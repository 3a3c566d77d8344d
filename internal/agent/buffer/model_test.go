package buffer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
)

type modelSpan struct {
	hash    uint64 // Of the source and the span.
	addedAt summary.Time
	// protected says that the trace had a firm pin when the span arrived.
	protected bool
}

// modelTrace is what was written for a trace, and what a leader has received of it.
type modelTrace struct {
	id       model.TraceID
	spans    []modelSpan
	received map[uint64]bool
	// visitTimes has the time of each visit that has written a record.
	visitTimes []summary.Time
	// evictedUntil is the ring's eviction time after the latest of those visits.
	evictedUntil summary.Time
	latest       *model.Report // Nil unless the trace has a firm pin that was requested.
	// admittedCount is the number of leading spans that a report has either delivered or admitted to be lost.
	admittedCount int
}

// modelRun applies random operations to a buffer, and checks that it loses no span without saying so.
type modelRun struct {
	*fixture
	random  *rand.Rand
	traces  []*modelTrace
	byID    map[model.TraceID]*modelTrace
	visitID uint64
	// hasTiers adds many services with skewed rates, which share traces.
	hasTiers bool
}

func hashSpan(source *otlp.Source, span []byte) uint64 {
	return xxhash.Sum64(slices.Concat(source.Resource, source.Scope, span))
}

func (run *modelRun) drawSize(typicalBytes int) int {
	if run.random.IntN(200) == 0 {
		return run.random.IntN(500_000)
	}
	return run.random.IntN(typicalBytes)
}

func (run *modelRun) writeVisit(trace *modelTrace) {
	run.visitID++
	exact, spanCount, source := run.random.IntN(3) > 0, run.random.IntN(4), run.source
	if run.random.IntN(4) == 0 {
		source = makeSource(strings.Repeat("s", run.drawSize(20)))
	}
	typicalBytes := 3000
	if run.hasTiers && run.random.IntN(3) == 0 {
		source, typicalBytes = makeSource(fmt.Sprint("service-", run.random.IntN(1<<run.random.IntN(6)))), 300
	}
	for range spanCount {
		span := makeSpan(trace.id, uint64(len(trace.spans)), run.drawSize(typicalBytes), run.visitID/500%3 == 0)
		trace.spans = append(trace.spans, modelSpan{hashSpan(source, span), run.clock.Now, trace.latest != nil})
		run.AddSpan(source, trace.id, span, map[bool]model.InputKind{true: model.InputLibrary, false: model.InputStock}[exact])
	}
	if exact {
		run.endVisit(trace.id, run.visitID, spanCount, 0)
	}
	if exact || spanCount > 0 {
		trace.visitTimes, trace.evictedUntil = append(trace.visitTimes, run.clock.Now), run.ring.GetEvictionTime()
	}
}

func (run *modelRun) receiveReport(report *model.Report) {
	trace := run.byID[report.TraceID]
	previousIndex := -1
	require.NoError(run.t, new(block.Decoder).ForEachSpan(report.Data, func(source *otlp.Source, span []byte) error {
		hash := hashSpan(source, span)
		index := slices.IndexFunc(trace.spans, func(written modelSpan) bool { return written.hash == hash })
		if index <= previousIndex {
			return fmt.Errorf("trace %v: span %d follows span %d, so it is altered, foreign or repeated", trace.id, index, previousIndex)
		}
		trace.received[hash], previousIndex = true, index
		return nil
	}))
}

func (run *modelRun) pinAndCheck(trace *modelTrace) {
	if trace.admittedCount == 0 && len(trace.spans) > 0 && run.random.IntN(2) == 0 {
		ack, reports := run.sendFeed(model.FeedHeader{}, trace.id)
		isReported := slices.ContainsFunc(reports, func(report *model.Report) bool { return report.TraceID == trace.id })
		if !isReported && len(ack.Overwritten) == 0 && trace.latest == nil {
			run.t.Fatalf("trace %v has %d spans and matches nothing in the feed", trace.id, len(trace.spans))
		}
	}
	report := run.pinTrace(trace.id)
	run.receiveReport(report)
	hasCapacity := report.Flags&model.ReportPinCapacity == 0
	if !hasCapacity && run.options.SpillBytes > 0 {
		run.t.Fatalf("trace %v: no pin capacity at status %+v", trace.id, run.GetStatus())
	}
	forgottenCount := len(trace.spans) - int(report.SeenSpanCount)
	for index := trace.admittedCount; index < len(trace.spans) && hasCapacity; index++ {
		switch span := trace.spans[index]; {
		case trace.received[span.hash]:
		case span.protected && run.options.SpillBytes > 0:
			run.t.Fatalf("trace %v: span %d arrived during a pin and is lost", trace.id, index)
		case index < forgottenCount && report.Flags&model.ReportOverwritten != 0 && span.addedAt.GetAge(run.clock.Now) >= report.OverwrittenAge:
		case index >= forgottenCount && index < forgottenCount+int(report.EvictedSpanCount):
		default:
			report.Data = nil
			run.t.Fatalf("trace %v: span %d of %d is silently lost: %+v", trace.id, index, len(trace.spans), report)
		}
	}
	trace.latest, trace.admittedCount = report, len(trace.spans)
}

// drawTrace returns a new trace, or an earlier one with a bias toward the latest.
func (run *modelRun) drawTrace() *modelTrace {
	if len(run.traces) == 0 || run.random.IntN(3) == 0 {
		trace := &modelTrace{id: makeTraceID(uint64(len(run.traces))), received: map[uint64]bool{}}
		run.traces, run.byID[trace.id] = append(run.traces, trace), trace
	}
	return run.traces[len(run.traces)-1-run.random.IntN(min(len(run.traces), 1<<run.random.IntN(14)))]
}

func (run *modelRun) applyOperation() {
	run.advanceTime(time.Duration(run.random.IntN(2)) * time.Millisecond)
	switch trace, draw := run.drawTrace(), run.random.IntN(2000); {
	case draw < 1600:
		run.writeVisit(trace)
	case draw < 1720:
		run.pinAndCheck(trace)
	case draw < 1900 && trace.latest != nil:
		final := draw%2 == 0
		if run.releaseReport(trace.latest, final); final {
			trace.latest = nil
		}
	case draw >= 1900 && draw < 1950 && run.PinProvisional(trace.id):
		run.ResolveProvisional(trace.id, model.Outcome(draw%3))
	case draw >= 1950 && draw < 1999:
		run.advanceTime(time.Duration(run.random.IntN(1000)) * time.Millisecond)
		run.FlushReports(run.receiveReport)
	case draw == 1999:
		incarnation := run.Incarnation()
		run.options.Compression = Compression(run.random.IntN(3))
		run.restartBuffer()
		requireEqual(run.t, "incarnation", incarnation, run.Incarnation())
	}
}

// requireOnlyLongTracesPinned follows the final release of every trace. The workload leaves no visit open, so it justifies a
// retained pin only for a trace that had another visit after the ring could have evicted its first.
func (run *modelRun) requireOnlyLongTracesPinned() {
	for _, trace := range run.traces {
		if id, _ := run.pins.FindPin(trace.id.FeedKey()); id == trace.id {
			require.Greater(run.t, len(trace.visitTimes), 1, "trace %v has a retained pin", id)
			require.LessOrEqual(run.t, trace.visitTimes[0], trace.evictedUntil, "trace %v has a retained pin", id)
			require.False(run.t, run.pins.HoldsSpans(id), "the retained pin of trace %v has spans", id)
		}
	}
}

func FuzzNoSilentLoss(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		run := &modelRun{
			fixture: newFixture(t, func(o *Options) { o.SpillBytes = int64(seed%3) << 28 }),
			random:  rand.New(rand.NewPCG(seed, 0)), byID: map[model.TraceID]*modelTrace{}, hasTiers: seed/3%2 == 1,
		}
		for range 12_000 {
			run.applyOperation()
		}
		requireEqual(t, "summaries were evicted", true, run.ring.GetEvictionTime() != 0)
		for _, trace := range run.traces {
			run.pinAndCheck(trace)
			run.releaseReport(trace.latest, true)
		}
		requireEqual(t, "pin count", 0, run.GetStatus().PinCount)
		run.requireOnlyLongTracesPinned()
		run.collectReports(model.LateWindow + time.Second) // The retained pins of long visits expire.
		run.requireNoPins()
	})
}
