package e2e

import (
	"crypto/rand"
	"flag"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

const randomSpanBytes = 100_000

var pinStormDuration = flag.Duration("pin-storm", 0, "duration of the storm in TestHostPinsAllItsVisits, such as 2m")

func TestSpillDiskFaults(t *testing.T) {
	runBacklogCases(t, map[string]func(*testing.T, *url.URL){
		"writes fail":          testFailingSpillDiskRefusesTriggers,
		"full for later spans": testFullSpillDiskListsItsHost,
		"content is lost":      testLostSpillFileListsItsHost,
	})
}

// exportRandomSpan exports an incompressible span on the second host. Span 1 is the parent of the others.
func (f backlogFleet) exportRandomSpan(t *testing.T, id client.TraceID, spanID uint64) {
	payload := make([]byte, randomSpanBytes)
	_, _ = rand.Read(payload) // It never fails.
	addPayload := func(span ptrace.Span) { span.Attributes().PutEmptyBytes("payload").FromRaw(payload) }
	f.exportSpans(t, 1, id, testSpan{name: "work", id: spanID, parentID: min(spanID-1, 1), customize: addPayload})
}

// deferRandomTraces returns count accepted traces with one span each.
func (f backlogFleet) deferRandomTraces(t *testing.T, count int) (ids []client.TraceID) {
	for range count {
		id := newTraceID()
		f.exportRandomSpan(t, id, 1)
		testutil.WaitForSuccess(t, func() error { return f.Agents[1].Client.Trigger(t.Context(), id, "storm") })
		ids = append(ids, id)
	}
	return ids
}

// requireListedLosses expects that some traces have fewer than spanCount spans, and that each of those lists the second host.
func (f backlogFleet) requireListedLosses(t *testing.T, ids []client.TraceID, spanCount int, reasons ...string) {
	partialCount := 0
	for _, id := range ids {
		trace := f.drainTrace(t, id)
		if slices.ContainsFunc(trace.Hosts, func(host client.Host) bool { return host.SpanCount == spanCount }) {
			continue
		}
		partialCount++
		require.Equal(t, client.StatusIncomplete, trace.Status)
		isExpected := func(entry client.Missing) bool {
			return entry.Host == f.Agents[1].Host && slices.Contains(reasons, entry.Reason)
		}
		require.True(t, slices.ContainsFunc(trace.Missing, isExpected), "%+v", trace.Missing)
	}
	require.Positive(t, partialCount)
	f.waitForNoPins(t)
}

func testFailingSpillDiskRefusesTriggers(t *testing.T, endpoint *url.URL) {
	const maxFileBytes, maxTraceCount = 8 * bytesize.MB, 1000
	fleet := startBacklogFleetWithOptions(t, endpoint, localcluster.Options{BufferBytes: 64 * bytesize.MB})
	host := fleet.Agents[1]
	require.NoError(t, unix.Prlimit(host.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileBytes, Max: maxFileBytes}, nil))
	ids := fleet.deferRandomTraces(t, maxFileBytes/randomSpanBytes)
	for {
		id := newTraceID()
		fleet.exportRandomSpan(t, id, 1)
		err := host.Client.Trigger(t.Context(), id, "storm")
		if client.HasStatus(err, http.StatusTooManyRequests) && getRingStatus(t, host).PinPressure >= 0.5 {
			break
		} else if err == nil {
			ids = append(ids, id)
		}
		require.Less(t, len(ids), maxTraceCount, "the accepted traces exceed the memory of the pins")
	}
	fleet.overwriteSummaries(t, 1)
	fleet.resumeWrites()
	fleet.requireAllComplete(t, ids, 0, 1)
	fleet.waitForNoPins(t)
}

// The triggers are accepted while the pins are small.
func testFullSpillDiskListsItsHost(t *testing.T, endpoint *url.URL) {
	const traceCount, spanCount = 20, 12
	fleet := startBacklogFleetWithOptions(t, endpoint, localcluster.Options{AgentFlags: []string{"--spill-size=8MB"}})
	ids := fleet.deferRandomTraces(t, traceCount)
	for spanID := uint64(2); spanID <= spanCount; spanID++ {
		for _, id := range ids {
			fleet.exportRandomSpan(t, id, spanID)
		}
	}
	fleet.overwriteSummaries(t, 1)
	fleet.requireListedLosses(t, ids, spanCount, "pin_capacity")
}

