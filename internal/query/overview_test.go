package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/query/querytest"
)

// storeIncident stores one trace per second for a minute. Two spans of the ledger fail in each from 40 s on, and those traces last 20 ms
// in place of 100 ms. A last trace has no span.
func storeIncident(t *testing.T) *querytest.Cluster {
	cluster := querytest.NewCluster(t, 2, 1<<20)
	for second := range 60 {
		start, hasFailed := baseTime.Add(time.Duration(second)*time.Second), second >= 40
		duration, trigger, version := 100*time.Millisecond, "slow", "v1"
		if hasFailed {
			duration, trigger, version = 20*time.Millisecond, "error", "v2"
		}
		trace, ledger := newTestTrace(second+1, start), otlptest.NewSource("ledger", otlptest.NewAttribute("service.version", version))
		root := createMessage("pay", start, duration, hasFailed, otlptest.NewAttribute("client.port", second/40))
		cluster.GetShard(trace.header.TraceID).AddRevision(trace.createRevision(trigger,
			trace.createSpan(otlptest.NewSource("gateway"), "gateway-0", 1, 0, root),
			trace.createSpan(ledger, "ledger-"+version, 2, 1, createMessage("post", start.Add(time.Millisecond), 0, hasFailed, otlptest.NewAttribute("port", version))),
			trace.createSpan(ledger, "ledger-"+version, 3, 1, createMessage("post", start, 0, hasFailed, otlptest.NewAttribute("port", version)))))
	}
	empty := newTestTrace(61, baseTime)
	cluster.GetShard(empty.header.TraceID).AddRevision(empty.createRevision("manual"))
	return cluster
}

func formatCounts(list ...client.TraceCounts) (text string) {
	for _, counts := range list {
		text += fmt.Sprintf("%s %v %v, failed %v %v; ", counts.Name, counts.Count, counts.Steps, counts.FailedCount, counts.FailedSteps)
	}
	return text
}

func TestOverviewCountsTraces(t *testing.T) {
	cluster := storeIncident(t)
	request := query.OverviewRequest{Step: 25 * time.Second, Timeout: noTimeout}
	request.Traces = model.Query{From: baseTime, To: baseTime.Add(59 * time.Second)}
	overview, err := query.ComputeOverview(t.Context(), cluster, request)
	require.NoError(t, err)
	assert.Equal(t, " 60 [26 25 9], failed 19 [0 10 9]; ", formatCounts(overview.Total))
	assert.Equal(t, "slow 40 [25 15 0], failed 0 [0 0 0]; error 19 [0 10 9], failed 19 [0 10 9]; manual 1 [1 0 0], failed 0 [0 0 0]; ", formatCounts(overview.Triggers...))
	assert.Equal(t, "ledger 19 [0 10 9], failed 19 [0 10 9]; ", formatCounts(overview.FailingServices...))
	assert.Equal(t, []client.Call{{Parent: "gateway", Child: "ledger", Count: 118, ErrorCount: 38}}, overview.Calls)

	request.Queries = []string{`{ name = "post" }`}
	overview, err = query.ComputeOverview(t.Context(), cluster, request)
	require.NoError(t, err)
	var buckets []string
	for _, bucket := range overview.Durations {
		buckets = append(buckets, fmt.Sprint(bucket.MinMS, bucket.MaxMS, bucket.Count))
	}
	assert.Equal(t, []string{"20 30 19", "30 50 0", "50 70 0", "70 100 0", "100 150 40"}, buckets)
}

// TestCompareUsesOtherTimesAsBaseline selects every span of the ledger in the first 10 s of its failure. Their version, host and port tie, and the
// root's source port does not count.
func TestCompareUsesOtherTimesAsBaseline(t *testing.T) {
	request := query.CompareRequest{Filter: createFilter(`{ name = "post" }`), Limit: 5, Timeout: noTimeout}
	request.TriggeredFrom = baseTime.Add(40 * time.Second)
	request.TriggeredTo = baseTime.Add(50 * time.Second)
	request.SpanTo = request.TriggeredTo
	request.Queries = append(request.Queries, `{ .retrace.trigger != "slow" || trace:id =~ ".*[02468ace]" }`)
	result, err := query.Compare(t.Context(), storeIncident(t), request)
	require.NoError(t, err)
	assert.Equal(t, [2]float64{20, 40}, [2]float64{result.SelectedSpans, result.BaselineSpans}, "the second query leaves half of the earlier traces")
	var keys []string
	for _, value := range result.Values {
		keys = append(keys, value.Key)
	}
	assert.Equal(t, []string{"service.version", "retrace.host", "port"}, keys)
}

func TestFailingSpanIsTheFirstOrigin(t *testing.T) {
	id := otlptest.NewTraceID(60)
	traces, err := storeIncident(t).GetShard(id).ReadTraces(t.Context(), []model.TraceID{id}, nil, true)
	require.NoError(t, err)
	span, err := query.FindFailingSpan(t.Context(), nil, id, traces[0])
	require.NoError(t, err)
	assert.Equal(t, "0000000000000003 ledger ledger-v2 refused", fmt.Sprint(span.SpanID, " ", span.Service, " ", span.Host, " ", span.StatusMessage))
}
