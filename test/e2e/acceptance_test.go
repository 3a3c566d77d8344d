package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

const (
	acceptanceBufferBytes = 8 * bytesize.MB
	fillerSpanBytes       = 8 << 10
)

// Each case overwrites the buffers right after the acceptance of triggers whose spans they held.
func TestAcceptedTraceKeepsSpansThatHostsHeld(t *testing.T) {
	runCasesConcurrently(t, map[string]func(*testing.T){
		"all coordinators killed":       testCoordinatorsKilledDuringBurst,
		"leader paused":                 testLeaderPausedDuringBurst,
		"paused agent with full queues": testPausedAgentWithFullQueues,
		"slow agent with full queues":   testSlowAgentWithFullQueues,
		"spans younger than history_s":  testReportedHistory,
	})
}

func startAcceptanceCluster(t *testing.T, coordinatorCount int) *collectionCluster {
	return connectServices(t, startCluster(t, localcluster.Options{
		Coordinators: coordinatorCount, Shards: 1, HostNames: localcluster.GetHostNames(3), BufferBytes: acceptanceBufferBytes,
	}))
}

// writeFanOut records one span on each host. The root calls host 1 directly, and host 2 through a proxy.
func (c *collectionCluster) writeFanOut(t *testing.T) client.TraceID {
	id := newTraceID()
	root := c.providers[0].StartRootVisit(id)
	c.writeLeaf(t, 1, root.StartCall(sdk.NewCallID(), c.providers[1].GetHost(), sdk.RouteDirect), "direct")
	c.writeLeaf(t, 2, root.StartCall(sdk.NewCallID(), 0, sdk.RouteIndirect), "proxied")
	writeNamedSpan(t, &root, id, "root")
	root.End()
	return id
}

// writeFiller records untriggered requests with incompressible spans, and does not wait for the agent.
func writeFiller(provider *sdk.Provider, byteCount int) {
	for payload := make([]byte, fillerSpanBytes); byteCount > 0; byteCount -= fillerSpanBytes {
		id := newTraceID()
		_, _ = rand.Read(payload) // It never fails.
		span := otlptest.NewSpan(0, "filler", otlptest.NewAttribute("payload", payload))
		span.TraceId = id[:]
		visit := provider.StartRootVisit(id)
		visit.WriteSpan(otlptest.Marshal(span))
		visit.End()
	}
}

func (c *collectionCluster) flushServices(t *testing.T) {
	for _, provider := range c.providers {
		require.NoError(t, provider.ForceFlush(newWaitContext(t)))
	}
}

// wrapBuffers writes twice the buffer size on every host.
func (c *collectionCluster) wrapBuffers(t *testing.T) {
	var writers sync.WaitGroup
	for _, provider := range c.providers {
		writers.Go(func() { writeFiller(provider, 2*acceptanceBufferBytes) })
	}
	writers.Wait()
	c.flushServices(t)
}

type ringStatus struct {
	HistorySeconds   float64 `json:"history_s"`
	Wrapped          bool    `json:"wrapped"`
	PinCount         int     `json:"pin_count"`
	PinPressure      float64 `json:"pin_pressure"`
	SettingsRevision uint64  `json:"settings_revision"`
}

func getRingStatus(t *testing.T, agent *localcluster.Node) (status ringStatus) {
	_, body := sendRequest(t, http.MethodGet, agent.HTTPURL+"/api/v1/status", nil)
	require.NoError(t, json.Unmarshal(body, &status))
	return status
}

// triggerResults collects the answers to asynchronous triggers.
type triggerResults struct {
	mutex       sync.Mutex
	acceptedIDs []client.TraceID
	answerCount int
}

func (r *triggerResults) recordAnswer(id client.TraceID, _ uint64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.answerCount++; err == nil {
		r.acceptedIDs = append(r.acceptedIDs, id)
	}
}

func (r *triggerResults) getSnapshot() (acceptedIDs []client.TraceID, answerCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.acceptedIDs), r.answerCount
}

