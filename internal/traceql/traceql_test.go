package traceql

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

// buildSpans returns this trace, in which each span has its one-letter name as its ID. The parent x is absent.
//
//	a ─┬─ b ── d        x ── e
//	   └─ c
func buildSpans(t testing.TB) (spans []*Span) {
	attribute := otlptest.NewAttribute
	trace := &Trace{Duration: time.Second, RootName: []byte("a"), RootService: []byte("gateway"), Triggers: [][]byte{[]byte("error"), []byte("slow")}, Status: []byte("complete")}
	add := func(name, parent, service string, duration time.Duration, edit func(*tracepb.Span), attributes ...*commonpb.KeyValue) {
		message := otlptest.NewSpan(1, name, attributes...)
		message.SpanId = []byte(strings.Repeat(name, 8))
		message.ParentSpanId = []byte(strings.Repeat(parent, 8))
		message.EndTimeUnixNano = message.StartTimeUnixNano + uint64(duration)
		edit(message)
		span := &Span{
			Source: otlptest.NewSource(service, attribute("region", "north")), Encoded: otlptest.Marshal(message),
			Fields: new(otlp.SpanFields), Host: []byte("host-" + service), Trace: trace,
		}
		require.NoError(t, otlp.ScanSpan(span.Encoded, span.Fields))
		spans = append(spans, span)
	}
	add("a", "", "gateway", time.Second, func(*tracepb.Span) {}, attribute("code", 200), attribute("tags", []any{"x", "y"}), attribute("with space", true))
	add("b", "a", "orders", 500*time.Millisecond, func(span *tracepb.Span) { span.Kind = tracepb.Span_SPAN_KIND_SERVER },
		attribute("code", 503), attribute("ratio", 0.5), attribute("region", "south"), attribute("large", math.MaxInt64))
	add("c", "a", "gateway", 10*time.Millisecond, func(span *tracepb.Span) {
		span.Links = []*tracepb.Span_Link{{TraceId: span.TraceId, SpanId: []byte("aaaaaaaa"), Attributes: []*commonpb.KeyValue{attribute("reason", "retry")}}}
	}, attribute("code", "200"), attribute("payload", []byte{1}), attribute("ratio", math.NaN()))
	add("d", "b", "orders", 400*time.Millisecond, func(span *tracepb.Span) {
		span.Status = &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR, Message: "line 1\nrefused"}
		span.Events = []*tracepb.Span_Event{{Name: "retry"}, {Name: "exception", Attributes: []*commonpb.KeyValue{attribute("exception.type", "IOError")}}}
	}, attribute("code", 503.0))
	add("e", "x", "ledger", 0, func(*tracepb.Span) {})
	return spans
}

func selectNames(query *Query, spans []*Span) (names string) {
	evaluator := NewEvaluator(query)
	for _, span := range spans {
		evaluator.AddSpan(span)
	}
	for _, index := range evaluator.SelectSpans() {
		names += string(spans[index].Fields.Name)
	}
	return names
}

