package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

// releasedFleet runs the released binary, and on its first two hosts a service with the released Go library.
type releasedFleet struct {
	statusFleet
	frontURL, backURL string
	// The external server at gateURL sends the traceparent of a request to gate, and responds once gate is read again.
	gateURL string
	gate    chan string
}

func startReleasedFleet(t *testing.T, commit string) releasedFleet {
	serviceBinary := testutil.BuildWithReleaseAt(t, commit, "testdata/releasedservice")
	cluster := startCluster(t, localcluster.Options{Binary: testutil.GetReleaseAt(t, commit).Binary, HostNames: localcluster.GetHostNames(4)})
	gate := make(chan string)
	gateURL := startHTTPService(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		for range 2 {
			select {
			case gate <- request.Header.Get("traceparent"):
			case <-t.Context().Done():
			}
		}
	}))
	startService := func(agent *localcluster.Node) (address string) {
		command := exec.Command(serviceBinary, agent.SocketPath, gateURL.Host, agent.HTTPURL)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		startCommand(t, command)
		_, err = fmt.Fscanln(output, &address)
		require.NoError(t, err)
		return "http://" + address
	}
	return releasedFleet{statusFleet{cluster}, startService(cluster.Agents[0]), startService(cluster.Agents[1]), gateURL.String(), gate}
}

func (f releasedFleet) callFront(t *testing.T, query string) (id client.TraceID) {
	status, body := sendRequest(t, http.MethodGet, f.frontURL+"?"+query, nil)
	require.Equal(t, http.StatusOK, status, "%s", body)
	require.NoError(t, id.UnmarshalText(body))
	return id
}