// submitTriggers triggers each trace once on the first host, and returns the accepted ones.
func (c *collectionCluster) submitTriggers(t *testing.T, ids []client.TraceID) (acceptedIDs []client.TraceID) {
	var results triggerResults
	for _, id := range ids {
		c.providers[0].SubmitTrigger(id, "burst", 0, results.recordAnswer)
	}
	testutil.WaitUntil(t, "every trigger is answered", func() bool {
		var answerCount int
		acceptedIDs, answerCount = results.getSnapshot()
		return answerCount == len(ids)
	})
	return acceptedIDs
}

// requireSpanCounts waits until each trace is finished, and expects spanCount spans whatever its status.
func (c *collectionCluster) requireSpanCounts(t *testing.T, ids []client.TraceID, spanCount int) {
	t.Helper()
	require.NotEmpty(t, ids)
	var partial []*client.Trace
	for _, id := range ids {
		if trace := waitForTrace(t, c.Coordinators[0], id); decodeSpans(t, trace).SpanCount() != spanCount {
			partial = append(partial, trace)
		}
	}
	if len(partial) > 0 {
		t.Fatalf("%d of %d accepted traces lost spans; the first is %s with spans %v and missing %+v",
			len(partial), len(ids), partial[0].Status, getSpanCounts(partial[0]), partial[0].Missing)
	}
}

// interruptBurst calls injectFault while triggers are being accepted, and then wraps the buffers. It returns the traces that
// were accepted before the first overwrite.
func (c *collectionCluster) interruptBurst(t *testing.T, injectFault func()) []client.TraceID {
	const requestCount, triggersPerMillisecond, minAcceptedCount = 2000, 2, 600
	var ids []client.TraceID
	for range requestCount {
		ids = append(ids, c.writeFanOut(t))
	}
	c.flushServices(t)
	for _, agent := range c.Agents {
		require.False(t, getRingStatus(t, agent).Wrapped)
	}
	var results triggerResults
	var submitter sync.WaitGroup
	defer submitter.Wait()
	submitter.Go(func() {
		for batch := range slices.Chunk(ids, triggersPerMillisecond) {
			for _, id := range batch {
				c.providers[0].SubmitTrigger(id, "burst", 0, results.recordAnswer)
			}
			time.Sleep(time.Millisecond)
		}
	})
	for acceptedIDs, answerCount := results.getSnapshot(); len(acceptedIDs) < minAcceptedCount && answerCount < len(ids); {
		time.Sleep(100 * time.Microsecond) // Every trigger is answered within 10 s.
		acceptedIDs, answerCount = results.getSnapshot()
	}
	injectFault()
	acceptedIDs, _ := results.getSnapshot()
	c.wrapBuffers(t)
	return acceptedIDs
}

func testCoordinatorsKilledDuringBurst(t *testing.T) {
	cluster := startAcceptanceCluster(t, 3)
	acceptedIDs := cluster.interruptBurst(t, func() {
		var kills sync.WaitGroup
		for _, coordinator := range cluster.Coordinators {
			kills.Go(coordinator.Kill)
		}
		kills.Wait()
	})
	for _, coordinator := range cluster.Coordinators {
		require.NoError(t, coordinator.Start())
	}
	cluster.requireSpanCounts(t, acceptedIDs, 3)
}

func testLeaderPausedDuringBurst(t *testing.T) {
	cluster := startAcceptanceCluster(t, 3)
	leader, _ := splitByRole(t, cluster.Cluster)
	acceptedIDs := cluster.interruptBurst(t, leader.Pause)
	leader.Resume()
	cluster.requireSpanCounts(t, acceptedIDs, 3)
}

// fillCalleeRing wraps the ring of host 2, and returns requests of all ages that it still holds.
func (c *collectionCluster) fillCalleeRing(t *testing.T) (ids []client.TraceID) {
	const stepBytes = 4 * fillerSpanBytes
	var writeTimes []time.Time
	for range acceptanceBufferBytes / stepBytes {
		writeTimes = append(writeTimes, time.Now())
		ids = append(ids, c.writeFanOut(t))
		writeFiller(c.providers[2], stepBytes)
		waitForLibrarySpans(t, c.Agents[2], len(ids)*(1+stepBytes/fillerSpanBytes))
	}
	oldestIndex, _ := slices.BinarySearchFunc(writeTimes, getHistoryStart(t, c.Agents[2]), time.Time.Compare)
	return ids[oldestIndex:]
}

