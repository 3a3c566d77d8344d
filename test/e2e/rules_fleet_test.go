package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestWeightsOfStoredTracesSumToTheMatchesOfALimitedRule(t *testing.T) {
	t.Parallel()
	const matchCount = 200
	path := filepath.Join(t.TempDir(), "rules.yaml")
	writeRules(t, path, "{name: failed, where: '{ name = \"pay\" }', max_per_second: 1}")
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, AgentFlags: []string{"--rules", path}})
	burst, coordinator := ptrace.NewTraces(), cluster.Coordinators[0].Client
	for range matchCount {
		buildTraces(newTraceID(), "shop", testSpan{name: "pay", id: 1}).ResourceSpans().MoveAndAppendTo(burst.ResourceSpans())
	}
	sendTraces(t, cluster.Agents[0], burst)
	testutil.WaitForSuccess(t, func() error {
		page, err := coordinator.ListTraces(t.Context(), client.Query{})
		require.NoError(t, err)
		weightSum := 0
		for _, summary := range page.Traces {
			trace, err := coordinator.GetTrace(t.Context(), summary.TraceID)
			require.NoError(t, err)
			weightSum += int(trace.Triggers[0].Weight)
		}
		if weightSum != matchCount {
			return fmt.Errorf("the weights of %d traces sum to %d, expected %d", len(page.Traces), weightSum, matchCount)
		}
		return nil
	})
	metrics, err := coordinator.GetMetrics(t.Context(), client.SpanQuery{TraceQL: "{} | count_over_time()", ReadTime: 10 * time.Second}, 0)
	require.NoError(t, err)
	require.Len(t, metrics.Series, 1)
	require.EqualValues(t, matchCount, metrics.Series[0].Total.Value)
	overview, err := coordinator.GetOverview(t.Context(), client.SpanQuery{ReadTime: 10 * time.Second}, 0)
	require.NoError(t, err)
	require.True(t, overview.Sample.IsWeighted)
	require.EqualValues(t, matchCount, overview.Triggers[0].Count)
}

func TestRetainedClusterRulesSurviveATakeover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1})
	agent, path, rules := cluster.Agents[0], filepath.Join(t.TempDir(), "rules.yaml"), []string{"{name: failed, error: true}"}
	applyRules := func(expectedMetricLine string) {
		writeRules(t, path, rules...)
		checkOutput(t, "admin settings set "+path+" --url "+cluster.Coordinators[0].APIURL)
		testutil.WaitForSuccess(t, func() error { return checkMetricLine(t, agent, "", expectedMetricLine) })
	}
	applyRules("retrace_agent_rules 1")
	for index := range 40 {
		rules = append(rules, fmt.Sprintf("{name: slow-%d, latency_percentile: 99}", index))
	}
	applyRules("retrace_agent_settings_error 1")
	require.NoError(t, agent.Upgrade(newWaitContext(t)))
	require.NoError(t, checkMetricLine(t, agent, "", "retrace_agent_rules 1"))
	requireTriggerName(t, cluster, sendFailedSpan(t, agent, "pay"), "failed", "pay")
}
