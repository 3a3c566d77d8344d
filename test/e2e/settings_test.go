package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func waitForSettingsRevision(t *testing.T, coordinator *localcluster.Node, expected uint64) {
	t.Helper()
	testutil.WaitForSuccess(t, func() error {
		status, err := coordinator.Client.GetStatus(t.Context())
		for _, node := range status.Coordinators {
			if node.SettingsRevision != expected || node.Version == "" {
				return fmt.Errorf("expected a version and settings revision %d, actual %+v", expected, node)
			}
		}
		for _, host := range status.Hosts {
			if host.SettingsRevision != expected || host.Version == "" {
				return fmt.Errorf("expected a version and settings revision %d, actual %+v", expected, host)
			}
		}
		return err
	})
}

func TestSettingsFileReachesEveryNodeAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 4, Shards: 2})
	admin, agent, path := cluster.Coordinators[3], cluster.Agents[0], filepath.Join(t.TempDir(), "settings.yaml")
	writeSettings := func(document string) string {
		require.NoError(t, os.WriteFile(path, []byte(document), 0o600))
		return path
	}
	requireAdminError(t, admin, "line 4: field eror not found", "settings", "set", writeSettings("export_wait: 1s\nrules:\n  - name: a\n    eror: true\n"))
	status, body := sendRequest(t, http.MethodPut, admin.APIURL+"/api/v1/settings", []byte(`{"export_wait": "1s", "redaction": {"patterns": ["("]}}`))
	require.Equal(t, http.StatusBadRequest, status, string(body))
	require.Contains(t, requireAdminSuccess(t, admin, "settings", "get"), "export_wait: 6s")

	require.Contains(t, requireAdminSuccess(t, admin, "settings", "set", writeSettings(`export_wait: 0s
rules:
  - name: paid
    attribute: {key: payment.id}
redaction: {keys: password}
`)), "revision 1")
	status, body = sendRequest(t, http.MethodPut, admin.APIURL+"/api/v1/settings", []byte("indexed_attributes: [payment.id]"))
	require.Equal(t, http.StatusOK, status, string(body))
	waitForSettingsRevision(t, admin, 2)

	id := newTraceID()
	sendTraces(t, agent, buildTraces(id, "checkout", testSpan{name: "pay", id: 1, customize: func(span ptrace.Span) {
		span.Attributes().PutStr("payment.id", "p-1")
		span.Attributes().PutStr("password", "secret-value")
	}}))
	spans := string(waitForTrace(t, admin, id).ResourceSpans)
	require.Contains(t, spans, "p-1")
	require.NotContains(t, spans, "secret-value")
	_, body = sendRequest(t, http.MethodGet, admin.APIURL+"/api/v1/traces?attribute=payment.id=p-1", nil)
	require.Contains(t, string(body), id.String())

	printed := requireAdminSuccess(t, admin, "settings", "get")
	restartNodes(t, retraceBinary, cluster.Coordinators...)
	require.Equal(t, printed, requireAdminSuccess(t, cluster.Coordinators[0], "settings", "get"))
	require.Contains(t, requireAdminSuccess(t, admin, "settings", "set", writeSettings(printed)), "revision 2")

	requireAdminError(t, admin, `stop redacting the key "password"`, "settings", "set", writeSettings("redaction: {keys: [ssn]}"))
	require.Contains(t, requireAdminSuccess(t, admin, "settings", "set", path, "--allow-weaker-redaction"),
		"- redaction.keys: \"password\"\n+ redaction.keys: \"ssn\"\nSettings revision 3")
	requireAdminError(t, admin, "the file has revision 2, and the cluster has revision 3", "settings", "set", writeSettings(printed), "--allow-weaker-redaction")
	status, body = sendRequest(t, http.MethodPut, admin.APIURL+"/api/v1/settings",
		[]byte("rules: [&a "+strings.Repeat("x", 80_000)+strings.Repeat(", *a", 20_000)+"]"))
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, string(body), "aliases expanded")
}

func TestOnlyOneOfConcurrentEditsOfARevisionIsCommitted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1})
	var (
		editors        sync.WaitGroup
		committedCount atomic.Int32
	)
	for index := range 12 {
		editors.Go(func() {
			_, err := cluster.Coordinators[index%3].Client.UpdateSettings(t.Context(), fmt.Appendf(nil, `{"revision": 0, "edge_services": ["web-%d"]}`, index))
			if err == nil {
				committedCount.Add(1)
			} else {
				assert.True(t, client.HasStatus(err, http.StatusConflict), err)
			}
		})
	}
	editors.Wait()
	require.EqualValues(t, 1, committedCount.Load())
	waitForSettingsRevision(t, cluster.Coordinators[0], 1)
}

func TestForcedRecoveryFromOlderCopyKeepsTheRedactionOfAgents(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1})
	survivor, agent := cluster.Coordinators[0], cluster.Agents[0]
	updateSettings := func(document string) error {
		_, err := survivor.Client.UpdateSettings(t.Context(), []byte(document))
		return err
	}
	storeSecret := func() string {
		id := sendFailedSpan(t, agent, "sk_live_abc")
		testutil.WaitForSuccess(t, func() error { return agent.Client.Trigger(t.Context(), id, "manual") })
		return string(waitForTrace(t, survivor, id).ResourceSpans)
	}
	require.NoError(t, updateSettings(`{"export_wait": "0s"}`))
	_, restartFromCopy := copyFirstDisk(t, cluster.Coordinators)
	testutil.WaitForSuccess(t, func() error { return updateSettings(`{"redaction": {"patterns": ["sk_live_[a-z]+"]}}`) })
	waitForSettingsRevision(t, survivor, 2)

	restartFromCopy()
	requireAdminSuccess(t, survivor, "force-recovery", "--accept-data-loss")
	require.NotContains(t, storeSecret(), "sk_live_abc")

	require.ErrorContains(t, updateSettings(`{"edge_services": ["web"]}`), "must include the key redaction")
	testutil.WaitUntil(t, "the settings have the agents' redaction", func() bool {
		return strings.Contains(requireAdminSuccess(t, survivor, "settings", "get"), "sk_live_")
	})
	require.ErrorContains(t, updateSettings(`{"redaction": {}}`), "would stop redacting the pattern")
	restartWithoutSettings(t, agent)
	// The agent waits for this update, whose only source of the pattern is the recovered settings.
	recoveredPath := filepath.Join(t.TempDir(), "settings")
	require.NoError(t, os.WriteFile(recoveredPath, []byte(requireAdminSuccess(t, survivor, "settings", "get")), 0o600))
	requireAdminSuccess(t, survivor, "settings", "set", recoveredPath)
	require.NotContains(t, storeSecret(), "sk_live_abc")

	_, err := survivor.Client.UpdateSettingsAllowingWeakerRedaction(t.Context(), []byte(`{"redaction": {}}`))
	require.NoError(t, err)
	waitForSettingsRevision(t, survivor, 1003)
	require.Contains(t, storeSecret(), "sk_live_abc")
	require.NoError(t, updateSettings(`{"edge_services": ["web"]}`))
}
