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

const (
	// usageHalfLife is how quickly a past peak of CPU use stops counting.
	usageHalfLife = 3 * time.Second
	// A sample that is minPauseDuration late follows a pause of the process, in which its input has accumulated. With one
	// processor, the readers of that backlog would delay every other goroutine, so the process gets at least resumeCount.
	minPauseDuration = 500 * time.Millisecond
	resumeCount      = 4
)

// processorScaler holds the state of ScaleProcessors. Usage is in processors.
type processorScaler struct {
	ProcessorScaling
	count            int
	usage, peakUsage float64
}

func (s *processorScaler) addSample(elapsed, cpuTime time.Duration) {
	s.usage = cpuTime.Seconds() / elapsed.Seconds()
	if elapsed >= s.SampleInterval+minPauseDuration {
		s.peakUsage = max(s.usage, s.peakUsage, resumeCount*s.Utilization)
	} else {
		s.peakUsage = max(s.usage, s.peakUsage*math.Exp2(-elapsed.Seconds()/usageHalfLife.Seconds()))
	}
}

// updateCount reports whether it has set count. A change stops the world, so the count falls only when it is well above the need.
func (s *processorScaler) updateCount() bool {
	needed := s.peakUsage / s.Utilization
	isDue := needed > float64(s.count) || needed < 0.75*float64(s.count-1)
	if isDue {
		s.count = min(max(int(math.Ceil(needed)), s.MinCount), s.MaxCount)
	}
	return isDue
}

// ScaleProcessors keeps GOMAXPROCS near what the process uses, unless the variable GOMAXPROCS is set. With an idle
// processor, each goroutine that becomes runnable costs a futex call and a spinning thread.
func ScaleProcessors(scaling ProcessorScaling) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	scaling.MaxCount = min(runtime.GOMAXPROCS(0), scaling.MaxCount)
	scaler := processorScaler{ProcessorScaling: scaling, count: min(scaling.MinCount, scaling.MaxCount)}
	if scaling.StartsBusy {
		scaler.count = scaling.MaxCount
	}
	runtime.GOMAXPROCS(scaler.count)
	go func() {
		lastSample, lastCPU := time.Now(), getCPUTime()
		for ticks := time.Tick(scaling.SampleInterval); ; {
			select {
			case demand := <-scaling.Demand:
				scaler.peakUsage = max(scaler.peakUsage, scaler.usage+float64(demand))
			case <-ticks:
				now, cpu := time.Now(), getCPUTime()
				scaler.addSample(now.Sub(lastSample), cpu-lastCPU)
				lastSample, lastCPU = now, cpu
			}
			if scaler.updateCount() {
				runtime.GOMAXPROCS(scaler.count)
			}
		}
	}()
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