func testLostSpillFileListsItsHost(t *testing.T, endpoint *url.URL) {
	fleet := startBacklogFleet(t, endpoint)
	ids := fleet.deferRandomTraces(t, 50)
	fleet.overwriteSummaries(t, 1)
	require.NoError(t, os.Truncate(filepath.Join(fleet.Agents[1].DataDirectory, "spill", "pins"), 0))
	fleet.requireListedLosses(t, ids, 1, "pin_capacity", "buffer_lost", "history_expired")
}

// generateVisits returns the encoded spans of visits of the brief: 10 spans of 500 bytes.
func generateVisits(t *testing.T, count int) (visits [][][]byte) {
	parsed, err := scenario.Parse([]byte("{duration_s: 1, payload: attributes, fleet: {hosts: 1}, background: {spans_per_visit: 10, span_bytes: 500}}"), nil)
	require.NoError(t, err)
	generator := workload.New(parsed)
	background, encoder := generator.NewBackground(0), generator.NewSpanEncoder(time.Now())
	for range count {
		visit, spans := background.DrawVisit(0, time.Millisecond), [][]byte(nil)
		for spanIndex := range visit.SpanCount {
			span, _ := encoder.EncodeSpan(&visit, spanIndex)
			spans = append(spans, slices.Clone(span))
		}
		visits = append(visits, spans)
	}
	return visits
}

// TestHostPinsAllItsVisits triggers every visit of a host at 50 MB/s while nothing can be stored, and logs the costs.
func TestHostPinsAllItsVisits(t *testing.T) {
	if *pinStormDuration == 0 {
		t.Skip("it takes minutes and 2 GB of disk: set -pin-storm")
	}
	const bufferBytes, batchSize, batchInterval, idleDuration = bytesize.GB, 100, 10 * time.Millisecond, 20 * time.Second
	fleet := startBacklogFleetWithOptions(t, testserver.StartS3(t).EndpointURL(), localcluster.Options{BufferBytes: bufferBytes})
	host, visits := fleet.Agents[1], generateVisits(t, batchSize)
	_, err := fleet.Coordinators[0].Client.UpdateSettings(t.Context(), []byte(`{"max_deferral": "30m"}`))
	require.NoError(t, err)
	provider := connectLibrary(t, host)
	measure := func(phase string, run func()) {
		startTime, before := time.Now(), localcluster.GetUsage(host)
		run()
		after, elapsed := localcluster.GetUsage(host), time.Since(startTime).Seconds()
		t.Logf("%s: %.1f s, %.3f cores, peak RSS %d MB, then %+v",
			phase, elapsed, (after.CPUSeconds-before.CPUSeconds)/elapsed, after.PeakRSSBytes/bytesize.MB, getRingStatus(t, host))
	}
	var ids []client.TraceID
	var answers sync.WaitGroup
	var mutex sync.Mutex
	refusalCounts := map[string]int{}
	countAnswer := func(_ sdk.TraceID, _ uint64, err error) {
		defer answers.Done()
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			refusalCounts[err.Error()]++
		}
	}
	measure("no pins", func() { time.Sleep(idleDuration) })
	measure("storm", func() {
		startTime := time.Now()
		for due := time.Duration(0); due < *pinStormDuration; due += batchInterval {
			time.Sleep(due - time.Since(startTime))
			for _, spans := range visits {
				id := newTraceID()
				visit := provider.StartRootVisit(id)
				for _, span := range spans {
					copy(span[2:], id[:]) // After the tag and the length of the first field.
					visit.WriteSpan(span)
				}
				visit.End()
				ids = append(ids, id)
				answers.Add(1)
				provider.SubmitTrigger(id, "storm", 0, countAnswer)
			}
		}
		answers.Wait()
	})
	require.Empty(t, refusalCounts)
	measure("waiting", func() { time.Sleep(idleDuration) })
	measure("delivery", func() {
		fleet.resumeWrites()
		for getRingStatus(t, host).PinCount > 0 {
			time.Sleep(time.Second)
		}
	})
	require.Less(t, localcluster.GetUsage(host).PeakRSSBytes, int64(bufferBytes*1.1+32*bytesize.MB))
	fleet.requireAllComplete(t, ids, 0, len(visits[0]))
}
