package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

// collectionCluster has one coordinator, and one service on the Go library for each agent.
type collectionCluster struct {
	*localcluster.Cluster
	providers []*sdk.Provider
}

func startCollectionCluster(t *testing.T) *collectionCluster {
	t.Helper()
	return connectServices(t, startCluster(t, localcluster.Options{Coordinators: 1, HostNames: localcluster.GetHostNames(3)}))
}

func connectServices(t *testing.T, cluster *localcluster.Cluster) *collectionCluster {
	t.Helper()
	c := &collectionCluster{Cluster: cluster}
	for index, agent := range c.Agents {
		provider := sdk.NewProvider(sdk.WithSocketPath(agent.SocketPath), sdk.WithServiceName(fmt.Sprint("service-", index)),
			sdk.WithErrorHandler(func(error) {})) // Tests kill agents.
		t.Cleanup(func() { _ = provider.Shutdown(t.Context()) })
		require.NoError(t, provider.WaitUntilConnected(newWaitContext(t)))
		c.providers = append(c.providers, provider)
	}
	return c
}

func writeNamedSpan(t *testing.T, visit *sdk.Visit, id client.TraceID, name string) {
	t.Helper()
	encoded, err := proto.Marshal(&tracepb.Span{TraceId: id[:], SpanId: []byte(rand.Text()[:8]), Name: name})
	require.NoError(t, err)
	visit.WriteSpan(encoded)
}

// writeChain records a request that calls every host in order, with one span for each name.
func (c *collectionCluster) writeChain(t *testing.T, id client.TraceID, names ...string) {
	t.Helper()
	visits := make([]sdk.Visit, len(names))
	visits[0] = c.providers[0].StartRootVisit(id)
	for index, name := range names {
		if next := index + 1; next < len(names) {
			call := visits[index].StartCall(sdk.NewCallID(), c.providers[next].GetHost(), sdk.RouteDirect)
			visits[next] = c.providers[next].StartVisit(call)
		}
		writeNamedSpan(t, &visits[index], id, name)
		visits[index].End()
	}
}

// writeLeaf records a visit with one span and no call.
func (c *collectionCluster) writeLeaf(t *testing.T, hostIndex int, call sdk.CallContext, name string) {
	t.Helper()
	visit := c.providers[hostIndex].StartVisit(call)
	writeNamedSpan(t, &visit, call.TraceID, name)
	visit.End()
}

func (c *collectionCluster) collectTrace(t *testing.T, id client.TraceID) *client.Trace {
	t.Helper()
	triggerTrace(t, c.Agents[0], id, "slow")
	return waitForTrace(t, c.Coordinators[0], id)
}

func (c *collectionCluster) waitForRevision(t *testing.T, id client.TraceID, revision int) (trace *client.Trace) {
	t.Helper()
	testutil.WaitForSuccess(t, func() (err error) {
		if trace, err = c.Coordinators[0].Client.GetTrace(t.Context(), id); err == nil && trace.Revision < revision {
			return fmt.Errorf("revision is %d, expected %d", trace.Revision, revision)
		}
		return err
	})
	return trace
}

// overwriteSpans writes other requests until the host's ring has no span from before the call.
func (c *collectionCluster) overwriteSpans(t *testing.T, hostIndex int) {
	t.Helper()
	start := time.Now()
	testutil.WaitForSuccess(t, func() error {
		for range 1000 {
			id := newTraceID()
			visit := c.providers[hostIndex].StartRootVisit(id)
			name := ""
			for range 16 {
				name += rand.Text()
			}
			writeNamedSpan(t, &visit, id, name)
			visit.End()
		}
		require.NoError(t, c.providers[hostIndex].ForceFlush(newWaitContext(t)))
		elapsed := time.Since(start)
		status := getRingStatus(t, c.Agents[hostIndex])
		if !status.Wrapped || status.HistorySeconds+0.1 > elapsed.Seconds() {
			return fmt.Errorf("agent status is %+v after %v", status, elapsed)
		}
		return nil
	})
}

