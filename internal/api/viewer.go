package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/coordinator/export"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
)

const maxDescribedMissing = 32

// convertForViewer calls convert with chunks of the trace in the form that Grafana's data sources need (docs/grafana.md):
// at least one span, a service name and the trace's status on every resource, usable times, and valid UTF-8.
func (s *responseStream) convertForViewer(trace *client.Trace, spans *assembly.Assembler, convert func(ptrace.Traces) error) error {
	release, err := s.reserveConversion(trace.TraceID, spans)
	if err != nil {
		return err
	}
	defer release()
	header := model.TraceHeader{TraceID: trace.TraceID}
	if len(trace.Triggers) > 0 {
		header.AcceptedAtUnixMicro = trace.Triggers[0].AcceptedAt.UnixMicro()
	}
	forEachChunk := spans.ForEachChunk
	if spans.GetProtobufSize() == 0 {
		var builder otlp.Builder
		builder.Add(export.EncodeStatusSpan(&header))
		forEachChunk = func(_ context.Context, visit func([]byte) error) error {
			return visit(builder.AppendRequest(nil))
		}
	}
	annotation, startUnixNano := export.EncodeAnnotation(trace), cmp.Or(spans.GetStartUnixNano(), uint64(header.AcceptedAtUnixMicro)*1000)
	getNextHost, host, hostAnnotation := trace.IterateSpanHosts(), "", annotation
	getNextAnnotation := func() []byte {
		if next := getNextHost(); next != host {
			host, hostAnnotation = next, slices.Concat(annotation, export.EncodeHostAnnotation(next))
		}
		return hostAnnotation
	}
	return s.convertChunks(forEachChunk, func(protobuf []byte) error {
		traces, err := decodeAnnotated(protobuf, getNextAnnotation)
		if err != nil {
			return fmt.Errorf("decode the spans of trace %s: %w", trace.TraceID, err)
		}
		for _, resource := range traces.ResourceSpans().All() {
			normalizeResource(resource, startUnixNano)
		}
		return convert(traces)
	})
}

// decodeAnnotated annotates each span's resource, and sets its service.name to the name under which search lists it.
func decodeAnnotated(protobuf []byte, getNextAnnotation func() []byte) (ptrace.Traces, error) {
	var builder otlp.Builder
	var annotated, previous []byte
	var services []string // Parallel to the resources of builder.
	repaired, repairErr := otlp.RepairUTF8(protobuf)
	scanErr := otlp.ScanRequest(repaired, func(source *otlp.Source, _ model.TraceID, span []byte) {
		previous, annotated = annotated, append(append(previous[:0], source.Resource...), getNextAnnotation()...)
		if !bytes.Equal(annotated, previous) {
			services = append(services, string(otlp.GetServiceName(source)))
		}
		builder.Add(&otlp.Source{Resource: annotated, Scope: source.Scope}, span)
	})
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(builder.AppendRequest(repaired[:0]))
	if err = cmp.Or(repairErr, scanErr, err); err != nil {
		return traces, err
	}
	for index, resource := range traces.ResourceSpans().All() {
		attributes := resource.Resource().Attributes()
		attributes.RemoveIf(func(key string, _ pcommon.Value) bool { return key == "service.name" })
		attributes.PutStr("service.name", services[index])
	}
	return traces, nil
}

func normalizeResource(resource ptrace.ResourceSpans, traceStartUnixNano uint64) {
	normalizeAttributes(resource.Resource().Attributes())
	for _, scope := range resource.ScopeSpans().All() {
		normalizeAttributes(scope.Scope().Attributes())
		for _, span := range scope.Spans().All() {
			interval := otlp.NewInterval(uint64(span.StartTimestamp()), uint64(span.EndTimestamp()))
			span.SetStartTimestamp(pcommon.Timestamp(cmp.Or(interval.StartUnixNano, traceStartUnixNano)))
			span.SetEndTimestamp(pcommon.Timestamp(cmp.Or(interval.EndUnixNano, traceStartUnixNano)))
			if span.ParentSpanID() == span.SpanID() {
				span.SetParentSpanID(pcommon.SpanID{})
			}
			normalizeAttributes(span.Attributes())
			for _, event := range span.Events().All() {
				event.SetTimestamp(cmp.Or(event.Timestamp(), span.StartTimestamp()))
				normalizeAttributes(event.Attributes())
			}
			for _, link := range span.Links().All() {
				normalizeAttributes(link.Attributes())
			}
		}
	}
}

func normalizeAttributes(attributes pcommon.Map) {
	for _, value := range attributes.All() {
		normalizeValue(value)
	}
}

// normalizeValue turns NaN and infinity into strings. Grafana encodes attributes as JSON, and fails the whole trace on them.
func normalizeValue(value pcommon.Value) {
	switch kind := value.Type(); {
	case kind == pcommon.ValueTypeDouble && (math.IsNaN(value.Double()) || math.IsInf(value.Double(), 0)):
		value.SetStr(fmt.Sprint(value.Double()))
	case kind == pcommon.ValueTypeMap:
		normalizeAttributes(value.Map())
	case kind == pcommon.ValueTypeSlice:
		for _, element := range value.Slice().All() {
			normalizeValue(element)
		}
	}
}

// describeIncompleteness returns one sentence per reason why spans may be missing, with confirmed loss first. It returns
// none for a complete trace.
func describeIncompleteness(trace *client.Trace) []string {
	if trace.Status == client.StatusCollecting {
		return []string{"Retrace is still collecting this trace."}
	}
	var confirmed, unverified []string
	for _, missing := range trace.Missing {
		if sentence := fmt.Sprintf("Incomplete trace: host %s, %s (%s)", missing.Host, missing.Reason, missing.Detail); missing.Confirmed {
			confirmed = append(confirmed, sentence+": confirmed loss.")
		} else {
			unverified = append(unverified, sentence+": no loss is confirmed.")
		}
	}
	sentences := slices.Concat(confirmed, unverified)
	if omittedCount := len(sentences) - maxDescribedMissing; omittedCount > 0 {
		return append(sentences[:maxDescribedMissing], fmt.Sprintf("Retrace lists %d more.", omittedCount))
	}
	return sentences
}
