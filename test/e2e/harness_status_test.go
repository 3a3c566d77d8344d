package e2e

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

// runCasesConcurrently is for subtests that mostly wait, which -parallel would limit to the core count.
func runCasesConcurrently(t *testing.T, cases map[string]func(*testing.T)) {
	t.Parallel()
	var running sync.WaitGroup
	for name, runCase := range cases {
		running.Go(func() { t.Run(name, runCase) })
	}
	running.Wait()
}

// statusFleet has one coordinator and three agents.
type statusFleet struct{ *localcluster.Cluster }

func startStatusFleet(t *testing.T, coordinatorFlags ...string) statusFleet {
	return startStatusFleetWithOptions(t, localcluster.Options{CoordinatorFlags: coordinatorFlags})
}

func startStatusFleetWithOptions(t *testing.T, options localcluster.Options) statusFleet {
	options.Coordinators, options.Shards, options.HostNames, options.Partitionable = 1, 1, localcluster.GetHostNames(3), true
	return statusFleet{startCluster(t, options)}
}

// startStockFleet returns a fleet on each host of which a stock SDK has exported.
func startStockFleet(t *testing.T, coordinatorFlags ...string) statusFleet {
	fleet := startStatusFleet(t, coordinatorFlags...)
	for index := range fleet.Agents {
		fleet.exportSpans(t, index, newTraceID(), testSpan{name: "other request", id: 1})
	}
	return fleet
}

func (f statusFleet) exportSpans(t *testing.T, hostIndex int, id client.TraceID, spans ...testSpan) {
	t.Helper()
	sendTraces(t, f.Agents[hostIndex], buildTraces(id, fmt.Sprint("service-", hostIndex), spans...))
}

// connectService returns a provider for the service of exportSpans. Only the spans of that service overwrite its earlier ones.
func (f statusFleet) connectService(t *testing.T, hostIndex int) *sdk.Provider {
	return connectLibrary(t, f.Agents[hostIndex], sdk.WithServiceName(fmt.Sprint("service-", hostIndex)))
}

// exportCaller exports the root span 1 and its client span 2 on the first host.
func (f statusFleet) exportCaller(t *testing.T) client.TraceID {
	id := newTraceID()
	f.exportSpans(t, 0, id, newSpanOfKind(ptrace.SpanKindServer, 1, 0), newSpanOfKind(ptrace.SpanKindClient, 2, 1))
	return id
}

// exportRequest exports two spans on the first host and one on the second.
func (f statusFleet) exportRequest(t *testing.T) client.TraceID {
	id := f.exportCaller(t)
	f.exportSpans(t, 1, id, newSpanOfKind(ptrace.SpanKindServer, 3, 2))
	return id
}

func newSpanOfKind(kind ptrace.SpanKind, id, parentID uint64) testSpan {
	return testSpan{name: kind.String(), id: id, parentID: parentID, customize: func(span ptrace.Span) {
		switch span.SetKind(kind); kind {
		case ptrace.SpanKindClient:
			span.Attributes().PutStr("server.address", "ledger.internal")
		case ptrace.SpanKindProducer:
			span.Attributes().PutStr("messaging.destination.name", "settlements")
		}
	}}
}

// overwriteSummaries writes several buffers of other requests, so that the host keeps no summary of an earlier one.
func (f statusFleet) overwriteSummaries(t *testing.T, hostIndex int) {
	provider := f.connectService(t, hostIndex)
	for range 100 {
		for range 500 {
			name := ""
			for range 32 {
				name += rand.Text()
			}
			_, span := provider.Tracer("test").Start(t.Context(), name)
			span.End()
		}
		require.NoError(t, provider.ForceFlush(newWaitContext(t)))
	}
}

