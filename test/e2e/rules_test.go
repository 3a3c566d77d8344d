package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/otel/codes"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

// writeRules writes one rule on each line, from line 2 on.
func writeRules(t *testing.T, path string, rules ...string) {
	require.NoError(t, os.WriteFile(path, []byte("rules:\n- "+strings.Join(rules, "\n- ")), 0o600))
}

func requireTriggerName(t *testing.T, cluster *localcluster.Cluster, id client.TraceID, expectedName string, expectedSpans ...string) {
	t.Helper()
	trace := waitForTrace(t, cluster.Coordinators[0], id)
	requireTrace(t, trace, client.StatusComplete, expectedSpans...)
	if len(trace.Triggers) != 1 || trace.Triggers[0].Name != expectedName {
		t.Errorf("expected the trigger %s, actual %+v", expectedName, trace.Triggers)
	}
}

func requireNotTriggered(t *testing.T, cluster *localcluster.Cluster, id client.TraceID) {
	t.Helper()
	if _, err := cluster.Coordinators[0].Client.GetTrace(newWaitContext(t), id); !client.HasStatus(err, http.StatusNotFound) {
		t.Errorf("expected status 404, actual %v", err)
	}
}

func sendFailedSpan(t *testing.T, agent *localcluster.Node, name string) client.TraceID {
	id := newTraceID()
	sendTraces(t, agent, buildTraces(id, "shop", testSpan{name: name, id: 1, customize: func(span ptrace.Span) {
		span.Status().SetCode(ptrace.StatusCodeError)
	}}))
	return id
}

func TestRules(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "rules.yaml")
	writeRules(t, path, "{name: failed, operation: pay, error: true}", "{name: trial, operation: trial, error: true, dry_run: true}")
	cluster := startCluster(t, localcluster.Options{AgentFlags: []string{"--rules", path}})
	runConcurrently(t, cluster, map[string]clusterTest{
		"both inputs":    checkRuleOnBothInputs,
		"related traces": checkRelatedThroughAPI,
		"reload":         func(t *testing.T, cluster *localcluster.Cluster) { checkRuleReload(t, cluster, path) },
	})
}

func checkRuleOnBothInputs(t *testing.T, cluster *localcluster.Cluster) {
	agent := cluster.Agents[0]
	dryRunID, failedID := sendFailedSpan(t, agent, "trial"), sendFailedSpan(t, agent, "pay")
	sendTraces(t, cluster.Agents[1], buildTraces(failedID, "ledger", testSpan{name: "debit", id: 2, parentID: 1}))

	provider := sdk.NewProvider(sdk.WithSocketPath(agent.SocketPath), sdk.WithServiceName("shop"))
	require.NoError(t, provider.WaitUntilConnected(newWaitContext(t)))
	_, span := provider.Tracer("test").Start(t.Context(), "pay")
	span.SetStatus(codes.Error, "declined")
	span.End()
	require.NoError(t, provider.Shutdown(newWaitContext(t)))

	requireTriggerName(t, cluster, client.TraceID(span.SpanContext().TraceID()), "failed", "pay")
	requireTriggerName(t, cluster, failedID, "failed", "pay", "debit")
	requireNotTriggered(t, cluster, dryRunID)
}

func checkRelatedThroughAPI(t *testing.T, cluster *localcluster.Cluster) {
	agent := cluster.Agents[0]
	olderID, previousID, linkedID, slowID := newTraceID(), newTraceID(), newTraceID(), newTraceID()
	sendTraces(t, cluster.Agents[1], buildTraces(linkedID, "producer", testSpan{name: "publish", id: 1}))
	for _, id := range []client.TraceID{olderID, previousID, slowID} {
		sendTraces(t, agent, buildTraces(id, "consumer", testSpan{name: "consume", id: 1, customize: func(span ptrace.Span) {
			span.Links().AppendEmpty().SetTraceID(pcommon.TraceID(linkedID))
		}}))
	}
	status, response := sendRequest(t, http.MethodPost, agent.HTTPURL+"/api/v1/triggers",
		fmt.Appendf(nil, `{"trace_id": "%s", "name": "slow", "related": {"links": 5, "last_requests": 1}}`, slowID))
	if status != http.StatusAccepted || !bytes.Contains(response, fmt.Appendf(nil, `"related_trace_ids":["%s","%s"]`, linkedID, previousID)) {
		t.Fatalf("trigger: status %d: %s", status, response)
	}
	requireTriggerName(t, cluster, linkedID, "slow.related", "publish")
	requireTriggerName(t, cluster, previousID, "slow.related", "consume")
	requireNotTriggered(t, cluster, olderID)
}

