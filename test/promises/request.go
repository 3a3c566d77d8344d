package main

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/sdk"
)

const (
	serviceKey      = "service.name"
	payloadKey      = "payload"
	maxCallDepth    = 2
	maxCallCount    = 2 // Per visit.
	maxPayloadBytes = 200
	// A large payload exceeds what a pin returns inline, so the coordinator must fetch it.
	maxLargePayloadBytes = 40_000
	maxExportDelay       = 5900 * time.Millisecond // Just below settleWindow.
	maxVisitDelay        = 3 * time.Second         // Longer than the wait for a collecting revision.
	maxRepeatDelay       = 10 * time.Second
	maxReopenDelay       = 30 * time.Second
	maxReopenCount       = 3
	maxPollInterval      = 4 * time.Second

	untriggeredProbability  = 0.1
	earlyTriggerProbability = 0.2 // The trigger precedes the calls of the root visit.
	repeatProbability       = 0.2 // Of a second trigger, and of a second export of the same OTLP spans.
	lateSpanProbability     = 0.3
	reopenProbability       = 0.15
	indirectProbability     = 0.1
	slowVisitProbability    = 0.1
	largePayloadProbability = 0.002
	// delayedExportProbability is that of an OTLP request with batching exporters, and then of a delay of each export.
	delayedExportProbability = 0.7
)

// request is one simulated request: a tree of visits that depends only on the seed and the request's index.
type request struct {
	*client
	random        *rand.Rand // Used only by the goroutine of execute.
	traceID       sdk.TraceID
	useLibrary    bool
	visited       []*agent
	triggers      sync.WaitGroup
	isAccepted    atomic.Bool
	triggerEarly  bool
	delaysExports bool
	exports       sync.WaitGroup
}

func newRequest(c *client, index uint64) *request {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], c.seed)
	binary.LittleEndian.PutUint64(seed[8:], index)
	r := &request{client: c, random: rand.New(rand.NewChaCha8(seed))}
	r.traceID = sdk.TraceID(r.drawBytes(len(r.traceID)))
	r.useLibrary = !r.drawBool(c.otlpShare) && len(c.libraryAgents) > 0
	return r
}

func (r *request) drawBool(probability float64) bool { return r.random.Float64() < probability }

func (r *request) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *request) drawBytes(count int) []byte {
	bytes := make([]byte, count)
	for index := range bytes {
		bytes[index] = byte(r.random.Uint32())
	}
	return bytes
}

