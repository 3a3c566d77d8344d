package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// buildPayment returns a request that fails in the ledger if that has version 2. Its items have distinct values.
func buildPayment(number, version, itemCount int) ptrace.Traces {
	id := newTraceID()
	traces := buildTraces(id, "gateway", testSpan{name: "POST /pay", id: 1, customize: func(span ptrace.Span) {
		span.Attributes().PutStr("customer.id", fmt.Sprint("customer-", number))
		items := span.Attributes().PutEmptySlice("items")
		for range itemCount {
			items.AppendEmpty().SetStr(newTraceID().String())
		}
	}})
	ledger := buildTraces(id, "ledger", testSpan{name: "post", id: 2, parentID: 1, customize: func(span ptrace.Span) {
		if version == 2 {
			span.Status().SetCode(ptrace.StatusCodeError)
		}
	}})
	ledger.ResourceSpans().At(0).Resource().Attributes().PutInt("service.version", int64(version))
	ledger.ResourceSpans().MoveAndAppendTo(traces.ResourceSpans())
	return traces
}

func TestSearchFindsAnAttributeOfTracesFromBeforeItWasIndexed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, Shards: 1})
	coordinator := cluster.Coordinators[0]
	id := submitTrace(t, cluster, buildPayment(7, 1, 0))
	waitForTrace(t, coordinator, id)
	_, err := coordinator.Client.UpdateSettings(t.Context(), []byte(`{"indexed_attributes": ["customer.id"]}`))
	require.NoError(t, err)
	findOnlyTrace(t, coordinator, client.Query{Attributes: []string{"customer.id=customer-7"}}, id)
}

// countIndexFilesWith returns how many span index files of the coordinators have the ID of a trace.
func countIndexFilesWith(t *testing.T, id client.TraceID, coordinators ...*localcluster.Node) (count int) {
	for _, coordinator := range coordinators {
		require.NoError(t, filepath.WalkDir(coordinator.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if filepath.Ext(path) == ".spans" {
				content, _ := os.ReadFile(path) // A merge may have replaced it.
				count += min(bytes.Count(content, id[:]), 1)
			}
			return nil
		}))
	}
	return count
}

// TestQueriesOnSeveralNodes has more nodes than replicas, and erasure-coded spans, so both queries and the index read from peers.
func TestQueriesOnSeveralNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 4, Shards: 2, CoordinatorFlags: []string{"--memory-limit=256MB"}})
	var ids []client.TraceID
	for number := range 80 {
		ids = append(ids, submitTrace(t, cluster, buildPayment(number, 1+number%4/3, 4000)))
	}
	triggerTrace(t, cluster.Agents[0], ids[3], "refund")
	for _, id := range ids {
		waitForTrace(t, cluster.Coordinators[0], id)
	}
	for _, coordinator := range cluster.Coordinators {
		url := " --url " + coordinator.APIURL
		checkOutput(t, `list -q {.customer.id="customer-3"}>{status=error}`+url, ids[3].String(), "ledger post on "+cluster.Agents[0].Name)
		checkOutput(t, "metrics {status=error}|count_over_time()by(.service.name) --read-time 50s"+url, "resource.service.name=ledger  20 ", "All ")
		checkOutput(t, "compare {status=error} --read-time 50s"+url, "BASELINE\nresource.service.version = 2 ", "ledger  ")
	}
	coordinator := cluster.Coordinators[0]
	url := " --url " + coordinator.APIURL
	checkOutput(t, "list --trigger test --trigger refund --service gateway --service ledger --gap none"+url, ids[3].String())
	checkOutput(t, "list --service gateway --service absent"+url, "No stored trace matches")
	checkOutput(t, "list --gap suspected"+url, "No stored trace matches")
	orphanID := submitTrace(t, cluster, buildTraces(newTraceID(), "mailer", testSpan{name: "send", id: 2, parentID: 1}))
	testutil.WaitUntil(t, "a trace with an absent parent has a gap while it is collecting", func() bool {
		page, err := coordinator.Client.ListTraces(t.Context(), client.Query{Gap: client.GapSuspected})
		return err == nil && len(page.Traces) == 1 && page.Traces[0].TraceID == orphanID
	})
	findOnlyTrace(t, coordinator, client.Query{TraceQL: `{ .retrace.gap = "suspected" }`}, orphanID)
	_, err := runRetrace(t, "list", "--url", coordinator.APIURL, "--query", "{ parent.name = 1 }")
	require.ErrorContains(t, err, "column 3: the scope parent is not supported")

	testutil.WaitUntil(t, "each replica has an index file", func() bool { return countIndexFilesWith(t, ids[0], cluster.Coordinators...) == 3 })
	checkOutput(t, "delete --attribute customer.id=customer-0 --purge"+url, ids[0].String(), "Deleted traces: 1.")
	require.Zero(t, countIndexFilesWith(t, ids[0], cluster.Coordinators...))
	findOnlyTrace(t, coordinator, client.Query{TraceQL: `{ .customer.id =~ "customer-[01]" }`}, ids[1])

	holder := cluster.Coordinators[slices.IndexFunc(cluster.Coordinators, func(node *localcluster.Node) bool { return countIndexFilesWith(t, ids[1], node) > 0 })]
	holder.Kill()
	directories, err := filepath.Glob(filepath.Join(holder.DataDirectory, "shards", "*", "span-index"))
	require.NoError(t, err)
	for _, directory := range directories {
		require.NoError(t, os.RemoveAll(directory))
	}
	restartNodes(t, retraceBinary, holder)
	findOnlyTrace(t, holder, client.Query{TraceQL: `{ .customer.id = "customer-1" }`}, ids[1])
	testutil.WaitUntil(t, "the index is restored", func() bool { return countIndexFilesWith(t, ids[1], holder) == 1 })
}

