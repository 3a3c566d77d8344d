package e2e

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

// These cases lose a span or give a wrong status unless the cluster handles a hazard of deferral. TestDeferral has the simpler ones.
func TestDeferralHazards(t *testing.T) {
	runBacklogCases(t, map[string]func(*testing.T, *url.URL){
		"host returns without its pins":    testDeferredTraceListsAHostThatReturnedEmpty,
		"two traces with one key":          testDeferredKeyOfTwoTraces,
		"grant after watched_until":        testGrantAfterWatchedUntil,
		"partition, wrap and election":     testPartitionWrapAndElectionAcrossTheGrant,
		"backlog outlasts the late window": testBacklogOutlastsTheLateWindow,
	})
}

func TestCommandsBehindABacklog(t *testing.T) {
	runBacklogCases(t, map[string]func(*testing.T, *url.URL){
		"backup":             testBackupHasTheLastDeferredTrace,
		"deletion by filter": testDeletionByFilterFindsTheLastDeferredTrace,
	})
}

// These cases need a processor for some seconds each.
func TestDeferralHazardsInBulk(t *testing.T) {
	runBacklogCases(t, map[string]func(*testing.T, *url.URL){
		"key leaves the cache": testSpanAfterItsKeyHasLeftTheCache,
		"long drain":           testDrainOutlastsItsTimeoutWhileItProgresses,
		"little pin space":     testHostWithLittlePinSpaceLosesNoAcceptedTrace,
	})
}

// deferInBulk returns the IDs of count accepted triggers. writeSpans is called for each before its trigger.
func deferInBulk(t *testing.T, provider *sdk.Provider, count int, writeSpans func(client.TraceID)) (ids []client.TraceID) {
	var mutex sync.Mutex
	testutil.WaitUntil(t, "the triggers are accepted", func() bool {
		var answers sync.WaitGroup
		for range min(count-len(ids), 4*fillerBatchSize) {
			id := newTraceID()
			writeSpans(id)
			answers.Add(1)
			provider.SubmitTrigger(id, "storm", 0, func(_ sdk.TraceID, _ uint64, err error) {
				defer answers.Done()
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil { // A host that lags on a loaded machine causes refusals.
					ids = append(ids, id)
				}
			})
		}
		answers.Wait()
		return len(ids) == count
	})
	return ids
}

// requireAllComplete expects spanCounts[i] spans on agent i.
func (f backlogFleet) requireAllComplete(t *testing.T, ids []client.TraceID, spanCounts ...int) {
	f.forEachFinishedTrace(t, ids, func(trace *client.Trace) { require.NoError(t, checkComplete(trace, spanCounts...)) })
}

// forEachFinishedTrace waits for the status of each trace, and promotes none.
func (f backlogFleet) forEachFinishedTrace(t *testing.T, ids []client.TraceID, visit func(*client.Trace)) {
	for batch := range slices.Chunk(ids, 1000) {
		var traces []*client.Trace
		testutil.WaitUntil(t, "the traces have a status", func() bool {
			var err error
			traces, err = f.Coordinators[0].Client.GetTracesWithoutPromotion(t.Context(), batch)
			return err == nil && !slices.ContainsFunc(traces, func(trace *client.Trace) bool { return trace.Status == client.StatusCollecting })
		})
		for _, trace := range traces {
			visit(trace)
		}
	}
}

// The host acknowledges the grant, and no record refers to its span.
func testDeferredTraceListsAHostThatReturnedEmpty(t *testing.T, endpoint *url.URL) {
	fleet := startBacklogFleet(t, endpoint)
	id, host := fleet.exportRequest(t), fleet.Agents[2]
	fleet.exportSpans(t, 2, id, testSpan{name: "unreferenced", id: 4, parentID: 1})
	fleet.deferTrace(t, id)
	time.Sleep(settings.DefaultExportWait + model.MinWatchDuration) // The crash follows watched_until.
	host.Kill()
	require.NoError(t, errors.Join(os.RemoveAll(host.BufferDirectory), os.RemoveAll(host.DataDirectory), host.Start()))
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), host))
	fleet.restartCoordinator(t)
	trace := fleet.drainTrace(t, id)
	require.Equal(t, map[string]int{"agent-0": 2, "agent-1": 1}, getSpanCounts(trace))
	require.Equal(t, []string{"agent-2"}, slices.Compact(listMissingHosts(trace)))
}

// restartCoordinator makes the leader forget all that is not in its log, and lets the backlog drain.
func (f backlogFleet) restartCoordinator(t *testing.T) {
	f.Coordinators[0].Kill()
	f.resumeWrites()
	require.NoError(t, f.Coordinators[0].Start())
}

