package plugins

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

var afterShutdownPrograms = map[stack.Language]string{stack.Python: "testdata/python/after_shutdown.py", stack.Node: "testdata/node/after_shutdown.js"}

// startAfterShutdown returns a process that keeps running after the final export of its SDK's shutdown.
func startAfterShutdown(t *testing.T, l loader, agent *mockAgent) *driver {
	arguments := l.buildCommand(t, stack.Untraced, agent.URL)
	arguments[len(arguments)-1] = afterShutdownPrograms[l.language]
	driver := startDriverProcess(t, arguments)
	agent.takeExports(t, func(e exports) bool { return len(e.spans) == 1 && e.endsWithFinalExport() })
	return driver
}

func TestProcessThatRecordsAfterItsShutdownSendsWatermarksUntilItIsIdle(t *testing.T) {
	runForLoaders(t, []loader{pythonLoader, nodeLoader}, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := startAfterShutdown(t, l, agent)
		// A pause of the process can leave a period with no idle round, so the next span repeats the check.
		testutil.WaitUntil(t, "an idle round after a span has a watermark", func() bool {
			driver.runCommand(t, command{})
			actual := agent.takeExports(t, func(e exports) bool { return len(e.spans) == 1 && e.endsWithFinalExport() })
			count := len(actual.watermarks)
			return count > 2 && actual.watermarks[count-3].recordCount == len(actual.records)
		})
	})
}

func TestExitAfterAShutdownSendsTheLaterSpansAndAFinalExport(t *testing.T) {
	runForLoaders(t, []loader{pythonLoader, nodeLoader}, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := startAfterShutdown(t, l, agent)
		driver.runCommand(t, command{})
		driver.waitForExit(t)
		require.Len(t, agent.takeExports(t, exports.endsWithFinalExport).spans, 1)
	})
}

// With no visit stream, the agent reports a kill only if the last request that it has of the process is no final export.
func TestKillAtTheFirstSpanAfterAShutdownIsReported(t *testing.T) {
	isControl := testutil.StartKnownIssue(t)
	agent := startMockAgent(t)
	agent.isBehindProxy.Store(true)
	driver := startAfterShutdown(t, nodeLoader, agent)
	driver.runCommand(t, command{})
	if isControl {
		agent.takeRecords(t, 1)
		return
	}
	require.NoError(t, driver.process.Process.Kill())
	require.NotEmpty(t, agent.takeRecords(t, 0).watermarks, "known issue")
}
