package e2e

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

// waitForAgentStatus waits until the JSON of the agent's status contains expected.
func waitForAgentStatus(t *testing.T, agent *localcluster.Node, expected string) {
	t.Helper()
	testutil.WaitForSuccess(t, func() error {
		conn, err := net.Dial("tcp", agent.GRPCAddress)
		if err != nil {
			return err
		}
		conn.Close()
		if _, status := sendRequest(t, http.MethodGet, agent.HTTPURL+"/api/v1/status", nil); !bytes.Contains(status, []byte(expected)) {
			return fmt.Errorf("expected %s, actual %s", expected, status)
		}
		return nil
	})
}

func terminateAndWaitForDrain(t *testing.T, agent *localcluster.Node) {
	agent.Terminate()
	waitForLogLine(t, agent, "draining")
}

func waitForLogLine(t *testing.T, node *localcluster.Node, expected string) {
	testutil.WaitUntil(t, "the log has "+expected, func() bool {
		content, _ := os.ReadFile(node.LogPath)
		return bytes.Contains(content, []byte(expected))
	})
}

func TestWaitingTriggersSurviveTakeoverAndRuleTriggersACrash(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "rules.yaml")
	writeRules(t, path, "{name: failed, error: true}")
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, AgentFlags: []string{"--rules", path}})
	coordinator, upgraded, crashed := cluster.Coordinators[0], cluster.Agents[0], cluster.Agents[1]
	provider := sdk.NewProvider(sdk.WithSocketPath(upgraded.SocketPath))
	defer provider.Shutdown(t.Context()) //nolint:errcheck // The test has its results by then.
	require.NoError(t, provider.WaitUntilConnected(newWaitContext(t)))

	coordinator.Pause()
	ctx, span := provider.Tracer("test").Start(t.Context(), "library")
	span.End()
	httpID, results := newTraceID(), make(chan error, 2)
	sendTraces(t, upgraded, buildTraces(httpID, "shop", testSpan{name: "http", id: 1}))
	go func() { results <- provider.Trigger(ctx, "slow") }()
	go func() { results <- upgraded.Client.Trigger(ctx, httpID, "slow") }()
	idsBySpanName := map[string]client.TraceID{
		"library": client.TraceID(span.SpanContext().TraceID()), "http": httpID,
		"upgraded": sendFailedSpan(t, upgraded, "upgraded"), "crashed": sendFailedSpan(t, crashed, "crashed"),
	}
	crashed.Kill()
	require.NoError(t, crashed.Start())
	waitForAgentStatus(t, upgraded, `"pending_trigger_count":3`)
	// The new process takes over only after a handshake, which the paused coordinator cannot answer.
	handshakeOnly := startHTTPService(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		protocol, _, _ := strings.Cut(request.Header.Get("Upgrade"), ",")
		writer.Header().Set("Upgrade", protocol)
		writer.WriteHeader(http.StatusSwitchingProtocols)
	}))
	upgraded.Command = append(upgraded.Command, "--coordinators", handshakeOnly.Host)
	upgradeResult := make(chan error)
	go func() { upgradeResult <- upgraded.Upgrade(newWaitContext(t)) }()
	waitForLogLine(t, upgraded, "took over")
	coordinator.Kill() // It has not read the first attempts.
	require.NoError(t, coordinator.Start())

	require.NoError(t, <-results)
	require.NoError(t, <-results)
	require.NoError(t, <-upgradeResult)
	for name, id := range idsBySpanName {
		require.Contains(t, string(waitForTrace(t, coordinator, id).ResourceSpans), name)
	}
}

func TestAgentThatReachesNoCoordinatorDoesNotTakeOver(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1})
	coordinator, agent := cluster.Coordinators[0], cluster.Agents[0]
	waitForLogLine(t, agent, "cluster settings received")
	pid, command, wrongServer := agent.GetPID(), agent.Command, startHTTPService(t, http.NotFoundHandler())
	agent.Command = slices.Clone(command)
	for index, argument := range command {
		agent.Command[index] = strings.ReplaceAll(argument, coordinator.ClusterAddress, wrongServer.Host)
	}
	require.ErrorContains(t, agent.Upgrade(newWaitContext(t)), "reaches none of --coordinators")
	require.Equal(t, pid, agent.GetPID())
	id := sendFailedSpan(t, agent, "pay")
	triggerTrace(t, agent, id, "slow")
	requireTrace(t, waitForTrace(t, coordinator, id), client.StatusComplete, "pay")

	agent.Command = command
	require.NoError(t, agent.Upgrade(newWaitContext(t)))
}

