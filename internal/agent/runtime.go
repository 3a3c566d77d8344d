package agent

import (
	"os"
	"runtime/debug"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/system/tuning"
)

// TuneRuntime sets the process-wide scheduler and heap limits for an agent, unless the GOMAXPROCS and GOMEMLIMIT
// variables do. Call it once.
func TuneRuntime(config Config) {
	if os.Getenv("GOMEMLIMIT") == "" {
		// The memlimit.Budget lowers the limit by the size of each queue that is created.
		debug.SetMemoryLimit(memlimit.GetRuntimeLimit(config.BufferBytes) + buffer.GetQueueBudget(config.BufferBytes))
	}
	tuning.ScaleProcessors(tuning.ProcessorScaling{
		MinCount: 1, MaxCount: 4, StartsBusy: config.Takeover, Utilization: 0.4, SampleInterval: time.Second,
	})
}