func (r *request) drawAgent() *agent {
	if r.useLibrary {
		return drawElement(r.random, r.libraryAgents)
	}
	return drawElement(r.random, r.allAgents)
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (r *request) execute(ctx context.Context) {
	isTriggered := !r.drawBool(untriggeredProbability)
	r.triggerEarly = isTriggered && r.useLibrary && r.drawBool(earlyTriggerProbability)
	r.delaysExports = r.drawBool(delayedExportProbability)
	defer r.exports.Wait()
	rootID := r.runVisit(ctx, r.drawAgent(), sdk.CallContext{}, nil, 0)
	if isTriggered && !r.triggerEarly {
		r.startTrigger(ctx, "ended")
	}
	if isTriggered && r.drawBool(repeatProbability) {
		time.Sleep(r.drawDuration(maxRepeatDelay) >> r.random.IntN(12))
		r.startTrigger(ctx, "repeated")
	}
	if r.triggers.Wait(); !r.isAccepted.Load() {
		return
	}
	r.pollUntilFinished(ctx)
	if !r.useLibrary && r.drawBool(lateSpanProbability) && r.getElapsed() < r.duration {
		r.exportLateSpan(ctx, r.visited[0], rootID)
	}
	if r.drawBool(reopenProbability) {
		r.reopenTrace(ctx, rootID)
	}
}

// reopenTrace sends late spans and triggers at intervals in which hosts may forget the finished trace.
func (r *request) reopenTrace(ctx context.Context, rootID []byte) {
	defer r.triggers.Wait()
	for index := range maxReopenCount {
		delay := r.drawDuration(maxReopenDelay)
		if r.getElapsed()+delay > r.duration {
			return
		}
		if time.Sleep(delay); !r.useLibrary && r.drawBool(0.5) {
			r.exportLateSpan(ctx, drawElement(r.random, r.visited), rootID)
		} else {
			r.startTrigger(ctx, fmt.Sprint("reopened_", index))
		}
	}
}

func (r *request) exportLateSpan(ctx context.Context, host *agent, parentID []byte) {
	late := r.startSpan(tracepb.Span_SPAN_KIND_INTERNAL, parentID)
	late.EndTimeUnixNano = r.getUnixNano()
	r.exportSpans(ctx, host, []*tracepb.Span{late}, writeEvent{Late: true})
}

func (r *request) pollUntilFinished(ctx context.Context) {
	for interval := 20 * time.Millisecond; !r.isPastDrain(); interval = min(4*interval, maxPollInterval) {
		time.Sleep(interval)
		if r.recordRead(ctx, drawElement(r.random, r.coordinatorURLs)).isFinished() {
			return
		}
	}
}

// runVisit writes one server span, and for each call a client span and the callee's visit. It returns the ID of the
// server span.
func (r *request) runVisit(ctx context.Context, host *agent, inbound sdk.CallContext, parentID []byte, depth int) []byte {
	r.visited = append(r.visited, host)
	spans := []*tracepb.Span{r.startSpan(tracepb.Span_SPAN_KIND_SERVER, parentID)}
	var visit sdk.Visit
	if r.useLibrary && depth == 0 {
		visit = host.provider.StartRootVisit(r.traceID)
	} else if r.useLibrary {
		visit = host.provider.StartVisit(inbound)
	}
	if depth == 0 && r.triggerEarly {
		r.startTrigger(ctx, "running")
	}
	if r.drawBool(slowVisitProbability) {
		time.Sleep(r.drawDuration(maxVisitDelay))
	}
	for callCount := r.random.IntN(maxCallCount + 1); depth < maxCallDepth && callCount > 0; callCount-- {
		callee, clientSpan := r.drawAgent(), r.startSpan(tracepb.Span_SPAN_KIND_CLIENT, spans[0].SpanId)
		var outbound sdk.CallContext
		if r.useLibrary && r.drawBool(indirectProbability) {
			outbound = visit.StartCall(sdk.NewCallID(), 0, sdk.RouteIndirect)
		} else if r.useLibrary {
			outbound = visit.StartCall(sdk.NewCallID(), sdk.HashHostName(callee.host), sdk.RouteDirect)
		}
		r.runVisit(ctx, callee, outbound, clientSpan.SpanId, depth+1)
		spans = append(spans, clientSpan)
	}
	for _, ended := range spans {
		ended.EndTimeUnixNano = r.getUnixNano()
	}
	if r.useLibrary {
		r.writeToLibrary(host, &visit, spans)
	} else if r.scheduleExport(ctx, host, spans); r.drawBool(repeatProbability) {
		r.scheduleExport(ctx, host, spans)
	}
	return spans[0].SpanId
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

func (r *request) writeToLibrary(host *agent, visit *sdk.Visit, spans []*tracepb.Span) {
	start := r.getElapsed()
	for _, ended := range spans {
		visit.WriteSpan(encodeMessage(ended))
	}
	visit.End()
	r.recordWrite(host, spans, &writeEvent{exchange: exchange{Node: host.host, Start: start, End: r.getElapsed(), Status: http.StatusOK}, Library: true})
}

// scheduleExport exports at once or, like the batch processor of a stock SDK, after a delay that may span the trigger.
func (r *request) scheduleExport(ctx context.Context, host *agent, spans []*tracepb.Span) {
	if !r.delaysExports || !r.drawBool(delayedExportProbability) {
		r.exportSpans(ctx, host, spans, writeEvent{})
		return
	}
	delay := r.drawDuration(maxExportDelay)
	r.exports.Go(func() {
		time.Sleep(delay)
		r.exportSpans(ctx, host, spans, writeEvent{Delayed: true})
	})
}

// exportSpans sets the exchange and the spans of write, and records it.
func (r *request) exportSpans(ctx context.Context, host *agent, spans []*tracepb.Span, write writeEvent) {
	write.exchange = r.postSpans(ctx, host, spans)
	r.recordWrite(host, spans, &write)
}

func (c *client) postSpans(ctx context.Context, host *agent, spans []*tracepb.Span) exchange {
	body := encodeMessage(&tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{{
		Resource:   &resourcepb.Resource{Attributes: newAttributes(serviceKey, host.getService())},
		ScopeSpans: []*tracepb.ScopeSpans{{Spans: spans}},
	}}})
	result, _ := c.sendRequest(ctx, host.host, host.url+"/v1/traces", c.triggerToken, "application/x-protobuf", body)
	return result
}

func (r *request) recordWrite(host *agent, spans []*tracepb.Span, write *writeEvent) {
	for _, sent := range spans {
		content := spanContent{
			TraceID: r.traceID.String(), SpanID: hex.EncodeToString(sent.SpanId), ParentSpanID: hex.EncodeToString(sent.ParentSpanId),
			Name: sent.Name, Kind: int(sent.Kind), StartTimeUnixNano: sent.StartTimeUnixNano, EndTimeUnixNano: sent.EndTimeUnixNano,
		}
		write.Spans = append(write.Spans, content.computeDigest(host.getService(), sent.Attributes[0].Value.GetStringValue()))
	}
	r.record.appendEvent(event{TraceID: r.traceID.String(), Write: write})
}

// startTrigger submits a trigger in the background: to a coordinator, or to a visited host over HTTP or the library.
// Directly after an acceptance it reads the trace from every coordinator.
func (r *request) startTrigger(ctx context.Context, name string) {
	host, coordinatorURL, route := drawElement(r.random, r.visited), drawElement(r.random, r.coordinatorURLs), r.random.IntN(4)
	r.triggers.Go(func() {
		trigger := &triggerEvent{Name: name}
		switch {
		case route == 0:
			trigger.exchange = r.postTrigger(ctx, coordinatorURL, coordinatorURL, r.traceID.String(), name)
		case route == 1 || host.provider == nil:
			trigger.exchange = r.postTrigger(ctx, host.host, host.url, r.traceID.String(), name)
		default:
			trigger.exchange = r.triggerThroughLibrary(host, name)
		}
		r.record.appendEvent(event{TraceID: r.traceID.String(), Trigger: trigger})
		if trigger.Status == http.StatusAccepted {
			r.isAccepted.Store(true)
			for _, url := range r.coordinatorURLs {
				r.triggers.Go(func() { r.recordRead(ctx, url) })
			}
		}
	})
}

func (r *request) triggerThroughLibrary(host *agent, name string) exchange {
	result := exchange{Node: host.host, Start: r.getElapsed()}
	answer := make(chan error, 1)
	host.provider.SubmitTrigger(r.traceID, name, 0, func(_ sdk.TraceID, _ uint64, err error) { answer <- err })
	select {
	case err := <-answer:
		result.Status = convertTriggerError(err)
	case <-time.After(requestTimeout):
		result.Error = "the library did not call the callback"
	}
	result.End = r.getElapsed()
	return result
}

func convertTriggerError(err error) (status int) {
	switch {
	case err == nil:
		return http.StatusAccepted
	case errors.Is(err, sdk.ErrOverloaded), errors.Is(err, sdk.ErrStorageFull):
		return http.StatusTooManyRequests
	case errors.Is(err, sdk.ErrUnavailable):
		return http.StatusServiceUnavailable
	default:
		return http.StatusBadRequest
	}
}

func (r *request) recordRead(ctx context.Context, url string) *readEvent {
	read := r.readTrace(ctx, url, r.traceID.String())
	r.record.appendEvent(event{TraceID: r.traceID.String(), Read: read})
	return read
}
