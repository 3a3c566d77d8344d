package query_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/query/querytest"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// payment has the properties of one request, of which some may cause a failure in the ledger.
type payment struct{ version, host, customer string }

// storePayments stores requests through a gateway and the ledger, one every 10 ms. A failure in the ledger also fails the gateway.
func storePayments(t *testing.T, seed uint64, shardCount, traceCount int, causesFailure func(payment) bool) *querytest.Cluster {
	attribute := otlptest.NewAttribute
	random, cluster := rand.New(rand.NewPCG(seed, 0)), querytest.NewCluster(t, shardCount, 1<<20)
	for index := range traceCount {
		hostNumber := random.IntN(12)
		request := payment{fmt.Sprint("v", hostNumber%3), fmt.Sprint("ledger-", hostNumber), fmt.Sprint("c", random.IntN(8))}
		hasFailed := causesFailure(request) && random.IntN(10) < 7 || random.IntN(50) == 0
		start := baseTime.Add(time.Duration(index) * 10 * time.Millisecond)
		trace := newTestTrace(int(seed)<<32+index+1, start)
		statusCode := attribute("http.response.status_code", map[bool]int{false: 200, true: 500}[hasFailed])
		root := createMessage("POST /pay", start, time.Second, hasFailed, attribute("customer.id", request.customer), attribute("request.id", index), statusCode)
		post := createMessage("post", start, time.Duration(random.ExpFloat64()*1e8), hasFailed, attribute("db.system", "postgresql"), statusCode)
		for number := range 10 {
			post.Attributes = append(post.Attributes, attribute(fmt.Sprint("flag", number), random.IntN(2+number*number)))
		}
		cluster.GetShard(trace.header.TraceID).AddRevision(trace.createRevision("error",
			trace.createSpan(otlptest.NewSource("gateway", attribute("service.version", "v7")), "gateway-0", 1, 0, root),
			trace.createSpan(otlptest.NewSource("ledger", attribute("service.version", request.version)), request.host, 2, 1, post),
			trace.createSpan(otlptest.NewSource("cache"), "cache-0", 3, 1, createMessage("get", start, time.Millisecond, false))))
	}
	return cluster
}

func createFilter(text string) query.Filter {
	return query.Filter{Queries: []string{text}, SpanFrom: baseTime, SpanTo: baseTime.Add(time.Minute)}
}

func TestCompareNamesTheCauseFirst(t *testing.T) {
	for expected, causesFailure := range map[string]func(payment) bool{
		`resource.service.version = "v1"`:    func(request payment) bool { return request.version == "v1" },
		`resource.retrace.host = "ledger-4"`: func(request payment) bool { return request.host == "ledger-4" },
		`span.customer.id = "c5"`:            func(request payment) bool { return request.customer == "c5" },
	} {
		cluster := storePayments(t, 1, 8, 1500, causesFailure)
		for _, timeout := range []time.Duration{noTimeout, 0} {
			result, err := query.Compare(t.Context(), cluster, query.CompareRequest{Filter: createFilter("{ status = error }"), Limit: 5, Timeout: timeout})
			require.NoError(t, err)
			assert.Equal(t, timeout == 0, result.BaselineSample.IsSampled)
			assert.Equal(t, expected, result.Values[0].Condition, "%+v", result.Values)
			assert.Greater(t, result.Values[0].SelectedShare, 2*result.Values[0].BaselineShare)
			assert.Equal(t, []client.Origin{{Service: "ledger", Share: 1}}, result.Origins)
			outcome := result.Outcomes[slices.IndexFunc(result.Outcomes, func(value client.ComparedValue) bool { return value.Key != "statusMessage" })]
			assert.Equal(t, "http.response.status_code=500 1.00 0.00", fmt.Sprintf("%s=%s %.2f %.2f", outcome.Key, outcome.Value, outcome.SelectedShare, outcome.BaselineShare))
		}
	}
}

func TestCompareReportsNoCauseOfRandomFailures(t *testing.T) {
	cluster := storePayments(t, 1, 2, 1500, func(payment) bool { return true })
	result, err := query.Compare(t.Context(), cluster, query.CompareRequest{Filter: createFilter("{ status = error }"), Limit: 5, Timeout: noTimeout})
	require.NoError(t, err)
	assert.Empty(t, result.Values)
}