var expectedNamesByQuery = map[string]string{
	`{}`: "abcde", `{ false }`: "", `{ true } with (most_recent=true)`: "abcde", "{ /* c */ name = `a` } // comment": "a",

	`{ .code = 200 }`: "a", `{ .code = "200" }`: "c", `{ span.code = 503 }`: "bd", `{ 500 <= span.code }`: "bd", `{ .code != 200 }`: "bd",
	`{ !(.code = 200) }`: "bcde", `{ .code = nil }`: "e", `{ .payload != nil }`: "c", `{ .payload != "" }`: "", `{ .ratio < 1 }`: "b", `{ .ratio = .5 }`: "b",
	`{ .large = 9223372036854775807 }`: "b", `{ .large = 9223372036854775806 }`: "", `{ .large < 9223372036854775808 }`: "b", `{ .code > -1 }`: "abd",
	`{ .tags = "y" }`: "a", `{ .tags != "y" }`: "", `{ .tags != "z" }`: "a", `{ .tags !~ "x|z" }`: "", `{ span."with space" }`: "a",
	`{ .region = "south" }`: "b", `{ resource.region = "south" }`: "", `{ .region = "north" }`: "abcde", `{ span.region != nil }`: "b",
	`{ resource.service.name =~ "order" }`: "", `{ .service.name =~ "order.*|ledger" }`: "bde", `{ statusMessage =~ ".*refused" }`: "d",
	`{ .service.name =~ "(?i)ORD.*" }`: "bd", `{ .service.name =~ "(xyz)?(led)g+er" }`: "e", `{ .service.name !~ ".*der.*" }`: "ace",
	`{ event.exception.type = "IOError" }`: "d", `{ event:name = "exception" }`: "d", `{ link.reason = "retry" }`: "c",
	`{ link:spanID = "6161616161616161" && link:traceID = trace:id }`: "c", `{ instrumentation:name = "otlptest" && span:id = "6262626262626262" }`: "b",
	`{ span:parentID = nil }`: "a", `{ status = error }`: "d", `{ span:status != error && kind = server }`: "b", `{ .retrace.entry }`: "ab",
	`{ duration >= 0.5s }`: "ab", `{ duration * 2 = trace:duration }`: "b", `{ duration / 1ms = 2 * 2 ^ 2 + 2 }`: "c", `{ .code % 100 = 3 }`: "bd",
	`{ name = "a" || name = "b" && .code = 503 }`: "ab", `{ .code = 503 && status = error }`: "d",
	`{ .retrace.host = "host-ledger" && .retrace.trigger = "slow" && .retrace.status = "complete" }`: "e",
	`{ .retrace.gap = nil && rootServiceName = "gateway" && name = rootName }`:                       "a",

	`{ name = "a" } && { name = "d" }`: "ad", `{ name = "a" } && { name = "z" }`: "", `{ name = "a" } || { name = "z" }`: "a",
	`{ name = "a" } > {}`: "bc", `{ name = "a" } >> {}`: "bcd", `{ name = "d" } < {}`: "b", `{ name = "d" } << {}`: "ab", `{ name = "b" } ~ {}`: "c",
	`{} !> {}`: "ae", `{} !< {}`: "cde", `{ name = "b" } !>> {}`: "abce", `{ name = "d" } !<< {}`: "cde", `{} !~ {}`: "ade", `{ false } !> { name = "a" }`: "a",
	`{} &> { status = error }`: "bd", `{} &>> { status = error }`: "abd", `{ name = "c" } &< {}`: "ac", `{ name = "b" } &~ {}`: "bc",
	`{ name = "a" } > {} > {}`: "d", `{ name = "e" } || { name = "a" } > { name = "c" }`: "ce",

	`{ .code = 503 } | count() = 2`: "bd", `{ .code = 503 } | count() > 2`: "", `{} | max(duration) >= 1s | { name = "e" }`: "e",
	`{} | by(resource.service.name) | sum(duration) = 900ms`: "bd", `{} | by(.code) | count() = 2`: "bd", `{} | avg(.code) = 402`: "abcde",
	`{} | by(name) | coalesce() | count() = 5 | select(.code)`: "abcde", `{ name = "e" } | min(.code) != 0`: "",
	`({} | by(.service.name) | count() = 1) && { name = "a" }`: "ae", `{ status = error } | rate() by (name, .code)`: "d",
}

func TestQuerySelectsSpans(t *testing.T) {
	spans := buildSpans(t)
	for text, expected := range expectedNamesByQuery {
		query, err := Parse(text)
		if assert.NoError(t, err, text) {
			assert.Equal(t, expected, selectNames(query, spans), text)
		}
	}
}

func TestRelationEndsInCycle(t *testing.T) {
	spans := buildSpans(t)
	spans[0].Fields.ParentSpanID = spans[3].Fields.SpanID
	query, err := Parse(`{ name = "b" } >> {}`)
	require.NoError(t, err)
	assert.Equal(t, "abcd", selectNames(query, spans))
}

