package budget

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// MinLimitBytes is the smallest valid --memory-limit.
	MinLimitBytes = 128 * humanize.MByte
	// largeGCPercent is the garbage that may accumulate for each 100 bytes of large reservations.
	largeGCPercent = 20
	// The garbage of collection is limited to maxGarbageBytes, or to minGCPercent of its live heap if that is more.
	maxGarbageBytes = 800 * humanize.MByte
	minGCPercent    = 60
)

// processorCount is read before tuning.ScaleProcessors lowers GOMAXPROCS. It follows a container's CPU limit.
var processorCount = runtime.GOMAXPROCS(0)

// GetProcessorCount returns the processors that the process may use.
func GetProcessorCount() int { return processorCount }

// processorDemand is process-wide, like GOMAXPROCS.
var processorDemand = make(chan int, 1)

// GetProcessorDemand returns the value for tuning.ProcessorScaling.Demand.
func GetProcessorDemand() <-chan int { return processorDemand }

// announceTasks raises GOMAXPROCS at once when tasks take over half of it. Collection would otherwise queue behind them
// until the scaling has measured their CPU use.
func announceTasks(runningCount int) {
	if runningCount > 1 && 2*runningCount > runtime.GOMAXPROCS(0) {
		select {
		case processorDemand <- 2 * runningCount:
			runtime.Gosched()
		default:
		}
	}
}

// NewForProcess returns the budget for a value of --memory-limit, and lets it control the garbage collector. Zero selects
// 80% of the container's or the machine's memory. Call it once, after any other change of the GC percentage.
func NewForProcess(limitBytes int64, registry prometheus.Registerer) (*Budget, error) {
	if limitBytes == 0 {
		available, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
		if err != nil {
			return nil, fmt.Errorf("find the default of --memory-limit: %w", err)
		}
		limitBytes = int64(available/humanize.MByte) * 8 / 10 * humanize.MByte
	}
	if limitBytes < MinLimitBytes {
		return nil, fmt.Errorf("--memory-limit is %s, expected at least %s", formatBytes(limitBytes), formatBytes(MinLimitBytes))
	}
	// The runtime's limit does not count the executable or mapped files. A lower GOMEMLIMIT stays in force.
	debug.SetMemoryLimit(min(limitBytes/10*9-32*humanize.MByte, debug.SetMemoryLimit(-1)))
	b := New(limitBytes)
	b.pacer.basePercent = debug.SetGCPercent(100)
	debug.SetGCPercent(b.pacer.basePercent)
	if b.pacer.basePercent > 0 {
		go b.refreshLiveHeap(context.Background())
	}
	addGauge := func(name, help string, getBytes func() int64) {
		options := prometheus.GaugeOpts{Name: "retrace_coordinator_memory_" + name, Help: help}
		promauto.With(registry).NewGaugeFunc(options, func() float64 { return float64(getBytes()) })
	}
	addGauge("limit_bytes", "The value of --memory-limit.", func() int64 { return limitBytes })
	addGauge("collection_bytes", "Live heap that is not reserved by reads or export.", func() int64 { return b.GetUsage().CollectionBytes })
	addGauge("reserved_bytes", "Memory reserved by reads and export.", func() int64 { return b.GetUsage().ReservedBytes })
	return b, nil
}

func formatBytes(byteCount int64) string { return humanize.Bytes(uint64(byteCount)) }

// pacer keeps large reservations from multiplying: with GOGC=200, a trace of 240 MB would allow 480 MB of garbage.
type pacer struct {
	basePercent int // The GC percentage with no large reservation. Unless it is positive, the pacer changes nothing.
	percent     int
	largeBytes  int64
}

func (p *pacer) addLargeBytes(byteCount, collectionBytes int64) {
	if p.largeBytes += byteCount; p.basePercent <= 0 {
		return
	}
	otherBytes := max(collectionBytes, 1)
	otherPercent := min(int64(p.basePercent), max(100*maxGarbageBytes/otherBytes, minGCPercent))
	if percent := int((otherPercent*otherBytes + largeGCPercent*p.largeBytes) / (otherBytes + p.largeBytes)); percent != p.percent {
		p.percent = percent
		debug.SetGCPercent(percent)
	}
}