// TestCompareWithoutBaselineNamesPropertiesOfTheOrigin selects every span of the gateway and of the ledger, which is below it.
func TestCompareWithoutBaselineNamesPropertiesOfTheOrigin(t *testing.T) {
	cluster := storePayments(t, 1, 2, 100, func(payment) bool { return false })
	result, err := query.Compare(t.Context(), cluster, query.CompareRequest{Filter: createFilter(`{ name != "get" }`), Limit: 3, Timeout: noTimeout})
	require.NoError(t, err)
	assert.Equal(t, [3]float64{200, 200, 0}, [3]float64{result.SelectedSpans, result.SelectedWithoutBaseline, result.BaselineSpans})
	var names []string
	for _, value := range result.Values {
		names = append(names, value.Key+"="+value.Value)
	}
	assert.ElementsMatch(t, []string{"service.version=v0", "service.version=v1", "service.version=v2"}, names)
}

func computeMetrics(t *testing.T, cluster query.Cluster, text string, timeout time.Duration) *client.Metrics {
	metrics, err := query.ComputeMetrics(t.Context(), cluster, query.MetricsRequest{Filter: createFilter(text), Step: 25 * time.Second, Timeout: timeout})
	require.NoError(t, err, text)
	return metrics
}

func TestMetricsFunctions(t *testing.T) {
	cluster := querytest.NewCluster(t, 2, 1<<20)
	for number := 1; number <= 60; number++ { // Span n starts at n - 1 s and lasts n s.
		start := baseTime.Add(time.Duration(number-1) * time.Second)
		trace := newTestTrace(number, start)
		message := createMessage("get", start, time.Duration(number)*time.Second, number > 50, otlptest.NewAttribute("tags", []any{"a", "b", "a"}))
		cluster.GetShard(trace.header.TraceID).AddRevision(trace.createRevision("slow", trace.createSpan(otlptest.NewSource("web"), "h", 1, 0, message)))
	}
	for text, expected := range map[string]string{
		`{} | count_over_time()`:                                 "map[] 60 [25 25 10] ",
		`{ status = error } | rate()`:                            "map[] 0.17 [0 0 1] ",
		`{} | count_over_time() by (status, .absent)`:            "map[status:unset] 50 [25 25 0] map[status:error] 10 [0 0 10] ",
		`{} | count_over_time() by (.tags)`:                      "map[.tags:a] 60 [25 25 10] map[.tags:b] 60 [25 25 10] ",
		`{ status = error } | min_over_time(duration)`:           "map[] 51 [51] ",
		`{} | max_over_time(duration / 2)`:                       "map[] 30 [12 25 30] ",
		`{ duration < 10s } | avg_over_time(duration)`:           "map[] 5 [5] ",
		`{} | sum_over_time(.absent)`:                            "",
		`{ duration <= 21s } | quantile_over_time(duration, .5)`: "map[p:0.5] 11 [11] ",
		`{ duration > 16s } | histogram_over_time(duration)`:     "map[__bucket:64] 28 [0 18 10] map[__bucket:32] 16 [9 7 0] ",
	} {
		actual := ""
		for _, series := range computeMetrics(t, cluster, text, noTimeout).Series {
			var values []float64
			for _, point := range series.Points {
				values = append(values, point.Value)
				assert.Zero(t, point.Error, text)
			}
			actual += fmt.Sprintf("%v %.2g %.2g ", series.Labels, series.Total.Value, values)
		}
		assert.Equal(t, expected, actual, text)
	}
}

func TestTraceCountsWithItsLowestWeight(t *testing.T) {
	cluster := querytest.NewCluster(t, 1, 1<<20)
	for index, weights := range [][]uint32{{0}, {50, 0}, {30, 8}} { // The traces last 1, 2 and 3 s.
		trace := newTestTrace(index+1, baseTime)
		span := trace.createSpan(otlptest.NewSource("web"), "h", 1, 0, createMessage("get", baseTime, time.Duration(index+1)*time.Second, false))
		for _, trace.weight = range weights {
			cluster.Shards[0].AddRevision(trace.createRevision(fmt.Sprint("rule-", trace.weight), span))
		}
	}
	for text, expected := range map[string]float64{"count_over_time()": 10, "avg_over_time(duration)": 2.7, "quantile_over_time(duration, .4)": 3} {
		metrics := computeMetrics(t, cluster, "{} | "+text, noTimeout)
		assert.InEpsilon(t, expected, metrics.Series[0].Total.Value, 0.01, text)
		assert.True(t, metrics.Sample.IsWeighted)
	}
}

