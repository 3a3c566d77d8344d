package plugins

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBreadcrumbWithNoRoomInTraceStateHasItsOwnHeader(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		var members []string
		for index := range 32 {
			members = append(members, fmt.Sprintf("k%d=v", index))
		}
		traceState := strings.Join(members, ",")
		driver, agent := startDriverWithToken(t, l)
		recordVisit := func(kind int, inbound map[string]string) (outbound map[string]string, records exports) {
			spanID := driver.runCommand(t, command{Op: "start", Span: "a", Kind: kind, Headers: inbound})["span_id"]
			outbound = driver.runCommand(t, command{Op: "inject", Span: "a"})
			driver.runCommand(t, command{Op: "end", Span: "a"})
			return outbound, agent.takeExports(t, func(e exports) bool { return len(e.filterRecords("E "+inboundTraceID+" "+spanID)) > 0 })
		}
		for _, kind := range []int{kindClient, kindProducer} {
			headers, _ := recordVisit(kind, buildInboundHeaders(traceState))
			require.NotContains(t, headers, "retrace-call", "the span matches its call")
		}
		headers, caller := recordVisit(kindServer, buildInboundHeaders(traceState))
		require.Equal(t, traceState, headers["tracestate"])
		require.Contains(t, headers["retrace-call"], strings.Fields(caller.filterRecords("C")[0])[2])

		_, callee := recordVisit(kindServer, headers)
		require.Regexp(t, " 2 0 0 "+headers["retrace-call"]+":k$", callee.filterRecords("E")[0])

		forwarded := maps.Clone(headers)
		maps.Copy(forwarded, buildInboundHeaders(traceState))
		_, callee = recordVisit(kindServer, forwarded)
		require.Len(t, callee.filterRecords("E"), 1, "the header is of another parent span")
	})
}
