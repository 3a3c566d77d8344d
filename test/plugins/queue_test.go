package plugins

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const spansPerVisit = 3 // Of the command serve.

// queueClient is a driver whose agent has a socket and no HTTP port.
type queueClient struct {
	*driver
	agent      *queueAgent
	visitCount int // Of the command serve.
}

func (l loader) startQueueClient(t *testing.T, agent *queueAgent, variables ...string) *queueClient {
	address, _ := testutil.BindWithoutListening(t)
	variables = append(variables, "OTEL_TRACES_EXPORTER=none", "RETRACE_SOCKET="+agent.Options.SocketPath)
	return &queueClient{driver: l.startDriverWithURL(t, "http://"+address, variables...), agent: agent}
}

// waitForQueue returns once the client has a connection and an empty backlog.
func (c *queueClient) waitForQueue(t *testing.T) *queueClient {
	require.Equal(t, "accepted", c.submitTrigger(t, "slow")["code"])
	<-c.agent.triggers
	return c
}

func (c *queueClient) submitTrigger(t *testing.T, name string) map[string]string {
	return c.runCommand(t, command{Op: "trigger", Name: name, TraceID: inboundTraceID})
}

func (c *queueClient) serveVisits(t *testing.T, count int, attributes map[string]string) {
	c.runCommand(t, command{Op: "serve", Count: count, Attributes: attributes})
	c.visitCount += count
}

// requireNoLoss expects each record of every visit so far exactly once.
func (c *queueClient) requireNoLoss(t *testing.T) *queuetest.Records {
	t.Helper()
	records := c.waitForEvents(t, model.EventVisitEnd, c.visitCount)
	require.Len(t, records.Spans, spansPerVisit*c.visitCount)
	require.Len(t, records.Events, 3*c.visitCount, "a start, a call and an end for each visit")
	require.Empty(t, records.DroppedIDs)
	require.Zero(t, c.agent.Server.GetStats().InvalidRecordCount)
	return records
}

func (c *queueClient) waitForEvents(t *testing.T, kind model.EventKind, minCount int) (records *queuetest.Records) {
	t.Helper()
	testutil.WaitUntil(t, fmt.Sprintf("%d events of kind %d arrive", minCount, kind), func() bool {
		records = c.agent.Drain()
		return len(records.FilterEvents(kind)) >= minCount
	})
	return records
}

// The queue has 1 MiB, so these cases wrap it many times.
func TestQueueLosesNothing(t *testing.T) {
	runForLoaders(t, conformanceLoaders, func(t *testing.T, l loader) {
		agent := newQueueAgent(t)
		client := l.startQueueClient(t, agent)
		attributes := map[string]string{"body": strings.Repeat("x", 1000)}
		runCase := func(name string, run func()) {
			t.Log(name)
			run()
			require.Empty(t, client.requireNoLoss(t).Drops, name)
		}
		runCase("the service starts before its agent", func() {
			client.serveVisits(t, 10, attributes)
			agent.start()
		})
		runCase("the agent reads meanwhile", func() {
			defer agent.drainInBackground(t)()
			client.serveVisits(t, 2000, attributes)
		})
		runCase("the queue and the lane are full", func() { client.serveVisits(t, 3000, attributes) })
		runCase("spans are larger than the queue", func() {
			for _, byteCount := range []int{16_000, 16_384, 40_000, 3_000_000} {
				client.serveVisits(t, 1, map[string]string{"body": strings.Repeat("x", byteCount)})
			}
		})
		runCase("the agent restarts", func() {
			client.serveVisits(t, 10, attributes)
			agent.Stop()
			client.serveVisits(t, 1000, attributes)
			agent.start()
		})
		runCase("an agent takes over within a span", func() {
			client.waitForQueue(t).serveVisits(t, 1, map[string]string{"body": strings.Repeat("x", 3_000_000)})
			agent.Drain()
			previous := agent.Server
			agent.Stop()
			agent.Options.Handover = previous.GetHandover()
			agent.start()
		})
		runCase("the process exits with a backlog", func() {
			client.serveVisits(t, 1000, attributes)
			defer agent.drainInBackground(t)()
			client.waitForExit(t)
		})
		testutil.WaitUntil(t, "the agent deletes the queue", func() bool { return agent.Drain() != nil && len(agent.listQueues()) == 0 })
		require.Empty(t, agent.Drain().Drops)
		require.NotContains(t, readFile(t, client.logPath), "uses OTLP")
	})
}