func TestOnlyAFinishedDrainLeavesTheFleet(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, HostNames: []string{"busy", "idle", "upgraded", "interrupted"}})
	coordinator, busy, idle, upgraded, interrupted := cluster.Coordinators[0], cluster.Agents[0], cluster.Agents[1], cluster.Agents[2], cluster.Agents[3]
	waitForExportWait()
	id, sentAt := newTraceID(), time.Now()
	for index, agent := range []*localcluster.Node{busy, upgraded} {
		sendTraces(t, agent, buildTraces(id, "shop", testSpan{name: agent.Name, id: uint64(index + 1), parentID: uint64(index)}))
		terminateAndWaitForDrain(t, agent)
	}
	idle.Terminate()
	require.NoError(t, upgraded.Upgrade(newWaitContext(t)))
	triggerTrace(t, busy, id, "slow")
	requireTrace(t, waitForTrace(t, coordinator, id), client.StatusComplete, "busy", "upgraded")
	<-busy.Exited()
	require.GreaterOrEqual(t, time.Since(sentAt), 15*time.Second)

	sendFailedSpan(t, interrupted, "pay")
	terminateAndWaitForDrain(t, interrupted)
	interrupted.Terminate()
	<-interrupted.Exited()
	status, err := coordinator.Client.GetStatus(t.Context())
	require.NoError(t, err)
	var members []string
	for _, host := range status.Hosts {
		if !host.Left {
			members = append(members, host.Host)
		}
	}
	require.ElementsMatch(t, []string{"upgraded", "interrupted"}, members)
}

func TestSuccessorTellsSystemdItsProcessID(t *testing.T) {
	t.Parallel()
	agent := startCluster(t, localcluster.Options{Coordinators: 1}).Agents[0]
	socketPath := agent.SocketPath + ".notify"
	supervisor, err := net.ListenPacket("unixgram", socketPath)
	require.NoError(t, err)
	defer os.Remove(socketPath)
	defer supervisor.Close()
	agent.Command = slices.Concat([]string{"env", "NOTIFY_SOCKET=" + socketPath}, agent.Command)
	require.NoError(t, agent.Upgrade(newWaitContext(t)))
	message := make([]byte, 100)
	require.NoError(t, supervisor.SetDeadline(time.Now().Add(testutil.Timeout)))
	length, _, err := supervisor.ReadFrom(message)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("MAINPID=%d\nREADY=1", agent.GetPID()), string(message[:length]))
}

func TestClusterRulesAndRedactionApplyWithoutRestartAndWithoutCoordinators(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, AgentFlags: []string{"--redact-pattern", `sk_live_\w+`}})
	coordinator, agent := cluster.Coordinators[0], cluster.Agents[0]
	const spanName, expected = "sk_live_abc ada@example.com 5555555555554444", "[REDACTED] [REDACTED] [REDACTED]"
	_, err := coordinator.Client.UpdateSettings(t.Context(),
		[]byte(`{"rules": [{"name": "central", "error": true}], "redaction": {"patterns": ["\\S+@\\S+"], "card_numbers": true}}`))
	require.NoError(t, err)
	waitForLogLine(t, agent, "revision=1")
	require.Contains(t, string(waitForTrace(t, coordinator, sendFailedSpan(t, agent, spanName)).ResourceSpans), expected)
	status, err := coordinator.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, status.Hosts[0].SettingsRevision)
	require.NotEmpty(t, status.Hosts[0].Version)

	coordinator.Kill()
	agent.Kill()
	require.NoError(t, agent.Start())
	waitForAgentStatus(t, agent, `"rule_count":1`)
	id := sendFailedSpan(t, agent, spanName)
	waitForAgentStatus(t, agent, `"pending_trigger_count":1`)
	require.NoError(t, coordinator.Start())
	require.Contains(t, string(waitForTrace(t, coordinator, id).ResourceSpans), expected)
}

func TestReplacedAgentIdlesUntilASignal(t *testing.T) {
	t.Parallel()
	agent := startCluster(t, localcluster.Options{Coordinators: 1, AgentFlags: []string{"--idle-after-takeover"}}).Agents[0]
	replacedPID, result := agent.GetPID(), make(chan error, 1)
	go func() { result <- agent.Upgrade(newWaitContext(t)) }()
	waitForLogLine(t, agent, "has taken over")
	require.Never(t, func() bool { return len(result) > 0 }, time.Second, 50*time.Millisecond)
	require.NoError(t, syscall.Kill(replacedPID, syscall.SIGTERM))
	require.NoError(t, <-result)
	sendFailedSpan(t, agent, "pay")
}
