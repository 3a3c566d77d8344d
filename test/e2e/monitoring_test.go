package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

func TestAlertsAndDashboardUseExistingMetrics(t *testing.T) {
	t.Parallel()
	credentials := t.TempDir()
	checkOutput(t, "admin credentials "+credentials)
	destination := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(destination.Close)
	cluster := startCluster(t, localcluster.Options{
		Coordinators: 1, CredentialsDirectory: credentials, CoordinatorFlags: []string{"--export-endpoint=" + destination.URL},
	})
	coordinator := cluster.Coordinators[0]
	waitForTrace(t, coordinator, submitTrace(t, cluster, buildTraces(newTraceID(), "web", testSpan{name: "root", id: 1})))
	namePattern := regexp.MustCompile(`\bretrace_\w+`)
	isServed := map[string]bool{"retrace_api_certificate_expiry_timestamp_seconds": true} // It needs HTTPS, which package api tests.
	for _, url := range []string{coordinator.APIURL, cluster.Agents[0].HTTPURL} {
		_, metrics := sendRequest(t, http.MethodGet, url+"/metrics", nil, "Authorization", "Bearer "+cluster.AdminToken)
		for _, name := range namePattern.FindAllString(string(metrics), -1) {
			isServed[name] = true
		}
	}
	for _, path := range []string{"../../deploy/prometheus/alerts.yaml", "../../deploy/grafana/dashboard.json"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, name := range namePattern.FindAllString(string(content), -1) {
			if !isServed[name] {
				t.Errorf("%s uses %s, which no node serves", path, name)
			}
		}
	}
}
