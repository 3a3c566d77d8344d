package plugins

import (
	"bufio"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// visitStream is the mock agent's end of a visit stream.
type visitStream struct {
	net.Conn
	lines     *bufio.Scanner
	processID string
}

// serveVisitStream implements POST /api/v1/visits. The stream is unread until a test takes it.
func (a *mockAgent) serveVisitStream(t testing.TB, writer http.ResponseWriter, request *http.Request) {
	var body struct {
		Process string     `json:"process"`
		Address netip.Addr `json:"address"`
		Port    uint16     `json:"port"`
	}
	if json.NewDecoder(request.Body).Decode(&body) != nil { // The driver was killed.
		return
	}
	assert.Equal(t, request.RemoteAddr, netip.AddrPortFrom(body.Address, body.Port).String())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.streamRequestCount++; a.isBehindProxy.Load() {
		http.Error(writer, "a proxy has changed the address", http.StatusConflict)
		return
	}
	conn, _, err := http.NewResponseController(writer).Hijack()
	if assert.NoError(t, err) {
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: keep-alive\r\nContent-Length: 0\r\n\r\n")
		a.streams = append(a.streams, &visitStream{conn, bufio.NewScanner(conn), body.Process})
	}
}

// takeStream returns the next stream after its first line.
func (a *mockAgent) takeStream(t *testing.T) (stream *visitStream) {
	t.Helper()
	testutil.WaitUntil(t, "the plug-in opens a visit stream", func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if len(a.streams) > 0 {
			stream, a.streams = a.streams[0], a.streams[1:]
		}
		return stream != nil
	})
	t.Cleanup(func() { stream.Close() })
	require.Regexp(t, `^W [1-9]\d*$`, stream.readLine(t))
	return stream
}

func (s *visitStream) readLine(t *testing.T) string {
	t.Helper()
	require.NoError(t, s.SetReadDeadline(time.Now().Add(testutil.Timeout)))
	require.True(t, s.lines.Scan(), "the stream has ended with the error %v", s.lines.Err())
	return s.lines.Text()
}

// readToEnd returns the remaining lines. The error is nil after FIN.
func (s *visitStream) readToEnd(t *testing.T) (lines []string, err error) {
	require.NoError(t, s.SetReadDeadline(time.Now().Add(testutil.Timeout)))
	for s.lines.Scan() {
		lines = append(lines, s.lines.Text())
	}
	return lines, s.lines.Err()
}

func TestVisitStreamHasEachStartOfAKilledProcess(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := l.startDriver(t, agent)
		stream := agent.takeStream(t)
		driver.runCommand(t, command{Op: "serve", Count: 3})
		exported := agent.takeRecords(t, 9)
		require.Equal(t, strings.Fields(exported.headers[0])[2], stream.processID)

		agent.isUnavailable.Store(true)
		ids := driver.runCommand(t, command{Op: "start", Span: "killed", Kind: kindServer})
		require.NoError(t, driver.process.Process.Kill())
		actual, err := stream.readToEnd(t)
		require.NoError(t, err)
		require.Equal(t, append(exported.filterRecords("S"), "S "+ids["trace_id"]+" "+ids["span_id"]+" root 2"), actual)
	})
}

func TestVisitStreamHasTheFirstSpanAfterAShutdown(t *testing.T) {
	runForLoaders(t, []loader{pythonLoader, nodeLoader}, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := startAfterShutdown(t, l, agent)
		stream := agent.takeStream(t)
		driver.runCommand(t, command{})
		require.NoError(t, driver.process.Process.Kill())
		require.Regexp(t, "^S .* root 1$", stream.readLine(t))
	})
}

func TestVisitStreamThatIsFullOrClosedIsReplaced(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		agent := newMockAgent(t, newPropagationMux(t))
		listener, err := agent.Listener.(*net.TCPListener).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, listener.Control(func(descriptor uintptr) { // The sender's buffer is a multiple of the segment size.
			require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1000))
		}))
		agent.Start()
		driver := l.startDriver(t, agent, "OTEL_TRACES_EXPORTER=none", "RETRACE_MAX_QUEUE_SIZE=1")
		require.NoError(t, agent.takeStream(t).Close())
		stream := agent.takeStream(t)
		ids := driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})
		require.Contains(t, stream.readLine(t), ids["trace_id"])

		headers := map[string]string{"traceparent": "00-" + inboundTraceID + "-" + inboundSpanID + "-00", "tracestate": "retrace=" + strings.Repeat("h", 250)}
		testutil.WaitUntil(t, "the plug-in asks for a third stream", func() bool {
			driver.runCommand(t, command{Op: "serve", Count: 300, Headers: headers})
			return agent.getStreamRequestCount() > 2
		})
		_, err = stream.readToEnd(t)
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestRefusedVisitStreamIsLoggedOnce(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		agent.isBehindProxy.Store(true)
		driver := l.startDriver(t, agent)
		testutil.WaitUntil(t, "the plug-in asks again", func() bool { return agent.getStreamRequestCount() > 1 })
		driver.runCommand(t, command{Op: "serve", Count: 1})
		agent.takeRecords(t, 3)
		driver.waitForExit(t)
		require.Equal(t, 1, strings.Count(readFile(t, driver.logPath), "has no visit stream, so a kill of this process concerns all traces: a proxy has"))
	})
}

func (a *mockAgent) getStreamRequestCount() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.streamRequestCount
}
