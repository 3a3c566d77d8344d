package plugins

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
)

// runProgram runs program, with its arguments, in place of the driver.
func (l loader) runProgram(t *testing.T, tracing stack.Tracing, agent *mockAgent, program ...string) {
	arguments := l.buildCommand(t, tracing, agent.URL)
	output, err := exec.CommandContext(t.Context(), "env", slices.Concat(arguments[:len(arguments)-1], program)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestStockExporterSendsTheSpansThatThePluginDoesNot(t *testing.T) {
	runForLoaders(t, []loader{javaSDKLoader, pythonLoader, nodeLoader}, func(t *testing.T, l loader) {
		agent, expectedCount := startMockAgent(t), 1
		switch l.language {
		case stack.Java:
			expectedCount = 0
			l.runProgram(t, stack.Untraced, agent, "driver.OwnSetup")
		case stack.Python:
			l.runProgram(t, stack.Untraced, agent, "testdata/python/second_provider.py")
		case stack.Node:
			l.runProgram(t, stack.Untraced, agent, "--require", "@dalmora-pay/retrace-otel/register", "testdata/node/early_span.js")
		}
		actual := agent.takeRecords(t, 2*expectedCount)
		require.Len(t, actual.spans, expectedCount)
		require.Len(t, actual.uncountedSpans, 1)
		require.Equal(t, "uncounted", actual.uncountedSpans[0].Name())
	})
}

func TestJavaExporterWithAnEndpointFromCodeKeepsItsSpans(t *testing.T) {
	t.Parallel()
	agent, collector := startMockAgent(t), startMockAgent(t)
	collector.isCollector.Store(true)
	javaSDKLoader.runProgram(t, stack.Untraced, agent, "driver.OwnSetup", collector.URL+"/v1/traces")
	require.Len(t, agent.takeRecords(t, 2).spans, 1)
	require.Len(t, collector.takeRecords(t, 0).uncountedSpans, 1)
}
