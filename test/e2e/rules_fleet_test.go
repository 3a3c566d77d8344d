package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestRulesOfAWholeFleetApplyOnASmallAgent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1})
	var rules []string
	for index := range 1000 {
		filter := fmt.Sprintf(`{ resource.service.name =~ "service-%[1]d|canary-%[1]d" && span.status_code >= 500 && span.route != "/healthz" }`, index)
		rules = append(rules, fmt.Sprintf("{name: errors-%d, where: '%s'}", index, filter),
			fmt.Sprintf("{name: p99-%[1]d, service: service-%[1]d, latency_percentile: 99}", index))
	}
	path := filepath.Join(t.TempDir(), "rules.yaml")
	writeRules(t, path, rules...)
	checkOutput(t, "admin settings set "+path+" --url "+cluster.Coordinators[0].APIURL)
	sendSpan := func(service, route string, statusCode int64) client.TraceID {
		id := newTraceID()
		sendTraces(t, cluster.Agents[0], buildTraces(id, service, testSpan{name: "request", id: 1, customize: func(span ptrace.Span) {
			span.Attributes().PutStr("route", route)
			span.Attributes().PutInt("status_code", statusCode)
		}}))
		return id
	}
	testutil.WaitForSuccess(t, func() error { return checkMetricLine(t, cluster.Agents[0], "", "retrace_agent_rules 2000") })
	ignoredIDs := []client.TraceID{sendSpan("service-999", "/healthz", 503), sendSpan("service-999", "/pay", 200), sendSpan("other", "/pay", 503)}
	requireTriggerName(t, cluster, sendSpan("service-999", "/pay", 503), "errors-999", "request")
	requireTriggerName(t, cluster, sendSpan("canary-7", "/pay", 500), "errors-7", "request")
	for _, id := range ignoredIDs {
		requireNotTriggered(t, cluster, id)
	}
	testutil.WaitForSuccess(t, func() error { return checkMetricLine(t, cluster.Agents[0], "", "retrace_agent_settings_error 0") })
}