// TestSampleErrorCoversTheExactValue expects about 95 of 100 confidence intervals to hold. A timeout of 0 reads a few dozen traces of a shard.
func TestSampleErrorCoversTheExactValue(t *testing.T) {
	texts := []string{
		`{ status = error } | count_over_time()`, `{ name = "post" } | sum_over_time(duration)`, `{ name = "post" } | avg_over_time(duration)`,
		`{ name = "post" } | quantile_over_time(duration, .7)`,
	}
	const seedCount = 20
	coveredCount, relativeErrorSum := 0, 0.0
	for seed := range uint64(seedCount) {
		cluster := storePayments(t, seed, 3, 450, func(request payment) bool { return request.version == "v1" })
		for _, text := range texts {
			exact, sampled := computeMetrics(t, cluster, text, noTimeout).Series[0].Total, computeMetrics(t, cluster, text, 0)
			require.True(t, sampled.Sample.IsSampled)
			estimate := sampled.Series[0].Total
			if math.Abs(estimate.Value-exact.Value) <= estimate.Error {
				coveredCount++
			}
			relativeErrorSum += estimate.Error / exact.Value
		}
	}
	assert.GreaterOrEqual(t, coveredCount, seedCount*len(texts)*85/100)
	assert.Less(t, relativeErrorSum/float64(seedCount*len(texts)), 0.35, "the intervals are too wide to say anything")
}

func TestResultsCountTheDeferredTracesOfEachShardOnce(t *testing.T) {
	cluster := querytest.NewCluster(t, 8, 1<<20)
	for number := 1; number <= 40; number++ { // One shard has every match, so the search asks it twice.
		trace := newTestTrace(number, baseTime)
		cluster.Shards[0].AddRevision(trace.createRevision("slow", trace.createSpan(otlptest.NewSource("web"), "h", 1, 0, createMessage("get", baseTime, 1, false))))
	}
	cluster.Shards[0].DeferredCount = 5
	cluster.Shards[3].DeferredCount = 2
	assert.Equal(t, 7, computeMetrics(t, cluster, "{} | rate()", noTimeout).Sample.DeferredTraces)
	request := query.SearchRequest{Filter: createFilter("{}"), Timeout: noTimeout}
	request.Traces.Limit = 30
	result, err := query.Search(t.Context(), cluster, request)
	require.NoError(t, err)
	assert.Len(t, result.Matches, 30)
	assert.Equal(t, 7, result.DeferredCount)
}

func TestTooManySeriesAreRefused(t *testing.T) {
	cluster := storePayments(t, 1, 1, 300, func(payment) bool { return false })
	request := query.MetricsRequest{Filter: createFilter("{} | rate() by (.request.id)"), Step: 30 * time.Millisecond, Timeout: noTimeout}
	_, err := query.ComputeMetrics(t.Context(), cluster, request)
	require.ErrorAs(t, err, new(*query.LimitError))
}

func TestListsOfKeysValuesAndCalls(t *testing.T) {
	cluster := storePayments(t, 1, 2, 200, func(payment) bool { return false })
	keys, err := query.ListKeys(t.Context(), cluster, createFilter(`{ name = "get" }`), noTimeout)
	require.NoError(t, err)
	assert.Equal(t, []traceql.Field{{Kind: traceql.FieldResourceAttribute, Key: "service.name"}}, keys.Items)

	values, err := query.ListValues(t.Context(), cluster, createFilter("{}"), traceql.Field{Key: "flag0"}, noTimeout)
	require.NoError(t, err)
	assert.ElementsMatch(t, []query.TypedText{{Type: traceql.TypeInteger, Text: "0"}, {Type: traceql.TypeInteger, Text: "1"}}, values.Items)
	assert.False(t, values.IsPartial)

	calls, err := query.ListCalls(t.Context(), cluster, createFilter(`{ name = "get" }`), noTimeout)
	require.NoError(t, err)
	assert.Equal(t, []client.Call{{Parent: "gateway", Child: "cache", Count: 200}}, calls.Items)
	calls, err = query.ListCalls(t.Context(), cluster, createFilter("{}"), 0)
	require.NoError(t, err)
	assert.True(t, calls.IsPartial)
}

func TestCancellationEndsAQuery(t *testing.T) {
	cluster := storePayments(t, 1, 1, 500, func(payment) bool { return false })
	ctx, cancel := context.WithCancel(t.Context())
	reads := make(chan model.TraceID, 500)
	cluster.Shards[0].BeforeRead = func(id model.TraceID) {
		reads <- id
		cancel()
	}
	_, err := query.ComputeMetrics(ctx, cluster, query.MetricsRequest{Filter: createFilter("{} | rate()"), Step: time.Minute, Timeout: noTimeout})
	require.ErrorIs(t, err, context.Canceled)
	require.Less(t, len(reads), 20)
}
