package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// decoders holds the buffers that a scanner passes on to the next.
type decoders struct {
	assembler assembly.Assembler
	blocks    block.Decoder
}

var decoderPool = sync.Pool{New: func() any { return new(decoders) }}

// errFound ends a pass over spans early.
var errFound = errors.New("found a span")

// traceScanner evaluates a plan on one trace at a time.
type traceScanner struct {
	*decoders
	plan       *plan
	evaluators []*traceql.Evaluator
	fields     otlp.SpanFields
	// isInRange says for each span whether it starts within the plan's bounds.
	isInRange []bool
}

// scannedTrace is valid until the scanner's next call.
type scannedTrace struct {
	ctx       context.Context
	scanner   *traceScanner
	header    *model.TraceHeader
	described *client.Trace
	shared    traceql.Trace
	// selected holds the ascending indexes of the selected spans.
	selected []int
}

func newTraceScanner(p *plan) *traceScanner {
	s := &traceScanner{decoders: decoderPool.Get().(*decoders), plan: p}
	for _, parsed := range p.Queries {
		s.evaluators = append(s.evaluators, traceql.NewEvaluator(parsed))
	}
	return s
}

func (s *traceScanner) release() {
	s.assembler.Reset()
	decoderPool.Put(s.decoders)
}

// hasTraceConditions reports whether the header or the status of a candidate is likely to rule it out. The index has applied the
// services, and they are so common that an unindexed trace seldom lacks them.
func (p *plan) hasTraceConditions() bool {
	for kind := range p.traces.Terms.All() {
		if kind != model.TermService {
			return true
		}
	}
	return p.hasStatusConditions() || p.traces.MinDuration > 0 || p.traces.MaxDuration > 0 || p.Bounds.SpanStart != spanindex.AllTimes
}

func (p *plan) hasStatusConditions() bool {
	return p.traces.Status != 0 || p.traces.Gap != model.GapUnknown || p.traces.ConfirmedLoss != nil
}

// matchesHeader is false for a candidate from a page whose acceptance time a later page has changed. That page is a candidate too.
func (p *plan) matchesHeader(candidate spanindex.Candidate, header *model.TraceHeader) bool {
	duration := header.GetDuration()
	hasDuration := duration >= p.traces.MinDuration && (p.traces.MaxDuration == 0 || duration <= p.traces.MaxDuration)
	return header.AcceptedAtUnixMicro == candidate.AcceptedAtUnixMicro && hasDuration && header.Terms.ContainsAll(p.traces.Terms) &&
		p.Bounds.SpanStart.Overlaps(spanindex.GetSpanStartRange(header))
}

func (p *plan) matchesStatus(trace *client.Trace) bool {
	hasStatus := p.traces.Status == 0 || trace.Status == p.traces.Status.String()
	hasGap := p.traces.Gap == model.GapUnknown || trace.Gap == p.traces.Gap.String()
	hasLoss := p.traces.ConfirmedLoss == nil || trace.HasConfirmedLoss() == *p.traces.ConfirmedLoss
	return hasStatus && hasGap && hasLoss
}

// checkWithoutSpans reports whether a trace may match. Its revisions need no span data.
func (s *traceScanner) checkWithoutSpans(ctx context.Context, candidate spanindex.Candidate, stored model.StoredTrace) (bool, error) {
	if !s.plan.matchesHeader(candidate, getHeader(stored)) {
		return false, nil
	}
	if !s.plan.hasStatusConditions() {
		return true, nil
	}
	described, err := s.assembler.Describe(ctx, candidate.TraceID, stored)
	return err == nil && s.plan.matchesStatus(described), err
}

// scanTrace returns nil unless the trace matches. With keepsUnselected the first query need not select a span.
func (s *traceScanner) scanTrace(ctx context.Context, candidate spanindex.Candidate, stored model.StoredTrace, keepsUnselected bool) (*scannedTrace, error) {
	header := getHeader(stored)
	if !s.plan.matchesHeader(candidate, header) {
		return nil, nil
	}
	if !keepsUnselected {
		if mayMatch, err := s.hasStoredMatch(ctx, stored); !mayMatch {
			return nil, err
		}
	}
	described, err := s.assembler.Describe(ctx, candidate.TraceID, stored)
	if err != nil || !s.plan.matchesStatus(described) {
		return nil, err
	}
	trace := &scannedTrace{ctx: ctx, scanner: s, header: header, described: described, shared: getSharedFields(header, described)}
	if err := s.evaluateSpans(trace); err != nil {
		return nil, err
	}
	for _, evaluator := range s.evaluators[1:] {
		if len(evaluator.SelectSpans()) == 0 {
			return nil, nil
		}
	}
	trace.selected = slices.DeleteFunc(s.evaluators[0].SelectSpans(), func(index int) bool { return !s.isInRange[index] })
	if len(trace.selected) == 0 && !keepsUnselected {
		return nil, nil
	}
	return trace, nil
}

