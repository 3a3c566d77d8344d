package plugins

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
)

// Java runs with a heap of 256 MB, which one request with all the spans would exhaust.
func TestQueueOfLargeSpansIsBoundedInBytes(t *testing.T) {
	const visitCount, attributeBytes, maxQueueBytes = 300, 300_000, 64 << 20 // Two large spans for each visit.
	runForEachLoader(t, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := l.startDriver(t, agent, "OTEL_TRACES_EXPORTER=none")
		agent.isUnavailable.Store(true)
		agent.waitForRetries(t)
		burst := command{Op: "serve", Count: visitCount, Attributes: map[string]string{"body": strings.Repeat("x", attributeBytes)}}
		driver.runCommand(t, burst)
		agent.isUnavailable.Store(false)

		actual, byteCount := agent.takeRecords(t, 3*visitCount), 0
		for _, span := range actual.spans {
			if body, found := span.Attributes().Get("body"); found {
				byteCount += len(body.Str())
			}
		}
		require.Greater(t, byteCount, maxQueueBytes/4)
		require.LessOrEqual(t, byteCount, maxQueueBytes)
		require.Empty(t, actual.filterRecords("L"))
		for _, record := range actual.filterRecords("E") {
			require.True(t, strings.HasSuffix(record, " root 2 3 1"), "%q must count the dropped spans", record)
		}

		agent.takeExports(t, func(e exports) bool { return len(e.watermarks) > 0 }) // The previous round has released its bytes.
		burst.Count = 1
		driver.runCommand(t, burst)
		require.Len(t, agent.takeRecords(t, 3).spans, 3)
	})
}

// The Java and Python drivers allow an hour, and runCommand fails after testutil.Timeout.
func TestFlushReturnsWhileAgentIsDown(t *testing.T) {
	runForLoaders(t, []loader{javaSDKLoader, pythonLoader, nodeLoader}, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		agent.isUnavailable.Store(true)
		driver := l.startDriver(t, agent, "OTEL_TRACES_EXPORTER=none")
		driver.runCommand(t, command{Op: "serve", Count: 1})
		if result := driver.runCommand(t, command{Op: "flush"}); l.language == stack.Python {
			require.Equal(t, "True", result["is_flushed"], "after False, the SDK skips the later processors")
		}
	})
}

func TestJavaVisitThatOutlastsTheSDKHasNoEnd(t *testing.T) {
	runForLoaders(t, []loader{javaAgentLoader, javaSDKLoader}, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := l.startDriver(t, agent)
		driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})
		driver.runCommand(t, command{Op: "end_after_shutdown", Span: "a"})
		require.Len(t, agent.takeRecords(t, 1).filterRecords("S"), 1)
		driver.waitForExit(t)
		_, triggers := agent.getBodies()
		require.Len(t, triggers, 1)
		require.Empty(t, agent.takeRecords(t, 0).records)
	})
}

func TestNodeReportsLossOfTerminatedWorker(t *testing.T) {
	t.Parallel()
	agent := startMockAgent(t)
	driver := nodeLoader.startDriver(t, agent)
	driver.runCommand(t, command{Op: "terminate_worker"})
	driver.runCommand(t, command{Op: "serve", Count: 1})
	require.NotEmpty(t, agent.takeRecords(t, 3).filterRecords("L"))
}

func TestNodeLinkWithoutContextDoesNotThrow(t *testing.T) {
	t.Parallel()
	agent := startMockAgent(t)
	nodeLoader.startDriver(t, agent, "OTEL_TRACES_EXPORTER=none").runCommand(t, command{Op: "link_without_context"})
	require.Len(t, agent.takeRecords(t, 2).spans, 1)
}

func TestNodeExportsAsynchronousResourceAttributes(t *testing.T) {
	runForLoaders(t, []loader{nodeLoader, newestNodeLoader}, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		arguments := l.buildCommand(t, stack.Untraced, agent.URL)
		arguments[len(arguments)-1] = "testdata/node/own_setup.js"
		startDriverProcess(t, arguments)
		require.Contains(t, agent.takeRecords(t, 2).spanDocuments[0], "rack-7")
	})
}

func TestPythonPoolWorkersExportBeforeTheirResult(t *testing.T) {
	t.Parallel()
	const poolCount, spansPerPool = 10, 12
	agent := startMockAgent(t)
	driver := pythonLoader.startDriver(t, agent)
	driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})
	for range poolCount {
		driver.runCommand(t, command{Op: "serve_in_pool", Parent: "a", Count: 1})
		require.Len(t, agent.takeRecords(t, 0).spans, spansPerPool)
	}
}

func TestPythonParentReportsTheVisitOfAKilledChild(t *testing.T) {
	t.Parallel()
	agent := startMockAgent(t)
	agent.isUnavailable.Store(true)
	driver := pythonLoader.startDriver(t, agent)
	driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})
	driver.runCommand(t, command{Op: "kill_in_fork", Parent: "a"})
	agent.isUnavailable.Store(false)
	driver.runCommand(t, command{Op: "end", Span: "a"})
	actual := agent.takeExports(t, func(e exports) bool { return len(e.filterRecords("E")) > 0 && len(e.filterRecords("S")) > 1 })
	require.Regexp(t, "(?m) local 1$", strings.Join(actual.filterRecords("S"), "\n"))
	require.Len(t, actual.filterRecords("E"), 1)
}

func TestPythonTriggersAfterMainThreadHasReturned(t *testing.T) {
	t.Parallel()
	agent := startMockAgent(t)
	driver := pythonLoader.startDriver(t, agent)
	driver.runCommand(t, command{Op: "trigger_after_main_thread", Name: "slow"})
	driver.waitForExit(t)
	_, triggers := agent.getBodies()
	require.Len(t, triggers, 1)
}

func TestPythonInstallCoversEarlierTracersAndLaterExporters(t *testing.T) {
	runForLoaders(t, []loader{pythonLoader, selectPython("1.27.0")}, func(t *testing.T, l loader) {
		for _, sampler := range []string{"parentbased_always_off", "parentbased_always_on"} {
			t.Run(sampler, func(t *testing.T) {
				agent := startMockAgent(t)
				arguments := stack.BuildCommand(stack.Python, stack.Untraced, l.installDriver(t), agent.URL, "testdata/python/own_setup.py")
				output, err := exec.CommandContext(t.Context(), "env", append([]string{"OTEL_TRACES_SAMPLER=" + sampler}, arguments...)...).CombinedOutput()
				require.NoError(t, err, "%s", output)
				actual := agent.takeRecords(t, 2)
				require.Len(t, actual.spans, 2)
				require.Empty(t, actual.uncountedSpans)
			})
		}
	})
}