// On a host with hundreds of processes, most queues have the minimum size.
func TestSmallestQueueLosesNothing(t *testing.T) {
	runForLoaders(t, []loader{javaSDKLoader, pythonLoader, nodeLoader, goLoader}, func(t *testing.T, l loader) {
		agent := newQueueAgent(t)
		agent.Options.BudgetBytes = 64 << 10
		client := l.startQueueClient(t, agent.start())
		defer agent.drainInBackground(t)()
		client.serveVisits(t, 300, nil)
		client.serveVisits(t, 3, map[string]string{"body": strings.Repeat("x", 100_000)})
		require.Empty(t, client.requireNoLoss(t).Drops)
	})
}

func TestConcurrentThreadsKeepTheOrderOfEachVisit(t *testing.T) {
	const threadCount, visitsPerThread = 8, 500
	runForLoaders(t, []loader{javaSDKLoader, pythonLoader}, func(t *testing.T, l loader) {
		agent := newQueueAgent(t).start()
		client := l.startQueueClient(t, agent)
		defer agent.drainInBackground(t)()
		client.runCommand(t, command{Op: "serve_in_threads", Count: visitsPerThread, Attributes: map[string]string{"body": strings.Repeat("x", 500)}})
		client.visitCount = threadCount * visitsPerThread
		records := client.requireNoLoss(t)
		require.Empty(t, records.Drops)
		kinds := map[model.TraceID][]model.EventKind{}
		for _, event := range records.Events {
			kinds[event.TraceID] = append(kinds[event.TraceID], event.Kind)
		}
		for _, actual := range kinds {
			require.Equal(t, []model.EventKind{model.EventVisitStart, model.EventCall, model.EventVisitEnd}, actual)
		}
		for _, span := range records.Spans {
			decodeQueuedSpan(t, span)
		}
	})
}

func TestQueueReportsEachLoss(t *testing.T) {
	runForLoaders(t, conformanceLoaders, func(t *testing.T, l loader) {
		agent := newQueueAgent(t).start()
		client := l.startQueueClient(t, agent, "RETRACE_MAX_QUEUE_SIZE=10").waitForQueue(t)

		t.Log("a full backlog drops spans, and only their visits show that")
		client.serveVisits(t, 100, map[string]string{"body": strings.Repeat("x", 10_000)})
		records := agent.Drain()
		require.Len(t, records.FilterEvents(model.EventVisitStart), 100, "the lane has the starts")
		records = client.waitForEvents(t, model.EventVisitEnd, 100)
		require.Less(t, len(records.Spans), 100*spansPerVisit)
		require.Empty(t, records.Drops)
		for _, end := range records.FilterEvents(model.EventVisitEnd) {
			require.EqualValues(t, spansPerVisit, end.SpanCount)
		}

		t.Log("a start that waits in the heap holds the agent back, and a dropped one is a loss for all traces")
		client.serveVisits(t, 30_000, nil)
		records = agent.Drain()
		if l.name != goLoader.name { // Its backlog is full before its lane is.
			require.Positive(t, records.BacklogAge)
		}
		require.NotEmpty(t, records.Drops)
		stopDraining := agent.drainInBackground(t)
		testutil.WaitUntil(t, "the backlog is empty", func() bool {
			header, err := os.ReadFile(agent.listQueues()[0])
			require.NoError(t, err)
			return binary.LittleEndian.Uint32(header[queuetest.BacklogSinceOffset:]) == 0
		})
		client.waitForQueue(t)
		stopDraining()

		t.Log("an agent that lacks the queue gets a loss, and the later spans with their source")
		dropCount := len(agent.Drain().Drops)
		paths := agent.listQueues()
		agent.Stop()
		require.NoError(t, os.Remove(paths[0]))
		agent.start()
		spanCount := len(client.waitForQueue(t).agent.Drain().Spans)
		client.serveVisits(t, 1, nil)
		records = agent.WaitForSpans(spanCount + spansPerVisit)
		require.Greater(t, len(records.Drops), dropCount)
		_, scope, _ := decodeQueuedSpan(t, records.Spans[spanCount])
		require.Equal(t, "driver", scope.Scope().Name())
	})
}

