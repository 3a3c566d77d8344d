package otlp

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// Source is the origin of a span.
type Source struct {
	// Resource holds the encoded fields of ResourceSpans other than scope_spans, as received.
	Resource []byte
	// Scope holds the encoded fields of ScopeSpans other than spans, as received.
	Scope []byte
}

// ValidateSource checks that an OTLP decoder accepts the source, and that the source contains no spans.
func ValidateSource(source *Source) error {
	return cmp.Or(validateHeader(source.Resource, schema.ResourceSpans), validateHeader(source.Scope, schema.ScopeSpans))
}

func validateHeader(header []byte, message schema.Type) error {
	for _, number := range [...]protowire.Number{groupChildren, legacyScopeSpans} {
		if child, _ := findChild(header, number); child != nil {
			return fmt.Errorf("source contains %s field %d", message, number)
		}
	}
	return validateMessage(header, message, 0)
}

// Visitor receives the content of a request in order. Spans alias the request; other arguments are reused.
type Visitor interface {
	// VisitSource announces the source of the following spans. It is valid until the next call of VisitSource.
	VisitSource(source *Source)
	// VisitSpan receives a span that passed ValidateSpan.
	VisitSpan(span []byte, fields *SpanFields)
	// RejectSpan reports a span that is malformed or has a malformed source. id is zero if it is unreadable.
	RejectSpan(id model.TraceID, cause error)
}

// ErrMalformedRequest says that the framing around the spans is broken, so an unknown number of spans is unreadable.
var ErrMalformedRequest = errors.New("request is not a protobuf ExportTraceServiceRequest: a field is truncated or malformed")

// Scanner splits requests into spans. The zero value is ready, and reuse avoids allocation. It is not thread-safe.
type Scanner struct {
	// MaxSourceBytes, unless it is zero, limits the resource and the scope, each of which the Scanner copies.
	MaxSourceBytes int

	source    Source
	fields    SpanFields
	malformed bool // The request has broken framing.
}

// Scan passes every readable span of request to visitor, even if it returns ErrMalformedRequest. The spans of a group
// with broken framing are rejected, because the unreadable part may hold their resource or scope.
func (scanner *Scanner) Scan(request []byte, visitor Visitor) error {
	scanner.malformed = false
	scanner.visitChildren(request, requestResourceSpans, func(resourceSpans []byte, framingErr error) {
		resourceErr := cmp.Or(framingErr, scanner.readHeader(&scanner.source.Resource, resourceSpans, schema.ResourceSpans))
		scanScope := func(scopeSpans []byte, framingErr error) {
			scanner.scanScopeSpans(scopeSpans, cmp.Or(resourceErr, framingErr), visitor)
		}
		if scanner.visitChildren(resourceSpans, groupChildren, scanScope) == 0 {
			scanner.visitChildren(resourceSpans, legacyScopeSpans, scanScope)
		}
	})
	scanner.fields = SpanFields{} // Drops the references to request.
	if scanner.malformed {
		return ErrMalformedRequest
	}
	return nil
}

func (scanner *Scanner) scanScopeSpans(scopeSpans []byte, groupErr error, visitor Visitor) {
	if groupErr = cmp.Or(groupErr, scanner.readHeader(&scanner.source.Scope, scopeSpans, schema.ScopeSpans)); groupErr == nil {
		visitor.VisitSource(&scanner.source)
	}
	// A truncated span implies groupErr.
	scanner.visitChildren(scopeSpans, groupChildren, func(span []byte, _ error) {
		err := groupErr
		if err == nil {
			err = ValidateSpan(span, &scanner.fields)
		}
		if err != nil {
			visitor.RejectSpan(recoverTraceID(span), err)
			return
		}
		visitor.VisitSpan(span, &scanner.fields)
	})
}

// recoverTraceID returns the trace ID of a malformed span, or zero. Most encoders write it first, but the
// OpenTelemetry Collector writes fields in descending order, so there it follows the damage.
func recoverTraceID(span []byte) model.TraceID {
	const fieldSize = 2 + len(model.TraceID{})
	id, _ := findChild(span, spanTraceID)
	if id == nil && len(span) > fieldSize {
		id, _ = cutShortField(span[len(span)-fieldSize:], spanTraceID)
	}
	var padded model.TraceID // A sender may have omitted the zeros of a 64-bit ID.
	if len(id) <= len(padded) {
		copy(padded[len(padded)-len(id):], id)
	}
	return padded
}

// visitChildren visits the fields with this number and returns their count. It passes what is present of a truncated
// last field together with ErrMalformedRequest, so that the traces in it are found.
func (scanner *Scanner) visitChildren(message []byte, number protowire.Number, visit func(child []byte, framingErr error)) (childCount int) {
	var f field
	for len(message) > 0 {
		var framingErr error
		size := f.read(message)
		if message = message[size:]; size == 0 {
			message, framingErr = nil, ErrMalformedRequest
		}
		if size == 0 || f.number == number && f.bytes == nil {
			scanner.malformed = true
		}
		if f.number == number && f.bytes != nil {
			visit(f.bytes, framingErr)
			childCount++
		}
	}
	return childCount
}

// readHeader overwrites header with the fields of a ResourceSpans or a ScopeSpans other than its children, and
// validates them.
func (scanner *Scanner) readHeader(header *[]byte, group []byte, message schema.Type) error {
	var f field
	for *header = (*header)[:0]; len(group) > 0; {
		size := f.read(group)
		if size == 0 {
			return ErrMalformedRequest
		}
		if f.number != groupChildren && f.number != legacyScopeSpans {
			if scanner.MaxSourceBytes > 0 && len(*header)+size > scanner.MaxSourceBytes {
				return fmt.Errorf("resource or scope exceeds %d bytes", scanner.MaxSourceBytes)
			}
			*header = append(*header, group[:size]...)
		}
		group = group[size:]
	}
	return validateMessage(*header, message, 0)
}

// ScanRequest calls visit for each valid span of request, and returns an error if anything in it is malformed.
// The source is overwritten after the call.
func ScanRequest(request []byte, visit func(source *Source, id model.TraceID, span []byte)) error {
	visitor := functionVisitor{visit: visit}
	err := new(Scanner).Scan(request, &visitor)
	return cmp.Or(err, visitor.firstErr)
}

type functionVisitor struct {
	visit    func(*Source, model.TraceID, []byte)
	source   *Source
	firstErr error
}

func (visitor *functionVisitor) VisitSource(source *Source) { visitor.source = source }

func (visitor *functionVisitor) VisitSpan(span []byte, fields *SpanFields) {
	visitor.visit(visitor.source, fields.TraceID, span)
}

func (visitor *functionVisitor) RejectSpan(_ model.TraceID, cause error) {
	visitor.firstErr = cmp.Or(visitor.firstErr, cause)
}

// FindSpanInScope returns the first span of request whose instrumentation scope has this name, or nil. It does not
// validate the span.
func FindSpanInScope(request []byte, name string) []byte {
	for resourceSpans := range iterateChildren(request, requestResourceSpans) {
		for scopeSpans := range iterateChildren(resourceSpans, groupChildren) {
			if string(GetScopeName(&Source{Scope: scopeSpans})) == name {
				span, _ := findChild(scopeSpans, groupChildren)
				return span
			}
		}
	}
	return nil
}
