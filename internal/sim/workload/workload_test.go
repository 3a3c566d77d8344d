package workload

import (
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

const scenarioDirectory = "../../../scenarios"

func loadWorkload(t testing.TB, name string, overrides ...string) *Workload {
	t.Helper()
	loaded, err := scenario.Load(filepath.Join(scenarioDirectory, name), overrides)
	if err != nil {
		t.Fatal(err)
	}
	return New(loaded)
}

func assertClose(t *testing.T, name string, expected, actual, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		t.Errorf("%s: expected %v within %v%%, actual %v", name, expected, 100*tolerance, actual)
	}
}

// The expected values are the reference means in the comments of the scenario files.
func TestRequestsMatchReferenceMeans(t *testing.T) {
	pattern := regexp.MustCompile(`#   (\w+): ([\d.]+) hosts, ([\d.]+) visits, ([\d,]+) bytes`)
	paths, _ := filepath.Glob(scenarioDirectory + "/*.yaml")
	referenceCount := 0
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		w := loadWorkload(t, filepath.Base(path))
		for _, match := range pattern.FindAllStringSubmatch(string(content), -1) {
			referenceCount++
			stream := w.Streams[slices.IndexFunc(w.Streams, func(stream *Stream) bool { return stream.Phase.Name == match[1] })]
			for index, actual := range measureMeans(w, stream) {
				expected, _ := strconv.ParseFloat(strings.ReplaceAll(match[2+index], ",", ""), 64)
				assertClose(t, path+" "+match[1], expected, actual, 0.03)
			}
		}
	}
	if referenceCount == 0 {
		t.Error("found no reference means")
	}
}

// measureMeans returns hosts, visits and bytes per request.
func measureMeans(w *Workload, stream *Stream) [3]float64 {
	builder := w.NewBuilder()
	lastRequest := make([]float64, len(w.HostNames))
	var requestCount, hostCount, visitCount, spanBytes float64
	for visitCount < 300000 {
		requestCount++
		for _, visit := range builder.BuildRequest(Arrival{Stream: stream, Index: int(requestCount)}).Visits {
			if visitCount++; lastRequest[visit.Host] != requestCount {
				lastRequest[visit.Host] = requestCount
				hostCount++
			}
			for spanIndex := range visit.SpanCount {
				spanBytes += float64(visit.GetSpanBytes(spanIndex))
			}
		}
	}
	return [3]float64{hostCount / requestCount, visitCount / requestCount, spanBytes / requestCount}
}

func TestArrivalsFollowTheRamp(t *testing.T) {
	w := loadWorkload(t, "storm.yaml", "triggers.1.end_s=20")
	actual := map[int]float64{}
	for cursor := w.Streams[1].NewCursor(); cursor.IsValid(); cursor.Advance() {
		actual[int(cursor.Start.Seconds())]++
	}
	for second, share := range map[int]float64{14: 0, 15: 1.0 / 6, 16: 0.5, 17: 5.0 / 6, 18: 1, 19: 1, 20: 0} {
		assertClose(t, "arrivals in second "+strconv.Itoa(second), 58000*share, actual[second], 0.03)
	}
}

func TestHostsFollowSkewAndHotShare(t *testing.T) {
	w := loadWorkload(t, "smoke.yaml", "fleet={hosts: 4, services: 2, skew: 2}", "classes.0.hosts=1")
	const requestCount = 100000
	builder := w.NewBuilder()
	var actual [4]float64
	for index := range requestCount {
		actual[builder.BuildRequest(Arrival{Stream: w.Streams[1], Index: index}).Sources[0].Host] += 1.0 / requestCount
	}
	for host, expected := range []float64{0.5 + 0.2, 0.2, 0.05, 0.05} {
		assertClose(t, "share of host "+strconv.Itoa(host), expected, actual[host], 0.05)
	}
}

