package agent

import (
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/dalmora-pay/retrace/internal/bytesize"
	"github.com/dalmora-pay/retrace/internal/sysmon"
)

const (
	maxThreadCount    = 4
	cpuSampleInterval = time.Second
	// The thresholds are in cores. The gap between them prevents oscillation.
	scaleUpUsage   = 0.8
	scaleDownUsage = 0.6
)

// TuneRuntime sets the process-wide scheduler and heap limits for an agent, unless the GOMAXPROCS and GOMEMLIMIT
// variables do. Call it once. It starts a goroutine that runs until the process exits.
func TuneRuntime(config Config) {
	_ = sysmon.ReduceWakeups() // Best effort. It covers the system calls that do not use package rawsocket.
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(config.BufferBytes/10 + 24*bytesize.MB)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		go scaleThreads(min(runtime.GOMAXPROCS(1), maxThreadCount))
	}
}

// scaleThreads keeps Go code on one thread until that thread is nearly saturated. With one thread, passing work to
// another goroutine needs no futex call and no spinning (journal/agent-uplink.md).
func scaleThreads(busyThreadCount int) {
	threadCount, lastSample, lastCPU := 1, time.Now(), getCPUTime()
	for range time.Tick(cpuSampleInterval) {
		now, cpu := time.Now(), getCPUTime()
		if usage := float64(cpu-lastCPU) / float64(now.Sub(lastSample)); usage > scaleUpUsage {
			threadCount = busyThreadCount
		} else if usage < scaleDownUsage {
			threadCount = 1
		}
		runtime.GOMAXPROCS(threadCount)
		lastSample, lastCPU = now, cpu
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
