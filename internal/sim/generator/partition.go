package generator

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// An estimate of the CPU cost of writing traffic. It only selects the tick, and sizes and balances the workers.
const (
	secondsPerVisit   = 600e-9
	secondsPerTrigger = 1000e-9
	secondsPerSpan    = 100e-9
	secondsPerByte    = 0.5e-9
	clientSpanFactor  = 1.3
	pluginFactor      = 1.4
	// coresPerWorker leaves a worker time to catch up after a stall, and room for cores that are slower than estimated.
	coresPerWorker = 0.3
	// Above busyCores, the longer tick saves wake-ups and cache misses. See journal/simulator.md.
	busyCores           = 1
	quietTick, busyTick = 2 * time.Millisecond, 5 * time.Millisecond
	// loadSampleVisitCount is the number of visits of each stream that the estimate is based on.
	loadSampleVisitCount = 20000
)

// ApplyDefaults replaces a zero Tick and a zero WorkerCount with values for the peak load of hosts.
func (options *Options) ApplyDefaults(w *workload.Workload, hosts []int) {
	loads := estimateLoads(w)
	var totalLoad float64
	for _, host := range hosts {
		totalLoad += loads[host]
	}
	tick := quietTick
	if totalLoad > busyCores {
		tick = busyTick
	}
	// The exporters, the library's goroutines and the relays also need processors.
	maxWorkerCount := max(1, runtime.GOMAXPROCS(0)*3/4)
	options.Tick, options.WorkerCount = cmp.Or(options.Tick, tick), cmp.Or(options.WorkerCount, min(1+int(totalLoad/coresPerWorker), maxWorkerCount))
}

// partitionHosts splits hosts into workerCount groups of similar peak load.
func partitionHosts(w *workload.Workload, hosts []int, workerCount int) [][]int {
	loads := estimateLoads(w)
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
		if w.Hosts[host].Ingest == scenario.IngestPlugin {
			loads[host] *= pluginFactor
		}
	}
	return loads
}

func estimateVisitCost(visit *workload.Visit) (seconds, spanBytes float64) {
	spanBytes = float64(visit.SpanCount) * float64(visit.GetSpanBytes(0))
	return secondsPerVisit + secondsPerSpan*float64(visit.SpanCount) + secondsPerByte*spanBytes, spanBytes
}
