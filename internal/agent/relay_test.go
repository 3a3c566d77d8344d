package agent

import (
	"context"
	"io"
	"log/slog"
	"net"
	"runtime"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestExportFailsIfTheSuccessorHasExited(t *testing.T) {
	config := newConfig(t, "--takeover")
	first, request := startAgent(t, config), encodeHTTPExport(encodeExport(1))
	conn := dialHTTP(t, first)
	require.NoError(t, conn.finishRequest(request))
	_, err := conn.Write(request[:len(request)-1])
	require.NoError(t, err)
	require.NoError(t, startAgent(t, config).Close())
	require.Error(t, conn.finishRequest(request[len(request)-1:]))
}

func TestRelayedTriggerEndsWithItsContext(t *testing.T) {
	config := newConfig(t, "--takeover")
	first := startAgent(t, config)
	second := startAgent(t, config)
	ctx, cancel := context.WithCancel(t.Context())
	outcomes := make(chan model.Outcome, 1)
	go func() {
		outcomes <- first.submitTrigger(ctx, model.TriggerRequest{TraceID: otlptest.NewTraceID(1), Name: "slow"})
	}()
	testutil.WaitUntil(t, "the successor has the trigger", func() bool { return second.uplink.GetStatus().PendingTriggerCount == 1 })
	cancel()
	require.Equal(t, model.OutcomeUnknown, <-outcomes)
	require.Equal(t, 1, second.uplink.GetStatus().PendingTriggerCount, "the answer must not wait for the successor's timeout")
}

func TestRelayedTriggerHasTheAgeOfItsInterruptedAttempt(t *testing.T) {
	config, relayDirectory := newConfig(t, "--takeover"), t.TempDir()
	listener, err := takeover.Listen(relayDirectory)
	require.NoError(t, err)
	defer listener.Close()
	first := startAgent(t, config)
	first.config.BufferDirectory = relayDirectory // The test receives the call in place of the successor.
	go first.submitTrigger(t.Context(), model.TriggerRequest{ID: 7, TraceID: otlptest.NewTraceID(1), Name: "slow"})
	testutil.WaitUntil(t, "the trigger is pending", func() bool { return first.uplink.GetStatus().PendingTriggerCount == 1 })
	startAgent(t, config)
	conn, err := listener.AcceptUnix()
	require.NoError(t, err)
	defer conn.Close()
	var call takeover.Call
	_, err = takeover.Conn{UnixConn: conn}.Receive(&call)
	require.NoError(t, err)
	require.Equal(t, model.TriggerID(7), call.Trigger.ID)
}

func TestTakeoverClosesConnectionsToAnAddressThatItGivesUp(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has the address 127.0.0.2 by default")
	}
	config := newConfig(t, "--takeover", "--http-address=127.0.0.2:0")
	first, request := startAgent(t, config), encodeHTTPExport(encodeExport(1))
	conn := dialHTTP(t, first)
	require.NoError(t, conn.finishRequest(request))
	config.HTTPAddress = "127.0.0.1:0"
	startAgent(t, config)
	require.NoError(t, <-first.Replaced())
	require.Error(t, conn.finishRequest(request))
}

// An agent that another process has just replaced closes the connection in this way.
func TestTakeoverDialsAgainAfterAConnectionWithoutAnOffer(t *testing.T) {
	config := newConfig(t, "--takeover")
	require.NoError(t, config.complete())
	listener, err := takeover.Listen(config.BufferDirectory)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for _, answers := range []bool{false, true} {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if conn := (takeover.Conn{UnixConn: accepted.(*net.UnixConn)}); answers {
				assert.NoError(t, conn.Send(takeover.Offer{Refusal: "refused by the second agent"}))
				_, _ = io.Copy(io.Discard, conn)
			}
			accepted.Close()
		}
	}()
	a, err := Start(config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	if err == nil {
		defer a.Close()
	}
	require.ErrorContains(t, err, "refused by the second agent")
}
