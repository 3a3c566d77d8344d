package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

func TestSlowHostAloneIsListedIfTheOthersHaveVerifiedALateRecord(t *testing.T) {
	for arrivalTime, expected := range map[time.Duration]string{
		33600 * time.Millisecond: "incomplete with 3 spans, d unreachable",
		37 * time.Second:         "incomplete with 3 spans, b still_running, d unreachable",
	} {
		s := newFixedSchedule(t, model.InputStock)
		s.hasClientSpans, s.d.extraDelay = true, 3*time.Second
		s.addCall(simulatedCall{caller: s.root, sentAt: requestStart}, s.b)
		s.scheduleAt(arrivalTime, func() { s.b.addSpan(s.id, requestStart, simulatedSpan{id: 3, parent: 2, kind: otlp.SpanKindServer}) })
		s.triggerAfterRequest()
		var statuses []string
		s.onChange = func(*committedTrace) {
			if s.manifest.Status != model.StatusCollecting {
				statuses = append(statuses, s.String())
			}
		}
		s.runFor(40 * time.Second)
		require.Equal(t, []string{expected}, statuses[:1])
		s.requireTrace(20*time.Second, "complete with 3 spans")
	}
}

// d returns with a pin just before the status is due. The trace is pending until its report is folded.
func TestOverdueTraceNamesAHostWhoseLagHasEnded(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, sentAt: requestStart}, s.b), requestStart, 36*time.Second)
	s.addVisit(s.d, s.addCall(simulatedCall{caller: s.root, isUnrecorded: true}, s.d), 35*time.Second, 35*time.Second+time.Millisecond)
	s.triggerAfterRequest()
	s.runUntil(34 * time.Second)
	s.d.setConnected(false)
	s.runUntil(41 * time.Second)
	s.commitDelay, s.loadDelay = time.Second, 3*time.Second
	s.d.setConnected(true)
	s.requireTrace(2*time.Second, "incomplete with 2 spans, d unreachable")
	s.requireTrace(10*time.Second, "complete with 3 spans")
}

// A message makes each late record wait for the export wait, so the trace is overdue before it settles.
func TestOverdueTraceKeepsTheTimeOfItsFirstStatus(t *testing.T) {
	for _, lastRecordAt := range []time.Duration{41 * time.Second, 60 * time.Second} {
		s := newFixedSchedule(t, model.InputLibrary)
		call := s.callHost(s.b, simulatedCall{isMessage: true})
		for at := lastRecordAt; at > requestEnd; at -= 4 * time.Second {
			s.addVisit(s.c, call, at, at+time.Millisecond)
		}
		s.triggerAfterRequest()
		s.runFor(70 * time.Second)
		require.Equal(t, model.StatusComplete, s.manifest.Status)
		require.InDelta(t, 42.3, float64(s.manifest.FirstFinishedAtUnixMicro)/1e6, 0.3, "last_record_at=%v", lastRecordAt)
	}
}
