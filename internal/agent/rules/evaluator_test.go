package rules

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

type fixture struct {
	*testing.T
	*Evaluator
	now time.Time
}

func isMutedName(name string) bool { return name == "noisy" }

func newFixture(t *testing.T, rules string) *fixture {
	f := &fixture{T: t, Evaluator: NewEvaluator(NewDispatcher(prometheus.NewRegistry(), memlimit.NewBudget(0).HasFreeMemory, isMutedName), 16<<20), now: time.Now()}
	f.loadRules(rules)
	return f
}

func (f *fixture) loadRules(text string) {
	rules, err := Parse([]byte("rules: [" + text + "]"))
	if err != nil {
		f.Fatal(err)
	}
	require.NoError(f, f.SetRules(rules))
}

func (f *fixture) addSpans(spans ...*tracepb.Span) { f.addServiceSpans("shop", spans...) }

func (f *fixture) addServiceSpans(service string, spans ...*tracepb.Span) {
	for _, span := range spans {
		var fields otlp.SpanFields
		encoded := otlptest.Marshal(span)
		if err := otlp.ValidateSpan(encoded, &fields); err != nil {
			f.Fatal(err)
		}
		f.EvaluateSpan(f.now, NewSource(otlptest.NewSource(service, otlptest.NewAttribute("region", "eu"))), encoded, &fields)
	}
}

// checkTriggers compares the queued triggers, as "name:hexadecimal trace number", and removes them.
func (f *fixture) checkTriggers(expected ...string) {
	f.Helper()
	var actual []string
	for _, request := range f.dispatcher.unsent {
		actual = append(actual, request.Name+":"+strings.TrimLeft(request.TraceID.String(), "0"))
	}
	if f.dispatcher.unsent = nil; !slices.Equal(expected, actual) {
		f.Errorf("expected %v, actual %v", expected, actual)
	}
}

func (f *fixture) checkCount(result string, expected float64) {
	f.Helper()
	var metric dto.Metric
	if err := f.dispatcher.results.WithLabelValues("r", result).Write(&metric); err != nil || metric.Counter.GetValue() != expected {
		f.Errorf("expected %v %s, actual %v", expected, result, metric.Counter.GetValue())
	}
}

func newTimedSpan(traceNumber int, name string, duration time.Duration) *tracepb.Span {
	span := otlptest.NewSpan(traceNumber, name)
	span.EndTimeUnixNano = span.StartTimeUnixNano + uint64(duration)
	return span
}

func newFailedSpan(traceNumber int, name string) *tracepb.Span {
	span := otlptest.NewSpan(traceNumber, name)
	span.Status = &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR}
	return span
}

var lastSpanNumber atomic.Uint64

func newCall(traceNumber int, url string) *tracepb.Span {
	span := otlptest.NewSpan(traceNumber, "GET", otlptest.NewAttribute("url.full", url))
	span.Kind, span.SpanId = tracepb.Span_SPAN_KIND_CLIENT, binary.BigEndian.AppendUint64(nil, lastSpanNumber.Add(1))
	return span
}

// newAttributeSpans returns a span for each value, in the traces 1, 2 and so on.
func newAttributeSpans(key string, values ...any) (spans []*tracepb.Span) {
	for index, value := range values {
		spans = append(spans, otlptest.NewSpan(index+1, "name", otlptest.NewAttribute("j", 500), otlptest.NewAttribute(key, value)))
	}
	return append(spans, otlptest.NewSpan(len(values)+1, "no attribute"))
}

