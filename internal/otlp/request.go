package otlp

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/model"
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
	return cmp.Or(validateHeader(source.Resource, typeResourceSpans), validateHeader(source.Scope, typeScopeSpans))
}

func validateHeader(header []byte, message fieldType) error {
	for _, number := range [...]protowire.Number{groupChildren, legacyScopeSpans} {
		if child, _ := findChild(header, number); child != nil {
			return fmt.Errorf("source contains %s field %d", messageNames[message], number)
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
	source    Source
	fields    SpanFields
	malformed bool // The request has broken framing.
	truncated bool // The child that is being visited is incomplete.
}

// Scan passes every readable span of request to visitor, even if it returns ErrMalformedRequest.
func (scanner *Scanner) Scan(request []byte, visitor Visitor) error {
	scanner.malformed = false
	source := &scanner.source
	scanner.visitChildren(request, requestResourceSpans, func(resourceSpans []byte) {
		source.Resource = appendHeader(source.Resource[:0], resourceSpans)
		resourceErr := validateMessage(source.Resource, typeResourceSpans, 0)
		scanScope := func(scopeSpans []byte) { scanner.scanScopeSpans(scopeSpans, resourceErr, visitor) }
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

func (scanner *Scanner) scanScopeSpans(scopeSpans []byte, resourceErr error, visitor Visitor) {
	scanner.source.Scope = appendHeader(scanner.source.Scope[:0], scopeSpans)
	sourceErr := cmp.Or(resourceErr, validateMessage(scanner.source.Scope, typeScopeSpans, 0))
	if sourceErr == nil {
		visitor.VisitSource(&scanner.source)
	}
	scanner.visitChildren(scopeSpans, groupChildren, func(span []byte) {
		err := sourceErr
		if scanner.truncated {
			err = errMalformedSpan
		} else if err == nil {
			err = ValidateSpan(span, &scanner.fields)
		}
		if err != nil {
			id, _ := findChild(span, spanTraceID)
			visitor.RejectSpan(convertTraceID(id), err)
			return
		}
		visitor.VisitSpan(span, &scanner.fields)
	})
}

// visitChildren visits the fields with this number and returns their count. It also visits what is present of a
// truncated last field, so that the spans before the truncation are found.
func (scanner *Scanner) visitChildren(message []byte, number protowire.Number, visit func(child []byte)) (childCount int) {
	var f field
	for len(message) > 0 {
		size := f.read(message)
		isChild := f.number == number
		if size == 0 || isChild && f.bytes == nil {
			scanner.malformed = true
		}
		if isChild && f.bytes != nil {
			scanner.truncated = size == 0
			visit(f.bytes)
			childCount++
		}
		if size == 0 {
			break
		}
		message = message[size:]
	}
	return childCount
}

// appendHeader appends the fields of a ResourceSpans or a ScopeSpans other than its children.
func appendHeader(destination, group []byte) []byte {
	var f field
	for size := f.read(group); size > 0; size = f.read(group) {
		if f.number != groupChildren && f.number != legacyScopeSpans {
			destination = append(destination, group[:size]...)
		}
		group = group[size:]
	}
	return destination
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
