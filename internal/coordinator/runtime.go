package coordinator

import (
	"math"
	"os"
	"runtime/debug"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/tuning"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

// TuneRuntime sets the process-wide scheduler and heap parameters for a coordinator, unless the GOMAXPROCS and GOGC
// variables do. Call it once.
func TuneRuntime() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
	tuning.ScaleProcessors(tuning.ProcessorScaling{
		MinCount: 2, MaxCount: math.MaxInt, Utilization: 0.6, SampleInterval: 100 * time.Millisecond, Demand: budget.GetProcessorDemand(),
	})
}
