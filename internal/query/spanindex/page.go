package spanindex

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// This file defines the terms of a page. selection.go must ask only for those.

var (
	// sourceIntrinsics are equal for the spans of one resource and scope.
	sourceIntrinsics = []traceql.FieldKind{traceql.FieldService, traceql.FieldScopeName, traceql.FieldScopeVersion}
	// spanIntrinsics omits the IDs of spans, which would add a third to the index.
	spanIntrinsics = []traceql.FieldKind{
		traceql.FieldName, traceql.FieldStatus, traceql.FieldSpanKind, traceql.FieldStatusMessage, traceql.FieldEventName, traceql.FieldLinkTraceID,
	}
	// pageIntrinsics are added once for a page. FieldDuration has the longest span of each service, rounded up.
	pageIntrinsics = []traceql.FieldKind{traceql.FieldHost, traceql.FieldDuration, traceql.FieldTrigger, traceql.FieldRootService, traceql.FieldRootName}
)

// fieldsByTermKind has the terms of a header that are values of a field. A restored trace may name a service whose spans are lost.
var fieldsByTermKind = map[model.TermKind]traceql.FieldKind{model.TermTrigger: traceql.FieldTrigger, model.TermService: traceql.FieldService}

func isIndexed(field traceql.Field) bool {
	return field.IsAttribute() || slices.Contains(sourceIntrinsics, field.Kind) || slices.Contains(spanIntrinsics, field.Kind) ||
		slices.Contains(pageIntrinsics, field.Kind)
}

// isIndexedByService reports whether a page also has the value under keyHash.restrictToService. Nearly every trace has some error
// and some slow span, so only the pair with the service selects. Every span has a status and nearly none is an error.
func isIndexedByService(field traceql.FieldKind, value traceql.Value) bool {
	isError := field == traceql.FieldStatus && value.Integer == int64(otlp.StatusError)
	return isError || field == traceql.FieldName || field == traceql.FieldDuration
}

// maxPageHeapFactor times the size of a full builder is the most that the terms of one page may take.
const maxPageHeapFactor = 4

var errPageTooLarge = errors.New("the page has too many terms")

// pageScanner adds the terms of pages to a builder.
type pageScanner struct {
	*builder
	intrinsicKeys [traceql.FieldGap + 1]*keyState
	decoder       block.Decoder
	fields        otlp.SpanFields
	values        []traceql.Value

	// These belong to the current page.
	source        otlp.Source // A copy of the latest one.
	service       *serviceState
	serviceStates map[string]*serviceState
}

// serviceState belongs to the spans of one service in one page.
type serviceState struct {
	name        []byte
	longestSpan time.Duration
}

func newPageScanner(start int64, maxHeapBytes int) *pageScanner {
	s := &pageScanner{builder: newBuilder(start, maxHeapBytes), serviceStates: make(map[string]*serviceState)}
	for _, kind := range slices.Concat(sourceIntrinsics, spanIntrinsics, pageIntrinsics) {
		s.intrinsicKeys[kind] = s.getKeyState([]byte(getKey(traceql.Field{Kind: kind})))
	}
	return s
}

func (s *pageScanner) isFull() bool {
	return len(s.rows) >= maxBuilderRows || s.heapBytes >= s.maxHeapBytes
}

// GetSpanStart returns the time by which queries select a span, in Unix microseconds. It is acceptedAt if the span has no time.
func GetSpanStart(span *traceql.Span, acceptedAt int64) int64 {
	if start := span.Fields.GetInterval().StartUnixNano; start != 0 {
		return int64(start / 1000)
	}
	return acceptedAt
}

// GetSpanStartRange returns a range that has GetSpanStart of every span of a trace.
func GetSpanStartRange(header *model.TraceHeader) Range {
	accepted := Range{header.AcceptedAtUnixMicro, header.AcceptedAtUnixMicro}
	if header.EndUnixNano == 0 {
		return accepted
	}
	return accepted.join(Range{int64(header.StartUnixNano / 1000), int64(header.EndUnixNano / 1000)})
}

// addPage adds the row of a page, unless the page adds nothing that the index has. It fails only if span data cannot be loaded.
func (s *pageScanner) addPage(position int64, page *store.SearchPage) error {
	if len(page.Revisions) == 0 {
		return nil
	}
	header := &page.Revisions[len(page.Revisions)-1].Header
	isContinuation := page.Predecessor != nil && len(page.Revisions) == 1
	var earlierTerms model.Terms
	if isContinuation {
		earlierTerms = page.Predecessor.Terms
	}
	newTerms := selectNewTerms(header.Terms, earlierTerms)
	// A query finds a trace under the acceptance time of its last page, so the first page with a new time stands for all earlier ones.
	isWildcard := page.HasLostData || isContinuation && page.Predecessor.AcceptedAtUnixMicro != header.AcceptedAtUnixMicro
	if isContinuation && !isWildcard && len(newTerms) == 0 && len(page.Revisions[0].Data) == 0 {
		return nil
	}
	added := row{traceID: header.TraceID, position: position, acceptedAt: header.AcceptedAtUnixMicro, spanStart: GetSpanStartRange(header)}
	if isContinuation { // A history that starts again at revision 1 has a header of its own.
		added.spanStart = added.spanStart.join(GetSpanStartRange(page.Predecessor))
	}
	s.addRow(added)
	if isContinuation {
		s.addTerm(continuationTerm)
	}
	s.addHeaderTerms(newTerms)
	err := s.addRevisions(page.Revisions)
	if isWildcard || err != nil {
		s.addTerm(wildcardTerm)
		s.rows[len(s.rows)-1].spanStart = AllTimes
	}
	if errors.Is(err, assembly.ErrDamaged) || errors.Is(err, errPageTooLarge) {
		return nil
	}
	return err
}

