package collect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// The leader learns of the pin from its reminder, either for a trace that is not in memory or for one that it has resumed after an election.
func TestReminderDoesNotReleaseASpanThatAnEarlierPinOmitted(t *testing.T) {
	for _, isLateSpan := range []bool{false, true} {
		for _, isResumed := range []bool{false, true} {
			t.Run(fmt.Sprintf("is_late_span=%v is_resumed=%v", isLateSpan, isResumed), func(t *testing.T) {
				s := newFixedSchedule(t, model.InputStock)
				storedCount := 0
				if isLateSpan {
					s.triggerAfterRequest()
					s.requireTrace(20*time.Second, "complete with 1 spans")
					storedCount = 1
				}
				s.callHost(s.b, simulatedCall{isUnrecorded: true})
				s.runFor(3 * time.Second)
				s.a.isArenaFull = true
				s.a.addSpan(s.id, s.now, simulatedSpan{id: 1 << 40, parent: s.root.spanID, kind: otlp.SpanKindInternal})
				s.trigger("b")
				s.runFor(20 * time.Second)
				require.Contains(t, s.String(), "a pin_capacity confirmed")
				s.a.isArenaFull, s.a.traces[s.id[15]].summary.evictedCount = false, storedCount
				if isResumed {
					s.a.extraDelay = time.Second
					s.trigger("b")
					s.runFor(200 * time.Millisecond)
					s.a.extraDelay = 0
				}
				s.a.createPin(s.id)
				if isResumed {
					s.electLeader()
					s.runFor(100 * time.Millisecond)
					s.a.sendReport(s.id, s.term, model.ReportReminder, false)
				}
				s.requireTrace(30*time.Second, "complete with 3 spans")
				require.False(t, s.a.hasPins())
				require.True(t, s.isIdle())
			})
		}
	}
}

// The host omits two spans, and overwrites the first before a later pin. An earlier pin with no space for the second may have delivered it.
func TestPinCapacityIsNotConfirmedAfterALaterPinHeldAnOmittedSpan(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.runFor(8 * time.Second)
	s.a.isArenaFull = true
	s.a.addSpan(s.id, s.now, simulatedSpan{id: 1 << 40, parent: s.root.spanID, kind: otlp.SpanKindInternal})
	s.trigger("a")
	s.runFor(20 * time.Second)
	require.True(t, s.manifest.HasConfirmedLoss())
	s.a.isArenaFull, s.a.traces[s.id[15]].summary.evictedCount = false, 1
	s.trigger("a")
	s.runFor(20 * time.Second)
	s.requireListed("a", model.ReasonPinCapacity)
	require.Equal(t, model.GapSuspected, s.gap)
}
