//go:build linux

package agent

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const streamProcessID = 0xaa

// streamProcess is a plug-in process with a visit stream. Its clock is that of the test, plus one second.
type streamProcess struct {
	t         *testing.T
	agent     *Agent
	conn      *net.TCPConn
	startedAt time.Time
}

func startStreamProcess(t *testing.T) *streamProcess {
	t.Parallel()
	process := &streamProcess{t: t, agent: startAgent(t, newConfig(t)), startedAt: time.Now().Add(-time.Second)}
	process.agent.pipeline.runLocked(func() { process.agent.receiveSettingsLocked(settings.NewDefault()) })
	process.sendWatermark()
	require.Equal(t, http.StatusOK, process.requestStream(func(local netip.AddrPort) netip.AddrPort { return local }))
	return process
}

func (process *streamProcess) requestStream(getDeclaredAddress func(local netip.AddrPort) netip.AddrPort) (status int) {
	conn, err := net.Dial("tcp", process.agent.listeners.http.Addr().String())
	require.NoError(process.t, err)
	process.t.Cleanup(func() { conn.Close() })
	process.conn = conn.(*net.TCPConn)
	require.NoError(process.t, process.conn.SetKeepAlive(false))
	declared := getDeclaredAddress(conn.LocalAddr().(*net.TCPAddr).AddrPort())
	body := fmt.Sprintf(`{"process": "%016x", "address": "%s", "port": %d}`, streamProcessID, declared.Addr(), declared.Port())
	process.writeText(fmt.Sprintf("POST /api/v1/visits HTTP/1.0\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(process.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func (process *streamProcess) writeText(text string) {
	_, err := io.WriteString(process.conn, text)
	require.NoError(process.t, err)
}

func (process *streamProcess) sendWatermark() {
	otlpSink{process.agent}.RecordWatermark(counted.Watermark{ProcessID: streamProcessID, Time: time.Since(process.startedAt)})
}

// coverProcess writes the first line and a later watermark.
func (process *streamProcess) coverProcess() *streamProcess {
	process.writeText(fmt.Sprintf("W %d\n", time.Since(process.startedAt).Milliseconds()))
	process.waitUntil("the stream covers its process", func(p *pipeline) bool {
		p.visitStreams.RecordWatermark(time.Now(), counted.Watermark{ProcessID: streamProcessID, Time: time.Since(process.startedAt)}, p)
		return p.visitStreams.CountCoveredProcesses() == 1
	})
	return process
}

func (process *streamProcess) waitUntil(description string, isReady func(*pipeline) bool) {
	p := &process.agent.pipeline
	testutil.WaitUntil(process.t, description, func() (result bool) {
		p.DrainInput()
		p.runLocked(func() { result = isReady(p) })
		return result
	})
}

func (process *streamProcess) waitUntilUntracked() {
	process.waitUntil("the process is no longer tracked", func(p *pipeline) bool { return len(p.watermarks) == 0 })
}

func formatStart(number int) string {
	return fmt.Sprintf("S %s %016x root 2\n", otlptest.NewTraceID(number), number)
}

func (process *streamProcess) endVisit(number int) {
	event := model.Event{TraceID: otlptest.NewTraceID(number), Kind: model.EventVisitEnd, VisitID: uint64(number)}
	event.Visit.Flags = model.VisitRoot
	require.NoError(process.t, otlpSink{process.agent}.AddEvents([]model.Event{event}))
}

func pinTrace(p *pipeline, number int) *model.Report {
	return p.Pin(&model.PinRequest{TraceID: otlptest.NewTraceID(number)})
}

func TestEndOfAVisitStreamAbortsOnlyTheOpenVisits(t *testing.T) {
	const endedFirst, startedFirst, open = 1, 2, 3
	process := startStreamProcess(t).coverProcess()
	process.endVisit(endedFirst)
	text := formatStart(endedFirst) + formatStart(startedFirst) + formatStart(open)
	process.writeText(text[:len(text)-10])
	process.waitUntil("the start arrives", func(p *pipeline) bool { return len(pinTrace(p, startedFirst).Visits) == 1 })
	process.endVisit(startedFirst)
	process.writeText(text[len(text)-10:])
	require.NoError(t, process.conn.Close())

	process.waitUntil("the open visit is aborted", func(p *pipeline) bool { return pinTrace(p, open).Flags&model.ReportSpansDropped != 0 })
	process.waitUntilUntracked()
	p := &process.agent.pipeline
	p.runLocked(func() {
		for _, number := range []int{endedFirst, startedFirst} {
			require.Zero(t, pinTrace(p, number).Flags&(model.ReportSpansDropped|model.ReportRecordsDropped), number)
		}
	})
	require.Zero(t, countDroppedIntervals(p))
}

func TestVisitStreamCoversAFrozenProcess(t *testing.T) {
	process := startStreamProcess(t).coverProcess()
	frozenAt, p := time.Now(), &process.agent.pipeline
	testutil.WaitUntil(t, "the host is verified beyond the timeout of a watermark", func() bool {
		return p.DrainInput().Sub(frozenAt) > watermarkTimeout+buffer.CheckInterval
	})
	require.Zero(t, countDroppedIntervals(p))
}

func TestVisitStreamThatProvesNothingLeavesTheLossOfASilentProcess(t *testing.T) {
	for name, endStream := range map[string]func(*streamProcess){
		"no first line": func(process *streamProcess) {
			process.sendWatermark()
			require.NoError(process.t, process.conn.Close())
		},
		"no later watermark": func(process *streamProcess) {
			process.sendWatermark()
			process.writeText(fmt.Sprintf("W %d\n", time.Since(process.startedAt).Milliseconds()+1))
			require.NoError(process.t, process.conn.Close())
		},
		"reset": func(process *streamProcess) {
			require.NoError(process.t, process.coverProcess().conn.SetLinger(0))
			require.NoError(process.t, process.conn.Close())
		},
		"malformed line": func(process *streamProcess) { process.coverProcess().writeText("S 12\n") },
		"long line":      func(process *streamProcess) { process.coverProcess().writeText(strings.Repeat("S", 2000)) },
		"watermark after the end": func(process *streamProcess) {
			require.NoError(process.t, process.coverProcess().conn.Close())
			process.waitUntilUntracked()
			process.sendWatermark()
		},
	} {
		t.Run(name, func(t *testing.T) {
			process := startStreamProcess(t)
			endStream(process)
			process.waitUntilUntracked()
			require.NotZero(t, countDroppedIntervals(&process.agent.pipeline))
		})
	}
}

func TestProcessThatIsCutOffIsAnOngoingLoss(t *testing.T) {
	process := startStreamProcess(t).coverProcess()
	raw, err := process.conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	process.waitUntilUntracked()
	time.Sleep(time.Second) // The loss of its silence has ended.
	testutil.WaitUntil(t, "the loss continues", func() bool { return hasOngoingLoss(&process.agent.pipeline, time.Now()) })

	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
	process.waitUntil("the agent ends the stream once the peer answers", func(p *pipeline) bool { return p.visitStreams.GetStreamCount() == 0 })
}

func TestVisitStreamThroughAProxyIsRefused(t *testing.T) {
	process := startStreamProcess(t)
	require.Equal(t, http.StatusConflict, process.requestStream(func(local netip.AddrPort) netip.AddrPort {
		return netip.AddrPortFrom(local.Addr(), local.Port()+1)
	}))
	require.Equal(t, http.StatusConflict, process.requestStream(func(local netip.AddrPort) netip.AddrPort {
		return netip.AddrPortFrom(local.Addr().Next(), local.Port())
	}))
}