// waitForLibrarySpans waits until the agent has read spanCount spans from its queues.
func waitForLibrarySpans(t *testing.T, agent *localcluster.Node, spanCount int) {
	expected := fmt.Appendf(nil, "\nretrace_agent_spans_total{input=\"library\"} %g\n", float64(spanCount))
	testutil.WaitUntil(t, "the metrics have "+string(expected), func() bool {
		_, metrics := sendRequest(t, http.MethodGet, agent.HTTPURL+"/metrics", nil)
		return bytes.Contains(metrics, expected)
	})
}

// getHistoryStart returns a time after which the wrapped ring has every span, according to history_s.
func getHistoryStart(t *testing.T, agent *localcluster.Node) time.Time {
	time.Sleep(500 * time.Millisecond) // The agent frees pages shortly after the last input.
	status := getRingStatus(t, agent)
	require.True(t, status.Wrapped)
	return time.Now().Add(-time.Duration(status.HistorySeconds * float64(time.Second)))
}

// testFullQueues fills the queues of a paused agent once the triggers are accepted, and then calls resumeAgent.
func testFullQueues(t *testing.T, resumeAgent func(*localcluster.Node)) {
	cluster := startAcceptanceCluster(t, 1)
	callee := cluster.Agents[2]
	services := []*sdk.Provider{cluster.providers[2], connectLibrary(t, callee), connectLibrary(t, callee), connectLibrary(t, callee)}
	ids := cluster.fillCalleeRing(t)
	callee.Pause()
	acceptedIDs := cluster.submitTriggers(t, ids)
	for _, service := range services {
		writeFiller(service, acceptanceBufferBytes)
	}
	resumeAgent(callee)
	for _, id := range acceptedIDs { // A host that was silent for 10 s is listed as unreachable until a later revision has its answer.
		testutil.WaitUntil(t, "the trace has all its spans, or the answer of every host", func() bool {
			trace := waitForTrace(t, cluster.Coordinators[0], id)
			return decodeSpans(t, trace).SpanCount() == 3 ||
				!slices.ContainsFunc(trace.Missing, func(missing client.Missing) bool { return missing.Reason == "unreachable" })
		})
	}
	cluster.requireSpanCounts(t, acceptedIDs, 3)
}

func testPausedAgentWithFullQueues(t *testing.T) { testFullQueues(t, (*localcluster.Node).Resume) }

// The agent runs for 10 ms of every 100 ms until the test ends.
func testSlowAgentWithFullQueues(t *testing.T) {
	testFullQueues(t, func(agent *localcluster.Node) {
		repeatUntilTestEnds(t, 10*time.Millisecond, func() {
			agent.Pause()
			time.Sleep(90 * time.Millisecond)
			agent.Resume()
		})
	})
}

// Small requests fill the ring mostly with summaries, which share their log with the resources of spans.
func testReportedHistory(t *testing.T) {
	const stepCount, requestsPerStep = 200, 500
	cluster := startAcceptanceCluster(t, 1)
	agent := cluster.Agents[0]
	var ids []client.TraceID
	var writeTimes []time.Time
	for index := range stepCount {
		ids, writeTimes = append(ids, newTraceID()), append(writeTimes, time.Now())
		sendTraces(t, agent, buildTraces(ids[index], "checkout", testSpan{name: "root", id: 1}))
		for range requestsPerStep {
			cluster.writeChain(t, newTraceID(), "other request")
		}
		cluster.flushServices(t)
	}
	waitForLibrarySpans(t, agent, stepCount*requestsPerStep)
	oldestIndex, _ := slices.BinarySearchFunc(writeTimes, getHistoryStart(t, agent), time.Time.Compare)
	cluster.requireSpanCounts(t, cluster.submitTriggers(t, ids[oldestIndex:]), 1)
}
