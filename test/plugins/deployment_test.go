package plugins

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/examples/payments/stack"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// spareHost has an agent and, at first, no service. Every other host has the name of its service.
const spareHost = "spare"

// paymentSpanCounts has the spans of an authorized or declined payment. A new connection adds more.
var paymentSpanCounts = map[string]int{"checkout": 4, "risk": 4, "ledger": 2, "authorizer": 4, "receipts": 3}

// deployment is the payment example with its cluster.
type deployment struct {
	*stack.Stack
	cluster     *localcluster.Cluster
	coordinator *client.Client
}

func startDeployment(t testing.TB, tracing stack.Tracing) *deployment {
	for _, name := range stack.Programs {
		testutil.RequireProgram(t, stack.FindProgram(name), "see examples/README.md")
	}
	d, binaryDirectory := startCluster(t, append(slices.Clone(stack.ServiceNames), spareHost), 64*bytesize.MB, 3)
	services, err := stack.Start(t.Context(), repository, binaryDirectory, d.cluster, tracing)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, service := range services.Services {
			if t.Failed() {
				t.Logf("log of %s:\n%s", service.Name, service.Process.ReadLogTail())
			}
		}
		services.Close()
	})
	d.Stack = services
	return d
}

// startCluster returns a deployment with no services.
func startCluster(t testing.TB, hostNames []string, bufferBytes int64, coordinatorCount int) (d *deployment, binaryDirectory string) {
	binaryDirectory = t.TempDir()
	require.NoError(t, stack.BuildGoPrograms(t.Context(), repository, binaryDirectory))
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryDirectory + "/retrace", DataDirectory: t.TempDir(),
		HostNames: hostNames, BufferBytes: bufferBytes, Coordinators: coordinatorCount})
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return &deployment{cluster: cluster, coordinator: cluster.Coordinators[0].Client}, binaryDirectory
}

func (d *deployment) findAgent(host string) *localcluster.Node {
	return d.cluster.Agents[slices.IndexFunc(d.cluster.Agents, func(agent *localcluster.Node) bool { return agent.Host == host })]
}

// switchToOTLP restarts each plug-in with no shared directory, and with a stock exporter that points at its agent.
func (d *deployment) switchToOTLP(t *testing.T) {
	var group sync.WaitGroup
	for _, service := range d.Services {
		if service.Language != "" {
			group.Go(func() {
				service.Process.Stop()
				service.Variables = []string{"RETRACE_SOCKET=" + absentSocketPath, "OTEL_TRACES_EXPORTER=otlp"}
				assert.NoError(t, d.StartService(t.Context(), service))
			})
		}
	}
	group.Wait()
}

// generateTraceParent returns a new trace ID and the header of an outside caller that has not sampled it.
func generateTraceParent() (id client.TraceID, header string) {
	_, _ = rand.Read(id[:]) // It never fails.
	return id, fmt.Sprintf("00-%s-%s-00", id, inboundSpanID)
}

func (d *deployment) requirePayment(t testing.TB, query string, expectedStatus int) client.TraceID {
	t.Helper()
	id, status, err := d.SendPayment(t.Context(), query, "")
	require.NoError(t, err)
	require.Equal(t, expectedStatus, status)
	return id
}

func (d *deployment) triggerTrace(t testing.TB, id client.TraceID) {
	t.Helper()
	testutil.WaitForSuccess(t, func() error { return d.coordinator.Trigger(t.Context(), id, "test") })
}

// waitForTrace returns the first finished revision that passes check.
func (d *deployment) waitForTrace(t testing.TB, id client.TraceID, check func(*client.Trace) error) (trace *client.Trace) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testutil.Timeout)
	defer cancel()
	testutil.WaitForSuccess(t, func() (err error) {
		if trace, err = d.coordinator.WaitForTrace(ctx, id); err != nil {
			return err
		}
		return check(trace)
	})
	return trace
}

// waitForCompleteTrace also checks that the first revision that claims to be complete has minSpanCounts by host.
func (d *deployment) waitForCompleteTrace(t testing.TB, id client.TraceID, expectedEvidence string, minSpanCounts map[string]int) *client.Trace {
	t.Helper()
	trace := d.waitForTrace(t, id, func(trace *client.Trace) error {
		if trace.Status != client.StatusComplete {
			return fmt.Errorf("trace %s has the hosts %+v and misses %+v", id, trace.Hosts, trace.Missing)
		}
		return nil
	})
	require.Len(t, trace.Hosts, len(minSpanCounts))
	for _, host := range trace.Hosts {
		require.Contains(t, minSpanCounts, host.Host)
		require.GreaterOrEqual(t, host.SpanCount, minSpanCounts[host.Host], "spans of %s", host.Host)
	}
	require.Equal(t, expectedEvidence, trace.Evidence)
	return trace
}

// restartService applies edit until the end of the test.
func (d *deployment) restartService(t *testing.T, name string, edit func(*stack.Service)) {
	service := d.Services[name]
	original := *service
	restart := func(edit func(*stack.Service)) {
		if service.Language == stack.Node && service.Tracing == stack.Plugin { // SIGINT ends Node.js without its exit handlers.
			waitForVisitStream(t, service.Agent)
		}
		service.Process.Stop()
		edit(service)
		require.NoError(t, d.StartService(context.Background(), service))
	}
	restart(edit)
	t.Cleanup(func() { restart(func(service *stack.Service) { *service = original }) })
}