func testDeferredKeyOfTwoTraces(t *testing.T, endpoint *url.URL) {
	var id, otherID client.TraceID
	require.NoError(t, errors.Join(id.UnmarshalText([]byte("5a00000000000000c9aa2a33a41ad65a")), otherID.UnmarshalText([]byte("5a000000000000006a9fe635f9f3c473"))))
	require.Equal(t, id.FeedKey(), otherID.FeedKey())
	fleet := startBacklogFleet(t, endpoint)
	fleet.exportSpans(t, 1, id, testSpan{name: "triggered", id: 1})
	for _, hostIndex := range []int{1, 2} {
		fleet.exportSpans(t, hostIndex, otherID, testSpan{name: "not triggered", id: uint64(hostIndex), parentID: uint64(hostIndex - 1)})
	}
	fleet.deferTrace(t, id)
	testutil.WaitUntil(t, "the false match is pinned", func() bool { return getRingStatus(t, fleet.Agents[2]).PinCount == 1 })

	require.NoError(t, checkComplete(fleet.drainTrace(t, id), 0, 1))
	requireTrace(t, waitForTrace(t, fleet.Coordinators[0], id), client.StatusComplete, "triggered")
	fleet.waitForNoPins(t)
	require.NoError(t, checkTraceIsAbsent(t, fleet.Coordinators[0], otherID))
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, otherID), 0, 1, 1), "the release of the false match discards no span")
}

// A span to which no record refers arrives within the export wait, and is overwritten long before the grant.
func testGrantAfterWatchedUntil(t *testing.T, endpoint *url.URL) {
	fleet := startBacklogFleet(t, endpoint)
	id := fleet.deferRequest(t)
	fleet.exportSpans(t, 2, id, testSpan{name: "unreferenced", id: 4, parentID: 1})
	time.Sleep(settings.DefaultExportWait + model.MinWatchDuration)
	fleet.overwriteSummaries(t, 2)
	trace := fleet.drainTrace(t, id)
	require.NoError(t, checkComplete(trace, 2, 1, 1))
	require.Greater(t, trace.WatchedUntil.Sub(trace.Triggers[0].AcceptedAt), settings.DefaultExportWait)
	require.True(t, trace.WatchedUntil.Before(trace.GrantedAt), "watched_until=%s counts from the commit, not from granted_at=%s", trace.WatchedUntil, trace.GrantedAt)
}

// The pin is the only copy of a span to which no record refers, and its host misses the grant.
func testPartitionWrapAndElectionAcrossTheGrant(t *testing.T, endpoint *url.URL) {
	fleet := startBacklogFleet(t, endpoint)
	id := fleet.exportRequest(t)
	fleet.exportSpans(t, 2, id, testSpan{name: "unreferenced", id: 4, parentID: 1})
	fleet.deferTrace(t, id)
	testutil.WaitUntil(t, "the span is pinned", func() bool { return getRingStatus(t, fleet.Agents[2]).PinCount == 1 })
	healPartition, err := fleet.Partition(fleet.Agents[2])
	require.NoError(t, err)
	fleet.overwriteSummaries(t, 2)
	requireUnconfirmedEntries(t, fleet.drainTrace(t, id), "agent-2 unreachable")
	fleet.restartCoordinator(t)
	healPartition()
	fleet.waitUntilComplete(t, id, 2, 1, 1)
	fleet.waitForNoPins(t)
}

func testBacklogOutlastsTheLateWindow(t *testing.T, endpoint *url.URL) {
	if !*waitsForLateWindow {
		t.Skip("requires -late-window and -timeout 15m")
	}
	fleet := startBacklogFleet(t, endpoint, "--host-expiry=12s")
	id := fleet.exportRequest(t)
	fleet.exportSpans(t, 2, id, testSpan{name: "unreferenced", id: 4, parentID: 1})
	fleet.deferTrace(t, id)
	time.Sleep(settings.DefaultExportWait + model.MinWatchDuration)
	fleet.Agents[2].Kill()
	fleet.overwriteSummaries(t, 1)
	time.Sleep(model.LateWindow + time.Minute)
	require.True(t, fleet.readWithoutPromotion(t, id).Deferred)
	trace := fleet.drainTrace(t, id)
	require.Equal(t, map[string]int{"agent-0": 2, "agent-1": 1}, getSpanCounts(trace))
	requireUnconfirmedEntries(t, trace, "agent-2 unreachable")
}

// runBehindBacklog runs a command while the backlog drains into a bucket that takes longer for a write than the command's polls.
func (f backlogFleet) runBehindBacklog(t *testing.T, arguments ...string) (output string) {
	var stdout bytes.Buffer
	command := exec.CommandContext(newWaitContext(t), retraceBinary, append(arguments, "--url", f.Coordinators[0].APIURL)...)
	command.Stdout = &stdout
	stderr, err := command.StderrPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	progress := bufio.NewReader(stderr)
	line, err := progress.ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, "deferred traces")
	f.writeDelay.Store(int64(3 * time.Second))
	f.resumeWrites()
	rest, err := io.ReadAll(progress)
	require.NoError(t, errors.Join(err, command.Wait()), "%s", rest)
	return stdout.String()
}

