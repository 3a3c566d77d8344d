package e2e

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

const fillerBatchSize = 1500

// backlogFleet has a bucket whose writes wait, so that its window is full and each further trigger is deferred.
type backlogFleet struct {
	statusFleet
	// resumeWrites lets the backlog drain.
	resumeWrites func()
	// writeDelay is the time.Duration that each write waits from then on.
	writeDelay *atomic.Int64
}

func startBacklogFleet(t *testing.T, endpoint *url.URL, coordinatorFlags ...string) backlogFleet {
	return startBacklogFleetWithOptions(t, endpoint, localcluster.Options{CoordinatorFlags: coordinatorFlags})
}

func startBacklogFleetWithOptions(t *testing.T, endpoint *url.URL, options localcluster.Options) backlogFleet {
	var isStalled atomic.Bool
	var writeDelay atomic.Int64
	resumed, proxy := make(chan struct{}), httputil.NewSingleHostReverseProxy(endpoint)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	bucket := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isStalled.Load() && request.Method == http.MethodPut {
			<-resumed
			time.Sleep(time.Duration(writeDelay.Load()))
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(bucket.Close)
	options.CoordinatorFlags = slices.Concat(listS3Flags(bucket.URL), []string{"--s3-prefix=" + rand.Text()}, options.CoordinatorFlags)
	fleet := backlogFleet{startStatusFleetWithOptions(t, options), sync.OnceFunc(func() { close(resumed) }), &writeDelay}
	t.Cleanup(fleet.resumeWrites)
	isStalled.Store(true)
	// The first name fills the least window of 4,096. The second is lighter, so it gets further credit.
	filler, answers := connectLibrary(t, fleet.Agents[0]), make(chan error, fillerBatchSize)
	for _, name := range []string{"storm", "storm", "storm", "other"} {
		for range fillerBatchSize {
			filler.SubmitTrigger(newTraceID(), name, 0, func(_ sdk.TraceID, _ uint64, err error) { answers <- err })
		}
		for range fillerBatchSize {
			require.NoError(t, <-answers)
		}
	}
	return fleet
}

// deferRequest triggers a request with two spans on the first host and one on the second.
func (f backlogFleet) deferRequest(t *testing.T) client.TraceID {
	id := f.exportRequest(t)
	f.deferTrace(t, id)
	return id
}

func (f backlogFleet) deferTrace(t *testing.T, id client.TraceID) {
	result, err := f.Agents[0].Client.SubmitTrigger(t.Context(), client.TriggerRequest{TraceID: id, Name: "storm"})
	require.NoError(t, err)
	require.False(t, result.Stored)
	trace := f.readWithoutPromotion(t, id)
	require.True(t, trace.Deferred)
	require.Equal(t, []string{client.StatusCollecting, ""}, []string{trace.Status, trace.Gap})
}

func (f backlogFleet) readWithoutPromotion(t *testing.T, id client.TraceID) *client.Trace {
	var traces []*client.Trace
	testutil.WaitForSuccess(t, func() (err error) {
		traces, err = f.Coordinators[0].Client.GetTracesWithoutPromotion(t.Context(), []client.TraceID{id})
		return err
	})
	return traces[0]
}

// drainTrace returns the first status that the trace gets from the backlog's own order.
func (f backlogFleet) drainTrace(t *testing.T, id client.TraceID) (trace *client.Trace) {
	f.resumeWrites()
	testutil.WaitUntil(t, "the deferred trace has a status", func() bool {
		trace = f.readWithoutPromotion(t, id)
		return trace.Status != client.StatusCollecting
	})
	require.False(t, trace.Deferred || trace.GrantedAt.IsZero())
	return trace
}

func (f backlogFleet) waitForNoPins(t *testing.T) {
	for _, agent := range f.Agents {
		testutil.WaitUntil(t, agent.Name+" has no pin", func() bool { return getRingStatus(t, agent).PinCount == 0 })
	}
}

// runBacklogCases runs the cases concurrently, each with the endpoint of one S3 server.
func runBacklogCases(t *testing.T, cases map[string]func(*testing.T, *url.URL)) {
	t.Parallel()
	endpoint := testserver.StartS3(t).EndpointURL()
	var running sync.WaitGroup
	for name, runCase := range cases {
		running.Go(func() { t.Run(name, func(t *testing.T) { runCase(t, endpoint) }) })
	}
	running.Wait()
}

func TestDeferral(t *testing.T) {
	runBacklogCases(t, map[string]func(*testing.T, *url.URL){
		"wrap, upgrade and restart": testDeferredTraceOutlastsWrapUpgradeAndRestart,
		"host crashes and expires":  testDeferredTraceListsAnExpiredHost,
		"late span":                 testLateSpanOfADeferredTrace,
		"partition":                 testPartitionAcrossTheGrant,
		"drain":                     testDrainWithDeferredPins,
		"deletion and redaction":    testDeletionAndRedactionOfDeferredTraces,
		"backup and read":           testBackupAndReadOfDeferredTraces,
		"max_deferral of zero":      testMaxDeferralOfZeroRefuses,
	})
}

func testDeferredTraceOutlastsWrapUpgradeAndRestart(t *testing.T, endpoint *url.URL) {
	fleet := startBacklogFleet(t, endpoint)
	id := fleet.deferRequest(t)
	fleet.overwriteSummaries(t, 1)
	require.NoError(t, fleet.Agents[1].Upgrade(newWaitContext(t)))
	fleet.Coordinators[0].Kill()
	fleet.resumeWrites()
	require.NoError(t, fleet.Coordinators[0].Start())
	require.NoError(t, checkComplete(fleet.drainTrace(t, id), 2, 1))
	fleet.waitForNoPins(t)
}

// No record refers to the span on the host that crashes.
func testDeferredTraceListsAnExpiredHost(t *testing.T, endpoint *url.URL) {
	fleet := startBacklogFleet(t, endpoint, "--host-expiry=12s")
	id := fleet.exportRequest(t)
	fleet.exportSpans(t, 2, id, testSpan{name: "unreferenced", id: 4, parentID: 1})
	fleet.deferTrace(t, id)
	fleet.Agents[2].Kill()
	testutil.WaitUntil(t, "the host has expired", func() bool {
		status, err := fleet.Coordinators[0].Client.GetStatus(t.Context())
		return err == nil && slices.ContainsFunc(status.Hosts, func(host model.AgentStatus) bool { return host.Expired })
	})
	requireUnconfirmedEntries(t, fleet.drainTrace(t, id), "agent-2 unreachable")
}

func testLateSpanOfADeferredTrace(t *testing.T, endpoint *url.URL) {
	fleet := startBacklogFleet(t, endpoint)
	id := fleet.exportCaller(t)
	fleet.deferTrace(t, id)
	fleet.exportSpans(t, 1, id, newSpanOfKind(ptrace.SpanKindServer, 3, 2))
	fleet.overwriteSummaries(t, 1)
	trace := fleet.drainTrace(t, id)
	require.NoError(t, checkComplete(trace, 2, 1))
	require.LessOrEqual(t, trace.WatchedUntil.Sub(trace.Triggers[0].AcceptedAt), settings.DefaultExportWait+model.MinWatchDuration)
}

func testPartitionAcrossTheGrant(t *testing.T, endpoint *url.URL) {
	fleet := startBacklogFleet(t, endpoint)
	id := fleet.deferRequest(t)
	healPartition, err := fleet.Partition(fleet.Agents[1])
	require.NoError(t, err)
	require.Contains(t, listMissingHosts(fleet.drainTrace(t, id)), "agent-1")
	healPartition()
	fleet.waitUntilComplete(t, id, 2, 1)
	fleet.waitForNoPins(t)
}

// The host that leaves has a span of the first trace only.
func testDrainWithDeferredPins(t *testing.T, endpoint *url.URL) {
	fleet := startBacklogFleet(t, endpoint)
	pinnedID, otherID := fleet.deferRequest(t), newTraceID()
	fleet.exportSpans(t, 0, otherID, testSpan{name: "root", id: 1})
	fleet.deferTrace(t, otherID)
	fleet.Agents[1].Terminate()
	fleet.Agents[2].Terminate()
	testutil.WaitUntil(t, "the host with no pin has left", func() bool { return !fleet.Agents[2].IsRunning() })
	require.True(t, fleet.Agents[1].IsRunning())
	require.NoError(t, checkComplete(fleet.drainTrace(t, pinnedID), 2, 1))
	require.NoError(t, checkComplete(fleet.drainTrace(t, otherID), 1))
	testutil.WaitUntil(t, "the other host has left", func() bool { return !fleet.Agents[1].IsRunning() })
}

func testDeletionAndRedactionOfDeferredTraces(t *testing.T, endpoint *url.URL) {
	const secret = "value of the later redaction"
	fleet, redactedID := startBacklogFleet(t, endpoint), newTraceID()
	deletedID, api := fleet.deferRequest(t), fleet.Coordinators[0].Client
	fleet.exportSpans(t, 1, redactedID, testSpan{name: "root", id: 1, customize: func(span ptrace.Span) { span.Attributes().PutStr("customer.note", secret) }})
	fleet.deferTrace(t, redactedID)
	var deleting errgroup.Group // The deletion also writes to the bucket.
	deleting.Go(func() error { return api.DeleteTrace(t.Context(), deletedID) })
	testutil.WaitUntil(t, "the trace is deleted", func() bool { return fleet.readWithoutPromotion(t, deletedID) == nil })
	_, err := api.UpdateSettings(t.Context(), []byte(`{"redaction": {"keys": ["customer.note"]}}`))
	require.NoError(t, err)
	testutil.WaitUntil(t, "the host has the redaction", func() bool { return getRingStatus(t, fleet.Agents[1]).SettingsRevision > 0 })

	trace := fleet.drainTrace(t, redactedID)
	require.NoError(t, checkComplete(trace, 0, 1))
	require.NotContains(t, fmt.Sprint(listSpans(decodeSpans(t, waitForTrace(t, fleet.Coordinators[0], redactedID)))[0].Attributes().AsRaw()), secret)
	_ = deleting.Wait() // It may have timed out, and the trace is deleted all the same.
	fleet.waitForNoPins(t)
	require.Nil(t, fleet.readWithoutPromotion(t, deletedID))
}

func testBackupAndReadOfDeferredTraces(t *testing.T, endpoint *url.URL) {
	fleet, directory := startBacklogFleet(t, endpoint), t.TempDir()
	id, coordinator := fleet.deferRequest(t), fleet.Coordinators[0]
	backup := exec.CommandContext(t.Context(), retraceBinary, "admin", "backup", directory, "--url", coordinator.APIURL)
	progress, err := backup.StderrPipe()
	require.NoError(t, errors.Join(err, backup.Start()))
	line, err := bufio.NewReader(progress).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, "deferred traces")

	fleet.resumeWrites()
	testutil.WaitUntil(t, "a read has the spans", func() bool {
		trace, err := coordinator.Client.GetTrace(t.Context(), id)
		return err == nil && len(trace.Hosts) == 2
	})
	_, _ = io.Copy(io.Discard, progress)
	require.NoError(t, backup.Wait())
}

func testMaxDeferralOfZeroRefuses(t *testing.T, endpoint *url.URL) {
	fleet := startBacklogFleet(t, endpoint)
	id := fleet.deferRequest(t)
	_, err := fleet.Coordinators[0].Client.UpdateSettings(t.Context(), []byte(`{"max_deferral": "0s"}`))
	require.NoError(t, err)
	testutil.WaitUntil(t, "a trigger is refused", func() bool {
		return client.HasStatus(fleet.Agents[0].Client.Trigger(t.Context(), newTraceID(), "storm"), http.StatusTooManyRequests)
	})
	require.NoError(t, checkComplete(fleet.drainTrace(t, id), 2, 1))
}
