package query_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

var baseTime = time.Unix(1_800_000_000, 0).UTC()

// noTimeout is longer than any test.
const noTimeout = time.Hour

// testTrace is what a test knows of a trace, apart from the store.
type testTrace struct {
	header   model.TraceHeader
	triggers []model.Trigger
	weight   uint32 // Of the next trigger.
	spans    []*traceql.Span
	shared   traceql.Trace
}

func newTestTrace(number int, acceptedAt time.Time) *testTrace {
	return &testTrace{header: model.TraceHeader{TraceID: otlptest.NewTraceID(number), AcceptedAtUnixMicro: acceptedAt.UnixMicro(), Status: model.StatusComplete}}
}

// createSpan returns a span of the trace. Spans are numbered from 1, and a parentNumber of 0 makes a root.
func (trace *testTrace) createSpan(source *otlp.Source, host string, number, parentNumber int, message *tracepb.Span) *traceql.Span {
	message.TraceId = trace.header.TraceID[:]
	message.SpanId = binary.BigEndian.AppendUint64(nil, uint64(number))
	message.ParentSpanId = binary.BigEndian.AppendUint64(nil, uint64(parentNumber))
	span := &traceql.Span{Source: source, Encoded: otlptest.Marshal(message), Fields: new(otlp.SpanFields), Host: []byte(host), Trace: &trace.shared}
	_ = otlp.ScanSpan(span.Encoded, span.Fields)
	return span
}

// createRevision returns the next revision, with a trigger and spans. Those may repeat earlier ones.
func (trace *testTrace) createRevision(trigger string, spans ...*traceql.Span) model.Revision {
	header := &trace.header
	header.Revision++
	header.Terms = model.AppendTerm(slices.Clone(header.Terms), model.TermTrigger, trigger)
	trace.triggers = model.MergeTrigger(trace.triggers, model.Trigger{Name: trigger, Host: "h", Weight: trace.weight, AcceptedAtUnixMicro: header.AcceptedAtUnixMicro})
	description := manifest.Manifest{Status: model.StatusComplete, Evidence: manifest.EvidenceExact, StoredAtUnixMicro: header.AcceptedAtUnixMicro, Triggers: trace.triggers}
	var data []model.HostData
	var encoder block.Encoder
	for _, span := range spans {
		hostIndex := slices.IndexFunc(description.Hosts, func(host manifest.Host) bool { return host.Name == string(span.Host) })
		if hostIndex < 0 {
			hostIndex = len(description.Hosts)
			description.Hosts = append(description.Hosts, manifest.Host{Name: string(span.Host)})
		}
		encoder.AddSpan(span.Source, span.Encoded)
		data = append(data, model.HostData{HostIndex: uint32(hostIndex), Blocks: encoder.AppendBlock(nil)})
		trace.addSpan(span)
	}
	service, name := header.GetRoot()
	trace.shared = traceql.Trace{Duration: header.GetDuration(), RootName: []byte(name), RootService: []byte(service), Status: []byte("complete"), Gap: []byte("none")}
	for _, name := range header.Terms.ListValues(model.TermTrigger) {
		trace.shared.Triggers = append(trace.shared.Triggers, []byte(name))
	}
	return model.Revision{Header: *header, Manifest: description.Append(nil), Data: data}
}

func (trace *testTrace) addSpan(span *traceql.Span) {
	if slices.Contains(trace.spans, span) {
		return
	}
	header, service := &trace.header, otlp.GetServiceName(span.Source)
	trace.spans = append(trace.spans, span)
	header.SpanCount++
	interval := otlp.Interval{StartUnixNano: header.StartUnixNano, EndUnixNano: header.EndUnixNano}.Union(span.Fields.GetInterval())
	header.StartUnixNano = interval.StartUnixNano
	header.EndUnixNano = interval.EndUnixNano
	header.Terms = model.AppendTerm(header.Terms, model.TermService, service)
	if span.Fields.StatusCode == otlp.StatusError {
		header.Terms = model.AppendTerm(header.Terms, model.TermError, "")
	}
	if span.Fields.IsRoot() {
		header.Terms = model.AppendTerm(header.Terms, model.TermRoot, string(service)+model.TermSeparator+string(span.Fields.Name))
	}
}