func TestConditions(t *testing.T) {
	type spans = []*tracepb.Span
	withEvent, withoutStart := otlptest.NewSpan(2, "a"), otlptest.NewSpan(1, "a")
	withEvent.Events = []*tracepb.Span_Event{{Attributes: []*commonpb.KeyValue{otlptest.NewAttribute("exception.type", "Timeout")}}}
	withoutStart.StartTimeUnixNano = 0
	for fields, test := range map[string]struct {
		spans    spans
		expected string
	}{
		"error: true": {spans{otlptest.NewSpan(1, "a"), newFailedSpan(2, "a"), newFailedSpan(2, "b")}, "r:2"},
		"error: true, operation: b, service: shop":          {spans{newFailedSpan(1, "a"), newFailedSpan(2, "b")}, "r:2"},
		"error: true, service: other":                       {spans{newFailedSpan(1, "a")}, ""},
		"trace_id_ratio: 1, span_kind: client":              {spans{otlptest.NewSpan(1, "a"), newCall(2, "a")}, "r:2"},
		"trace_id_ratio: 0":                                 {spans{otlptest.NewSpan(1, "a")}, ""},
		"duration_above: 1s":                                {spans{newTimedSpan(1, "a", time.Second), newTimedSpan(2, "a", time.Second+1), newTimedSpan(3, "a", -1)}, "r:2"},
		"attribute: {key: k}":                               {newAttributeSpans("k", "", false), "r:1 r:2"},
		"attribute: {key: k, equals: 500}":                  {newAttributeSpans("k", 500, "500", 501), "r:1 r:2"},
		"attribute: {key: k, min: 500, max: 599}":           {newAttributeSpans("k", 499, 500, "503", 599.5, "text"), "r:2 r:3"},
		"attribute: {key: k, matches: ^de}":                 {newAttributeSpans("k", "declined", "undecided"), "r:1"},
		"attribute: {key: k, equals: acme}":                 {newAttributeSpans("k", []any{"x", "acme"}, []any{"x"}, []any{}), "r:1"},
		"attribute: {key: k, matches: ^acme$}":              {newAttributeSpans("k", []any{"x"}, []any{"x", "acme"}), "r:2"},
		"attribute: {key: k, min: 5, max: 6}":               {newAttributeSpans("k", []any{4, 7}, []any{4, 5}), "r:2"},
		"attribute: {key: exception.type, equals: Timeout}": {spans{otlptest.NewSpan(1, "a"), withEvent}, "r:2"},
		"attribute: {key: region, equals: eu}, error: true": {spans{otlptest.NewSpan(1, "a"), newFailedSpan(2, "a")}, "r:2"},
		"duration_above: 2s":                                {spans{withoutStart}, ""},
		"trigger_attribute: true":                           {newAttributeSpans("retrace.trigger", true, false, "fraud", "", "true"), "r:1 fraud:3 r:5"},
		"repeated_calls: 3": {
			spans{newCall(1, "a"), newCall(1, "b"), newCall(2, "a"), newCall(1, "a"), newCall(2, "a"), newCall(3, "a"), newCall(2, "a")}, "r:2",
		},
		"rare_attribute: {key: k, max_share: 0.01}": {newAttributeSpans("k", append(slices.Repeat([]any{"a", "b"}, 128), "rare", "a")...), "r:101"},
	} {
		t.Run(fields, func(t *testing.T) {
			f := newFixture(t, "{name: r, "+fields+"}")
			f.addSpans(test.spans...)
			f.checkTriggers(strings.Fields(test.expected)...)
		})
	}
}

func TestLatencyPercentileIsPerOperation(t *testing.T) {
	const rule = "{name: r, latency_percentile: 99, max_per_second: 1000}"
	f, random := newFixture(t, rule), rand.New(rand.NewPCG(1, 2))
	for number := 1; number <= 20000; number++ {
		f.addSpans(newTimedSpan(number, "fast", time.Duration(random.ExpFloat64()*1e6)), newTimedSpan(-number, "constant", time.Second),
			newTimedSpan(-number, fmt.Sprint("unique ", number), time.Minute))
	}
	if matchCount := len(f.dispatcher.unsent); matchCount < 150 || matchCount > 250 {
		t.Errorf("expected about 1%% of 20000 spans, actual %d", matchCount)
	}
	f.dispatcher.unsent = nil
	f.loadRules("{name: other, error: true}, " + rule) // The unchanged rule keeps its statistics.
	f.addSpans(newTimedSpan(0x10000, "fast", time.Second/2), newTimedSpan(0x10001, "constant", time.Second/2))
	f.checkTriggers("r:10000")
}

func TestRulesThatExceedTheirMemoryAreRefused(t *testing.T) {
	evaluator := NewEvaluator(NewDispatcher(prometheus.NewRegistry(), memlimit.NewBudget(0).HasFreeMemory, isMutedName), 1<<20)
	rules := slices.Repeat([]Rule{{Name: "p99", LatencyPercentile: new(99.0)}}, 20)
	require.NoError(t, evaluator.SetRules(rules[:2]))
	require.ErrorContains(t, evaluator.SetRules(rules), "--buffer-size")
	require.Equal(t, 2, evaluator.GetRuleCount())
}

