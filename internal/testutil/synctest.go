package testutil

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunWithFakeClock is synctest.Test with GOMAXPROCS=1. Neither t nor its ancestors may be parallel.
//
// In Go 1.26 all timers of a bubble share one race detector context, and a goroutine runs an expired timer itself. Two
// that do so in parallel corrupt the context, which crashes the process (https://go.dev/issue/78156).
func RunWithFakeClock(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Setenv("GOMAXPROCS", "1") // It panics in a parallel test, and disables tuning.ScaleProcessors.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test) //nolint:forbidigo // This is the replacement.
}
