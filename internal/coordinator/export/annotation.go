package export

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// maxListedMissingCount bounds retrace.missing, which every resource of the trace repeats.
const maxListedMissingCount = 32

const revisionKey = "retrace.revision"

// sortableTimeLayout is RFC 3339 with a fixed width.
const sortableTimeLayout = "2006-01-02T15:04:05.000000Z07:00"

// isAnnotated detects spans that a destination passed back to an agent. Exporting them again would never end.
func isAnnotated(source *otlp.Source) bool {
	for key := range otlp.ResourceAttributes(source) {
		if string(key) == revisionKey {
			return true
		}
	}
	return false
}

func newAttribute(key, value string) *commonpb.KeyValue {
	text := &commonpb.AnyValue_StringValue{StringValue: strings.ToValidUTF8(value, "\uFFFD")}
	return &commonpb.KeyValue{Key: key, Value: &commonpb.AnyValue{Value: text}}
}

// encodeMessage panics on a failure, which only invalid UTF-8 could cause.
func encodeMessage(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}

func encodeResource(attributes ...*commonpb.KeyValue) []byte {
	return encodeMessage(&tracepb.ResourceSpans{Resource: &resourcepb.Resource{Attributes: attributes}})
}

// EncodeAnnotation returns a resource field that describes the trace. Appended to otlp.Source.Resource, it adds its
// attributes to the existing ones, because protobuf decoders merge repeated occurrences of a message field.
func EncodeAnnotation(trace *client.Trace) []byte {
	var triggerNames []string
	for _, trigger := range trace.Triggers {
		if !slices.Contains(triggerNames, trigger.Name) {
			triggerNames = append(triggerNames, trigger.Name)
		}
	}
	attributes := []*commonpb.KeyValue{
		newAttribute("retrace.status", trace.Status),
		newAttribute("retrace.evidence", trace.Evidence),
		newAttribute(revisionKey, strconv.Itoa(trace.Revision)),
	}
	if trace.Gap != "" {
		attributes = append(attributes, newAttribute("retrace.gap", trace.Gap))
	}
	if !trace.FinishedAt.IsZero() {
		attributes = append(attributes, newAttribute("retrace.finished_at", trace.FinishedAt.UTC().Format(sortableTimeLayout)))
	}
	attributes = append(attributes, newAttribute("retrace.triggers", strings.Join(triggerNames, ",")))
	if len(trace.Missing) > 0 {
		attributes = append(attributes, describeMissing(trace.Missing)...)
	}
	return encodeResource(attributes...)
}

// EncodeHostAnnotation is like EncodeAnnotation, for the host that held a span.
func EncodeHostAnnotation(host string) []byte {
	return encodeResource(newAttribute("retrace.host", host))
}

func describeMissing(hosts []client.Missing) []*commonpb.KeyValue {
	var confirmed, suspected, unverified []string
	for _, missing := range hosts {
		switch entry := missing.Host + "=" + missing.Reason; {
		case missing.Confirmed:
			confirmed = append(confirmed, entry)
		case missing.Unverified:
			unverified = append(unverified, entry)
		default:
			suspected = append(suspected, entry)
		}
	}
	listed := slices.Concat(confirmed, suspected, unverified)[:min(len(hosts), maxListedMissingCount)]
	return []*commonpb.KeyValue{
		newAttribute("retrace.missing", strings.Join(listed, ",")),
		newAttribute("retrace.missing_count", strconv.Itoa(len(hosts))),
		newAttribute("retrace.confirmed_loss", strconv.FormatBool(len(confirmed) > 0)),
	}
}

// EncodeStatusSpan returns a span that carries the annotation of a revision without new spans. A repeated export
// gives the same span.
func EncodeStatusSpan(header *model.TraceHeader) (*otlp.Source, []byte) {
	hash := xxhash.Sum64(fmt.Append(nil, header.TraceID, header.Revision, header.AcceptedAtUnixMicro))
	unixNano := cmp.Or(header.EndUnixNano, uint64(header.AcceptedAtUnixMicro)*1000)
	return &otlp.Source{Resource: encodeResource(newAttribute("service.name", "retrace"))}, encodeMessage(&tracepb.Span{
		TraceId: header.TraceID[:], SpanId: binary.BigEndian.AppendUint64(nil, hash|1), Name: "retrace.status",
		Kind: tracepb.Span_SPAN_KIND_INTERNAL, StartTimeUnixNano: unixNano, EndTimeUnixNano: unixNano,
	})
}
