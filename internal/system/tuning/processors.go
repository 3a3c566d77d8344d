// Package tuning adapts the Go runtime to a process that handles many short bursts of work. Its functions affect the
// whole process until it exits, so only commands call them. See journal/runtime-tuning.md.
package tuning

import (
	"math"
	"os"
	"runtime"
	"syscall"
	"time"
)

// ProcessorScaling describes how GOMAXPROCS follows the CPU use of the process.
type ProcessorScaling struct {
	MinCount, MaxCount int
	// StartsBusy selects MaxCount instead of MinCount until the first sample.
	StartsBusy bool
	// Utilization is the highest share of the processors that should be busy.
	Utilization    float64
	SampleInterval time.Duration
	// Demand announces a count of processors that are about to be busy, without the delay of a sample. It may be nil.
	Demand <-chan int
}

// usageHalfLife is how quickly a past peak of CPU use stops counting.
const usageHalfLife = 3 * time.Second

// ScaleProcessors keeps GOMAXPROCS near what the process uses, unless the variable GOMAXPROCS is set. With an idle
// processor, each goroutine that becomes runnable costs a futex call and a spinning thread.
func ScaleProcessors(scaling ProcessorScaling) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	maxCount := min(runtime.GOMAXPROCS(0), scaling.MaxCount)
	count := min(scaling.MinCount, maxCount)
	if scaling.StartsBusy {
		count = maxCount
	}
	runtime.GOMAXPROCS(count)
	go func() {
		lastSample, lastCPU, peakUsage := time.Now(), getCPUTime(), 0.0
		for ticks, usage := time.Tick(scaling.SampleInterval), 0.0; ; {
			select {
			case demand := <-scaling.Demand:
				peakUsage = max(peakUsage, usage+float64(demand))
			case <-ticks:
				now, cpu := time.Now(), getCPUTime()
				elapsed := now.Sub(lastSample).Seconds()
				usage, lastSample, lastCPU = (cpu-lastCPU).Seconds()/elapsed, now, cpu
				peakUsage = max(usage, peakUsage*math.Exp2(-elapsed/usageHalfLife.Seconds()))
			}
			// A change stops the world, so the count falls only when it is well above the need.
			if needed := peakUsage / scaling.Utilization; needed > float64(count) || needed < 0.75*float64(count-1) {
				count = min(max(int(math.Ceil(needed)), scaling.MinCount), maxCount)
				runtime.GOMAXPROCS(count)
			}
		}
	}()
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
