package plugins

import (
	"encoding/hex"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// countRedirectedCalls runs program with a URL for each of paths, and returns the counts of its calls. The path /N is redirected N times,
// and every other request for /retry gets no response.
func countRedirectedCalls(t *testing.T, l loader, program string, paths ...string) (callCount, markerCount int) {
	var retryRequestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/retry" && retryRequestCount.Add(1)%2 == 1 {
			panic(http.ErrAbortHandler)
		}
		if redirectCount, _ := strconv.Atoi(request.URL.Path[1:]); redirectCount > 0 {
			http.Redirect(writer, request, "/"+strconv.Itoa(redirectCount-1), http.StatusTemporaryRedirect)
		}
	}))
	defer server.Close()
	arguments := []string{program}
	for _, path := range paths {
		arguments = append(arguments, server.URL+path)
	}
	return countProgramCalls(t, l, arguments...)
}

func countProgramCalls(t *testing.T, l loader, arguments ...string) (callCount, markerCount int) {
	agent := startMockAgent(t)
	l.runProgram(t, stack.Plugin, agent, arguments...)
	records := agent.takeRecords(t, 0) // The program has exited.
	for _, record := range records.filterRecords("C") {
		fields := strings.Fields(record)
		id, err := strconv.ParseUint(fields[2], 16, 64)
		require.NoError(t, err)
		spanID, err := hex.DecodeString(fields[3])
		require.NoError(t, err)
		if (model.Call{ID: model.CallID(id), SpanID: [8]byte(spanID)}).IsRequestMarker() {
			markerCount++
		} else {
			callCount++
		}
	}
	countedCalls := 0
	for _, record := range records.filterRecords("E") {
		count, err := strconv.Atoi(strings.Fields(record)[6])
		require.NoError(t, err)
		countedCalls += count
	}
	require.Equal(t, callCount+markerCount, countedCalls)
	return callCount, markerCount
}

func TestPythonRedirectExpectsACalleeForEachRequest(t *testing.T) {
	t.Parallel()
	callCount, markerCount := countRedirectedCalls(t, pythonLoader, "testdata/python/redirect.py", "/0", "/2")
	require.Equal(t, 2, callCount)
	require.Equal(t, 3, markerCount)
}

// The proxy answers every request itself, so no host of these URLs is resolved.
func TestPythonRedirectThroughAProxyExpectsNoCalleeAtADeclaredDestination(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if location := request.URL.Query().Get("to"); location != "" {
			http.Redirect(writer, request, location, http.StatusTemporaryRedirect)
		}
	}))
	defer proxy.Close()
	for location, expectedMarkerCount := range map[string]int{"http://api.partner.example/": 0, "http://API.partner.example:8080/": 0, "http://stock.example/api.partner.example": 2} {
		callCount, markerCount := countProgramCalls(t, pythonLoader, "testdata/python/redirect.py", "--proxy", proxy.URL, "http://ledger.example/?to="+location)
		require.Equal(t, 1, callCount, location)
		require.Equal(t, expectedMarkerCount, markerCount, location)
	}
}

func TestJavaRedirectExpectsACalleeForEachRequest(t *testing.T) {
	const clientCount, retryingClientCount = 6, 2
	b3Loader := javaAgentLoader
	b3Loader.name, b3Loader.variables = "java_agent_b3", []string{"OTEL_PROPAGATORS=b3"}
	runForLoaders(t, []loader{javaAgentLoader, selectJava("2.0.0", "1.37.0"), b3Loader}, func(t *testing.T, l loader) {
		callCount, markerCount := countRedirectedCalls(t, l, "driver.Redirect", "/0", "/2", "/retry")
		require.Equal(t, 2*clientCount+retryingClientCount, callCount)
		require.Equal(t, 3*clientCount+2*retryingClientCount, markerCount)
	})
}

func TestRedirectOfAURLConnectionWithNoJavaAgentExpectsTwoCallees(t *testing.T) {
	t.Parallel()
	callCount, markerCount := countRedirectedCalls(t, javaSDKLoader, "driver.ManualRedirect", "/0", "/1")
	require.Equal(t, 2, callCount)
	require.Equal(t, 2, markerCount)
}

func TestRedirectWithNoJavaAgentExpectsACalleeForEachRequest(t *testing.T) {
	paths := []string{"/2"}
	if isControl := testutil.StartKnownIssue(t); isControl {
		paths = []string{"/0", "/0", "/0"}
	}
	callCount, markerCount := countRedirectedCalls(t, javaSDKLoader, "driver.ManualRedirect", paths...)
	require.Equal(t, 3, max(callCount, markerCount), testutil.KnownIssue)
}

func TestAiohttpRedirectExpectsACalleeForEachRequest(t *testing.T) {
	t.Parallel()
	callCount, markerCount := countRedirectedCalls(t, pythonLoader, "testdata/python/redirect_aiohttp.py", "/0", "/2")
	require.Equal(t, 2, callCount)
	require.Equal(t, 3, markerCount)
}
