package rules

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

func newEvaluator(maxBytes int) *Evaluator {
	return NewEvaluator(NewDispatcher(prometheus.NewRegistry(), memlimit.NewBudget(0).HasFreeMemory, isMutedName), maxBytes)
}

// generateRules parses count rules. formatFields returns those of one rule, apart from its name.
func generateRules(t testing.TB, count int, formatFields func(index int) string) []Rule {
	var text strings.Builder
	text.WriteString("rules:\n")
	for index := range count {
		fmt.Fprintf(&text, "- {name: r%d, %s}\n", index, formatFields(index))
	}
	rules, err := Parse([]byte(text.String()))
	require.NoError(t, err)
	return rules
}

// listMatches returns the names of the rules that match.
func listMatches(t testing.TB, evaluator *Evaluator, now time.Time, source *Source, span []byte) (names []string) {
	var fields otlp.SpanFields
	require.NoError(t, otlp.ScanSpan(span, &fields))
	evaluator.EvaluateSpan(now, source, span, &fields)
	for _, rule := range evaluator.view.matches {
		names = append(names, rule.definition.Name)
	}
	return names
}

func chooseOne[Item any](random *rand.Rand, items ...Item) Item {
	return items[random.IntN(len(items))]
}

func generateExpression(random *rand.Rand, depth int) string {
	if depth > 0 && random.IntN(3) > 0 {
		format := chooseOne(random, "(%s && %s)", "%s && %s", "(%s || %s)", "(%s && !(%s))")
		return fmt.Sprintf(format, generateExpression(random, depth-1), generateExpression(random, depth-1))
	}
	if random.IntN(2) == 0 {
		return chooseOne(random, `name = "x"`, `name =~ "x|y"`, `name =~ "x.*"`, `name != "y"`, `kind = server`, `status = error`, `status != error`, `status = ok`,
			`duration > 1s`, `duration >= 1s`, `2s < duration`, `duration < 1s`, `duration > 0.5`, `duration > -1s`, `resource.service.name = "x"`,
			`.service.name =~ "x|y"`, `resource.service.name =~ "y.*"`, `resource.service.name != "x"`, `span.a = span.b`, `span.a + 1 = 2`, `span.a`, `span."" = 1`, `true`)
	}
	return chooseOne(random, "span.", "span.", ".", "resource.", "event.", "link.", "instrumentation.") + chooseOne(random, "a", "b") +
		chooseOne(random, ` = "x"`, ` = "1"`, ` = ""`, ` = 1`, ` = 1.0`, ` = 0`, ` = 1.5`, ` = 1ns`, ` = true`, ` = 1152921504606846976`, ` != "x"`, ` > 0`,
			` =~ "x|y|"`, ` =~ "x+"`, ` =~ "xx?"`, ` =~ "x.*|y"`, ` =~ "(?i)X.*"`, ` =~ "^xx"`, ` !~ "x|y"`, ` = nil`, ` != nil`)
}

func generateAttributes(random *rand.Rand) (attributes []*commonpb.KeyValue) {
	for _, key := range []string{"a", "b"} {
		switch random.IntN(8) {
		case 0:
			attributes = append(attributes, &commonpb.KeyValue{Key: key})
		case 1, 2, 3:
			value := chooseOne[any](random, "x", "y", "xx", "1", "", "True", 1, 0, 1.0, 1.5, math.Copysign(0, -1), 0x1p60, true, []byte{1}, []any{"x", "y", 1}, []any{})
			attributes = append(attributes, otlptest.NewAttribute(key, value))
		}
	}
	return attributes
}

func generateSpan(random *rand.Rand, number int) (*otlp.Source, []byte) {
	span := newTimedSpan(number, chooseOne(random, "x", "y", "xy"), time.Duration(random.IntN(4))*time.Second)
	span.Attributes = generateAttributes(random)
	span.Kind = tracepb.Span_SpanKind(random.IntN(4))
	span.Status = &tracepb.Status{Code: tracepb.Status_StatusCode(random.IntN(3))}
	if random.IntN(2) == 0 {
		span.Events = []*tracepb.Span_Event{{Attributes: generateAttributes(random)}}
		span.Links = []*tracepb.Span_Link{{Attributes: generateAttributes(random)}}
	}
	source := otlptest.NewSource(chooseOne(random, "x", "y", "yz"), generateAttributes(random)...)
	source.Scope = otlptest.Marshal(&tracepb.ScopeSpans{Scope: &commonpb.InstrumentationScope{Attributes: generateAttributes(random)}})
	return source, otlptest.Marshal(span)
}

