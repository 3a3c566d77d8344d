package traceql

import (
	"encoding/hex"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// FieldKind is the scope of an attribute, or names an intrinsic.
type FieldKind uint8

// The scopes of attributes. FieldUnscoped reads the span and its resource.
const (
	FieldUnscoped FieldKind = iota
	FieldSpanAttribute
	FieldResourceAttribute
	FieldEventAttribute
	FieldLinkAttribute
	FieldScopeAttribute
)

// The intrinsics. Those from FieldHost on need a stored trace, and those from FieldTraceDuration on are equal for all its spans.
const (
	FieldName FieldKind = iota + FieldScopeAttribute + 1
	FieldStatus
	FieldStatusMessage
	FieldDuration
	FieldSpanKind
	FieldSpanID
	FieldParentID
	FieldTraceID
	FieldEventName
	FieldLinkTraceID
	FieldLinkSpanID
	FieldScopeName
	FieldScopeVersion
	FieldService
	FieldEntry
	FieldHost
	FieldTraceDuration
	FieldRootName
	FieldRootService
	FieldTrigger
	FieldTraceStatus
	FieldGap
)

var scopePrefixes = [...]string{
	FieldUnscoped: "", FieldSpanAttribute: "span", FieldResourceAttribute: "resource", FieldEventAttribute: "event",
	FieldLinkAttribute: "link", FieldScopeAttribute: "instrumentation",
}

// intrinsics has the type and the spellings of each intrinsic. The first spelling is the canonical one.
var intrinsics = [...]struct {
	valueType Type
	names     []string
}{
	FieldName:          {TypeString, []string{"name", "span:name"}},
	FieldStatus:        {TypeStatus, []string{"status", "span:status"}},
	FieldStatusMessage: {TypeString, []string{"statusMessage", "span:statusMessage"}},
	FieldDuration:      {TypeDuration, []string{"duration", "span:duration"}},
	FieldSpanKind:      {TypeKind, []string{"kind", "span:kind"}},
	FieldSpanID:        {TypeString, []string{"span:id"}},
	FieldParentID:      {TypeString, []string{"span:parentID"}},
	FieldTraceID:       {TypeString, []string{"trace:id"}},
	FieldEventName:     {TypeString, []string{"event:name"}},
	FieldLinkTraceID:   {TypeString, []string{"link:traceID"}},
	FieldLinkSpanID:    {TypeString, []string{"link:spanID"}},
	FieldScopeName:     {TypeString, []string{"instrumentation:name"}},
	FieldScopeVersion:  {TypeString, []string{"instrumentation:version"}},
	FieldService:       {TypeString, []string{"resource.service.name", ".service.name"}},
	FieldEntry:         {TypeBool, []string{"span.retrace.entry", ".retrace.entry"}},
	FieldHost:          {TypeString, []string{"resource.retrace.host", ".retrace.host"}},
	FieldTraceDuration: {TypeDuration, []string{"trace:duration", "traceDuration"}},
	FieldRootName:      {TypeString, []string{"trace:rootName", "rootName"}},
	FieldRootService:   {TypeString, []string{"trace:rootService", "rootServiceName"}},
	FieldTrigger:       {TypeString, []string{"resource.retrace.trigger", ".retrace.trigger"}},
	FieldTraceStatus:   {TypeString, []string{"resource.retrace.status", ".retrace.status"}},
	FieldGap:           {TypeString, []string{"resource.retrace.gap", ".retrace.gap"}},
}

var intrinsicsByName = func() map[string]FieldKind {
	kinds := make(map[string]FieldKind)
	for kind, intrinsic := range intrinsics {
		for _, name := range intrinsic.names {
			kinds[name] = FieldKind(kind)
		}
	}
	return kinds
}()

// ListIntrinsicNames returns the spellings of the intrinsics that do not look like attributes.
func ListIntrinsicNames() (names []string) {
	for _, intrinsic := range intrinsics {
		names = append(names, intrinsic.names...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, ".") })
}

// Field names an attribute or an intrinsic.
type Field struct {
	Kind FieldKind
	Key  string // Empty for an intrinsic.
}

// NewAttributeField returns the field that a query means by this scope and key, which is an intrinsic for a few keys.
func NewAttributeField(scope FieldKind, key string) Field {
	if kind, isIntrinsic := intrinsicsByName[scopePrefixes[scope]+"."+key]; isIntrinsic {
		return Field{Kind: kind}
	}
	return Field{Kind: scope, Key: key}
}

// IsAttribute reports whether the field is not an intrinsic.
func (field Field) IsAttribute() bool { return field.Kind <= FieldScopeAttribute }

// IsOfTrace reports whether the field has the same values for all spans of a trace, which a later revision may change.
func (field Field) IsOfTrace() bool { return field.Kind >= FieldTraceDuration }

func (field Field) getType() Type {
	if field.IsAttribute() {
		return typeDynamic
	}
	return intrinsics[field.Kind].valueType
}

// String returns the field as a query spells it.
func (field Field) String() string {
	if !field.IsAttribute() {
		return intrinsics[field.Kind].names[0]
	}
	needsQuotes := func(character rune) bool {
		return endsKey(character) || character == '"' || !strconv.IsPrint(character) || character == '\uFFFD'
	}
	if field.Key == "" || strings.ContainsFunc(field.Key, needsQuotes) {
		return scopePrefixes[field.Kind] + "." + strconv.Quote(field.Key)
	}
	return scopePrefixes[field.Kind] + "." + field.Key
}

// Trace holds the fields that all spans of a stored trace share.
type Trace struct {
	Duration              time.Duration
	RootName, RootService []byte
	Triggers              [][]byte
	Status, Gap           []byte // Empty if the trace has none.
}