func TestKillAbortsOnlyTheOpenVisit(t *testing.T) {
	runForLoaders(t, conformanceLoaders, func(t *testing.T, l loader) {
		agent := newQueueAgent(t).start()
		client := l.startQueueClient(t, agent)
		client.serveVisits(t, 1, nil)
		client.waitForQueue(t)
		traceID := client.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})["trace_id"]
		client.runCommand(t, command{Op: "start", Span: "b", Kind: kindServer, Parent: "a"})
		client.runCommand(t, command{Op: "end", Span: "b"})
		agent.Stop() // Only the kernel can then tell the next agent of the kill.
		require.NoError(t, client.process.Process.Kill())
		agent.start()
		records := client.waitForEvents(t, model.EventVisitAbort, 1)
		require.Len(t, records.FilterEvents(model.EventVisitAbort), 1)
		require.Equal(t, traceID, records.FilterEvents(model.EventVisitAbort)[0].TraceID.String())
		require.Len(t, records.Spans, spansPerVisit+1)
		require.Empty(t, records.Drops)
	})
}

func TestKillBeforeTheFirstQueueIsALoss(t *testing.T) {
	runForLoaders(t, conformanceLoaders, func(t *testing.T, l loader) {
		agent := newQueueAgent(t).start()
		agent.Stop()
		client := l.startQueueClient(t, agent)
		client.serveVisits(t, 1, nil)
		testutil.WaitUntil(t, "the client marks its failed connection", func() bool {
			return readFile(t, agent.Options.SocketPath+".presence") != ""
		})
		require.NoError(t, client.process.Process.Kill())
		require.NotEmpty(t, agent.start().Drain().Drops)
	})
}

func TestQueueHasSpansOfManyScopes(t *testing.T) {
	const scopeCount = 20 // Their names exceed the source table.
	runForLoaders(t, []loader{javaSDKLoader, pythonLoader, nodeLoader, goLoader}, func(t *testing.T, l loader) {
		agent := newQueueAgent(t).start()
		client := l.startQueueClient(t, agent, "OTEL_SERVICE_NAME=ledger")
		var expectedNames, actualNames []string
		for index := range scopeCount {
			expectedNames = append(expectedNames, fmt.Sprint(index, strings.Repeat("s", 1000)))
			client.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer, Scope: expectedNames[index]})
			client.runCommand(t, command{Op: "end", Span: "a"})
		}
		for _, span := range agent.WaitForSpans(scopeCount).Spans {
			resource, scope, _ := decodeQueuedSpan(t, span)
			actualNames = append(actualNames, scope.Scope().Name())
			require.Equal(t, "ledger", resource.Resource().Attributes().AsRaw()["service.name"])
		}
		require.ElementsMatch(t, expectedNames, actualNames)
	})
}

func TestTriggerResultsOfTheSocket(t *testing.T) {
	runForLoaders(t, conformanceLoaders, func(t *testing.T, l loader) {
		agent := newQueueAgent(t).start()
		client := l.startQueueClient(t, agent, "OTEL_SERVICE_NAME=ledger")
		ids := map[model.TriggerID]bool{}
		for name, expected := range map[string]string{"refusé": "accepted true", "deferred": "accepted false", "storm": "overloaded false",
			"full": "storage_full false", "muted": "muted false", "limited": "limited false"} {
			result := client.submitTrigger(t, name)
			require.Equal(t, expected, result["code"]+" "+result["stored"], name)
			request := <-agent.triggers
			require.Equal(t, []string{name, inboundTraceID, "ledger"}, []string{request.Name, request.TraceID.String(), request.Service})
			require.False(t, ids[request.ID])
			ids[request.ID] = true
		}
		for _, invalid := range []command{{Name: strings.Repeat("x", 300), TraceID: inboundTraceID}, {TraceID: inboundTraceID},
			{Name: "slow", TraceID: "xyz"}, {Name: "slow", TraceID: strings.Repeat("0", 32)}} {
			invalid.Op = "trigger"
			require.Equal(t, "invalid", client.runCommand(t, invalid)["code"], "%+v", invalid)
		}

		client.sendCommand(t, command{Op: "trigger", Name: "unanswered", TraceID: inboundTraceID})
		first := <-agent.triggers
		agent.Stop()
		agent.start()
		require.Equal(t, "accepted", client.readResult(t)["code"])
		require.Equal(t, first.ID, (<-agent.triggers).ID)
	})
}