func testBackupHasTheLastDeferredTrace(t *testing.T, endpoint *url.URL) {
	fleet, directory := startBacklogFleet(t, endpoint), t.TempDir()
	id := fleet.deferRequest(t)
	fleet.runBehindBacklog(t, "admin", "backup", directory)
	restored := startCluster(t, localcluster.Options{Coordinators: 1, Shards: 1, HostNames: []string{}}).Coordinators[0]
	requireAdminSuccess(t, restored, "restore", directory)
	trace, err := restored.Client.GetTrace(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, map[string]int{"agent-0": 2, "agent-1": 1}, getSpanCounts(trace))
}

func testDeletionByFilterFindsTheLastDeferredTrace(t *testing.T, endpoint *url.URL) {
	fleet, id := startBacklogFleet(t, endpoint), newTraceID()
	fleet.exportSpans(t, 1, id, testSpan{name: "root", id: 1, customize: func(span ptrace.Span) { span.Attributes().PutStr("customer.id", "c_42") }})
	fleet.deferTrace(t, id)
	require.Contains(t, fleet.runBehindBacklog(t, "delete", "--attribute=customer.id=c_42", "--dry-run"), id.String())
}

// The host then has only a filter match, which the leader must confirm before the ring overwrites the span.
func testSpanAfterItsKeyHasLeftTheCache(t *testing.T, endpoint *url.URL) {
	const displacingKeyCount = 160_000 // The cache of an 8 MB buffer has 125,000.
	fleet := startBacklogFleetWithOptions(t, endpoint, localcluster.Options{BufferBytesByHost: map[string]int64{"agent-0": 128 * bytesize.MB, "agent-2": 8 * bytesize.MB}})
	_, err := fleet.Coordinators[0].Client.UpdateSettings(t.Context(), []byte(`{"export_wait": "30s"}`)) // The keys take that long on a loaded machine.
	require.NoError(t, err)
	testutil.WaitUntil(t, "the host has the setting", func() bool { return getRingStatus(t, fleet.Agents[2]).SettingsRevision > 0 })
	id := fleet.deferRequest(t)
	deferInBulk(t, connectLibrary(t, fleet.Agents[0]), displacingKeyCount, func(client.TraceID) {})
	fleet.exportSpans(t, 2, id, testSpan{name: "unreferenced", id: 4, parentID: 1})
	fleet.overwriteSummaries(t, 2)
	fleet.resumeWrites()
	fleet.waitUntilComplete(t, id, 2, 1, 1)
}

func testDrainOutlastsItsTimeoutWhileItProgresses(t *testing.T, endpoint *url.URL) {
	const pinCount, drainTimeout = 30_000, 25 * time.Second
	fleet := startBacklogFleetWithOptions(t, endpoint, localcluster.Options{BufferBytes: 64 * bytesize.MB})
	host := fleet.Agents[1]
	provider := connectLibrary(t, host)
	ids := deferInBulk(t, provider, pinCount, func(id client.TraceID) {
		visit := provider.StartRootVisit(id)
		writeNamedSpan(t, &visit, id, "root")
		visit.End()
	})
	require.NoError(t, provider.Shutdown(t.Context()))
	host.Terminate()
	fleet.writeDelay.Store(int64(8 * time.Second))
	fleet.resumeWrites()
	time.Sleep(drainTimeout + 5*time.Second)
	require.True(t, host.IsRunning())
	require.Positive(t, getRingStatus(t, host).PinCount, "the bucket is too slow for the pins to be stored by now")
	fleet.writeDelay.Store(0)
	testutil.WaitUntil(t, "the host has left", func() bool { return !host.IsRunning() })
	require.NoError(t, errors.Join(os.RemoveAll(host.BufferDirectory), os.RemoveAll(host.DataDirectory)))
	fleet.requireAllComplete(t, ids, 0, 1)
}

func testHostWithLittlePinSpaceLosesNoAcceptedTrace(t *testing.T, endpoint *url.URL) {
	const spanBytes, maxTraceCount = 100_000, 1000
	fleet := startBacklogFleetWithOptions(t, endpoint, localcluster.Options{AgentFlags: []string{"--spill-size=16MB"}})
	var ids []client.TraceID
	for payload := make([]byte, spanBytes); ; {
		id := newTraceID()
		_, _ = rand.Read(payload) // It never fails.
		fleet.exportSpans(t, 1, id, testSpan{name: "root", id: 1, customize: func(span ptrace.Span) { span.Attributes().PutEmptyBytes("payload").FromRaw(payload) }})
		err := fleet.Agents[1].Client.Trigger(t.Context(), id, "storm")
		if client.HasStatus(err, http.StatusTooManyRequests) && len(ids)*spanBytes > 4*bytesize.MB {
			break
		} else if err == nil {
			ids = append(ids, id)
		}
		require.Less(t, len(ids), maxTraceCount, "the accepted traces exceed the pin space")
	}
	fleet.overwriteSummaries(t, 1)
	fleet.resumeWrites()
	fleet.requireAllComplete(t, ids, 0, 1)
	fleet.waitForNoPins(t)
}