// Span is the input of an Expression. It aliases encoded messages.
type Span struct {
	Source  *otlp.Source
	Encoded []byte
	Fields  *otlp.SpanFields // The result of otlp.ScanSpan for Encoded.
	// Host and Trace are needed only by the fields from FieldHost on, which ParseSpanFilter refuses.
	Host  []byte
	Trace *Trace
}

// AppendValues appends the values that span has for the field. A field has several if it is an array, or belongs to
// events, links or triggers, and none if it is absent.
func (field Field) AppendValues(values []Value, span *Span) []Value {
	if field.IsAttribute() {
		return field.appendAttribute(values, span)
	}
	if field.isAbsent(span) {
		return values
	}
	switch field.Kind {
	case FieldEventName:
		for name := range otlp.EventNames(span.Encoded) {
			values = append(values, NewString(name))
		}
	case FieldLinkTraceID:
		for id := range otlp.LinkedTraceIDs(span.Encoded) {
			values = append(values, formatID(id[:]))
		}
	case FieldLinkSpanID:
		for id := range otlp.LinkedSpanIDs(span.Encoded) {
			values = append(values, formatID(id))
		}
	case FieldTrigger:
		for _, name := range span.Trace.Triggers {
			values = append(values, NewString(name))
		}
	default:
		if value := field.getIntrinsic(span); value.Type != TypeNil {
			values = append(values, value)
		}
	}
	return values
}

// isAbsent saves a pass over the span for an intrinsic of events or links.
func (field Field) isAbsent(span *Span) bool {
	isOfLink := field.Kind == FieldLinkTraceID || field.Kind == FieldLinkSpanID
	return field.Kind == FieldEventName && !span.Fields.HasEvents || isOfLink && !span.Fields.HasLinks
}

// GetValue returns the first of AppendValues, or nil.
func (field Field) GetValue(span *Span) Value {
	var buffer [2]Value
	if values := field.AppendValues(buffer[:0], span); len(values) > 0 {
		return values[0]
	}
	return Value{}
}

func (field Field) appendAttribute(values []Value, span *Span) []Value {
	if field.Kind == FieldUnscoped {
		values = Field{FieldSpanAttribute, field.Key}.appendAttribute(values, span)
		field.Kind = FieldResourceAttribute
	}
	for key, value := range span.IterateAttributes(field.Kind) {
		if string(key) == field.Key {
			values = AppendAttributeValues(values, value)
		}
	}
	return values
}

// IterateAttributes yields the attributes of span in one scope other than FieldUnscoped.
func (span *Span) IterateAttributes(scope FieldKind) iter.Seq2[[]byte, otlp.Value] {
	return func(yield func([]byte, otlp.Value) bool) { span.yieldAttributes(scope, yield) }
}

func (span *Span) yieldAttributes(scope FieldKind, yield func([]byte, otlp.Value) bool) {
	switch {
	case scope == FieldSpanAttribute:
		otlp.SpanAttributes(span.Fields.Attributes)(yield)
	case scope == FieldResourceAttribute:
		otlp.ResourceAttributes(span.Source)(yield)
	case scope == FieldScopeAttribute:
		otlp.ScopeAttributes(span.Source)(yield)
	case scope == FieldEventAttribute && span.Fields.HasEvents:
		otlp.EventAttributes(span.Encoded)(yield)
	case scope == FieldLinkAttribute && span.Fields.HasLinks:
		otlp.LinkAttributes(span.Encoded)(yield)
	}
}

// GetDuration returns the value of FieldDuration.
func (span *Span) GetDuration() time.Duration {
	return time.Duration(min(span.Fields.GetInterval().GetNanoseconds(), model.MaxTraceDuration))
}

// getIntrinsic returns an intrinsic that has at most one value.
func (field Field) getIntrinsic(span *Span) Value {
	switch field.Kind {
	case FieldName:
		return NewString(span.Fields.Name)
	case FieldStatus:
		return Value{Type: TypeStatus, Integer: int64(span.Fields.StatusCode)}
	case FieldStatusMessage:
		if !span.Fields.HasStatusMessage {
			return NewString(nil)
		}
		return NewString(otlp.GetStatusMessage(span.Encoded))
	case FieldDuration:
		return NewDuration(span.GetDuration())
	case FieldSpanKind:
		return Value{Type: TypeKind, Integer: int64(span.Fields.Kind)}
	case FieldSpanID:
		return formatID(span.Fields.SpanID[:])
	case FieldParentID:
		if span.Fields.IsRoot() {
			return Value{}
		}
		return formatID(span.Fields.ParentSpanID[:])
	case FieldTraceID:
		return formatID(span.Fields.TraceID[:])
	case FieldScopeName:
		return NewString(otlp.GetScopeName(span.Source))
	case FieldScopeVersion:
		return NewString(otlp.GetScopeVersion(span.Source))
	case FieldService:
		return NewString(otlp.GetServiceName(span.Source))
	case FieldEntry:
		return NewBool(span.Fields.IsEntry())
	case FieldHost:
		return NewString(span.Host)
	case FieldTraceDuration:
		return NewDuration(span.Trace.Duration)
	case FieldRootName:
		return convertOptionalText(span.Trace.RootName)
	case FieldRootService:
		return convertOptionalText(span.Trace.RootService)
	case FieldTraceStatus:
		return convertOptionalText(span.Trace.Status)
	case FieldGap:
		return convertOptionalText(span.Trace.Gap)
	}
	panic("traceql: field kind " + strconv.Itoa(int(field.Kind)) + " is no intrinsic with one value")
}

func convertOptionalText(text []byte) Value {
	if len(text) == 0 {
		return Value{}
	}
	return NewString(text)
}

func formatID(id []byte) Value { return NewString(hex.AppendEncode(nil, id)) }
