package plugins

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// sendThroughClient injects a child client span of the span "outer" into headers, and returns the result.
func sendThroughClient(t *testing.T, driver *driver, headers map[string]string) map[string]string {
	driver.runCommand(t, command{Op: "start", Span: "inner", Parent: "outer", Kind: kindClient})
	defer driver.runCommand(t, command{Op: "end", Span: "inner"})
	return driver.runCommand(t, command{Op: "inject", Span: "inner", Headers: headers})
}

func TestRetryLoopInAClientSpanExpectsOneCalleeForEachAttempt(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		driver, agent := startDriverWithToken(t, l)
		driver.runCommand(t, command{Op: "start", Span: "outer", Kind: kindClient})
		var headers map[string]string
		for range 3 {
			headers = sendThroughClient(t, driver, driver.runCommand(t, command{Op: "inject", Span: "outer", Headers: headers}))
		}
		driver.runCommand(t, command{Op: "end", Span: "outer"})
		require.Equal(t, 3, countExpectedCallees(takeVisitRecords(t, agent)))
	})
}

func TestChildWithEarlierHeadersDoesNotHideTheLatestCall(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		driver, agent := startDriverWithToken(t, l)
		driver.runCommand(t, command{Op: "start", Span: "outer", Kind: kindClient})
		earlier := driver.runCommand(t, command{Op: "inject", Span: "outer"})
		sendThroughClient(t, driver, earlier)
		driver.runCommand(t, command{Op: "inject", Span: "outer"})
		sendThroughClient(t, driver, earlier)
		driver.runCommand(t, command{Op: "end", Span: "outer"})
		require.Equal(t, 3, countExpectedCallees(takeVisitRecords(t, agent)))
	})
}
