package generator

import (
	"testing"
	"testing/synctest"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestBarrierWaitsForTheSlowestWorker(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		barrier, commonCounts := newTickBarrier(2, func() {}), make(chan int, 1)
		go func() { commonCounts <- barrier.publishAndWait(0, 12, 2) }()
		barrier.publishAndWait(1, 1, 1)
		if synctest.Wait(); len(commonCounts) != 0 {
			t.Fatal("worker 0 continued before worker 1 had written 2 ticks")
		}
		barrier.publishAndWait(1, 2, 2)
		if actual := <-commonCounts; actual != 2 {
			t.Fatalf("expected 2 common ticks, actual %d", actual)
		}
	})
}