// hasStoredMatch rules out most traces of an unindexed range in one pass, without the removal of duplicates: a query selects nothing
// unless some stored span satisfies one of its filters.
func (s *traceScanner) hasStoredMatch(ctx context.Context, stored model.StoredTrace) (bool, error) {
	first := s.plan.Queries[0]
	for field := range first.IterateFields() {
		if field.IsOfTrace() {
			return true, nil
		}
	}
	err := assembly.ForEachHostBlocks(stored.Revisions, func(host string, blocks []byte) error {
		span := traceql.Span{Fields: &s.fields, Host: []byte(host)}
		err := assembly.ForEachBlockSpan(&s.blocks, blocks, func(source *otlp.Source, encoded []byte) error {
			s.setSpan(&span, source, encoded)
			if slices.ContainsFunc(first.Filters, func(filter *traceql.Expression) bool { return filter.Matches(&span) }) {
				return errFound
			}
			return nil
		})
		if err != nil {
			return err
		}
		return ctx.Err()
	})
	if err == nil || errors.Is(err, errFound) {
		return err != nil, nil
	}
	return false, fmt.Errorf("evaluate trace %s: %w", getHeader(stored).TraceID, err)
}

func (s *traceScanner) setSpan(span *traceql.Span, source *otlp.Source, encoded []byte) {
	span.Source = source
	span.Encoded = encoded
	_ = otlp.ScanSpan(encoded, span.Fields) // Agents validate spans. One that is malformed anyway keeps the fields before the damage.
}

func getSharedFields(header *model.TraceHeader, described *client.Trace) traceql.Trace {
	shared := traceql.Trace{
		Duration: header.GetDuration(), RootName: []byte(described.RootName), RootService: []byte(described.RootService),
		Status: []byte(described.Status), Gap: []byte(described.Gap),
	}
	for _, name := range header.Terms.ListValues(model.TermTrigger) {
		shared.Triggers = append(shared.Triggers, []byte(name))
	}
	return shared
}

func (s *traceScanner) evaluateSpans(trace *scannedTrace) error {
	s.isInRange = s.isInRange[:0]
	for _, evaluator := range s.evaluators {
		evaluator.Reset()
	}
	return trace.forEachSpan(func(span *traceql.Span, _ bool) {
		s.isInRange = append(s.isInRange, trace.isInRange(span))
		for _, evaluator := range s.evaluators {
			evaluator.AddSpan(span)
		}
	})
}

// getWeight returns the count of requests for which the trace stands. A trigger with a lower weight would have stored it anyway.
func (t *scannedTrace) getWeight() uint32 {
	if len(t.described.Triggers) == 0 {
		return 1
	}
	return max(slices.MinFunc(t.described.Triggers, func(a, b client.Trigger) int { return cmp.Compare(a.Weight, b.Weight) }).Weight, 1)
}

// getStart returns the time of a span in Unix microseconds.
func (t *scannedTrace) getStart(span *traceql.Span) int64 {
	return spanindex.GetSpanStart(span, t.header.AcceptedAtUnixMicro)
}

func (t *scannedTrace) isInRange(span *traceql.Span) bool {
	return t.scanner.plan.Bounds.SpanStart.Contains(t.getStart(span))
}

// forEachSpan calls visit with the spans that a read of the trace returns. The span is valid until visit returns.
func (t *scannedTrace) forEachSpan(visit func(span *traceql.Span, isSelected bool)) error {
	span := traceql.Span{Fields: &t.scanner.fields, Trace: &t.shared}
	hosts, selected := t.described.SpanHosts, t.selected
	index, hostEndIndex := 0, 0
	return t.scanner.assembler.ForEachChunk(t.ctx, func(chunk []byte) error {
		return otlp.ScanRequest(chunk, func(source *otlp.Source, _ model.TraceID, encoded []byte) {
			if index == hostEndIndex {
				span.Host = []byte(hosts[0].Host)
				hostEndIndex += hosts[0].SpanCount
				hosts = hosts[1:]
			}
			isSelected := len(selected) > 0 && selected[0] == index
			if isSelected {
				selected = selected[1:]
			}
			t.scanner.setSpan(&span, source, encoded)
			visit(&span, isSelected)
			index++
		})
	})
}

// forEachSelectedSpan is forEachSpan for the selected spans.
func (t *scannedTrace) forEachSelectedSpan(visit func(*traceql.Span)) error {
	return t.forEachSpan(func(span *traceql.Span, isSelected bool) {
		if isSelected {
			visit(span)
		}
	})
}