func TestRateCapAndDryRun(t *testing.T) {
	f := newFixture(t, "{name: r, error: true, max_per_second: 0.4}")
	f.addSpans(newFailedSpan(1, "a"), newFailedSpan(2, "a"), newFailedSpan(3, "a"))
	f.now = f.now.Add(3 * time.Second)
	f.addSpans(newFailedSpan(4, "a"), newFailedSpan(5, "a"))
	f.checkTriggers("r:1", "r:2", "r:4")
	f.checkCount(resultRateLimited, 2)

	f.loadRules("{name: r, error: true, dry_run: true}")
	f.addSpans(newFailedSpan(6, "a"))
	f.checkTriggers()
	f.checkCount(resultDryRun, 1)
}

func TestRelatedTraces(t *testing.T) {
	f := newFixture(t, "{name: r, error: true, related: {links: 2, last_requests: 2}}")
	failed := newFailedSpan(5, "pay")
	for _, number := range []int{5, 0xa, 0xa, 0xb, 0xc} {
		failed.Links = append(failed.Links, &tracepb.Span_Link{TraceId: otlptest.NewSpan(number, "").TraceId})
	}
	f.addSpans(otlptest.NewSpan(1, "pay"), otlptest.NewSpan(2, "pay"), otlptest.NewSpan(3, "pay"), otlptest.NewSpan(4, "other"), failed, otlptest.NewSpan(6, "pay"))
	f.checkTriggers("r:5", "r.related:a", "r.related:b", "r.related:3", "r.related:2")

	search := NewRelatedSearch(otlptest.NewTraceID(5), model.Related{Links: 1, LastRequests: 9})
	f.ExtendSearch(search, func(_ model.TraceID, visit func(*otlp.Source, []byte)) {
		visit(otlptest.NewSource("shop"), otlptest.Marshal(failed))
	})
	f.dispatcher.TriggerRelated(search, "api")
	f.checkTriggers("api.related:a", "api.related:3", "api.related:2", "api.related:1")
}

func TestRefusedTriggerIsRetriedWhileSpansAreBuffered(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		f := newFixture(t, "{name: r, error: true}")
		var isRecovered, isEvicted atomic.Bool
		submit := func(requests []model.TriggerRequest) {
			for _, request := range requests {
				result := model.TriggerResult{RequestID: request.RequestID, Outcome: model.OutcomeOverloaded}
				if isRecovered.Load() {
					result.Outcome = model.OutcomeAccepted
				}
				f.dispatcher.SendResults([]model.TriggerResult{result})
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go f.dispatcher.Run(ctx, submit, func(id model.TraceID) bool { return !isEvicted.Load() || id == otlptest.NewTraceID(1) })
		for number := 1; number <= maxPendingPerName+1; number++ {
			f.now = f.now.Add(time.Second)
			f.addSpans(newFailedSpan(number, "a"))
		}
		f.checkCount(resultQueueFull, 1)
		time.Sleep(time.Minute)
		f.checkCount(resultExpired, 0)
		isEvicted.Store(true)
		time.Sleep(2 * maxRetryDelay)
		f.checkCount(resultExpired, maxPendingPerName-1)
		isRecovered.Store(true)
		time.Sleep(2 * maxRetryDelay)
		f.checkCount(resultAccepted, 1)
	})
}

func newRequestingSpan(traceNumber int, triggerName string) *tracepb.Span {
	span := otlptest.NewSpan(traceNumber, "pay")
	span.Attributes = append(span.Attributes, otlptest.NewAttribute(triggerAttributeKey, triggerName))
	return span
}

func TestMutedNameDisplacesNoOtherNameOfItsRule(t *testing.T) {
	f := newFixture(t, "{name: r, trigger_attribute: true, max_per_second: 1}")
	for number := 1; number <= 2*maxPendingPerName; number++ {
		f.addSpans(newRequestingSpan(number, "noisy"))
	}
	f.addSpans(newRequestingSpan(2*maxPendingPerName, "rare"), newRequestingSpan(1, "rare"))
	f.checkTriggers("rare:2000", "rare:1")
	require.Equal(t, model.RuleDrops{Muted: 2 * maxPendingPerName}, f.GetDrops())
}