func TestRulesSelectTheSpansThatTheirQuerySelects(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	rules := generateRules(t, 1000, func(int) string { return fmt.Sprintf("dry_run: true, where: '{ %s }'", generateExpression(random, 2)) })
	evaluator := newEvaluator(64 << 20)
	require.NoError(t, evaluator.SetRules(rules))
	filters := make([]*traceql.Expression, len(rules))
	for index, rule := range rules {
		filters[index], _ = traceql.ParseSpanFilter(*rule.Where)
	}
	for number := range 200 {
		source, span := generateSpan(random, number+1)
		actual := map[string]int{}
		for _, name := range listMatches(t, evaluator, time.Now(), NewSource(source), span) {
			actual[name]++
		}
		for index, rule := range rules {
			expected := countTrue(filters[index].Matches(&traceql.Span{Source: source, Encoded: span, Fields: evaluator.view.fields}))
			if actual[rule.Name] != expected {
				t.Fatalf("span %d: %s matched %d times, expected %d", number, *rule.Where, actual[rule.Name], expected)
			}
		}
	}
}

func TestIndexDoesNotChangeTheMatchesOfARule(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	rules := generateRules(t, 200, func(int) string {
		return chooseOne(random, "", "", "service: x, ") + chooseOne(random, "", "", "operation: x, ", "span_kind: client, ") +
			chooseOne(random, "", "", "error: true, ", "duration_above: 1s, ") + chooseOne(random, "", "", "latency_percentile: 50, ", "rare_attribute: {key: b, max_share: 0.1}, ") +
			chooseOne(random, "attribute: {key: a}", "attribute: {key: a, equals: x}", "attribute: {key: a, equals: 01}", "attribute: {key: b, equals: 'True'}",
				"attribute: {key: b, min: 1}", "attribute: {key: a, matches: x}", `where: '{ span.a = "x" || span.a = "y" }'`, "trace_id_ratio: 1") + ", dry_run: true"
	})
	indexed, separate := newEvaluator(64<<20), make([]*Evaluator, len(rules))
	require.NoError(t, indexed.SetRules(rules))
	for index := range rules {
		separate[index] = indexed.CloneWithRules(rules[index : index+1])
	}
	for number := range 1000 {
		source, span := generateSpan(random, number+1)
		var expected []string
		for _, evaluator := range separate {
			expected = append(expected, listMatches(t, evaluator, time.Now(), NewSource(source), span)...)
		}
		require.Equal(t, expected, listMatches(t, indexed, time.Now(), NewSource(source), span), "span %d", number)
	}
}

func TestFilteredRuleTriggersTheEarlierRequestsOfItsOperation(t *testing.T) {
	others := make([]string, 2*maxUnguardedCount)
	for index := range others {
		others[index] = fmt.Sprintf("{name: other-%d, operation: other, error: true}", index)
	}
	f := newFixture(t, strings.Join(others, ",")+`, {name: r, where: '{ name = "query" && status = error }', related: {last_requests: 1}}`)
	earlier, failed := otlptest.NewSpan(1, "query"), newFailedSpan(2, "query")
	for _, span := range []*tracepb.Span{earlier, failed} {
		span.Kind, span.ParentSpanId = tracepb.Span_SPAN_KIND_CLIENT, []byte{7: 9}
	}
	f.addSpans(earlier, failed)
	f.checkTriggers("r:2", "r.related:1")
}

