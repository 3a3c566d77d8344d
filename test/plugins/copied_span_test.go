package plugins

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
)

func TestPythonStockExporterDiscardsACopyOfACountedSpan(t *testing.T) {
	t.Parallel()
	agent := startMockAgent(t)
	pythonLoader.runProgram(t, stack.Untraced, agent, "testdata/python/copying_processor.py")
	actual := agent.takeRecords(t, 2)
	require.Len(t, actual.spans, 1)
	require.Len(t, actual.uncountedSpans, 1)
	require.Equal(t, "uncounted", actual.uncountedSpans[0].Name())
}