func TestIndexHasTheValuesOfEveryRevision(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, Shards: 1})
	coordinator, ids := cluster.Coordinators[0], make([]client.TraceID, 12)
	for index := range ids {
		ids[index] = submitTrace(t, cluster, buildPayment(index, 1, 0))
	}
	for index, id := range ids {
		sendTraces(t, cluster.Agents[0], buildTraces(id, "mailer", testSpan{name: fmt.Sprint("receipt-", index), id: 3, parentID: 1}))
	}
	for index, id := range ids {
		text := fmt.Sprintf(`{ .customer.id = "customer-%d" } > { name = "receipt-%[1]d" }`, index)
		testutil.WaitUntil(t, text+" reads only its trace", func() bool {
			metrics, err := coordinator.Client.GetMetrics(t.Context(), client.SpanQuery{TraceQL: text + " | count_over_time()", ReadTime: 50 * time.Second}, 0)
			require.NoError(t, err)
			return metrics.Sample.TracesRead == 1 && len(metrics.Series) == 1
		})
		findOnlyTrace(t, coordinator, client.Query{TraceQL: text}, id)
	}
}

func TestAnotherReplicaIndexesWhileTheFirstIsDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1})
	status, err := cluster.Coordinators[0].Client.GetStatus(t.Context())
	require.NoError(t, err)
	builderIndex := slices.IndexFunc(cluster.Coordinators, func(node *localcluster.Node) bool { return node.Name == status.Shards[0].Replicas[0] })
	builder, reader := cluster.Coordinators[builderIndex], cluster.Coordinators[(builderIndex+2)%len(cluster.Coordinators)]
	var paymentCount int
	requireIndexed := func() {
		for range 5 {
			submitTrace(t, cluster, buildPayment(paymentCount, 1, 0))
			paymentCount++
		}
		text := fmt.Sprintf(`{ .customer.id = "customer-0" || .customer.id = "customer-%d" } | count_over_time()`, paymentCount-1)
		testutil.WaitUntil(t, text+" reads only its traces", func() bool {
			metrics, err := reader.Client.GetMetrics(t.Context(), client.SpanQuery{TraceQL: text, ReadTime: 50 * time.Second}, 0)
			require.NoError(t, err)
			return metrics.Sample.TracesRead == 2 && len(metrics.Series) == 1 && metrics.Series[0].Total.Value == 2
		})
	}
	requireIndexed()
	builder.Kill()
	requireIndexed()
	restartNodes(t, retraceBinary, builder)
	requireIndexed()
}
