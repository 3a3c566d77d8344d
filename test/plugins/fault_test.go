package plugins

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// The processes share one cluster, so each also meets the faults of the others.
func TestFaultOfAProcessConcernsOnlyItsOpenRequest(t *testing.T) {
	const freezeDuration = 4 * time.Second
	faultLoaders := []loader{javaAgentLoader, pythonLoader, nodeLoader}
	var hostNames []string
	for _, l := range faultLoaders {
		hostNames = append(hostNames, l.name, l.name+"_queue")
	}
	d, _ := startCluster(t, hostNames, 64*bytesize.MB, 1)
	runForEachTransport(t, faultLoaders, func(t *testing.T, l loader) {
		agent := d.findAgent(l.name)
		variables := []string{"OTEL_TRACES_EXPORTER=none"}
		if l.usesQueue {
			variables = append(variables, "RETRACE_SOCKET="+agent.SocketPath)
		}
		driver := l.startDriverWithURL(t, agent.HTTPURL, variables...)
		startRequest := func(name string) client.TraceID { // It leaves the span name open, with one ended child.
			id, err := model.ParseTraceID(driver.runCommand(t, command{Op: "start", Span: name, Kind: kindServer})["trace_id"])
			require.NoError(t, err)
			driver.runCommand(t, command{Op: "start", Span: "step", Kind: kindInternal, Parent: name})
			driver.runCommand(t, command{Op: "end", Span: "step"})
			return id
		}
		finishRequest := func() client.TraceID {
			id := startRequest("finished")
			driver.runCommand(t, command{Op: "end", Span: "finished"})
			return id
		}
		requireComplete := func(id client.TraceID) { d.waitForCompleteTrace(t, id, "exact", map[string]int{l.name: 2}) }
		firstID := finishRequest()
		triggerInProcess := func() {
			testutil.WaitUntil(t, "the process's own trigger is accepted", func() bool {
				return driver.runCommand(t, command{Op: "trigger", Name: "test", TraceID: firstID.String()})["code"] == "accepted"
			})
		}
		exportRecords := func() { // OTLP has an ended span only after the next export, which precedes a trigger.
			if !l.usesQueue {
				triggerInProcess()
			}
		}
		triggerInProcess()
		requireComplete(firstID)
		if !l.usesQueue {
			waitForVisitStream(t, agent)
		}

		t.Log("the other trace is complete while the process is still frozen")
		frozenID, otherID := startRequest("frozen"), finishRequest()
		exportRecords()
		require.NoError(t, driver.process.Process.Signal(syscall.SIGSTOP))
		freezeEnded := time.After(freezeDuration)
		d.triggerTrace(t, frozenID)
		d.triggerTrace(t, otherID)
		requireComplete(otherID)
		<-freezeEnded
		require.NoError(t, driver.process.Process.Signal(syscall.SIGCONT))
		driver.runCommand(t, command{Op: "end", Span: "frozen"})
		requireComplete(frozenID)

		killedID, otherID := startRequest("killed"), finishRequest()
		exportRecords()
		lastID := startRequest("last")
		require.NoError(t, driver.process.Process.Kill())
		d.triggerTrace(t, killedID)
		d.triggerTrace(t, lastID)
		d.triggerTrace(t, otherID)
		requireComplete(otherID)
		requireLoss := func(id client.TraceID) *client.Trace {
			return d.waitForTrace(t, id, func(trace *client.Trace) error {
				if removed := removeEntriesOfOtherHosts(trace, l.name); len(removed) > 0 {
					return fmt.Errorf("expected no entry of another host, actual %q", removed)
				}
				return expectMissing(l.name + " spans_dropped")(trace)
			})
		}
		requireLoss(lastID)
		trace := requireLoss(killedID)
		require.Len(t, trace.Hosts, 1)
		require.Equal(t, 1, trace.Hosts[0].SpanCount)
	})
}

func waitForVisitStream(t testing.TB, agent *localcluster.Node) {
	testutil.WaitUntil(t, "the process has a visit stream", func() bool { return sumMetric(t, agent, "retrace_agent_visit_streams") > 0 })
}
