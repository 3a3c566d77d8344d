package buffer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
)

const serviceSpanPayloadBytes = 1000

// addServiceSpan adds the only span of a new trace.
func (f *fixture) addServiceSpan(service string) model.TraceID {
	f.fillerCount++
	id := makeTraceID(1<<40 + f.fillerCount)
	f.AddSpan(makeSource(service), id, makeSpan(id, 1, serviceSpanPayloadBytes, false), model.InputStock)
	return id
}

// runServices adds spans for a duration, of each service at its interval in milliseconds. It returns the traces by service.
func (f *fixture) runServices(duration time.Duration, intervals map[string]int) map[string][]model.TraceID {
	ids := map[string][]model.TraceID{}
	for millisecond := range int(duration.Milliseconds()) {
		f.advanceTime(time.Millisecond)
		for service, interval := range intervals {
			if millisecond%interval == 0 {
				ids[service] = append(ids[service], f.addServiceSpan(service))
			}
		}
	}
	return ids
}

func (f *fixture) countHeldTraces(ids []model.TraceID) int {
	return len(slices.DeleteFunc(slices.Clone(ids), func(id model.TraceID) bool { return !f.HoldsSpans(id) }))
}

func (f *fixture) getServiceUsage(name string) model.ServiceUsage {
	usages := f.ListServices()
	index := slices.IndexFunc(usages, func(usage model.ServiceUsage) bool { return usage.Name == name })
	require.GreaterOrEqual(f.t, index, 0, "services are %+v", usages)
	return usages[index]
}

// measureExclusiveCapacity returns how many spans of runServices a ring holds for its only service.
func measureExclusiveCapacity(t *testing.T) int {
	f := newFixture(t)
	return f.countHeldTraces(f.runServices(8*time.Second, map[string]int{"importer": 1})["importer"])
}

func TestHeavyServiceShortensOnlyItsOwnHistory(t *testing.T) {
	t.Parallel()
	f, quietServices := newFixture(t), map[string]int{}
	for index := range 29 {
		quietServices[fmt.Sprint("pod-", index)] = 5000
	}
	quietIDs := f.runServices(time.Minute, quietServices)
	heavyIDs := f.runServices(10*time.Second, map[string]int{"importer": 1})["importer"]
	f.restartBuffer() // The quiet services have no span afterward.
	heavyIDs = append(heavyIDs, f.runServices(10*time.Second, map[string]int{"importer": 1})["importer"]...)

	for service, ids := range quietIDs {
		require.Equal(t, len(ids), f.countHeldTraces(ids), service)
	}
	heavyCount := f.countHeldTraces(heavyIDs)
	require.Greater(t, heavyCount, measureExclusiveCapacity(t)/2)
	require.Equal(t, heavyCount, f.countHeldTraces(heavyIDs[len(heavyIDs)-heavyCount:]), "the held traces are the latest")

	f.addServiceSpan("pod-0")
	importer := f.getServiceUsage("importer")
	require.Equal(t, "importer", f.ListServices()[0].Name)
	require.InDelta(t, 900_000, importer.BytesPerSecond, 200_000)
	require.InDelta(t, float64(heavyCount)/1000, importer.HistorySeconds, 0.05)
	require.InDelta(t, importer.HistorySeconds, f.GetStatus().SpanHistory.Seconds(), 0.001)
	require.InDelta(t, 80, f.getServiceUsage("pod-0").HistorySeconds, 1)
}

func TestEachTierKeepsMoreHistoryThanTheOneAbove(t *testing.T) {
	t.Parallel()
	f, intervals := newFixture(t), map[string]int{"heavy": 1, "medium": 40, "quiet": 1000}
	ids := f.runServices(time.Minute, intervals)
	histories := map[string]float64{}
	for service, interval := range intervals {
		histories[service] = f.getServiceUsage(service).HistorySeconds
		expectedCount := int(histories[service] * 1000 / float64(interval))
		require.Equal(t, expectedCount, f.countHeldTraces(ids[service][len(ids[service])-expectedCount:]), service)
	}
	require.Greater(t, histories["heavy"]*1000, float64(measureExclusiveCapacity(t)/2))
	require.Greater(t, histories["medium"], 10*histories["heavy"])
	require.InDelta(t, 60, histories["quiet"], 0.1)

	var scanned []model.TraceID
	for position, isDone := (ring.ScanPosition{}), false; !isDone; {
		position, isDone = f.ScanTraces(position, func(id model.TraceID) { scanned = append(scanned, id) })
	}
	require.Subset(t, scanned, ids["quiet"])
	require.True(t, slices.IsSortedFunc(scanned, func(a, b model.TraceID) int { return int(f.ring.GetSummary(a).ID - f.ring.GetSummary(b).ID) }))
}

func TestEarlierSpansOfAHeavyServiceDoNotDisplaceItsLaterOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.runServices(8*time.Second, map[string]int{"importer": 1})
	quietID := f.addServiceSpan("sidecar")
	ids := f.runServices(8*time.Second, map[string]int{"importer": 1})["importer"]
	require.True(t, f.HoldsSpans(quietID))
	require.Greater(t, f.countHeldTraces(ids), measureExclusiveCapacity(t)*8/10)

	f.advanceTime(model.LateWindow)
	ids = f.runServices(8*time.Second, map[string]int{"importer": 1})["importer"]
	require.False(t, f.HoldsSpans(quietID), "a span that is older than the late window is not protected")
	require.Greater(t, f.countHeldTraces(ids), measureExclusiveCapacity(t)*9/10)
	require.Len(t, f.ListServices(), 1)
}

// The first fragment of the trace is in the base tier, and outlasts its second one.
func TestTraceOfAQuietAndAHeavyServiceIsReportedAsOverwritten(t *testing.T) {
	t.Parallel()
	f, id := newFixture(t), makeTraceID(1)
	f.AddSpan(makeSource("gateway"), id, makeSpan(id, 1, 100, false), model.InputStock)
	quietID := f.addServiceSpan("gateway")
	f.runServices(2*time.Second, map[string]int{"importer": 1})
	f.AddSpan(makeSource("importer"), id, makeSpan(id, 2, 100, false), model.InputStock)
	f.runServices(8*time.Second, map[string]int{"importer": 1})
	f.restartBuffer()

	require.True(t, f.HoldsSpans(quietID))
	report := f.pinTrace(id)
	require.NotZero(t, report.Flags&model.ReportOverwritten)
	require.Zero(t, report.SeenSpanCount)
}

func TestServicesBeyondTheLimitShareOneEntry(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for index := range 300 {
		f.addServiceSpan(fmt.Sprint("service-", index))
	}
	var totalBytes uint64
	for _, usage := range f.ListServices() {
		totalBytes += usage.SpanBytes
	}
	require.Equal(t, model.OtherServices, f.ListServices()[0].Name)
	require.Equal(t, 300*f.getServiceUsage("service-0").SpanBytes, totalBytes)
}
