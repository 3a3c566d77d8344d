package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// originFinder finds the selected spans of a trace that have no selected descendant. An error or a delay starts there, and the
// selected spans above them only pass it on.
type originFinder struct {
	parentIDs map[otlp.SpanID]otlp.SpanID
	selected  []selectedSpan
	spanCount int
}

type selectedSpan struct {
	index   int // In the order of addSpan.
	id      otlp.SpanID
	start   uint64
	service string
}

func (f *originFinder) addSpan(span *traceql.Span, isSelected bool) {
	if f.parentIDs == nil {
		f.parentIDs = make(map[otlp.SpanID]otlp.SpanID)
	}
	if !span.Fields.IsRoot() {
		f.parentIDs[span.Fields.SpanID] = span.Fields.ParentSpanID
	}
	if isSelected {
		service := string(shortenLabel(otlp.GetServiceName(span.Source)))
		f.selected = append(f.selected, selectedSpan{f.spanCount, span.Fields.SpanID, span.Fields.GetInterval().StartUnixNano, service})
	}
	f.spanCount++
}

func (f *originFinder) listOrigins() []selectedSpan {
	isAncestor := make(map[otlp.SpanID]bool)
	for _, span := range f.selected {
		for id, hasParent := f.parentIDs[span.id]; hasParent && !isAncestor[id]; id, hasParent = f.parentIDs[id] {
			isAncestor[id] = true
		}
	}
	return slices.DeleteFunc(f.selected, func(span selectedSpan) bool { return isAncestor[span.id] })
}

// listFailures returns the spans in which the errors of the trace start.
func (t *scannedTrace) listFailures() ([]selectedSpan, error) {
	if !t.header.Terms.Contains(model.TermError, nil) {
		return nil, nil
	}
	var origins originFinder
	err := t.forEachSpan(func(span *traceql.Span, _ bool) { origins.addSpan(span, span.Fields.StatusCode == otlp.StatusError) })
	return origins.listOrigins(), err
}

// FindFailingSpan returns the first to start of the spans that have an error and no descendant with one, or nil.
func FindFailingSpan(ctx context.Context, limits *budget.Budget, id model.TraceID, stored model.StoredTrace) (failing *client.MatchedSpan, err error) {
	if len(stored.Revisions) == 0 {
		return nil, nil
	}
	if isLoadedLazily(stored) { // A task must not wait for the network.
		limits = nil
	}
	err = limits.RunTask(ctx, func() (err error) {
		failing, err = findFailingSpan(ctx, id, stored)
		return err
	})
	return failing, err
}

func findFailingSpan(ctx context.Context, id model.TraceID, stored model.StoredTrace) (failing *client.MatchedSpan, err error) {
	scanner := newTraceScanner(new(plan))
	defer scanner.release()
	trace := &scannedTrace{ctx: ctx, scanner: scanner, header: getHeader(stored)}
	if trace.described, err = scanner.assembler.Describe(ctx, id, stored); err != nil {
		return nil, err
	}
	failures, err := trace.listFailures()
	if len(failures) == 0 || err != nil {
		return nil, err
	}
	trace.selected = []int{slices.MinFunc(failures, func(a, b selectedSpan) int { return cmp.Compare(a.start, b.start) }).index}
	err = trace.forEachSelectedSpan(func(span *traceql.Span) { failing = new(describeSpan(span, trace.getStart(span))) })
	return failing, err
}
