package e2e

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

var hostOutage = flag.Duration("host-outage", 45*time.Second, "time after which a partitioned host returns, up to the late window")

func TestStatusIsTrueWhileHostsChange(t *testing.T) {
	runCasesConcurrently(t, map[string]func(*testing.T){
		"SIGTERM of one agent":              testDrainedAgent,
		"rolling upgrade":                   testRollingUpgrade,
		"rolling restart with the library":  testRollingRestartWithLibrary,
		"rolling restart with stock SDKs":   testRollingRestartWithStockSDKs,
		"unrelated host with short history": testUnrelatedHostWithShortHistory,
		"host returns":                      func(t *testing.T) { testReturningHost(t) },
		"host returns after its expiry":     func(t *testing.T) { testReturningHost(t, "--host-expiry=20s") },
		"repeated trigger":                  testRepeatedTrigger,
	})
}

func testDrainedAgent(t *testing.T) {
	fleet := startStockFleet(t)
	earlierID := fleet.exportCaller(t)
	fleet.exportSpans(t, 2, earlierID, newSpanOfKind(ptrace.SpanKindServer, 3, 2))
	fleet.Agents[2].Terminate()
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, earlierID), 2, 0, 1))
	testutil.WaitUntil(t, "the agent exits", func() bool { return !fleet.Agents[2].IsRunning() })
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, fleet.exportRequest(t)), 2, 1))
}

// replaceAgentsInTurn triggers requests from before and after each replacement, and returns their IDs.
func (f statusFleet) replaceAgentsInTurn(t *testing.T, replaceAgent func(*localcluster.Node) error, generateRequest func(*testing.T) client.TraceID) (ids []client.TraceID) {
	for _, agent := range f.Agents {
		pendingID, bufferedID := generateRequest(t), generateRequest(t)
		triggerTrace(t, f.Agents[0], pendingID, "slow")
		require.NoError(t, replaceAgent(agent))
		require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), agent))
		laterID := generateRequest(t)
		triggerTrace(t, f.Agents[0], bufferedID, "slow")
		triggerTrace(t, f.Agents[0], laterID, "slow")
		ids = append(ids, pendingID, bufferedID, laterID)
	}
	return ids
}

func stopAndStartNode(node *localcluster.Node) error {
	node.Stop()
	return node.Start()
}

func testRollingUpgrade(t *testing.T) {
	fleet := startStockFleet(t)
	upgradeAgent := func(agent *localcluster.Node) error { return agent.Upgrade(newWaitContext(t)) }
	for _, id := range fleet.replaceAgentsInTurn(t, upgradeAgent, fleet.exportRequest) {
		require.NoError(t, checkComplete(waitForTrace(t, fleet.Coordinators[0], id), 2, 1))
	}
}

func testRollingRestartWithLibrary(t *testing.T) {
	fleet := startStatusFleet(t)
	caller, callee := connectLibrary(t, fleet.Agents[0]), fleet.startLibraryServer(t, 1, http.NotFoundHandler())
	callServer := func(t *testing.T) client.TraceID {
		return sendTracedRequest(t, caller, retracehttp.NewTransport(caller, &http.Transport{}), callee)
	}
	stopTimes := map[string]time.Time{}
	restartAgent := func(agent *localcluster.Node) error {
		stopTimes[agent.Name] = time.Now()
		return stopAndStartNode(agent)
	}
	for index, id := range fleet.replaceAgentsInTurn(t, restartAgent, callServer) {
		var trace *client.Trace
		testutil.WaitForSuccess(t, func() error {
			trace = waitForTrace(t, fleet.Coordinators[0], id)
			isUnexpected := func(missing client.Missing) bool { return missing.Confirmed || missing.Reason != "spans_dropped" }
			if counts := getSpanCounts(trace); counts["agent-0"] != 2 || counts["agent-1"] != 1 || slices.ContainsFunc(trace.Missing, isUnexpected) {
				return fmt.Errorf("span counts are %v and missing is %+v, expected 2 and 1 spans and only unconfirmed spans_dropped", counts, trace.Missing)
			}
			return nil
		})
		// A stock SDK may have sent its first span to a host while the agent was down.
		if isTriggeredAfterRestart := index%3 == 1; isTriggeredAfterRestart {
			require.Contains(t, listMissingHosts(trace), fleet.Agents[index/3].Name, "index=%d", index)
		}
		for _, host := range listMissingHosts(trace) {
			require.True(t, stopTimes[host].Before(trace.FinishedAt), "trace %d lists %s, which stopped after the trace had finished", index, host)
		}
	}
	waitForMinStall()
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, callServer(t)), 2, 1))
}