func TestPartlyOverwrittenTraceNamesTheHost(t *testing.T) {
	t.Parallel()
	cluster, id := startCollectionCluster(t), newTraceID()
	cluster.writeChain(t, id, "front", "middle", "back")
	cluster.overwriteSpans(t, 1)
	trace := cluster.collectTrace(t, id)
	requireTrace(t, trace, client.StatusIncomplete, "front", "back")
	require.NotEmpty(t, trace.Missing)
	for _, missing := range trace.Missing { // Only a summary proves that the host had ended a span.
		require.Contains(t, []string{"agent-1 evicted", "agent-1 history_expired"}, missing.Host+" "+missing.Reason)
		require.Equal(t, missing.Reason == "evicted", missing.Confirmed)
	}
}

func TestResentBatchRepeatedTriggerAndLateSpan(t *testing.T) {
	t.Parallel()
	cluster, id := startCollectionCluster(t), newTraceID()
	root := buildTraces(id, "front", testSpan{name: "root", id: 1})
	sendTraces(t, cluster.Agents[0], root)
	sendTraces(t, cluster.Agents[0], root)
	sendTraces(t, cluster.Agents[1], buildTraces(id, "back", testSpan{name: "child", id: 2, parentID: 1}))
	triggerTrace(t, cluster.Coordinators[0], id, "manual")
	requireTrace(t, cluster.collectTrace(t, id), client.StatusComplete, "root", "child")

	sendTraces(t, cluster.Agents[0], root)
	repeated := cluster.collectTrace(t, id)
	requireTrace(t, repeated, client.StatusComplete, "root", "child")

	sendTraces(t, cluster.Agents[1], buildTraces(id, "back", testSpan{name: "late", id: 3, parentID: 2}))
	cluster.waitForRevision(t, id, repeated.Revision+1)
	late := waitForTrace(t, cluster.Coordinators[0], id)
	requireTrace(t, late, client.StatusComplete, "root", "child", "late")
	if len(late.Triggers) != 2 {
		t.Errorf("expected the triggers manual and slow, actual %+v", late.Triggers)
	}
	page, err := cluster.Coordinators[0].Client.ListTraces(t.Context(), client.Query{})
	require.NoError(t, err)
	require.Len(t, page.Traces, 1)
	require.Equal(t, 3, page.Traces[0].SpanCount)
}

func TestRepeatedTriggerKeepsTraceComplete(t *testing.T) {
	t.Parallel()
	cluster, id := startCollectionCluster(t), newTraceID()
	cluster.writeChain(t, id, "front", "middle", "back")
	requireTrace(t, cluster.collectTrace(t, id), client.StatusComplete, "front", "middle", "back")
	cluster.overwriteSpans(t, 1)
	requireTrace(t, cluster.collectTrace(t, id), client.StatusComplete, "front", "middle", "back")
	cluster.Agents[2].Kill()
	trace := cluster.collectTrace(t, id)
	requireTrace(t, trace, client.StatusIncomplete, "front", "middle", "back")
	requireOnlyUnverified(t, trace, "agent-2 unreachable")
}

func TestRunningRequestGetsItsLaterSpans(t *testing.T) {
	t.Parallel()
	cluster, id := startCollectionCluster(t), newTraceID()
	root := cluster.providers[0].StartRootVisit(id)
	writeNamedSpan(t, &root, id, "early")
	triggerTrace(t, cluster.Agents[0], id, "slow")
	requireTrace(t, cluster.waitForRevision(t, id, 1), client.StatusCollecting, "early")

	cluster.writeLeaf(t, 1, root.StartCall(sdk.NewCallID(), cluster.providers[1].GetHost(), sdk.RouteDirect), "callee")
	writeNamedSpan(t, &root, id, "late")
	root.End()
	requireTrace(t, waitForTrace(t, cluster.Coordinators[0], id), client.StatusComplete, "early", "callee", "late")
}

func TestHostOfProxyRetryIsFound(t *testing.T) {
	t.Parallel()
	cluster, id := startCollectionCluster(t), newTraceID()
	root := cluster.providers[0].StartRootVisit(id)
	call := root.StartCall(sdk.NewCallID(), 0, sdk.RoutePending)
	cluster.writeLeaf(t, 1, call, "first attempt")
	cluster.writeLeaf(t, 2, call, "second attempt")
	root.UpdateCall(call.CallID, cluster.providers[2].GetHost(), sdk.RouteIndirect)
	writeNamedSpan(t, &root, id, "root")
	root.End()
	requireTrace(t, cluster.collectTrace(t, id), client.StatusComplete, "root", "first attempt", "second attempt")
}