func TestRequestsFollowTheTimingRules(t *testing.T) {
	w := loadWorkload(t, "smoke.yaml", "classes.0.queue_ms=7", "triggers.1.delay_ms=3", "fleet.skew=20")
	builder := w.NewBuilder()
	for index := range 5000 {
		request := builder.BuildRequest(Arrival{Stream: w.Streams[1], Index: index})
		for _, visit := range request.Visits[1:] {
			parent, call := request.Visits[visit.Parent], request.Calls[visit.Inbound.Index]
			isValid := visit.Start == call.Start && visit.End <= parent.End && visit.End-visit.Start >= (parent.End-visit.Start)/2
			if call.Kind != CallSynchronous {
				isValid = visit.Start == call.Start+7*time.Millisecond && visit.End == max(visit.Start, parent.End)+100*time.Millisecond
			}
			if !isValid || call.Start < parent.Start || call.Start > (parent.Start+parent.End)/2 || visit.GetSpanTime(visit.SpanCount-1) != visit.End {
				t.Fatalf("visit %+v does not fit its parent %+v", visit, parent)
			}
		}
		for sourceIndex, source := range request.Sources {
			if source.Time != request.Visits[source.Visit].End+3*time.Millisecond || sourceIndex > 0 && source.Host == request.Sources[0].Host {
				t.Fatalf("invalid sources %+v", request.Sources)
			}
		}
	}
}

func TestShareHasExactlyTheRequestsThatVisitTheMachine(t *testing.T) {
	w := loadWorkload(t, "storm.yaml", "classes.0.retry_probability=0.2", "classes.0.proxy_probability=1", "classes.0.redelivery_probability=0.02", "classes.0.rate_per_s=400",
		"faults=[{at_s: 0, every_s: 0.5, action: restart, target: random_service, count: 10, duration_s: 0.3}]")
	builder, stream := w.NewBuilder(), w.Streams[2]
	for _, machine := range []Machine{{0, 1}, {40, 128}} {
		actual := w.ComputeShare(stream, machine).NewCursor()
		for cursor := stream.NewCursor(); cursor.IsValid(); cursor.Advance() {
			if slices.ContainsFunc(builder.BuildRequest(cursor.Arrival).Visits, func(visit Visit) bool { return machine.HasHost(int(visit.Host)) }) {
				require.True(t, cursor.Arrival == actual.Arrival, "expected %+v, actual %+v", cursor.Arrival, actual.Arrival)
				actual.Advance()
			}
		}
		require.Equal(t, Never, actual.Start)
		require.Greater(t, actual.Position, 1000)
	}
}

func TestCallsFollowTheirProbabilities(t *testing.T) {
	w := loadWorkload(t, "smoke.yaml", "classes.0.proxy_probability=0.5", "classes.0.redelivery_probability=0.2",
		"classes.0.unrecorded_probability=0.3", "classes.0.external_probability=0.4")
	builder, counts := w.NewBuilder(), map[string]float64{}
	for index := range 30000 {
		request := builder.BuildRequest(Arrival{Stream: w.Streams[0], Index: index})
		for _, visit := range request.Visits {
			if counts["visit"]++; visit.IsRedelivery() {
				counts["redelivery"]++
				first := request.Visits[visit.Inbound.Index+1]
				require.True(t, first.Inbound == visit.Inbound && first.End == visit.End && w.Hosts[first.Host].Service == w.Hosts[visit.Host].Service)
			}
		}
		for _, call := range request.Calls {
			if call.CalleeHost == ExternalHost {
				counts["external"]++
			} else if counts["call"]++; !call.IsRecorded {
				counts["unrecorded"]++
			}
		}
	}
	assertClose(t, "redeliveries per call", 0.5*0.2, counts["redelivery"]/counts["call"], 0.05)
	assertClose(t, "unrecorded calls", 0.3, counts["unrecorded"]/counts["call"], 0.05)
	assertClose(t, "external calls per visit", 0.4, counts["external"]/counts["visit"], 0.05)
}