// An agent that was down may have missed an export, so it can be unverified. No record proves a loss.
func testRollingRestartWithStockSDKs(t *testing.T) {
	fleet := startStockFleet(t)
	for _, id := range fleet.replaceAgentsInTurn(t, stopAndStartNode, fleet.exportRequest) {
		fleet.waitUntilWhole(t, id, 3)
	}
	time.Sleep(8 * time.Second) // The period of a stock trace reaches back by the export wait.
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, fleet.exportRequest(t)), 2, 1))
}

func testUnrelatedHostWithShortHistory(t *testing.T) {
	fleet := startStockFleet(t)
	unrelatedID, redeliveredID := fleet.exportRequest(t), fleet.exportRequest(t)
	fleet.exportSpans(t, 2, redeliveredID, newSpanOfKind(ptrace.SpanKindServer, 4, 2))
	fleet.overwriteSummaries(t, 2)
	triggerTrace(t, fleet.Agents[0], redeliveredID, "slow")
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, unrelatedID), 2, 1))
	require.Equal(t, []string{"agent-2"}, listMissingHosts(waitForTrace(t, fleet.Coordinators[0], redeliveredID)))
}

func testReturningHost(t *testing.T, coordinatorFlags ...string) {
	fleet := startStockFleet(t, coordinatorFlags...)
	calledID, redeliveredID := fleet.exportCaller(t), fleet.exportRequest(t)
	ids := []client.TraceID{calledID, redeliveredID}
	for _, id := range ids {
		fleet.exportSpans(t, 2, id, newSpanOfKind(ptrace.SpanKindServer, 4, 2))
	}
	healPartition, err := fleet.Partition(fleet.Agents[2])
	require.NoError(t, err)
	returnTime := time.Now().Add(*hostOutage)
	for _, id := range ids {
		triggerTrace(t, fleet.Agents[0], id, "slow")
	}
	for _, id := range ids {
		require.Contains(t, listMissingHosts(waitForTrace(t, fleet.Coordinators[0], id)), "agent-2")
	}
	time.Sleep(time.Until(returnTime))
	healPartition()
	fleet.waitUntilComplete(t, calledID, 2, 0, 1)
	fleet.waitUntilComplete(t, redeliveredID, 2, 1, 1)
}

// Triggers within the export wait of each other keep one of them pending. The earlier ones still get a finished revision.
func testRepeatedTrigger(t *testing.T) {
	fleet := startStockFleet(t)
	wholeID, partialID := fleet.exportRequest(t), fleet.exportCaller(t)
	reader, startTime := fleet.Coordinators[0].Client, time.Now()
	isUnresolvedCall := func(missing client.Missing) bool { return missing.Reason == "call_unresolved" }
	var triggerTime time.Time
	testutil.WaitUntil(t, "each trace has a finished revision, and a search shows the status of a read", func() bool {
		if time.Since(triggerTime) >= 4*time.Second {
			triggerTrace(t, fleet.Agents[0], wholeID, "slow")
			triggerTrace(t, fleet.Agents[0], partialID, "slow")
			triggerTime = time.Now()
		}
		whole, wholeErr := reader.GetTrace(t.Context(), wholeID)
		partial, partialErr := reader.GetTrace(t.Context(), partialID)
		page, err := reader.ListTraces(t.Context(), client.Query{})
		if errors.Join(wholeErr, partialErr, err) != nil {
			return false
		}
		// A read adds pendingTriggerEntry to the entries of the finished revision, so with no other one that revision is complete.
		isRevisionComplete := whole.Status == client.StatusComplete || slices.Equal(whole.Missing, []client.Missing{pendingTriggerEntry})
		expected := map[client.TraceID]string{wholeID: whole.Status, partialID: client.StatusIncomplete}
		return isRevisionComplete && slices.ContainsFunc(partial.Missing, isUnresolvedCall) && len(page.Traces) == len(expected) &&
			!slices.ContainsFunc(page.Traces, func(summary client.Summary) bool { return summary.Status != expected[summary.TraceID] })
	})

	require.NoError(t, checkComplete(waitForLastTrigger(t, fleet.Coordinators[0], wholeID, startTime), 2, 1))
	trace := waitForTrace(t, fleet.Coordinators[0], partialID)
	require.Equal(t, client.StatusIncomplete, trace.Status)
	require.True(t, slices.ContainsFunc(trace.Missing, isUnresolvedCall), "missing: %+v", trace.Missing)
}