// selectSpans is the plain evaluation: it uses no index, no store and no part of the engine.
func (trace *testTrace) selectSpans(t *testing.T, filter query.Filter) (selected []*traceql.Span) {
	acceptedAt := time.UnixMicro(trace.header.AcceptedAtUnixMicro)
	if !trace.header.Terms.ContainsAll(filter.Traces.Terms) || !isWithin(acceptedAt, filter.Traces.From, filter.Traces.To) {
		return nil
	}
	for rank, text := range filter.Queries {
		evaluator := traceql.NewEvaluator(parseQuery(t, text))
		for _, span := range trace.spans {
			evaluator.AddSpan(span)
		}
		indexes := evaluator.SelectSpans()
		if len(indexes) == 0 {
			return nil
		}
		for _, index := range indexes {
			if span := trace.spans[index]; rank == 0 && isWithin(getStart(span), filter.SpanFrom, filter.SpanTo) {
				selected = append(selected, span)
			}
		}
	}
	return selected
}

var parsedQueries = make(map[string]*traceql.Query)

func parseQuery(t *testing.T, text string) *traceql.Query {
	if parsedQueries[text] == nil {
		parsed, err := traceql.Parse(text)
		require.NoError(t, err, text)
		parsedQueries[text] = parsed
	}
	return parsedQueries[text]
}

func getStart(span *traceql.Span) time.Time { return time.Unix(0, int64(span.Fields.StartUnixNano)) }

func isWithin(instant, from, to time.Time) bool {
	return !instant.Before(from) && (to.IsZero() || instant.Before(to))
}

func createMessage(name string, start time.Time, duration time.Duration, hasError bool, attributes ...*commonpb.KeyValue) *tracepb.Span {
	message := &tracepb.Span{Name: name, StartTimeUnixNano: uint64(start.UnixNano()), EndTimeUnixNano: uint64(start.Add(duration).UnixNano()), Attributes: attributes}
	if hasError {
		message.Status = &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR, Message: "refused"}
	}
	return message
}

