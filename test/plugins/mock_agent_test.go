package plugins

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const (
	mockRequestLimitBytes = 1 << 20 // A larger request gets status 413.
	mockAbortLimitBytes   = 4 << 20 // A larger request gets no response.
)

type watermark struct {
	millis      int64 // Zero without a W record.
	recordCount int   // The length of exports.records after the request.
}

// exports is the content of accepted OTLP requests.
type exports struct {
	headers        []string    // The H records.
	records        []string    // Neither H nor W.
	watermarks     []watermark // One for each marker.
	spans          []ptrace.Span
	uncountedSpans []ptrace.Span // Of requests with no marker.
	spanDocuments  []string      // Each span with its resource and scope, as JSON.
}

// mockAgent serves the agent's endpoints for plug-ins. It also stands in for another OTLP back end.
type mockAgent struct {
	*httptest.Server
	isUnavailable atomic.Bool
	isCollector   atomic.Bool // An ordinary OTLP collector, which has no /api/v1/propagation.
	isBehindProxy atomic.Bool // It refuses visit streams.

	queue      *queueAgent // Nil without addQueue.
	drainQueue func()      // It adds to exports.

	mutex              sync.Mutex
	exports            exports
	refusedBodies      []string
	triggerBodies      []string
	streams            []*visitStream // Those that no test has taken.
	streamRequestCount int
}

func startMockAgent(t testing.TB) *mockAgent {
	agent := newMockAgent(t, newPropagationMux(t))
	agent.Start()
	return agent
}

// startMockAgentOnReservedPort returns an agent whose port no other test can get after its Close.
func startMockAgentOnReservedPort(t testing.TB) *mockAgent {
	ports, release, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(release)
	agent := newMockAgent(t, newPropagationMux(t))
	require.NoError(t, agent.Listener.Close())
	agent.Listener, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", ports[0]))
	require.NoError(t, err)
	agent.Start()
	return agent
}

func newMockAgent(t testing.TB, mux *http.ServeMux) *mockAgent {
	agent := &mockAgent{}
	mux.HandleFunc("POST /api/v1/visits", func(writer http.ResponseWriter, request *http.Request) { agent.serveVisitStream(t, writer, request) })
	mux.HandleFunc("POST /", func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		agent.mutex.Lock()
		defer agent.mutex.Unlock()
		switch {
		case err != nil: // The driver was killed.
		case request.URL.Path == "/api/v1/triggers" && strings.Contains(string(body), "storm"):
			http.Error(writer, `{"error": {"code": "overloaded", "message": "load is 2"}}`, http.StatusTooManyRequests)
		case request.URL.Path == "/api/v1/triggers":
			agent.triggerBodies = append(agent.triggerBodies, string(body))
			writer.WriteHeader(http.StatusAccepted)
			if strings.Contains(string(body), "prompt") { // A released agent has no such field.
				_, _ = io.WriteString(writer, `{"stored": true}`)
			} else {
				_, _ = io.WriteString(writer, `{}`)
			}
		case agent.isUnavailable.Load():
			agent.refusedBodies = append(agent.refusedBodies, string(body))
			writer.WriteHeader(http.StatusServiceUnavailable)
		case len(body) > mockAbortLimitBytes:
			panic(http.ErrAbortHandler)
		case len(body) > mockRequestLimitBytes:
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
		default:
			traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
			if assert.NoError(t, err) {
				agent.exports.addRequest(traces)
			}
		}
	})
	agent.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if agent.isCollector.Load() && request.Method == http.MethodGet {
			http.NotFound(writer, request)
		} else {
			mux.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(func() {
		agent.Close()
		agent.mutex.Lock()
		defer agent.mutex.Unlock()
		for _, stream := range agent.streams {
			stream.Close()
		}
	})
	return agent
}

func newPropagationMux(t testing.TB) *http.ServeMux { return newPropagationMuxWithPort(t, "4317") }

func newPropagationMuxWithPort(t testing.TB, grpcPort string) *http.ServeMux {
	mux, file := http.NewServeMux(), readVectors(t)
	mux.HandleFunc("GET /api/v1/propagation", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(map[string]string{"token": file.Token, "external_addresses": file.ExternalAddresses, "grpc_port": grpcPort})
	})
	return mux
}

func (e *exports) addRequest(traces ptrace.Traces) {
	var spans []ptrace.Span
	destination := &e.uncountedSpans
	for _, resource := range traces.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				if text, found := span.Attributes().Get("retrace.records"); found && scope.Scope().Name() == "retrace.visits" {
					e.addMarker(text.Str())
					destination = &e.spans
				} else {
					spans = append(spans, span)
					e.spanDocuments = append(e.spanDocuments, encodeSpanJSON(resource, scope, span))
				}
			}
		}
	}
	*destination = append(*destination, spans...)
}

func (e *exports) addMarker(text string) {
	var millis int64
	lines := strings.Split(text, "\n")
	for _, line := range lines[1 : len(lines)-1] {
		if _, err := fmt.Sscanf(line, "W %d", &millis); err != nil {
			e.records = append(e.records, line)
		}
	}
	e.headers, e.watermarks = append(e.headers, lines[0]), append(e.watermarks, watermark{millis, len(e.records)})
}

func (e exports) endsWithFinalExport() bool {
	return len(e.watermarks) > 0 && e.watermarks[len(e.watermarks)-1].millis == 0
}

func encodeSpanJSON(resource ptrace.ResourceSpans, scope ptrace.ScopeSpans, span ptrace.Span) string {
	traces := ptrace.NewTraces()
	resourceCopy := traces.ResourceSpans().AppendEmpty()
	scopeCopy := resourceCopy.ScopeSpans().AppendEmpty()
	resource.Resource().Attributes().CopyTo(resourceCopy.Resource().Attributes()) // Plug-ins send no entity references.
	scope.Scope().CopyTo(scopeCopy.Scope())
	span.CopyTo(scopeCopy.Spans().AppendEmpty())
	document, _ := new(ptrace.JSONMarshaler).MarshalTraces(traces) // It writes to memory.
	return string(document)
}

func (e exports) filterRecords(prefix string) []string {
	return slices.DeleteFunc(slices.Clone(e.records), func(record string) bool { return !strings.HasPrefix(record, prefix) })
}

// takeExports waits until isReady accepts the exports since the previous call, and returns them.
func (a *mockAgent) takeExports(t testing.TB, isReady func(exports) bool) (taken exports) {
	t.Helper()
	testutil.WaitUntil(t, "the expected exports arrive", func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.queue != nil {
			a.drainQueue()
		}
		if !isReady(a.exports) {
			return false
		}
		taken, a.exports = a.exports, exports{}
		return true
	})
	return taken
}

// replaceWithCollector closes every connection, as the exit of an agent would.
func (a *mockAgent) replaceWithCollector() {
	a.isCollector.Store(true)
	a.CloseClientConnections()
}

func (a *mockAgent) takeRecords(t testing.TB, minCount int) exports {
	t.Helper()
	return a.takeExports(t, func(e exports) bool { return len(e.records) >= minCount })
}

func (a *mockAgent) getBodies() (refused, triggers []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.refusedBodies), slices.Clone(a.triggerBodies)
}

func (a *mockAgent) waitForRetries(t testing.TB) {
	testutil.WaitUntil(t, "the plug-in repeats its request", func() bool {
		refused, _ := a.getBodies()
		return len(refused) > 2
	})
}
