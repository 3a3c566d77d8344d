package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// serviceFleet runs processes of testdata/releasedservice on agent-0. They call a backend that reports to no agent.
type serviceFleet struct {
	statusFleet
	binary     string
	backendURL *url.URL
	heldIDs    chan client.TraceID // The backend sends the trace of each request for /hold, and answers it at the next receive.
}

type serviceProcess struct {
	*os.Process
	url string
}

func startServiceFleet(t *testing.T, binary string) serviceFleet {
	heldIDs := make(chan client.TraceID)
	backendURL := startHTTPService(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var id client.TraceID
		if request.URL.Path != "/hold" || id.UnmarshalText([]byte(request.Header.Get("traceparent"))[3:35]) != nil {
			return
		}
		for range 2 {
			select {
			case heldIDs <- id:
			case <-request.Context().Done():
				return
			}
		}
	}))
	return serviceFleet{startStatusFleet(t), binary, backendURL, heldIDs}
}

func (f serviceFleet) startService(t *testing.T) serviceProcess {
	command := exec.Command(f.binary, f.Agents[0].SocketPath, f.backendURL.Host, f.Agents[0].HTTPURL)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	startCommand(t, command)
	t.Cleanup(func() { _ = command.Process.Kill() }) // It may be stopped.
	var address string
	_, err = fmt.Fscanln(output, &address)
	require.NoError(t, err)
	return serviceProcess{command.Process, "http://" + address}
}

// startHeldRequest returns once the request has ended one client span and waits in a second one.
func (f serviceFleet) startHeldRequest(service serviceProcess) client.TraceID {
	go func() {
		if response, err := http.Get(fmt.Sprintf("%s?call=%s&call=%[2]s/hold", service.url, f.backendURL)); err == nil {
			_ = response.Body.Close()
		}
	}()
	return <-f.heldIDs
}

// sendWholeRequest returns the trace of a request with two spans, which triggers itself.
func (f serviceFleet) sendWholeRequest(t *testing.T, service serviceProcess) (id client.TraceID) {
	status, body := sendRequest(t, http.MethodGet, fmt.Sprintf("%s?trigger&call=%s", service.url, f.backendURL), nil)
	require.Equal(t, http.StatusOK, status, "%s", body)
	require.NoError(t, id.UnmarshalText(body))
	return id
}

func (f serviceFleet) requireCompleteRequest(t *testing.T, service serviceProcess) {
	t.Helper()
	require.NoError(t, checkComplete(waitForTrace(t, f.Coordinators[0], f.sendWholeRequest(t, service)), 2))
}

// requireAborted fails if the trace waited for the end of its visit, because that timeout gives the reason still_running.
func (f serviceFleet) requireAborted(t *testing.T, id client.TraceID, isConfirmed bool) {
	t.Helper()
	trace := f.readFirstStatus(t, 1, id)
	require.Equal(t, client.StatusIncomplete, trace.Status)
	require.Equal(t, map[string]int{"agent-0": 1}, getSpanCounts(trace))
	require.Equal(t, []string{"agent-0", "spans_dropped"}, []string{trace.Missing[0].Host, trace.Missing[0].Reason})
	require.Equal(t, isConfirmed, trace.Missing[0].Confirmed)
	require.Less(t, trace.FirstFinishedAt.Sub(trace.Triggers[0].AcceptedAt), 30*time.Second, "the timeout of an open visit is 35 s")
}

func TestServiceFaultsConcernOnlyTheirOwnTraces(t *testing.T) {
	binary := testutil.BuildProgram(t, "testdata/releasedservice")
	runCasesConcurrently(t, map[string]func(*testing.T){
		"kill": func(t *testing.T) {
			fleet := startServiceFleet(t, binary)
			survivor := fleet.startService(t)
			for range 3 {
				victim := fleet.startService(t)
				finishedID, killedID, overlappingID := fleet.sendWholeRequest(t, victim), fleet.startHeldRequest(victim), fleet.sendWholeRequest(t, survivor)
				require.NoError(t, victim.Kill())
				fleet.requireCompleteRequest(t, survivor)
				fleet.requireAborted(t, killedID, true)
				require.NoError(t, checkComplete(fleet.readFirstStatus(t, 1, finishedID), 2))
				require.NoError(t, checkComplete(fleet.readFirstStatus(t, 1, overlappingID), 2))
			}
		},
		"kill after a takeover": func(t *testing.T) {
			fleet := startServiceFleet(t, binary)
			victim := fleet.startService(t)
			killedID := fleet.startHeldRequest(victim)
			fleet.requireCompleteRequest(t, victim) // The first agent has read the start.
			require.NoError(t, victim.Signal(syscall.SIGSTOP))
			require.NoError(t, fleet.Agents[0].Upgrade(newWaitContext(t)))
			require.NoError(t, victim.Kill())
			fleet.requireAborted(t, killedID, true)
		},
		"freeze": func(t *testing.T) {
			fleet := startServiceFleet(t, binary)
			survivor, victim := fleet.startService(t), fleet.startService(t)
			frozenID := fleet.startHeldRequest(victim)
			require.NoError(t, victim.Signal(syscall.SIGSTOP))
			triggerTrace(t, fleet.Agents[1], frozenID, "slow")
			for frozenAt := time.Now(); time.Since(frozenAt) < 4*time.Second; {
				fleet.requireCompleteRequest(t, survivor) // The freeze lasts until these have finished.
			}
			require.NoError(t, victim.Signal(syscall.SIGCONT))
			<-fleet.heldIDs
			fleet.waitUntilComplete(t, frozenID, 3)
		},
	})
}

func TestServiceOfEachReleasedLibraryWorks(t *testing.T) {
	t.Parallel()
	fleet := startServiceFleet(t, "")
	for _, commit := range []string{testutil.ReleaseCommit, testutil.SecondReleaseCommit, testutil.ThirdReleaseCommit, testutil.FourthReleaseCommit} {
		fleet.binary = testutil.BuildWithReleaseAt(t, commit, "testdata/releasedservice")
		service := fleet.startService(t)
		killedID := fleet.startHeldRequest(service)
		fleet.requireCompleteRequest(t, service)
		require.NoError(t, service.Kill())
		// The calls of the first release name no span, so its records are also those of a kill that loses only the visit's end.
		fleet.requireAborted(t, killedID, commit != testutil.ReleaseCommit)
	}
}

func TestLibraryWorksWithAgentOfLastRelease(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Binary: testutil.GetReleaseAt(t, testutil.FourthReleaseCommit).Binary, Coordinators: 1})
	provider := connectLibrary(t, cluster.Agents[0])
	ctx, id := recordLargeTrace(t, provider, 3)
	testutil.WaitForSuccess(t, func() error { return provider.Trigger(ctx, "slow") })
	require.NoError(t, checkComplete(waitForTrace(t, cluster.Coordinators[0], id), 4))
}