func TestRefusedNameDoesNotFillTheQueueOfAnother(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		f := newFixture(t, "{name: r, trigger_attribute: true, max_per_second: 10000}")
		for number := 1; number <= maxPendingPerName+1; number++ {
			f.addSpans(newRequestingSpan(number, "storm"))
		}
		f.dispatcher.unsent = nil
		f.addSpans(newRequestingSpan(1, "rare"))
		f.checkTriggers("rare:1")
		f.dispatcher.SendResults([]model.TriggerResult{{RequestID: 1, Outcome: model.OutcomeLimited}, {RequestID: 2, Outcome: model.OutcomeMuted}})
		require.Empty(t, f.dispatcher.refused)
		require.Equal(t, model.RuleDrops{Muted: 1, Limited: 1, QueueFull: 1, RecentRule: "r"}, f.GetDrops())
		time.Sleep(model.RecentDropDuration + time.Second)
		require.Empty(t, f.GetDrops().RecentRule)
	})
}

func TestLogKeepsOnlyPendingTriggers(t *testing.T) {
	const triggerCount = 3 * minLogRecordCount
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	f := newFixture(t, "{name: r, error: true, max_per_second: 10000}")
	require.NoError(t, f.dispatcher.OpenLog(directory, directory, logger))
	for number := 1; number <= triggerCount; number++ {
		if f.addSpans(newFailedSpan(number, "a")); number != 2 && number != triggerCount {
			f.dispatcher.SendResults([]model.TriggerResult{{RequestID: uint64(number), Outcome: model.OutcomeAccepted}})
		}
	}
	require.Less(t, f.dispatcher.log.recordCount, 2*minLogRecordCount)
	_, err := f.dispatcher.log.file.WriteString(`{"id":2,"tra`)
	require.NoError(t, errors.Join(err, f.dispatcher.Close()))
	for range 2 {
		f = newFixture(t, "")
		require.NoError(t, f.dispatcher.OpenLog(directory, directory, logger))
		f.checkTriggers("r:2", "r:c00")
		require.NoError(t, f.dispatcher.Close())
	}
}

func TestSendResultsDoesNotWaitForABlockedLogWrite(t *testing.T) {
	f := newFixture(t, "{name: r, error: true}")
	require.NoError(t, f.dispatcher.OpenLog(t.TempDir(), t.TempDir(), slog.New(slog.DiscardHandler)))
	f.addSpans(newFailedSpan(1, "a"), newFailedSpan(2, "a"))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = writer.Write(make([]byte, 4<<20)) // Fills the pipe, so that the next write blocks.
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, errors.Join(writer.SetWriteDeadline(time.Time{}), f.dispatcher.log.file.Close()))
	f.dispatcher.log.file = writer
	defer f.dispatcher.Close()
	defer reader.Close()

	go f.dispatcher.Run(t.Context(), func([]model.TriggerRequest) {}, nil)
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		for _, requestID := range []uint64{1, 2} {
			f.dispatcher.SendResults([]model.TriggerResult{{RequestID: requestID, Outcome: model.OutcomeAccepted}})
			time.Sleep(20 * time.Millisecond) // Run starts to write the first result.
		}
	}()
	select {
	case <-returned:
	case <-time.After(5 * time.Second):
		t.Fatal("SendResults did not return within 5 s")
	}
	f.checkCount(resultAccepted, 2)
}

func BenchmarkEvaluateSpan(b *testing.B) {
	rules, err := Load(tenRulesPath)
	if err != nil {
		b.Fatal(err)
	}
	source, spans := NewSource(otlptest.NewSource("checkout")), otlptest.GenerateHTTPSpans(1, 250)
	fields := make([]otlp.SpanFields, len(spans))
	for index, span := range spans {
		_ = otlp.ScanSpan(span, &fields[index])
	}
	for _, ruleCount := range []int{0, 10} {
		b.Run(fmt.Sprint(ruleCount, " rules"), func(b *testing.B) {
			evaluator, now := NewEvaluator(NewDispatcher(prometheus.NewRegistry(), memlimit.NewBudget(0).HasFreeMemory, isMutedName), 16<<20), time.Now()
			require.NoError(b, evaluator.SetRules(rules[:ruleCount]))
			b.ReportAllocs()
			for number := 0; b.Loop(); number++ {
				index := number % len(spans)
				fields[index].TraceID = otlptest.NewTraceID(number / 10)
				evaluator.EvaluateSpan(now, source, spans[index], &fields[index])
			}
		})
	}
}
