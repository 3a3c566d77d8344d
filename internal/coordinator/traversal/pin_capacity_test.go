package traversal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

func TestPinCapacityIsClearedOnlyIfEachEvictedSpanWasDelivered(t *testing.T) {
	const incomplete = "incomplete with 1 spans, a pin_capacity confirmed"
	for evictedCount, expected := range map[int]string{1: "complete with 2 spans", 2: incomplete} {
		for _, isSameRound := range []bool{false, true} {
			t.Run(fmt.Sprintf("evicted_count=%d is_same_round=%v", evictedCount, isSameRound), func(t *testing.T) {
				s := newFixedSchedule(t, model.InputStock)
				s.triggerAfterRequest()
				s.requireTrace(20*time.Second, "complete with 1 spans")
				s.a.isArenaFull = true
				s.a.addSpan(s.id, s.now, simulatedSpan{id: 1 << 40, parent: s.root.spanID, kind: otlp.SpanKindInternal})
				s.trigger("a")
				if s.runFor(time.Second); !isSameRound {
					s.requireTrace(20*time.Second, incomplete)
					s.trigger("a") // A second revision has the flag.
					s.requireTrace(20*time.Second, incomplete)
					s.electLeader()
				}
				s.a.isArenaFull, s.a.traces[s.id[15]].summary.evictedCount = false, evictedCount
				s.trigger("a")
				s.requireTrace(20*time.Second, expected)
			})
		}
	}
}
