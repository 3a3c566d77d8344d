package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/sdk"
)

// visit is one execution of a request on one host.
type visit struct {
	host, caller   *agent
	input          input
	service        *service        // Set for inputService.
	inbound        sdk.CallContext // CallID is zero without a breadcrumb.
	depth          int
	isUnreferenced bool

	spans     []*tracepb.Span // The server span is first.
	endTime   time.Duration
	recording sdk.Visit
	calls     []sdk.OutboundCall
}

func (r *request) drawVisit() *visit {
	if drawn := drawElement(r.random, r.inputs); drawn != inputLibrary {
		return &visit{host: drawElement(r.random, r.allAgents), input: drawn}
	}
	return &visit{host: drawElement(r.random, r.libraryAgents), input: inputLibrary}
}

// runVisit writes one server span and runs the visits that it calls. It returns the ID of the server span.
func (r *request) runVisit(ctx context.Context, v *visit) []byte {
	r.visited, v.spans = append(r.visited, v.host), []*tracepb.Span{r.startSpan(tracepb.Span_SPAN_KIND_SERVER, nil)}
	if v.depth > 0 {
		v.spans[0].ParentSpanId = v.inbound.ParentSpanID[:]
	}
	if v.input == inputLibrary && v.depth == 0 {
		v.recording = v.host.provider.StartRootVisit(r.traceID)
	} else if v.input == inputLibrary {
		v.recording = v.host.provider.StartVisit(v.inbound)
	}
	if v.depth == 0 && r.triggerEarly {
		r.startTrigger(ctx, r.drawFirstName("running"))
	}
	if r.drawBool(slowVisitProbability) {
		time.Sleep(r.drawDuration(maxVisitDelay))
	}
	for callCount := r.random.IntN(maxCallCount + 1); v.depth < maxCallDepth && callCount > 0; callCount-- {
		r.runCall(ctx, v)
	}
	for _, ended := range v.spans {
		ended.EndTimeUnixNano = r.getUnixNano()
	}
	if v.endTime = r.getElapsed(); v.input == inputLibrary {
		r.writeToLibrary(v)
	} else if r.scheduleExport(ctx, v); r.drawBool(repeatProbability) {
		r.scheduleExport(ctx, v)
	}
	return v.spans[0].SpanId
}

func (r *request) runCall(ctx context.Context, caller *visit) {
	callee := r.drawVisit()
	if len(r.services) > 0 && r.drawBool(serviceProbability) {
		drawn := drawElement(r.random, r.services)
		callee = &visit{host: drawn.host, input: inputService, service: drawn}
	}
	callee.caller, callee.depth, callee.isUnreferenced = caller.host, caller.depth+1, caller.isUnreferenced
	callee.inbound = sdk.CallContext{TraceID: r.traceID, ParentSpanID: [8]byte(caller.spans[0].SpanId)}
	if r.drawBool(unrecordedProbability) {
		callee.isUnreferenced = true
		r.runCallee(ctx, callee)
		return
	}
	clientSpan := r.startSpan(tracepb.Span_SPAN_KIND_CLIENT, caller.spans[0].SpanId)
	call := sdk.OutboundCall{ID: sdk.NewCallID(), SpanID: [8]byte(clientSpan.SpanId)}
	if caller.input == inputLibrary && callee.input == inputLibrary && !r.drawBool(indirectProbability) {
		call.Callee, call.Route = sdk.HashHostName(callee.host.host), sdk.RouteDirect
	}
	caller.spans, caller.calls, callee.inbound.ParentSpanID = append(caller.spans, clientSpan), append(caller.calls, call), call.SpanID
	if caller.input != inputStock {
		callee.inbound.CallID, callee.inbound.Caller = call.ID, sdk.HashHostName(caller.host.host)
	}
	if caller.input == inputLibrary {
		caller.recording.RecordCall(call)
	}
	if call.Route != sdk.RouteDirect && r.drawBool(redeliveryProbability) {
		if other := r.drawVisit(); other.host.service == callee.host.service {
			other.caller, other.inbound, other.depth, other.isUnreferenced = caller.host, callee.inbound, maxCallDepth, true
			callee.isUnreferenced = true // Either visit resolves the call.
			r.runVisit(ctx, other)
		}
	}
	r.runCallee(ctx, callee)
}

func (r *request) runCallee(ctx context.Context, callee *visit) {
	if callee.input == inputService {
		r.runServiceVisit(callee)
		return
	}
	r.runVisit(ctx, callee)
}

func (v *visit) formatBreadcrumb() string {
	return fmt.Sprintf("2:%x:%016x:%s", v.inbound.ParentSpanID, uint64(v.inbound.CallID), v.caller.hostToken)
}

