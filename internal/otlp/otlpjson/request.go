package otlpjson

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

const (
	// groupHeaderBytes is the tag and the padded length of a ResourceSpans or a ScopeSpans.
	groupHeaderBytes = 5
	maxDocumentBytes = 1<<(7*(groupHeaderBytes-1)) - 1
)

var (
	traceIDPattern = regexp.MustCompile(`"trace(?:Id|_id)"\s*:\s*"([[:xdigit:]]{1,32})"`)
	errExpansion   = errors.New("decode OTLP/JSON: a value is larger as protobuf than as JSON")
)

// transcoder writes a protobuf request over the part of the JSON text that it has read: outputBytes <= offset.
type transcoder struct {
	lexer
	outputBytes    int
	convertedBytes int    // The length of the text that the output stands for.
	scratch        []byte // One span, resource or scope.
	spanCount      int    // In the output.
	firstCause     error
	reject         func(model.TraceID, error)
}

// ConvertInPlace overwrites an OTLP/JSON document with its protobuf request and returns that. It ignores unknown keys
// and pads a 64-bit trace ID. It passes each span that it omits to reject, with a zero id if that is unreadable.
// It omits all spans and returns an error if the document is not valid JSON, or if it rejects every span.
// maxValueBytes limits the text of one span, resource or scope, which is converted in the heap.
func ConvertInPlace(document []byte, maxValueBytes int, reject func(id model.TraceID, cause error)) ([]byte, error) {
	if len(document) > maxDocumentBytes {
		return nil, fmt.Errorf("decode OTLP/JSON: document has %d bytes, expected at most %d", len(document), maxDocumentBytes)
	}
	t := transcoder{lexer: lexer{text: document, maxValueBytes: maxValueBytes}, reject: reject}
	t.convertGroup(schema.Request)
	if t.peekByte(); t.offset < len(document) {
		t.fail("the end of the document")
	}
	if t.err != nil {
		t.rejectOutput(document[:t.outputBytes], schema.Request, t.err)
		for id := range FindTraceIDs(document[t.convertedBytes:]) {
			reject(id, t.err)
		}
		return nil, t.err
	}
	if t.spanCount == 0 {
		return nil, t.firstCause
	}
	return document[:t.outputBytes], nil
}

// convertGroup writes the fields of the next request, ResourceSpans or ScopeSpans. If its resource or scope is
// malformed, it rejects its spans instead.
func (t *transcoder) convertGroup(group schema.Type) {
	start := t.outputBytes
	var sourceErr error
	for hasKey := t.enterList('{', '}'); hasKey; hasKey = t.continueList('}') {
		if f := t.readField(group); f != nil && f.IsRepeated {
			t.convertChildren(f)
		} else if f != nil {
			_, err := t.convertField(f)
			sourceErr = cmp.Or(sourceErr, err)
		}
	}
	if sourceErr != nil {
		t.rejectOutput(t.text[start:t.outputBytes], group, sourceErr)
		t.outputBytes = start
	}
}

func (t *transcoder) convertChildren(f *schema.Field) {
	for hasElement := t.enterList('[', ']'); hasElement; hasElement = t.continueList(']') {
		switch {
		case t.acceptNull():
		case f.Type == schema.Span:
			t.convertSpan(f)
		default:
			t.convertChildGroup(f)
		}
	}
}

// convertChildGroup omits an empty group. Any other has a key, which is longer than the header.
func (t *transcoder) convertChildGroup(f *schema.Field) {
	start := t.outputBytes
	t.outputBytes += groupHeaderBytes
	t.convertGroup(f.Type)
	length := t.outputBytes - start - groupHeaderBytes
	if length == 0 {
		t.outputBytes = start
		return
	}
	copy(t.text[start:], []byte{
		byte(protowire.EncodeTag(f.Number, protowire.BytesType)),
		byte(length) | 0x80, byte(length>>7) | 0x80, byte(length>>14) | 0x80, byte(length >> 21),
	})
}

func (t *transcoder) convertSpan(f *schema.Field) {
	text, cause := t.convertField(f)
	if cause == nil {
		t.spanCount++
	} else if t.err == nil {
		var identity struct {
			CamelCase lenientTraceID `json:"traceId"`
			SnakeCase lenientTraceID `json:"trace_id"`
		}
		_ = json.Unmarshal(text, &identity) // An unreadable trace ID stays zero.
		t.rejectSpan(model.TraceID(cmp.Or(identity.CamelCase, identity.SnakeCase)), cause)
	}
}

// lenientTraceID stays zero unless its JSON value is a trace ID.
type lenientTraceID model.TraceID

func (id *lenientTraceID) UnmarshalJSON(value []byte) error {
	const maxBytes = 2 + 32*unicodeEscapeBytes
	var text string
	if len(value) <= maxBytes && json.Unmarshal(value, &text) == nil {
		if parsed, err := model.ParseTraceID(text); err == nil {
			*id = lenientTraceID(parsed)
		}
	}
	return nil
}

// convertField writes the next value. If that is valid JSON but not valid OTLP, it skips it and returns its text.
func (t *transcoder) convertField(f *schema.Field) (skipped []byte, cause error) {
	if t.err != nil {
		return nil, t.err
	}
	start, document := t.offset, t.text
	t.text = document[:min(len(document), start+t.maxValueBytes)]
	t.scratch = t.appendField(t.scratch[:0], f, 0, false)
	t.text = document
	// The margin is for the headers of the next two groups.
	if t.err == nil && t.outputBytes+len(t.scratch)+2*groupHeaderBytes <= t.offset {
		t.outputBytes += copy(t.text[t.outputBytes:], t.scratch)
		t.convertedBytes = t.offset
		return nil, nil
	}
	cause = cmp.Or(t.err, errExpansion)
	t.rewind(start)
	if skipped = t.skipValue(); len(skipped) > t.maxValueBytes {
		cause = fmt.Errorf("decode OTLP/JSON: a span or its source has %d bytes, expected at most %d", len(skipped), t.maxValueBytes)
	}
	return skipped, cause
}

func (t *transcoder) rejectSpan(id model.TraceID, cause error) {
	t.firstCause = cmp.Or(t.firstCause, cause)
	t.reject(id, cause)
}

// rejectOutput rejects the spans in the converted fields of a message. All fields of a group are length-delimited.
func (t *transcoder) rejectOutput(output []byte, message schema.Type, cause error) {
	if message == schema.Span {
		var fields otlp.SpanFields
		_ = otlp.ScanSpan(output, &fields) // The output is well-formed.
		t.spanCount--
		t.rejectSpan(fields.TraceID, cause)
		return
	}
	fields := message.ListFields()
	children := fields[slices.IndexFunc(fields, func(f schema.Field) bool { return f.IsRepeated })]
	for len(output) > 0 {
		number, _, tagBytes := protowire.ConsumeTag(output)
		value, valueBytes := protowire.ConsumeBytes(output[tagBytes:])
		if output = output[tagBytes+valueBytes:]; number == children.Number {
			t.rejectOutput(value, children.Type, cause)
		}
	}
}

// FindTraceIDs iterates over the trace IDs, of spans and of links, that appear in text that need not be valid JSON.
func FindTraceIDs(text []byte) iter.Seq[model.TraceID] {
	return func(yield func(model.TraceID) bool) {
		for rest := text; ; {
			match := traceIDPattern.FindSubmatchIndex(rest)
			if match == nil {
				return
			}
			if id, err := model.ParseTraceID(string(rest[match[2]:match[3]])); err == nil && !yield(id) {
				return
			}
			rest = rest[match[1]:]
		}
	}
}
