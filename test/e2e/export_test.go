package e2e

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestRefusedExportSurvivesRestartAndIsSentAgain(t *testing.T) {
	t.Parallel()
	var (
		isRepaired atomic.Bool
		received   sync.Map
	)
	destination := startHTTPService(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if bytes.Contains(body, []byte("rejected")) && !isRepaired.Load() {
			http.Error(writer, "span name is not allowed", http.StatusBadRequest)
			return
		}
		_ = otlp.ScanRequest(body, func(_ *otlp.Source, id model.TraceID, _ []byte) { received.Store(id, true) })
	}))
	cluster := startCluster(t, localcluster.Options{Shards: 1, CoordinatorFlags: []string{"--export-endpoint", destination.String()}})
	provider := connectLibrary(t, cluster.Agents[0])
	storeTrace := func(name string) client.TraceID {
		_, span := provider.Tracer("test").Start(t.Context(), name)
		span.End()
		triggerTrace(t, cluster.Agents[0], client.TraceID(span.SpanContext().TraceID()), "slow")
		return waitForTrace(t, cluster.Coordinators[0], client.TraceID(span.SpanContext().TraceID())).TraceID
	}
	waitForExport := func(id client.TraceID, expectedRefusalCount int) {
		testutil.WaitUntil(t, "the trace is exported and the refusals are listed", func() bool {
			_, isReceived := received.Load(id)
			list, err := cluster.Coordinators[1].Client.ListRefusedTraces(t.Context(), 1)
			return isReceived && err == nil && list.Count == expectedRefusalCount
		})
	}
	runCommand := func(coordinatorIndex int, arguments ...string) string {
		output, err := runRetrace(t, append(arguments, "--url", cluster.Coordinators[coordinatorIndex].APIURL, "--token", cluster.AdminToken)...)
		require.NoError(t, err)
		return output
	}
	resent, discarded := storeTrace("rejected"), storeTrace("rejected")
	waitForExport(storeTrace("valid"), 2)
	for _, coordinator := range cluster.Coordinators {
		coordinator.Kill()
		require.NoError(t, coordinator.Start())
	}
	waitForExport(storeTrace("valid"), 2)
	require.Regexp(t, resent.String()+".*span name is not allowed", runCommand(0, "export", "refused"))
	require.Regexp(t, `(?s)degraded.*export destination refused`, runCommand(0, "status"))
	require.Contains(t, runCommand(1, "export", "discard", discarded.String()), ": 1")
	isRepaired.Store(true)
	runCommand(2, "export", "resend", "all")
	waitForExport(resent, 0)
}

func TestFailingExportDegradesTheClusterUntilItResumes(t *testing.T) {
	t.Parallel()
	var isRepaired atomic.Bool
	destination := startHTTPService(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if !isRepaired.Load() {
			http.Error(writer, "maintenance", http.StatusServiceUnavailable)
		}
	}))
	cluster := startCluster(t, localcluster.Options{Shards: 1, CoordinatorFlags: []string{"--export-endpoint", destination.String()}})
	triggerTrace(t, cluster.Agents[0], sendFailedSpan(t, cluster.Agents[0], "pay"), "slow")
	waitForHealth := func(expected model.Health) (status model.ClusterStatus) {
		testutil.WaitUntil(t, "the cluster is "+string(expected), func() bool {
			status, _ = cluster.Coordinators[1].Client.GetStatus(t.Context())
			return status.Health == expected
		})
		return status
	}
	waitForHealth(model.HealthOK)
	require.Contains(t, waitForHealth(model.HealthDegraded).Problems[0].Cause, "HTTP status 503: maintenance")
	isRepaired.Store(true)
	waitForHealth(model.HealthOK)
}