// selectNewTerms returns the trigger names, services and roots that earlier lacks.
func selectNewTerms(terms, earlier model.Terms) (selected model.Terms) {
	for kind, value := range terms.All() {
		if (kind == model.TermTrigger || kind == model.TermService || kind == model.TermRoot) && !earlier.Contains(kind, value) {
			selected = model.AppendTerm(selected, kind, value)
		}
	}
	return selected
}

func (s *pageScanner) addHeaderTerms(terms model.Terms) {
	for kind, value := range terms.All() {
		if field, isField := fieldsByTermKind[kind]; isField {
			s.addValue(s.intrinsicKeys[field], traceql.NewString(value))
			continue
		}
		service, name, _ := bytes.Cut(value, []byte(model.TermSeparator))
		s.addValue(s.intrinsicKeys[traceql.FieldRootService], traceql.NewString(service))
		s.addValue(s.intrinsicKeys[traceql.FieldRootName], traceql.NewString(name))
	}
}

func (s *pageScanner) addRevisions(revisions []model.Revision) error {
	s.service = nil
	clear(s.serviceStates)
	maxHeapBytes := s.heapBytes + maxPageHeapFactor*s.maxHeapBytes
	err := assembly.ForEachHostBlocks(revisions, func(host string, blocks []byte) error {
		s.dataBytes += len(blocks)
		s.addValue(s.intrinsicKeys[traceql.FieldHost], traceql.NewString([]byte(host)))
		return assembly.ForEachBlockSpan(&s.decoder, blocks, func(source *otlp.Source, encoded []byte) error {
			if s.heapBytes > maxHeapBytes {
				return errPageTooLarge
			}
			_ = otlp.ScanSpan(encoded, &s.fields) // A query sees the same fields of a malformed span.
			s.addSpan(&traceql.Span{Source: source, Encoded: encoded, Fields: &s.fields})
			return nil
		})
	})
	for _, service := range s.serviceStates {
		s.service = service
		s.addIntrinsic(traceql.FieldDuration, roundDurationUp(service.longestSpan))
	}
	return err
}

func (s *pageScanner) addSpan(span *traceql.Span) {
	isNewSource := s.service == nil || !bytes.Equal(span.Source.Resource, s.source.Resource) || !bytes.Equal(span.Source.Scope, s.source.Scope)
	if isNewSource {
		s.startSource(span)
		s.addFields(span, sourceIntrinsics, traceql.FieldResourceAttribute, traceql.FieldScopeAttribute)
	}
	s.addFields(span, spanIntrinsics, traceql.FieldSpanAttribute, traceql.FieldEventAttribute, traceql.FieldLinkAttribute)
	s.service.longestSpan = max(s.service.longestSpan, span.GetDuration())
}

func (s *pageScanner) startSource(span *traceql.Span) {
	s.source.Resource = append(s.source.Resource[:0], span.Source.Resource...)
	s.source.Scope = append(s.source.Scope[:0], span.Source.Scope...)
	name := otlp.GetServiceName(span.Source)
	if s.service = s.serviceStates[string(name)]; s.service == nil {
		s.service = &serviceState{name: slices.Clone(name)}
		s.serviceStates[string(name)] = s.service
	}
}

func (s *pageScanner) addFields(span *traceql.Span, intrinsics []traceql.FieldKind, scopes ...traceql.FieldKind) {
	for _, kind := range intrinsics {
		s.values = traceql.Field{Kind: kind}.AppendValues(s.values[:0], span)
		for _, value := range s.values {
			s.addIntrinsic(kind, value)
		}
	}
	for _, scope := range scopes {
		for key, attribute := range span.IterateAttributes(scope) {
			state := s.getKeyState(key)
			s.values = traceql.AppendAttributeValues(s.values[:0], attribute)
			for _, value := range s.values {
				s.addValue(state, value.Normalize())
			}
		}
	}
}

func (s *pageScanner) addIntrinsic(kind traceql.FieldKind, value traceql.Value) {
	key := s.intrinsicKeys[kind]
	s.addValue(key, value)
	if isIndexedByService(kind, value) {
		s.addTerm(key.hash.restrictToService(s.service.name).getValueTerm(value).shorten())
	}
}