// serveEarlierAgent answers each hello with socket version 4.
func serveEarlierAgent(t *testing.T, socketPath string) {
	listener, err := net.Listen("unix", socketPath)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			_, _ = connection.Write(append([]byte{4}, make([]byte, 16)...))
			_, _ = io.Copy(io.Discard, connection)
			_ = connection.Close()
		}
	}()
}

func TestPluginWithNoQueueUsesOTLPAndSaysSoOnce(t *testing.T) {
	runForLoaders(t, []loader{javaAgentLoader, pythonLoader, nodeLoader}, func(t *testing.T, l loader) {
		for cause, prepare := range map[string]func() (socketPath string){
			"is absent":     func() string { return filepath.Join(t.TempDir(), "absent/agent.sock") },
			"gets no queue": func() string { return newQueueAgent(t).Options.SocketPath },
			"earlier release": func() string {
				socketPath := newQueueAgent(t).Options.SocketPath
				serveEarlierAgent(t, socketPath)
				return socketPath
			},
			"cannot open its queue": func() string { // As in a container that has only the socket.
				agent := newQueueAgent(t)
				socketPath := agent.Options.SocketPath
				directory, err := os.MkdirTemp("/dev/shm", "queue")
				require.NoError(t, err)
				t.Cleanup(func() { _ = os.RemoveAll(directory) })
				agent.Options.SocketPath = filepath.Join(directory, "agent.sock")
				require.NoError(t, os.Symlink(agent.start().Options.SocketPath, socketPath))
				return socketPath
			},
		} {
			agent := startMockAgent(t)
			driver := l.startDriver(t, agent, "RETRACE_SOCKET="+prepare())
			driver.runCommand(t, command{Op: "serve", Count: 1})
			require.Equal(t, "accepted", driver.runCommand(t, command{Op: "trigger", Name: "slow", TraceID: inboundTraceID})["code"], cause)
			require.Len(t, agent.takeRecords(t, 3).spans, spansPerVisit, cause)
			driver.waitForExit(t)
			log := readFile(t, driver.logPath)
			require.Equal(t, 1, strings.Count(log, "Retrace uses OTLP"), log)
			require.Contains(t, log, cause)
			require.NotContains(t, log, "queue-", "the path of a queue is a secret")
		}
	})
}

func TestEachForkedPythonProcessHasItsOwnQueue(t *testing.T) {
	t.Parallel()
	agent := newQueueAgent(t)
	agent.Options.BudgetBytes = 16 << 20
	client := pythonLoader.startQueueClient(t, agent.start()).waitForQueue(t)
	client.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})
	client.runCommand(t, command{Op: "serve_in_fork", Parent: "a", Count: 1})
	client.runCommand(t, command{Op: "serve_in_pool", Parent: "a", Count: 1}) // Four visits, and then SIGTERM.
	client.runCommand(t, command{Op: "end", Span: "a"})
	records := client.waitForEvents(t, model.EventVisitEnd, 6)
	require.Len(t, records.Spans, 5*spansPerVisit+1)
	require.Len(t, records.FilterEvents(model.EventVisitStart), 6)
	testutil.WaitUntil(t, "only the parent has a queue", func() bool { return agent.Drain() != nil && len(agent.listQueues()) == 1 })
	require.Empty(t, agent.Drain().Drops)
	require.Empty(t, agent.Drain().FilterEvents(model.EventVisitAbort))

	t.Log("a child that outlives its parent does not hide the parent's kill")
	client.runCommand(t, command{Op: "start", Span: "b", Kind: kindServer})
	defer client.forkIdleChild(t)()
	require.NoError(t, client.process.Process.Kill())
	require.Empty(t, client.waitForEvents(t, model.EventVisitAbort, 1).Drops)
}