func TestRulesOfIdleServicesYieldTheirMemory(t *testing.T) {
	evaluator, now := newEvaluator(1<<20), time.Now()
	rules := generateRules(t, 600, func(index int) string { return fmt.Sprintf("service: s%d, latency_percentile: 99", index) })
	require.NoError(t, evaluator.SetRules(rules))
	sendSpan := func(serviceIndex int) (isApplied bool) {
		listMatches(t, evaluator, now, NewSource(otlptest.NewSource(fmt.Sprint("s", serviceIndex))), otlptest.Marshal(otlptest.NewSpan(1, "request")))
		compiled := evaluator.rules[serviceIndex].compiled
		return compiled != nil && compiled.testedSpanNumber == evaluator.view.spanNumber
	}
	lastIndex := 0
	for ; sendSpan(lastIndex); lastIndex++ {
		require.NoError(t, evaluator.GetError())
	}
	require.Greater(t, lastIndex, 2)
	require.ErrorContains(t, evaluator.GetError(), fmt.Sprintf(`rule "r%d" is not applied to service "s%[1]d"`, lastIndex))

	active := evaluator.rules[0].compiled
	for elapsed := time.Duration(0); elapsed < serviceIdleTimeout; elapsed += 2 * compileRetryDelay {
		require.False(t, sendSpan(lastIndex))
		now = now.Add(2 * compileRetryDelay)
		require.True(t, sendSpan(0))
	}
	require.True(t, sendSpan(lastIndex))
	require.NoError(t, evaluator.GetError())
	require.Same(t, active, evaluator.rules[0].compiled, "the statistics of an active service must stay")
}

// ruleWorkloads are fleets with 600 services. The span generator's service is checkout, and none of its spans has an error.
var ruleWorkloads = map[string]func(index int) string{
	"by service": func(index int) string {
		service := fmt.Sprint("service-", index/3)
		if index < 3 {
			service = "checkout"
		}
		return fmt.Sprintf([]string{
			`where: '{ resource.service.name =~ "%[1]s|%[1]s-canary" && kind = server && duration > 2s && name != "GET /healthz" }'`,
			`where: '{ resource.service.name = "%s" && span.http.response.status_code >= 500 && span.http.route != "/healthz" }'`,
			`service: %s, span_kind: server, latency_percentile: 99.9, max_per_second: 0.1`,
		}[index%3], service)
	},
	"by route": func(index int) string {
		return fmt.Sprintf(`where: '{ name = "POST /v1/payments/route-%02d" && duration > %dms }'`, index, 500+index)
	},
	"by value": func(index int) string {
		return fmt.Sprintf(`where: '{ span.http.request.method = "POST" && span.payment.id = "pay_%d" }'`, index)
	},
	"by key":    func(index int) string { return fmt.Sprintf(`where: '{ span.feature.%d > 0 }'`, index) },
	"by prefix": func(index int) string { return fmt.Sprintf(`where: '{ span.url.full =~ "https://%d.*" }'`, index) },
	"no guard": func(index int) string {
		return fmt.Sprintf(`where: '{ span.http.response.status_code > %d }'`, 500+index)
	},
}

func TestMemoryEstimateCoversTheHeap(t *testing.T) {
	spans := otlptest.GenerateHTTPSpans(1, 250)
	for name, formatFields := range ruleWorkloads {
		evaluator, source := newEvaluator(64<<20), NewSource(otlptest.NewSource("checkout"))
		initialBytes := testutil.MeasureLiveHeapBytes()
		require.NoError(t, evaluator.SetRules(generateRules(t, maxRuleCount, formatFields)))
		for _, span := range spans {
			listMatches(t, evaluator, time.Now(), source, span)
		}
		heapBytes := int(testutil.MeasureLiveHeapBytes() - initialBytes)
		t.Logf("%s: the heap grew by %d bytes, and the estimate is %d", name, heapBytes, evaluator.use.byteCount)
		require.Less(t, heapBytes, evaluator.use.byteCount, name)
		runtime.KeepAlive(evaluator)
	}
}

func BenchmarkEvaluateManyRules(b *testing.B) {
	spans := otlptest.GenerateHTTPSpans(1, 250)
	fields := make([]otlp.SpanFields, len(spans))
	for index, span := range spans {
		_ = otlp.ScanSpan(span, &fields[index])
	}
	for name, formatFields := range ruleWorkloads {
		b.Run(name, func(b *testing.B) {
			evaluator, source, now := newEvaluator(64<<20), NewSource(otlptest.NewSource("checkout")), time.Now()
			rules, start := generateRules(b, maxRuleCount, formatFields), time.Now()
			require.NoError(b, evaluator.SetRules(rules))
			setDuration := time.Since(start)
			b.ReportAllocs()
			for number := 0; b.Loop(); number++ {
				index := number % len(spans)
				fields[index].TraceID = otlptest.NewTraceID(number / 10)
				evaluator.EvaluateSpan(now, source, spans[index], &fields[index])
			}
			b.ReportMetric(setDuration.Seconds()*1000, "ms/SetRules")
		})
	}
}
