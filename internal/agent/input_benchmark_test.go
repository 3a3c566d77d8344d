package agent

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/receiver"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
)

const (
	visitsPerBatch = 256
	spansPerVisit  = 2
)

// benchmarkVisit is a linked visit with a server span, a client span and one call.
type benchmarkVisit struct {
	start, call, end model.Event
	spans            [][]byte
}

func generateVisits(random *rand.Rand, templates [][]byte) (visits []benchmarkVisit) {
	for spans := range slices.Chunk(templates, spansPerVisit) {
		var id model.TraceID
		binary.LittleEndian.PutUint64(id[:], random.Uint64())
		binary.LittleEndian.PutUint64(id[8:], random.Uint64())
		for _, span := range spans {
			var fields otlp.SpanFields
			_ = otlp.ScanSpan(span, &fields)
			copy(span[bytes.Index(span, fields.TraceID[:]):], id[:])
		}
		inbound := model.Visit{CallID: model.CallID(random.Uint64()), Caller: model.HostKey(1 + random.IntN(20)), ParentSpanID: [8]byte(id[8:])}
		start := model.Event{TraceID: id, Kind: model.EventVisitStart, VisitID: random.Uint64(), Visit: inbound}
		end := start
		end.Kind, end.SpanCount, end.CallCount = model.EventVisitEnd, spansPerVisit, 1
		call := model.Event{TraceID: id, Kind: model.EventCall, Call: model.Call{ID: model.CallID(random.Uint64()), SpanID: [8]byte(id[:8])}}
		visits = append(visits, benchmarkVisit{start, call, end, spans})
	}
	return visits
}

// prepareBatch writes or encodes visits, and returns the agent's part of the work.
type prepareBatch func(visits []benchmarkVisit) (ingest func())

func prepareLibraryInput(b *testing.B, a *Agent) prepareBatch {
	source := otlptest.NewSource("shop")
	client := shmqueue.NewClient(shmqueue.ClientOptions{SocketPath: a.config.SocketPath, Resource: source.Resource, SubqueueCount: 1, OnError: func(error) {}})
	b.Cleanup(func() { require.NoError(b, client.Close(b.Context())) })
	require.NoError(b, client.WaitUntilConnected(b.Context()))
	scope := client.RegisterScope(source.Scope)
	return func(visits []benchmarkVisit) func() {
		for _, visit := range visits {
			client.WriteEvent(&visit.start)
			client.WriteEvent(&visit.call)
			for _, span := range visit.spans {
				client.WriteSpan(&scope, visit.start.TraceID, span)
			}
			client.WriteEvent(&visit.end)
		}
		return func() { a.pipeline.DrainInput() }
	}
}

func prepareQueuePluginInput(b *testing.B, a *Agent) prepareBatch {
	client := queuetest.ConnectNamed(b, a.config.SocketPath)
	return func(visits []benchmarkVisit) func() {
		for _, visit := range visits {
			id, inbound := visit.start.TraceID, visit.start.Visit
			value := a.propagation.getKey().Format(breadcrumb.Exact{ParentSpanID: inbound.ParentSpanID, CallID: inbound.CallID, Caller: inbound.Caller})
			start := fmt.Appendf(nil, "S %s %016x %x 2 %s", id, visit.start.VisitID, inbound.ParentSpanID, value)
			call := fmt.Appendf(nil, "C %s %016x %x 3", id, uint64(visit.call.Call.ID), visit.call.Call.SpanID)
			end := fmt.Appendf(nil, "E %s %016x %x 2 2 1 %s", id, visit.start.VisitID, inbound.ParentSpanID, value)
			encodeSpan := func(index int) []byte {
				return queuetest.EncodeRecord(queuetest.KindSpan, slices.Concat(id[:], []byte{0, 0}, visit.spans[index]))
			}
			client.WriteFrame(0, queuetest.EncodeRecord(queuetest.KindLine, start))
			client.WriteFrame(0, queuetest.EncodeRecord(queuetest.KindLine, call))
			client.WriteFrame(0, encodeSpan(0))
			require.True(b, client.WriteFrame(0, encodeSpan(1), queuetest.EncodeRecord(queuetest.KindLine, end)))
		}
		return func() { a.pipeline.DrainInput() }
	}
}

func prepareOTLPInput(b *testing.B, a *Agent, isPlugin bool) prepareBatch {
	handler := receiver.New(otlpSink{a}, a.propagation.getKey, a.config.BufferBytes, a.budget, &a.pipeline.requestBacklog, prometheus.NewRegistry())
	encoder := counted.NewEncoder(a.propagation.getKey())
	return func(visits []benchmarkVisit) func() {
		var spans [][]byte
		for _, visit := range visits {
			spans = append(spans, visit.spans...)
			encoder.AddEvent(&visit.start)
			encoder.AddEvent(&visit.call)
			encoder.AddEvent(&visit.end)
		}
		body := otlptest.NewRequest("shop", spans...)
		if marked := encoder.AppendMarker(body); isPlugin {
			body = marked
		}
		request, response := httptest.NewRequest(http.MethodPost, "/v1/traces", bytes.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/x-protobuf")
		return func() {
			handler.ServeHTTP(response, request)
			require.Equal(b, http.StatusOK, response.Code)
		}
	}
}

// BenchmarkInput measures the agent's time for one visit, from its queue or its request to the ring.
func BenchmarkInput(b *testing.B) {
	for _, input := range []struct {
		name    string
		connect func(*testing.B, *Agent) prepareBatch
	}{
		{"library", prepareLibraryInput},
		{"queue_plugin", prepareQueuePluginInput},
		{"otlp_plugin", func(b *testing.B, a *Agent) prepareBatch { return prepareOTLPInput(b, a, true) }},
		{"otlp_stock", func(b *testing.B, a *Agent) prepareBatch { return prepareOTLPInput(b, a, false) }},
	} {
		b.Run(input.name, func(b *testing.B) {
			a := startAgent(b, newConfig(b, "--buffer-size=256MB"))
			a.propagation.setCluster("cluster")
			prepare, random := input.connect(b, a), rand.New(rand.NewPCG(1, 2))
			templates := otlptest.GenerateHTTPSpans(1, visitsPerBatch*spansPerVisit)
			for b.Loop() {
				b.StopTimer()
				ingest := prepare(generateVisits(random, templates))
				b.StartTimer()
				ingest()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*visitsPerBatch), "ns/visit")
		})
	}
}