// A parent with a queue does not repeat the starts of its children, so the agent must expect such a child's requests.
func TestForkedPythonChildWithNoQueueSendsWatermarks(t *testing.T) {
	t.Parallel()
	agent, queue := startMockAgent(t), newQueueAgent(t)
	queue.Options.BudgetBytes = 64 << 10 // One queue.
	client := &queueClient{driver: pythonLoader.startDriver(t, agent, "RETRACE_SOCKET="+queue.start().Options.SocketPath), agent: queue}
	defer client.waitForQueue(t).forkIdleChild(t)()
	agent.takeExports(t, func(e exports) bool { return len(e.watermarks) > 0 && e.watermarks[0].millis > 0 })
}

func (c *queueClient) forkIdleChild(t *testing.T) (kill func()) {
	childID, err := strconv.Atoi(c.runCommand(t, command{Op: "fork_idle_child"})["pid"])
	require.NoError(t, err)
	return func() { _ = syscall.Kill(childID, syscall.SIGKILL) }
}

// A signal handler ends spans and raises exceptions in the middle of other writes.
func TestPythonSignalHandlerDoesNotCorruptTheQueue(t *testing.T) {
	t.Parallel()
	agent := newQueueAgent(t).start()
	client := pythonLoader.startQueueClient(t, agent).waitForQueue(t)
	defer agent.drainInBackground(t)()
	client.runCommand(t, command{Op: "serve_with_signals", Count: 3000})
	client.runCommand(t, command{Op: "start", Span: "last", Kind: kindServer, Headers: buildInboundHeaders("")})
	client.runCommand(t, command{Op: "end", Span: "last"})
	testutil.WaitUntil(t, "the last span arrives", func() bool {
		spans := agent.Drain().Spans
		return len(spans) > 0 && spans[len(spans)-1].TraceID.String() == inboundTraceID
	})
	require.Zero(t, agent.Server.GetStats().InvalidRecordCount)
	require.Empty(t, agent.Drain().Drops)
}

func TestTerminatedNodeWorkerKeepsItsSpans(t *testing.T) {
	t.Parallel()
	agent := newQueueAgent(t).start()
	client := nodeLoader.startQueueClient(t, agent).waitForQueue(t)
	client.runCommand(t, command{Op: "terminate_worker", Name: "after_trigger"})
	records := client.waitForEvents(t, model.EventVisitAbort, 1)
	require.Len(t, records.Spans, 2)
	require.Empty(t, records.Drops)

	client.runCommand(t, command{Op: "terminate_worker"}) // It blocks before its handshake.
	testutil.WaitUntil(t, "the agent reports a loss", func() bool { return len(agent.Drain().Drops) > 0 })
}

func TestSpanAfterAShutdownSurvivesAKill(t *testing.T) {
	runForLoaders(t, []loader{pythonLoader, nodeLoader}, func(t *testing.T, l loader) {
		agent := newQueueAgent(t).start()
		address, _ := testutil.BindWithoutListening(t)
		arguments := l.buildCommand(t, stack.Untraced, "http://"+address)
		arguments[len(arguments)-1] = afterShutdownPrograms[l.language]
		driver := startDriverProcess(t, append([]string{"RETRACE_SOCKET=" + agent.Options.SocketPath}, arguments...))
		agent.WaitForSpans(1)
		driver.runCommand(t, command{})
		require.NoError(t, driver.process.Process.Kill())
		require.Empty(t, agent.WaitForSpans(2).Drops)
	})
}

func TestNodeMapsItsQueueOnlyWithTheAddon(t *testing.T) {
	testutil.RequireProgram(t, "cc", "install a C compiler")
	runForLoaders(t, []loader{nodeLoader, newestNodeLoader, nodeWithoutAddonLoader}, func(t *testing.T, l loader) {
		client := l.startQueueClient(t, newQueueAgent(t).start()).waitForQueue(t)
		client.serveVisits(t, 1, nil)
		client.requireNoLoss(t)
		isMapped := strings.Contains(readFile(t, fmt.Sprintf("/proc/%d/maps", client.process.Process.Pid)), "/queue-")
		require.Equal(t, l.name != nodeWithoutAddonLoader.name, isMapped)
	})
}