func drawOne[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

// drawSpan returns a further span of trace. Its attribute "large" soon exceeds every dictionary.
func drawSpan(random *rand.Rand, trace *testTrace, number int) *traceql.Span {
	attribute := otlptest.NewAttribute
	start := time.UnixMicro(trace.header.AcceptedAtUnixMicro).Add(time.Duration(random.IntN(20_000)-15_000) * time.Millisecond)
	attributes := []*commonpb.KeyValue{
		attribute("code", drawOne[any](random, 200, 200, 200.0, "200", 503, 0.5, true)), attribute("id", fmt.Sprint("id-", random.IntN(400))),
		attribute("tags", []any{drawOne(random, "a", "b"), drawOne[any](random, "c", 1)}), attribute("payload", []byte{1}),
		attribute("region", "west"), attribute("secret", drawOne(random, "x", "[REDACTED]", "a [REDACTED] b")),
	}
	attributes = slices.DeleteFunc(attributes, func(*commonpb.KeyValue) bool { return random.IntN(3) > 0 })
	if random.IntN(80) == 0 {
		attributes = append(attributes, attribute("large", fmt.Sprint(random.IntN(10), strings.Repeat("x", drawOne(random, 0, 0, 0, 270_000)))))
	}
	message := createMessage(fmt.Sprint("op", random.IntN(6)), start, time.Duration(random.ExpFloat64()*1e8), random.IntN(10) == 0, attributes...)
	message.Kind = tracepb.Span_SpanKind(random.IntN(4))
	if random.IntN(10) == 0 {
		message.Events = []*tracepb.Span_Event{{Name: "exception", Attributes: []*commonpb.KeyValue{attribute("code", 503)}}}
	}
	source := otlptest.NewSource(fmt.Sprint("s", random.IntN(5)), attribute("region", drawOne(random, "north", "north", "south")))
	return trace.createSpan(source, fmt.Sprint("h", random.IntN(8)), number, random.IntN(number), message)
}

func drawCondition(random *rand.Rand, depth int) string {
	if depth > 0 && random.IntN(3) > 0 {
		return fmt.Sprintf(drawOne(random, "(%s && %s)", "(%s && %s)", "(%s || %s)", "(%s && !(%s))"), drawCondition(random, depth-1), drawCondition(random, depth-1))
	}
	equality, order := drawOne(random, "=", "=", "!="), drawOne(random, "=", "!=", "<", "<=", ">", ">=")
	return drawOne(random,
		fmt.Sprintf(`resource.service.name = "s%d"`, random.IntN(5)), fmt.Sprintf(`.service.name %s "s%d"`, order, random.IntN(5)),
		fmt.Sprintf(`name %s "op%d"`, order, random.IntN(6)), `name =~ "op[12]"`, "status "+equality+" error", "kind "+equality+" server",
		fmt.Sprintf("duration %s %dms", order, random.IntN(400)), fmt.Sprintf("trace:duration > %ds", random.IntN(20)),
		fmt.Sprintf("%scode %s %s", drawOne(random, ".", "span.", "event."), order, drawOne(random, "200", "200.0", `"200"`, "503", "0.5")), ".code",
		fmt.Sprintf(`.id = "id-%d"`, random.IntN(400)), fmt.Sprintf(`.id %s "id-%d.*"`, drawOne(random, "=~", "!~"), random.IntN(40)),
		fmt.Sprintf(`.tags %s %s`, equality, drawOne(random, `"a"`, "1")), ".payload "+equality+" nil", `event:name = "exception"`, `statusMessage =~ "ref.*"`,
		fmt.Sprintf(`%sregion %s "%s"`, drawOne(random, ".", "span.", "resource."), equality, drawOne(random, "south", "west")),
		fmt.Sprintf(`.large %s "%d.*"`, drawOne(random, "=", ">"), random.IntN(10)), `.large = "3"`, `.large =~ ".*[34]xxx.*"`, `.large =~ "3xxx.*"`,
		fmt.Sprintf(".secret =~ %q", traceql.RedactedPattern),
		fmt.Sprintf(`.retrace.host = "h%d"`, random.IntN(8)), fmt.Sprintf(`.retrace.trigger %s "t%d"`, equality, random.IntN(4)),
		fmt.Sprintf(`rootName %s "op%d"`, equality, random.IntN(6)), `.retrace.gap = "none"`,
	)
}

func drawQuery(random *rand.Rand, depth int) string {
	if depth == 0 || random.IntN(2) == 0 {
		return "{ " + drawCondition(random, 2) + " }"
	}
	if random.IntN(4) == 0 {
		return "(" + drawQuery(random, depth-1) + drawOne(random, " | count() > 1)", " | by(name) | count() > 1 | coalesce())", " | max(duration) < 200ms)")
	}
	operator := drawOne(random, "&&", "&&", "||", "|", ">", ">>", "<", "<<", "~", "!>", "!<<", "&>>")
	return "(" + drawQuery(random, depth-1) + " " + operator + " " + drawQuery(random, depth-1) + ")"
}

func drawFilter(random *rand.Rand, latest time.Time) (filter query.Filter) {
	drawTime := func() (instant time.Time) {
		if random.IntN(4) == 0 {
			instant = baseTime.Add(time.Duration(random.Int64N(int64(latest.Sub(baseTime))))).Truncate(time.Microsecond)
		}
		return instant
	}
	filter.Queries = []string{drawQuery(random, 2)}
	if random.IntN(5) == 0 {
		filter.Queries = append(filter.Queries, drawQuery(random, 0))
	}
	if random.IntN(4) == 0 {
		filter.Traces.Terms = drawOne(random, model.AppendTerm(nil, model.TermTrigger, "t1"), model.AppendTerm(nil, model.TermService, "s1"))
	}
	filter.Traces.From = drawTime()
	filter.Traces.To = drawTime()
	filter.SpanFrom = drawTime()
	filter.SpanTo = drawTime()
	return filter
}
