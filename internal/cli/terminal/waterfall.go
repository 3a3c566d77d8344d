package terminal

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

const (
	barWidth             = 32
	maxIndentDepth       = 24
	maxNameCharacters    = 60
	maxServiceCharacters = 30
)

type spanNode struct {
	ptrace.Span
	service  string
	children []*spanNode
	depth    int
	isListed bool
}

// parseSpans returns the spans of an OTLP/JSON resourceSpans array in order of start time.
func parseSpans(resourceSpans []byte) ([]*spanNode, error) {
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(fmt.Appendf(nil, `{"resourceSpans":%s}`, resourceSpans))
	if err != nil {
		return nil, err
	}
	var spans []*spanNode
	for _, resource := range traces.ResourceSpans().All() {
		var service string
		if value, found := resource.Resource().Attributes().Get("service.name"); found {
			service = value.AsString()
		}
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				spans = append(spans, &spanNode{Span: span, service: service})
			}
		}
	}
	slices.SortStableFunc(spans, func(a, b *spanNode) int { return cmp.Compare(a.StartTimestamp(), b.StartTimestamp()) })
	return spans, nil
}

// linkSpans fills children and returns the spans with no parent in the trace. If a client and a server span share
// an ID, as in Zipkin, the server span is the child of the client span and the parent of the ID's children.
func linkSpans(spans []*spanNode) (roots []*spanNode) {
	spanByID, clientByID := map[pcommon.SpanID]*spanNode{}, map[pcommon.SpanID]*spanNode{}
	for _, span := range spans {
		if span.Kind() == ptrace.SpanKindClient {
			clientByID[span.SpanID()] = span
		}
		if spanByID[span.SpanID()] == nil || span.Kind() == ptrace.SpanKindServer {
			spanByID[span.SpanID()] = span
		}
	}
	delete(spanByID, pcommon.SpanID{})
	for _, span := range spans {
		parent := spanByID[span.ParentSpanID()]
		if span.Kind() == ptrace.SpanKindServer {
			parent = cmp.Or(clientByID[span.SpanID()], parent)
		}
		if parent == nil {
			roots = append(roots, span)
		} else {
			parent.children = append(parent.children, span)
		}
	}
	return roots
}

// orderSpans lists every span once, depth first. Spans in a parent cycle follow the trees.
func orderSpans(spans []*spanNode) (ordered []*spanNode) {
	var listSubtree func(span *spanNode, depth int)
	listSubtree = func(span *spanNode, depth int) {
		if span.isListed {
			return
		}
		span.isListed, span.depth = true, depth
		ordered = append(ordered, span)
		for _, child := range span.children {
			listSubtree(child, depth+1)
		}
	}
	for _, span := range append(linkSpans(spans), spans...) {
		listSubtree(span, 0)
	}
	return ordered
}

func (span *spanNode) getEnd() pcommon.Timestamp {
	return max(span.StartTimestamp(), span.EndTimestamp())
}

func addWaterfall(table Table, spans []*spanNode) {
	start, end := spans[0].StartTimestamp(), spans[0].getEnd()
	for _, span := range spans {
		end = max(end, span.getEnd())
	}
	columnsPerNanosecond := barWidth / float64(max(end-start, 1))
	table.AddSection("SERVICE", "SPAN", "DURATION", fmt.Sprintf("0%*s", barWidth-1, FormatDuration(time.Duration(end-start))))
	for _, span := range orderSpans(spans) {
		firstColumn := min(int(float64(span.StartTimestamp()-start)*columnsPerNanosecond), barWidth-1)
		endColumn := max(int(math.Round(float64(span.getEnd()-start)*columnsPerNanosecond)), firstColumn+1)
		bar := strings.Repeat("·", firstColumn) + strings.Repeat("█", endColumn-firstColumn) + strings.Repeat("·", barWidth-endColumn)
		if span.Status().Code() == ptrace.StatusCodeError {
			bar += "  ERROR " + truncateText(span.Status().Message(), maxNameCharacters)
		}
		name := strings.Repeat("  ", min(span.depth, maxIndentDepth)) + truncateText(span.Name(), maxNameCharacters)
		table.AddRow(truncateText(span.service, maxServiceCharacters), name, FormatDuration(time.Duration(span.getEnd()-span.StartTimestamp())), bar)
	}
}