func TestErrorNamesConstructAndPosition(t *testing.T) {
	for text, expected := range map[string]string{
		``:                                   `column 1: the query ends, expected "{"`,
		`{ .a = 1`:                           `column 9: the query ends, expected "}"`,
		`{ .a == 1 }`:                        `column 7: found "=", expected an attribute`,
		"{ .é = 1 &&\n  http.code = 1 }":     `line 2, column 3: "http.code" is no intrinsic`,
		`{ .é = abc }`:                       `column 8: "abc" is no intrinsic`,
		`{ status = "error" }`:               `column 10: = cannot compare the types status and string`,
		`{ .level = error }`:                 `column 10: an attribute cannot hold a status`,
		`{ kind > server }`:                  `column 8: > cannot order`,
		`{ name }`:                           `column 3: the filter has the type string`,
		`{ name + 1 = 2 }`:                   `column 8: the left operand of + has the type string`,
		`{ duration > 5d }`:                  `column 14: "5d" is no number and no duration`,
		`{ name =~ "a)(b" }`:                 `column 8: error parsing regexp`,
		`{ name =~ "\d" }`:                   `column 11: the string has no closing quote or an invalid escape`,
		`{ parent.name = "a" }`:              `column 3: the scope parent is not supported`,
		`{ nestedSetParent < 0 }`:            `column 3: the intrinsic nestedSetParent is not supported`,
		`{} | compare({ status = error })`:   `column 6: the function compare() is not supported`,
		`{} | rate() | topk(3)`:              `column 15: the function topk() is not supported`,
		`{} | rate() | { true }`:             `column 15: a stage after rate() is not supported`,
		`({} | rate()) && {}`:                `column 1: rate() in parentheses is not supported`,
		`{} | min(duration) < max(duration)`: `column 22: a comparison of two aggregates is not supported`,
		`{} | count()`:                       `column 13: the query ends, expected a comparison`,
		`{} | median(duration)`:              `column 6: median() is no function`,
		`{} | quantile_over_time(.a, 99)`:    `column 29: expected at most 16 quantiles, each from 0 to 1`,
		`{} with (sample=true)`:              `column 10: the hint "sample" is not supported`,
		strings.Repeat("(", 1000):            `nested more than 64 levels`,
		strings.Repeat("{} || ", 64) + "{}":  `more than 64 filters`,
		strings.Repeat(" ", MaxQueryBytes+1): `expected at most 32768`,
	} {
		_, err := Parse(text)
		assert.ErrorContains(t, err, expected, text)
	}
}

func TestMetricIsParsed(t *testing.T) {
	query, err := Parse(`{} | quantile_over_time(duration, .5, 0.99) by (.service.name, span."a b")`)
	require.NoError(t, err)
	assert.Equal(t, []float64{0.5, 0.99}, query.Metric.Quantiles)
	assert.Equal(t, []Field{{Kind: FieldService}, {FieldSpanAttribute, "a b"}}, query.Metric.By)
}

func TestFieldNameParsesToSameField(t *testing.T) {
	fields := []Field{{FieldUnscoped, "a.b"}, {FieldEventAttribute, `a "b" {c}`}, {FieldSpanAttribute, ""}, {FieldLinkAttribute, "\xff"}}
	for kind := FieldName; kind <= FieldGap; kind++ {
		fields = append(fields, Field{Kind: kind})
	}
	for _, expected := range fields {
		actual, err := ParseField(expected.String())
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}

func TestSpanFilterNeedsOnlySpan(t *testing.T) {
	span := buildSpans(t)[1]
	span.Trace = nil
	filter, err := ParseSpanFilter(`{ .code >= 500 && .service.name =~ "ord.*" && duration > 1ms && event.x = nil }`)
	require.NoError(t, err)
	assert.True(t, filter.Matches(span))

	_, err = ParseSpanFilter(`{ trace:duration > 1s }`)
	assert.ErrorContains(t, err, "column 3: trace:duration is not supported here")
	_, err = ParseSpanFilter(`{} > {}`)
	assert.ErrorContains(t, err, `column 4: found ">", expected the end of the filter`)
}

func FuzzParseAndEvaluate(f *testing.F) {
	for text := range expectedNamesByQuery {
		f.Add(text)
	}
	spans := buildSpans(f)
	f.Fuzz(func(t *testing.T, text string) {
		query, err := Parse(text)
		if err != nil {
			require.ErrorContains(t, err, "TraceQL line ")
			return
		}
		assert.LessOrEqual(t, len(selectNames(query, spans)), len(spans))
	})
}

func BenchmarkMatches(b *testing.B) {
	span := &Span{Source: otlptest.NewSource("payments"), Encoded: otlptest.GenerateHTTPSpans(1, 1)[0], Fields: new(otlp.SpanFields)}
	require.NoError(b, otlp.ScanSpan(span.Encoded, span.Fields))
	for _, text := range []string{`{ status = error }`, `{ span.http.response.status_code >= 500 }`, `{ .payment.id = "p1" }`} {
		filter, err := ParseSpanFilter(text)
		require.NoError(b, err)
		b.Run(text, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				filter.Matches(span)
			}
		})
	}
}