// overwriteOldestSpans writes large spans until the ring wraps for the first time, so that the summaries remain.
func (f statusFleet) overwriteOldestSpans(t *testing.T, hostIndex int) {
	provider, name := f.connectService(t, hostIndex), make([]byte, 32<<10)
	testutil.WaitUntil(t, "the ring wraps", func() bool {
		_, _ = rand.Read(name) // It never fails.
		_, span := provider.Tracer("test").Start(t.Context(), hex.EncodeToString(name))
		span.End()
		return getRingStatus(t, f.Agents[hostIndex]).Wrapped
	})
}

// readFirstStatus triggers the trace and returns its first finished read.
func (f statusFleet) readFirstStatus(t *testing.T, hostIndex int, id client.TraceID) *client.Trace {
	t.Helper()
	triggerTrace(t, f.Agents[hostIndex], id, "slow")
	return waitForTrace(t, f.Coordinators[0], id)
}

// pendingTriggerEntry is the entry of a read for a trigger of agent-0 that is pending when the status of an earlier one is due.
var pendingTriggerEntry = client.Missing{
	Host: "agent-0", Reason: "still_running", Detail: "the request was still active, or was triggered again, when its status was due", Unverified: true,
}

// waitForLastTrigger is waitForTrace for a trace that agent-0 has triggered repeatedly since startTime. The last trigger may still be in
// its export wait when the status of the first is due (H12). It skips such a read only if that is its only entry.
func waitForLastTrigger(t *testing.T, coordinator *localcluster.Node, id client.TraceID, startTime time.Time) (trace *client.Trace) {
	t.Helper()
	const statusDeadline = 39 * time.Second
	testutil.WaitUntil(t, "the last trigger is verified", func() bool {
		trace = waitForTrace(t, coordinator, id)
		return time.Since(startTime) < statusDeadline || !slices.Equal(trace.Missing, []client.Missing{pendingTriggerEntry})
	})
	return trace
}

// checkComplete expects spanCounts[i] spans on agent i.
func checkComplete(trace *client.Trace, spanCounts ...int) error {
	expected, actual := map[string]int{}, map[string]int{}
	for index, name := range localcluster.GetHostNames(len(spanCounts)) {
		expected[name], actual[name] = spanCounts[index], 0
	}
	for _, host := range trace.Hosts {
		actual[host.Host] = host.SpanCount
	}
	if trace.Status != client.StatusComplete || !maps.Equal(expected, actual) {
		return fmt.Errorf("trace %s is %s with spans %v and missing %+v, expected complete with %v", trace.TraceID, trace.Status, actual, trace.Missing, expected)
	}
	return nil
}

// waitUntilComplete sends no trigger.
func (f statusFleet) waitUntilComplete(t *testing.T, id client.TraceID, spanCounts ...int) {
	t.Helper()
	testutil.WaitForSuccess(t, func() error {
		trace, err := f.Coordinators[0].Client.GetTrace(t.Context(), id)
		if err != nil {
			return err
		}
		return checkComplete(trace, spanCounts...)
	})
}

// waitUntilWhole accepts unverified hosts, but no confirmed loss.
func (f statusFleet) waitUntilWhole(t *testing.T, id client.TraceID, spanCount int) {
	t.Helper()
	var trace *client.Trace
	testutil.WaitUntil(t, fmt.Sprintf("trace %s has %d spans", id, spanCount), func() bool {
		trace = waitForTrace(t, f.Coordinators[0], id)
		return decodeSpans(t, trace).SpanCount() == spanCount
	})
	require.False(t, trace.HasConfirmedLoss(), "%+v", trace.Missing)
}

// requireOnlyEntry checks the missing list, except the text of its detail.
func requireOnlyEntry(t *testing.T, trace *client.Trace, expected client.Missing) {
	t.Helper()
	require.Equal(t, client.StatusIncomplete, trace.Status)
	require.NotEmpty(t, trace.Missing[0].Detail)
	expected.Detail = trace.Missing[0].Detail
	require.Equal(t, []client.Missing{expected}, trace.Missing)
}

func listMissingHosts(trace *client.Trace) (hosts []string) {
	for _, missing := range trace.Missing {
		hosts = append(hosts, missing.Host)
	}
	return hosts
}