// buildMarker returns the records of docs/formats/counted-visits.md. Each visit is a process that sends one request.
func (v *visit) buildMarker() *tracepb.ScopeSpans {
	server, parent, breadcrumb := v.spans[0], "root", ""
	if v.depth > 0 {
		parent = hex.EncodeToString(server.ParentSpanId)
	}
	if v.inbound.CallID != 0 {
		breadcrumb = " " + v.formatBreadcrumb()
	}
	fields := fmt.Sprintf("%x %x %s 2", server.TraceId, server.SpanId, parent)
	records := fmt.Sprintf("H 1 %x 1\nS %s%s\n", server.SpanId, fields, breadcrumb)
	for _, call := range v.calls {
		records += fmt.Sprintf("C %x %016x %x 3\n", server.TraceId, uint64(call.ID), call.SpanID)
	}
	records += fmt.Sprintf("E %s %d %d%s\n", fields, len(v.spans), len(v.calls), breadcrumb)
	return &tracepb.ScopeSpans{
		Scope: &commonpb.InstrumentationScope{Name: "retrace.visits"},
		Spans: []*tracepb.Span{{TraceId: server.TraceId, SpanId: server.SpanId, Attributes: newAttributes("retrace.records", records)}},
	}
}

// getUnixNano is unaffected by a step of the wall clock during the run.
func (c *client) getUnixNano() uint64 {
	return uint64(c.startTime.Add(c.getElapsed() + c.spanClockOffset).UnixNano())
}

func (r *request) startSpan(kind tracepb.Span_SpanKind, parentID []byte) *tracepb.Span {
	payloadLimit := maxPayloadBytes
	if r.drawBool(largePayloadProbability) {
		payloadLimit = maxLargePayloadBytes
	}
	return &tracepb.Span{
		TraceId: r.traceID[:], SpanId: r.drawBytes(8), ParentSpanId: parentID, Name: kind.String(), Kind: kind, StartTimeUnixNano: r.getUnixNano(),
		Attributes: newAttributes(payloadKey, hex.EncodeToString(r.drawBytes(1+r.random.IntN(payloadLimit)))),
	}
}

func newAttributes(key, value string) []*commonpb.KeyValue {
	return []*commonpb.KeyValue{{Key: key, Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: value}}}}
}

func encodeMessage(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err) // Only invalid UTF-8 fails, and the client generates none.
	}
	return encoded
}

func (r *request) writeToLibrary(v *visit) {
	start := r.getElapsed()
	for _, ended := range v.spans {
		v.recording.WriteSpan(encodeMessage(ended))
	}
	v.recording.End()
	r.recordWrite(v, &writeEvent{exchange: exchange{Node: v.host.host, Start: start, End: r.getElapsed(), Status: http.StatusOK}})
}

// scheduleExport exports at once or, like the batch processor of a stock SDK, after a delay that may span the trigger.
func (r *request) scheduleExport(ctx context.Context, v *visit) {
	if v.input != inputStock || !r.delaysExports || !r.drawBool(delayedExportProbability) {
		r.exportSpans(ctx, v)
		return
	}
	delay := r.drawDuration(maxExportDelay)
	r.exports.Go(func() {
		time.Sleep(delay)
		r.exportSpans(ctx, v)
	})
}

func (r *request) exportSpans(ctx context.Context, v *visit) {
	scopes := []*tracepb.ScopeSpans{{Spans: v.spans}}
	if v.input == inputPlugin {
		scopes = append(scopes, v.buildMarker())
	}
	r.recordWrite(v, &writeEvent{exchange: r.postSpans(ctx, v.host, scopes...)})
}

func (c *client) postSpans(ctx context.Context, host *agent, scopes ...*tracepb.ScopeSpans) exchange {
	body := encodeMessage(&tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{{
		Resource:   &resourcepb.Resource{Attributes: newAttributes(serviceKey, host.service)},
		ScopeSpans: scopes,
	}}})
	result, _ := c.sendRequest(ctx, host.host, http.MethodPost, host.url+"/v1/traces", c.triggerToken, "application/x-protobuf", body)
	return result
}

func (r *request) recordWrite(v *visit, write *writeEvent) {
	write.Input, write.Unreferenced, write.RequestStart, write.VisitEnd = v.input, v.isUnreferenced, r.start, v.endTime
	for _, sent := range v.spans {
		write.Spans = append(write.Spans, computeSpanDigest(v.host.service, sent))
	}
	r.record.appendEvent(event{TraceID: r.traceID.String(), Write: write})
}

func computeSpanDigest(service string, encoded *tracepb.Span) span {
	content := spanContent{
		TraceID: hex.EncodeToString(encoded.TraceId), SpanID: hex.EncodeToString(encoded.SpanId), ParentSpanID: hex.EncodeToString(encoded.ParentSpanId),
		Name: encoded.Name, Kind: int(encoded.Kind), StartTimeUnixNano: encoded.StartTimeUnixNano, EndTimeUnixNano: encoded.EndTimeUnixNano,
	}
	return content.computeDigest(service, getAttribute(encoded.Attributes, payloadKey))
}

func getAttribute(attributes []*commonpb.KeyValue, key string) string {
	for _, attribute := range attributes {
		if attribute.Key == key {
			return attribute.Value.GetStringValue()
		}
	}
	return ""
}