func checkRuleReload(t *testing.T, cluster *localcluster.Cluster, path string) {
	agent, earlierID := cluster.Agents[1], newTraceID()
	sendTraces(t, agent, buildTraces(earlierID, "shop", testSpan{name: "before reload", id: 1}))

	writeRules(t, path, "{name: valid, error: true}", "{name: invalid, trace_id_ratio: 2}")
	if _, err := runRetrace(t, "rules", "check", path); err == nil || !strings.Contains(err.Error(), "line 3") {
		t.Errorf("expected an error that names line 3, actual %v", err)
	}
	if status, response := sendRequest(t, http.MethodPost, agent.HTTPURL+"/api/v1/rules/reload", nil); status != http.StatusBadRequest {
		t.Errorf("reload of an invalid file: status %d: %s", status, response)
	}
	failedID := sendFailedSpan(t, agent, "pay")

	writeRules(t, path, "{name: reloaded, operation: after reload, trace_id_ratio: 1}")
	require.NoError(t, syscall.Kill(agent.GetPID(), syscall.SIGHUP))
	testutil.WaitForSuccess(t, func() error {
		if _, status := sendRequest(t, http.MethodGet, agent.HTTPURL+"/api/v1/status", nil); !bytes.Contains(status, []byte(`"rule_count":1`)) {
			return fmt.Errorf("rules are not reloaded: %s", status)
		}
		return nil
	})
	sendTraces(t, agent, buildTraces(earlierID, "shop", testSpan{name: "after reload", id: 2, parentID: 1}))
	requireTriggerName(t, cluster, failedID, "failed", "pay")
	requireTriggerName(t, cluster, earlierID, "reloaded", "before reload", "after reload")
}

func TestRedactionCoversStoreSearchAndForwarding(t *testing.T) {
	t.Parallel()
	secrets := map[string]any{"user.email": "ada@example.com", "note": "4111 1111 1111 1111", "query": "sk_live_abc"}
	forwarded := make(chan []byte, 16)
	pipeline := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		forwarded <- body
	}))
	defer pipeline.Close()
	cluster := startCluster(t, localcluster.Options{
		CoordinatorFlags: []string{"--indexed-attributes", "user.email"},
		AgentFlags: []string{"--redact-keys", "user.*", "--redact-pattern", `sk_live_\w+`, "--redact-card-numbers",
			"--forward-endpoint", pipeline.URL, "--forward-ratio", "1"},
	})
	id, coordinator := newTraceID(), cluster.Coordinators[0]
	sendTraces(t, cluster.Agents[0], buildTraces(id, "shop", testSpan{name: "GET /sk_live_abc", id: 1, customize: func(span ptrace.Span) {
		require.NoError(t, span.Attributes().FromRaw(secrets))
	}}))
	triggerTrace(t, cluster.Agents[0], id, "slow")
	trace := waitForTrace(t, coordinator, id)
	requireTrace(t, trace, client.StatusComplete, "GET /[REDACTED]")
	outputs := map[string][]byte{"trace": trace.ResourceSpans}
	testutil.WaitForSuccess(t, func() error {
		_, outputs["search"] = sendRequest(t, http.MethodGet, coordinator.APIURL+"/api/v1/traces", nil)
		if len(forwarded) == 0 || !bytes.Contains(outputs["search"], []byte(id.String())) {
			return fmt.Errorf("%d forwarded requests, search result %s", len(forwarded), outputs["search"])
		}
		return nil
	})
	outputs["forwarding"] = <-forwarded
	for name, output := range outputs {
		for _, secret := range secrets {
			if bytes.Contains(output, []byte(secret.(string))) || !bytes.Contains(output, []byte("[REDACTED]")) {
				t.Errorf("%s is not redacted: %q", name, output)
			}
		}
	}
	for value, expected := range map[string]int{"ada@example.com": 0, "[REDACTED]": 1} {
		page, err := coordinator.Client.ListTraces(t.Context(), client.Query{Attributes: []string{"user.email=" + value}})
		if err != nil || len(page.Traces) != expected {
			t.Errorf("search for %s: expected %d traces, actual %d and error %v", value, expected, len(page.Traces), err)
		}
	}
}
