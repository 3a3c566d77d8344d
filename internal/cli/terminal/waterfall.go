package terminal

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	barWidth             = 32
	maxIndentDepth       = 24
	maxNameCharacters    = 60
	maxServiceCharacters = 30
)

type spanNode struct {
	ptrace.Span
	interval      otlp.Interval
	service, host string
	children      []*spanNode
	depth         int
	isListed      bool
}

// parseSpans returns the spans of a trace in order of start time. A span without times gets the start of the trace.
func parseSpans(trace *client.Trace) (spans []*spanNode, whole otlp.Interval, err error) {
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(fmt.Appendf(nil, `{"resourceSpans":%s}`, trace.ResourceSpans))
	if err != nil {
		return nil, whole, err
	}
	getNextHost := trace.IterateSpanHosts()
	for _, resource := range traces.ResourceSpans().All() {
		template := spanNode{service: otlp.UnknownService}
		if value, found := resource.Resource().Attributes().Get("service.name"); found {
			template.service = cmp.Or(value.AsString(), otlp.UnknownService)
		}
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				template.Span, template.host = span, getNextHost()
				template.interval = otlp.NewInterval(uint64(span.StartTimestamp()), uint64(span.EndTimestamp()))
				spans, whole = append(spans, new(template)), whole.Union(template.interval)
			}
		}
	}
	for _, span := range spans {
		span.interval = cmp.Or(span.interval, otlp.NewInterval(whole.StartUnixNano, 0))
	}
	slices.SortStableFunc(spans, func(a, b *spanNode) int { return cmp.Compare(a.interval.StartUnixNano, b.interval.StartUnixNano) })
	return spans, whole, nil
}

// linkSpans fills children and returns the spans with no parent in the trace. If a client and a server span share
// an ID, as in Zipkin, the server span is the child of the client span and the parent of the ID's children.
func linkSpans(spans []*spanNode) (roots []*spanNode) {
	type spanGroup struct{ all, clients, servers []*spanNode }
	groupByID := map[pcommon.SpanID]spanGroup{}
	for _, span := range spans {
		group := groupByID[span.SpanID()]
		if group.all = append(group.all, span); span.Kind() == ptrace.SpanKindClient {
			group.clients = append(group.clients, span)
		} else if span.Kind() == ptrace.SpanKindServer {
			group.servers = append(group.servers, span)
		}
		groupByID[span.SpanID()] = group
	}
	delete(groupByID, pcommon.SpanID{})
	for _, span := range spans {
		var parent *spanNode
		if span.Kind() == ptrace.SpanKindServer {
			parent = selectParent(groupByID[span.SpanID()].clients, span)
		}
		if group := groupByID[span.ParentSpanID()]; span.ParentSpanID() != span.SpanID() {
			parent = cmp.Or(parent, selectParent(group.servers, span), selectParent(group.all, span))
		}
		if parent == nil {
			roots = append(roots, span)
		} else {
			parent.children = append(parent.children, span)
		}
	}
	return roots
}

// selectParent chooses among spans with one ID, such as the attempts of a retry: the last that started no later than child.
func selectParent(candidates []*spanNode, child *spanNode) *spanNode {
	if len(candidates) == 0 {
		return nil
	}
	laterIndex := sort.Search(len(candidates), func(index int) bool { return candidates[index].interval.StartUnixNano > child.interval.StartUnixNano })
	return candidates[max(0, laterIndex-1)]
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

func addWaterfall(table Table, spans []*spanNode, whole otlp.Interval) {
	columnsPerNanosecond := barWidth / float64(max(whole.GetNanoseconds(), 1))
	table.AddSection("HOST", "SERVICE", "SPAN", "DURATION", fmt.Sprintf("0%*s", barWidth-1, formatInterval(whole)))
	for _, span := range orderSpans(spans) {
		firstColumn := min(int(float64(span.interval.StartUnixNano-whole.StartUnixNano)*columnsPerNanosecond), barWidth-1)
		endColumn := max(int(math.Round(float64(span.interval.EndUnixNano-whole.StartUnixNano)*columnsPerNanosecond)), firstColumn+1)
		bar := strings.Repeat("·", firstColumn) + strings.Repeat("█", endColumn-firstColumn) + strings.Repeat("·", barWidth-endColumn)
		if span.Status().Code() == ptrace.StatusCodeError {
			bar += "  ERROR " + truncateText(span.Status().Message(), maxNameCharacters)
		}
		name := strings.Repeat("  ", min(span.depth, maxIndentDepth)) + truncateText(span.Name(), maxNameCharacters)
		table.AddRow(truncateText(span.host, maxServiceCharacters), truncateText(span.service, maxServiceCharacters), name, formatInterval(span.interval), bar)
	}
}

func formatInterval(interval otlp.Interval) string {
	return FormatDuration(time.Duration(min(interval.GetNanoseconds(), model.MaxTraceDuration)))
}