func TestHostBehindDeadHostIsCollected(t *testing.T) {
	t.Parallel()
	cluster, id := startCollectionCluster(t), newTraceID()
	cluster.writeChain(t, id, "front", "middle", "back")
	cluster.Agents[1].Kill()
	trace := cluster.collectTrace(t, id)
	requireTrace(t, trace, client.StatusIncomplete, "front", "back")
	requireUnconfirmedEntries(t, trace, "agent-1 unreachable")

	require.NoError(t, cluster.Agents[1].Start())
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), cluster.Agents[1]))
	trace = cluster.collectTrace(t, id)
	requireTrace(t, trace, client.StatusIncomplete, "front", "middle", "back")
	requireUnconfirmedEntries(t, trace, "agent-1 spans_dropped") // Its OTLP ports were closed at the first trigger.
}

func TestLostBufferIsReported(t *testing.T) {
	t.Parallel()
	cluster, exactID, inferredID := startCollectionCluster(t), newTraceID(), newTraceID()
	cluster.writeChain(t, exactID, "front", "middle", "back")
	sendTraces(t, cluster.Agents[0], buildTraces(inferredID, "service-0", testSpan{name: "child", id: 2, parentID: 1}))
	sendTraces(t, cluster.Agents[1], buildTraces(inferredID, "service-1", testSpan{name: "root", id: 1}))
	agent := cluster.Agents[1]
	require.NoError(t, cluster.providers[1].Shutdown(newWaitContext(t))) // It would pass its queue to the new agent.
	agent.Kill()
	require.NoError(t, os.RemoveAll(agent.BufferDirectory))
	require.NoError(t, os.RemoveAll(agent.DataDirectory))
	require.NoError(t, agent.Start())
	triggerTrace(t, cluster.Agents[0], inferredID, "slow")

	exact := cluster.collectTrace(t, exactID)
	requireTrace(t, exact, client.StatusIncomplete, "front", "back")
	requireUnconfirmedEntries(t, exact, "agent-1 buffer_lost")
	inferred := waitForTrace(t, cluster.Coordinators[0], inferredID)
	requireTrace(t, inferred, client.StatusIncomplete, "child")
	requireUnconfirmedEntries(t, inferred, "agent-0 parent_not_found", "agent-1 buffer_lost")
}

// requireUnconfirmedEntries checks the host and the reason of each missing entry.
func requireUnconfirmedEntries(t *testing.T, trace *client.Trace, expected ...string) {
	t.Helper()
	var actual []string
	for _, missing := range trace.Missing {
		actual = append(actual, missing.Host+" "+missing.Reason)
	}
	require.Equal(t, expected, actual)
	require.False(t, trace.HasConfirmedLoss())
}

func TestFreshClusterVerifiesOldAndLongSpans(t *testing.T) {
	t.Parallel()
	cluster, id := startCollectionCluster(t), newTraceID()
	sendTraces(t, cluster.Agents[1], buildTraces(id, "service-1", testSpan{name: "old", id: 2, parentID: 1, customize: func(span ptrace.Span) {
		start := time.Now().Add(-72 * time.Hour)
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(start))
		span.SetEndTimestamp(pcommon.NewTimestampFromTime(start.Add(time.Hour)))
	}}))
	trace := cluster.collectTrace(t, id)
	requireTrace(t, trace, client.StatusIncomplete, "old")
	requireUnconfirmedEntries(t, trace, "agent-1 parent_not_found")
}

func TestLateWindowSurvivesCoordinatorRestart(t *testing.T) {
	t.Parallel()
	cluster, id := startCollectionCluster(t), newTraceID()
	sendTraces(t, cluster.Agents[0], buildTraces(id, "front", testSpan{name: "root", id: 1}))
	first := cluster.collectTrace(t, id)
	cluster.Coordinators[0].Kill()
	sendTraces(t, cluster.Agents[1], buildTraces(id, "back", testSpan{name: "late", id: 2, parentID: 1}))
	require.NoError(t, cluster.Coordinators[0].Start())
	cluster.waitForRevision(t, id, first.Revision+1)
	requireTrace(t, waitForTrace(t, cluster.Coordinators[0], id), client.StatusComplete, "root", "late")
}
