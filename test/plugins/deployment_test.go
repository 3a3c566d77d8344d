package plugins

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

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
	binaryDirectory := t.TempDir()
	require.NoError(t, stack.BuildGoPrograms(t.Context(), repository, binaryDirectory))
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryDirectory + "/retrace", DataDirectory: t.TempDir(),
		HostNames: append(slices.Clone(stack.ServiceNames), spareHost), BufferBytes: 64 * bytesize.MB, Coordinators: 3})
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	services, err := stack.Start(t.Context(), repository, binaryDirectory, cluster, tracing)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, service := range services.Services {
			if t.Failed() {
				t.Logf("log of %s:\n%s", service.Name, service.Process.ReadLogTail())
			}
		}
		services.Close()
	})
	return &deployment{Stack: services, cluster: cluster, coordinator: cluster.Coordinators[0].Client}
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
		service.Process.Stop()
		if service.Language == stack.Node && service.Tracing == stack.Plugin { // SIGINT ends Node.js without its exit handlers.
			time.Sleep(killedProcessLossDuration)
		}
		edit(service)
		require.NoError(t, d.StartService(context.Background(), service))
	}
	restart(edit)
	t.Cleanup(func() { restart(func(service *stack.Service) { *service = original }) })
}
