package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// waitForMinStall returns once the period of a new request with the Go library starts after the call.
func waitForMinStall() { time.Sleep(summary.CatchUpDuration + summary.MinStall) }

// waitForExportWait returns once the period of a new request with a stock SDK starts after the call.
func waitForExportWait() { time.Sleep(summary.CatchUpDuration + settings.DefaultExportWait) }

// waitUntilOnlyOutageIsListed waits for a whole trace whose only entry says that the OTLP ports of host were unavailable.
func (f statusFleet) waitUntilOnlyOutageIsListed(t *testing.T, id client.TraceID, spanCount int, host string) {
	t.Helper()
	f.waitUntilWhole(t, id, spanCount)
	testutil.WaitUntil(t, "the trace lists only spans_dropped on "+host, func() bool {
		return slices.EqualFunc(waitForTrace(t, f.Coordinators[0], id).Missing, []string{host}, func(missing client.Missing, name string) bool {
			return missing.Host == name && missing.Reason == "spans_dropped" && !missing.Confirmed
		})
	})
}