// killCoordinatorsDuringRequest leaves an accepted trigger whose last two spans exist only in the first agent's pin.
func (f releasedFleet) killCoordinatorsDuringRequest(t *testing.T) (id client.TraceID) {
	var calling errgroup.Group
	calling.Go(func() error {
		response, err := http.Get(f.frontURL + "?trigger&call=" + f.backURL + "&call=" + f.gateURL)
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
	require.NoError(t, id.UnmarshalText([]byte(strings.Split(<-f.gate, "-")[1])))
	for _, coordinator := range f.Coordinators {
		coordinator.Kill()
	}
	<-f.gate
	require.NoError(t, calling.Wait())
	f.callFront(t, "overwrite")
	return id
}

// requireOnlyUnverified accepts in trace.Missing only unconfirmed entries whose host and reason are among allowed.
func requireOnlyUnverified(t *testing.T, trace *client.Trace, allowed ...string) {
	t.Helper()
	require.Equal(t, len(trace.Missing) == 0, trace.Status == client.StatusComplete)
	for _, missing := range trace.Missing {
		require.Contains(t, allowed, missing.Host+" "+missing.Reason)
		require.False(t, missing.Confirmed, "%+v", missing)
	}
}

func TestUpgradeFromTheReleaseKeepsTracesPinsAndServices(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{
		testutil.ReleaseCommit, testutil.SecondReleaseCommit, testutil.ThirdReleaseCommit, testutil.FourthReleaseCommit, testutil.FifthReleaseCommit,
	} {
		t.Run(commit[:7], func(t *testing.T) {
			t.Parallel()
			checkUpgradeFromRelease(t, commit)
		})
	}
}

// requireFoundByQuery searches by a value that no release was told to index.
func requireFoundByQuery(t *testing.T, coordinator *localcluster.Node, expected *client.Trace) {
	var page client.Page
	testutil.WaitForSuccess(t, func() (err error) {
		page, err = coordinator.Client.ListTraces(t.Context(), client.Query{TraceQL: `{ name = "root" }`, Status: expected.Status, Gap: "none"})
		return err
	})
	require.Len(t, page.Traces, 1)
	require.Equal(t, expected.TraceID, page.Traces[0].TraceID)
}

func requireReleasedBackupOpens(t *testing.T, directory string, stored ...*client.Trace) {
	restored := startCluster(t, localcluster.Options{Coordinators: 1, Shards: 1, HostNames: []string{}}).Coordinators[0]
	requireAdminSuccess(t, restored, "restore", directory)
	for _, expected := range stored {
		requireSameTrace(t, expected, waitForTrace(t, restored, expected.TraceID))
	}
}

func requireSameTrace(t *testing.T, expected, actual *client.Trace) {
	t.Helper()
	require.Equal(t, []string{client.StatusComplete, "none"}, []string{actual.Status, actual.Gap})
	require.Equal(t, expected.Hosts, actual.Hosts)
	require.JSONEq(t, string(expected.ResourceSpans), string(actual.ResourceSpans))
	require.Equal(t, expected.Triggers, actual.Triggers)
}

func checkUpgradeFromRelease(t *testing.T, commit string) {
	fleet := startReleasedFleet(t, commit)
	exact := waitForTrace(t, fleet.Coordinators[0], fleet.callFront(t, "trigger&call="+fleet.backURL))
	inferredID := newTraceID()
	fleet.exportSpans(t, 3, inferredID, testSpan{name: "root", id: 1})
	inferred := fleet.readFirstStatus(t, 3, inferredID)
	if commit != testutil.ReleaseCommit { // It has no backups.
		directory := t.TempDir()
		output, err := exec.Command(testutil.GetReleaseAt(t, commit).Binary, "admin", "backup", directory, "--url", fleet.Coordinators[0].APIURL).CombinedOutput()
		require.NoError(t, err, "%s", output)
		requireReleasedBackupOpens(t, directory, exact, inferred)
	}
	pendingID := fleet.killCoordinatorsDuringRequest(t)
	bufferedID := fleet.callFront(t, "call="+fleet.backURL)

	restartNodes(t, retraceBinary, slices.Concat(fleet.Coordinators, fleet.Agents)...)

	for _, expected := range []*client.Trace{exact, inferred} {
		requireSameTrace(t, expected, waitForTrace(t, fleet.Coordinators[1], expected.TraceID))
	}
	requireFoundByQuery(t, fleet.Coordinators[2], inferred)
	// Each host may have missed exports during its restart. A released agent kept no fingerprints of what it overwrote.
	triggerTrace(t, fleet.Agents[0], bufferedID, "slow")
	fleet.waitUntilWhole(t, pendingID, 4)
	fleet.waitUntilWhole(t, bufferedID, 3)
	restarted := []string{"agent-0 spans_dropped", "agent-1 spans_dropped", "agent-2 spans_dropped", "agent-3 spans_dropped"}
	requireOnlyUnverified(t, waitForTrace(t, fleet.Coordinators[0], pendingID), append(restarted, "agent-0 history_expired")...)
	buffered := waitForTrace(t, fleet.Coordinators[0], bufferedID)
	requireOnlyUnverified(t, buffered, append(restarted, "agent-0 history_expired")...)
	require.Equal(t, []string{"agent-0", "agent-1", "agent-2", "agent-3"}, slices.Compact(slices.Sorted(slices.Values(listMissingHosts(buffered)))), "the period includes every restart")

	waitForMinStall()
	currentURL := fleet.startLibraryServer(t, 2, http.NotFoundHandler())
	fromReleased := waitForTrace(t, fleet.Coordinators[0], fleet.callFront(t, "trigger&call="+fleet.backURL+"&call="+currentURL.String()))
	require.NoError(t, checkComplete(fromReleased, 3, 1, 1))
	require.Equal(t, "exact", fromReleased.Evidence)
	caller := connectLibrary(t, fleet.Agents[2])
	backURL, err := url.Parse(fleet.backURL)
	require.NoError(t, err)
	toReleasedID := sendTracedRequest(t, caller, retracehttp.NewTransport(caller, &http.Transport{}), backURL)
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 2, toReleasedID), 0, 1, 2))
}

func TestUpgradeKeepsTheBacklog(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Binary: testutil.GetReleaseAt(t, testutil.FifthReleaseCommit).Binary}
	fleet := startBacklogFleetWithOptions(t, testserver.StartS3(t).EndpointURL(), options)
	provider := connectLibrary(t, fleet.Agents[1])
	ids := deferInBulk(t, provider, 10_000, func(id client.TraceID) { // They exceed the memory for pins.
		visit := provider.StartRootVisit(id)
		writeNamedSpan(t, &visit, id, strings.Repeat(id.String(), 20))
		visit.End()
	})
	fleet.overwriteSummaries(t, 1)
	fleet.Coordinators[0].Kill()
	fleet.resumeWrites()
	restartNodes(t, retraceBinary, slices.Concat(fleet.Coordinators, fleet.Agents)...)
	fleet.forEachFinishedTrace(t, ids, func(trace *client.Trace) {
		require.Equal(t, map[string]int{"agent-1": 1}, getSpanCounts(trace))
		require.Equal(t, "none", trace.Gap)
		requireOnlyUnverified(t, trace, "agent-0 spans_dropped", "agent-1 spans_dropped", "agent-2 spans_dropped") // The period lasts until the grant.
	})
	fleet.waitForNoPins(t)
}
