package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// No record refers to the span on agent-2, and a stored trace leaves no fingerprint.
func TestExpiredTraceListsTheHostThatHasOverwrittenIt(t *testing.T) {
	t.Parallel()
	fleet := startStockFleet(t, "--retention=16s", "--min-retention=16s")
	id := fleet.exportRequest(t)
	fleet.exportSpans(t, 2, id, newSpanOfKind(ptrace.SpanKindServer, 4, 2))
	triggerTrace(t, fleet.Agents[0], id, "first")
	testutil.WaitUntil(t, "the trace has expired", func() bool {
		statusCode, _ := sendRequest(t, http.MethodGet, fleet.Coordinators[0].APIURL+"/api/v1/traces/"+id.String(), nil)
		return statusCode == http.StatusNotFound
	})
	fleet.overwriteSummaries(t, 2)
	require.Equal(t, []string{"agent-2"}, listMissingHosts(fleet.readFirstStatus(t, 0, id)))
}