func TestRequestsAvoidRemovedHosts(t *testing.T) {
	w := loadWorkload(t, "smoke.yaml", "fleet={hosts: 8, services: 2, hot_hosts: 2}", "classes.0.hosts=8", "classes.0.retry_probability=0.5",
		"classes.0.proxy_probability=1", "classes.0.redelivery_probability=0.5",
		"faults=[{at_s: 1, action: retire, target: hot_agent}, {at_s: 2, action: crash, target: random_agent, count: 2}]")
	builder := w.NewBuilder()
	for start, expectedCount := range map[time.Duration]int{time.Second - 1: 8, time.Second: 7, 2 * time.Second: 5} {
		hosts := map[int32]bool{}
		for index := range 200 {
			for _, visit := range builder.BuildRequest(Arrival{Stream: w.Streams[1], Index: index, Start: start}).Visits {
				require.Greater(t, w.Hosts[visit.Host].RemovalTime, start)
				hosts[visit.Host] = true
			}
		}
		require.Len(t, hosts, expectedCount)
	}
}

func TestNoVisitStartsDuringAnOutageOfItsService(t *testing.T) {
	w := loadWorkload(t, "smoke.yaml", "fleet={hosts: 8, services: 2}", "classes.0.hosts=8", "classes.0.retry_probability=0.5",
		"classes.0.proxy_probability=1", "classes.0.redelivery_probability=0.5", "classes.0.duration_ms=1000",
		"faults=[{at_s: 1, every_s: 1, action: restart, target: random_service, count: 2, duration_s: 1.5}, {at_s: 2.2, action: retire, target: random_agent, count: 3}]")
	builder := w.NewBuilder()
	var killedCount, restartedCount int
	for cursor := w.Streams[1].NewCursor(); cursor.IsValid(); cursor.Advance() {
		request := builder.BuildRequest(cursor.Arrival)
		for _, visit := range request.Visits {
			host := &w.Hosts[visit.Host]
			require.Greater(t, host.GetKillTime(visit.Start), visit.Start)
			if visit.Parent != NoParent && !visit.IsRedelivery() {
				require.Equal(t, visit.Host, request.Calls[visit.Inbound.Index].CalleeHost)
			}
			if host.GetKillTime(visit.Start) <= visit.End {
				killedCount++
			}
			if len(host.Outages) > 0 && visit.Start >= host.Outages[0].End {
				restartedCount++
			}
		}
	}
	require.Positive(t, killedCount)
	require.Positive(t, restartedCount)
}

func TestUntriggeredShareChangesNoVisit(t *testing.T) {
	full, thinned := loadWorkload(t, "storm.yaml"), loadWorkload(t, "storm.yaml", "triggers.1.untriggered_share=0.7")
	fullBuilder, thinnedBuilder := full.NewBuilder(), thinned.NewBuilder()
	const requestCount = 10000
	var triggeredCount float64
	for index := range requestCount {
		expected := fullBuilder.BuildRequest(Arrival{Stream: full.Streams[1], Index: index})
		actual := thinnedBuilder.BuildRequest(Arrival{Stream: thinned.Streams[1], Index: index})
		require.True(t, slices.EqualFunc(expected.Visits, actual.Visits, func(a, b Visit) bool { return a.Host == b.Host && a.End == b.End && a.GetID() == b.GetID() }))
		triggeredCount += float64(len(actual.Sources))
	}
	assertClose(t, "triggered share", 0.3, triggeredCount/requestCount, 0.05)
}

// BenchmarkComputeShare is the preparation of a storm of 5 million requests on one of 1,000 machines.
func BenchmarkComputeShare(b *testing.B) {
	w := loadWorkload(b, "fleet-production.yaml")
	for b.Loop() {
		w.ComputeShare(w.Streams[1], Machine{Index: 1, Count: 1000})
	}
}
