package generator

import (
	"cmp"
	"runtime"
	"slices"

	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// An estimate of the CPU cost of writing traffic. It only sizes and balances the workers.
const (
	secondsPerVisit   = 600e-9
	secondsPerTrigger = 1000e-9
	secondsPerSpan    = 100e-9
	secondsPerByte    = 0.5e-9
	clientSpanFactor  = 1.3
	// coresPerWorker leaves a worker time to catch up after a stall, and room for cores that are slower than estimated.
	coresPerWorker = 0.15
	// loadSampleVisitCount is the number of visits of each stream that the estimate is based on.
	loadSampleVisitCount = 20000
)

// partitionHosts splits hosts into workerCount groups of similar peak load. If workerCount is 0, it follows the load.
func partitionHosts(w *workload.Workload, hosts []int, workerCount int) [][]int {
	loads := estimateLoads(w)
	if workerCount == 0 {
		var totalLoad float64
		for _, host := range hosts {
			totalLoad += loads[host]
		}
		workerCount = min(1+int(totalLoad/coresPerWorker), runtime.GOMAXPROCS(0))
	}
	groups := make([][]int, min(workerCount, len(hosts)))
	groupLoads := make([]float64, len(groups))
	for _, host := range slices.SortedFunc(slices.Values(hosts), func(a, b int) int { return cmp.Compare(loads[b], loads[a]) }) {
		group := slices.Index(groupLoads, slices.Min(groupLoads))
		groups[group] = append(groups[group], host)
		groupLoads[group] += loads[host]
	}
	return groups
}

// estimateLoads returns the cores that each host needs when all streams run at their full rates.
func estimateLoads(w *workload.Workload) []float64 {
	loads := make([]float64, w.Scenario.Fleet.Hosts)
	builder := w.NewBuilder()
	for _, stream := range w.Streams {
		var visits []workload.Visit
		var sources []workload.Source
		var requestCount float64
		for cursor := stream.NewCursor(); cursor.IsValid() && len(visits) < loadSampleVisitCount; cursor.Advance() {
			request := builder.BuildRequest(cursor.Arrival)
			visits, sources = append(visits, request.Visits...), append(sources, request.Sources...)
			requestCount++
		}
		for _, source := range sources {
			loads[source.Host] += secondsPerTrigger * stream.RatePerS / requestCount
		}
		for _, visit := range visits {
			seconds, _ := estimateVisitCost(&visit)
			loads[visit.Host] += seconds * stream.RatePerS / requestCount
		}
	}
	var backgroundSeconds, backgroundBytes float64
	background := w.NewBackground(0)
	for range loadSampleVisitCount {
		visit := background.DrawVisit(0, 0)
		seconds, spanBytes := estimateVisitCost(&visit)
		backgroundSeconds, backgroundBytes = backgroundSeconds+seconds, backgroundBytes+spanBytes
	}
	for host := range loads {
		loads[host] += w.GetBackgroundRate(host) * backgroundSeconds / backgroundBytes
		if w.Scenario.ClientSpans {
			loads[host] *= clientSpanFactor
		}
	}
	return loads
}

func estimateVisitCost(visit *workload.Visit) (seconds, spanBytes float64) {
	spanBytes = float64(visit.SpanCount) * float64(visit.GetSpanBytes(0))
	return secondsPerVisit + secondsPerSpan*float64(visit.SpanCount) + secondsPerByte*spanBytes, spanBytes
}
