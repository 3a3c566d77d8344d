package e2e

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// waitForMinStall returns once the period of a new request with the Go library starts after the call.
func waitForMinStall() { time.Sleep(summary.CatchUpDuration + summary.MinStall) }

// waitForExportWait returns once the period of a new request with a stock SDK starts after the call.
func waitForExportWait() { time.Sleep(summary.CatchUpDuration + settings.DefaultExportWait) }
