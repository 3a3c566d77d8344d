package collect_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// newScheduleWithLateSpan returns a complete trace, of which b gets an unreferenced span at lateSpanAt.
func newScheduleWithLateSpan(t *testing.T, lateSpanAt time.Duration) *fixedSchedule {
	s := newFixedSchedule(t, model.InputLibrary)
	s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, isUnrecorded: true}, s.b), lateSpanAt, lateSpanAt)
	s.triggerAfterRequest()
	s.requireTrace(5*time.Second, "complete with 1 spans")
	return s
}

func TestLateSpanIsStoredAfterItsHostHasDiscardedTheKey(t *testing.T) {
	const lateSpanAt = 100 * time.Second
	for name, planFaults := range map[string]func(*fixedSchedule){
		"one discard": func(s *fixedSchedule) { s.scheduleAt(50*time.Second, s.b.endWatches) },
		"two discards": func(s *fixedSchedule) {
			s.scheduleAt(50*time.Second, s.b.endWatches)
			s.scheduleAt(70*time.Second, s.b.endWatches)
		},
		"span precedes the renewal": func(s *fixedSchedule) { s.scheduleAt(lateSpanAt-time.Millisecond, s.b.endWatches) },
		"election": func(s *fixedSchedule) {
			s.scheduleAt(50*time.Second, s.b.endWatches)
			s.scheduleAt(50*time.Second, s.electLeader)
		},
		"host misses the renewal": func(s *fixedSchedule) {
			s.scheduleAt(50*time.Second, s.b.endWatches)
			s.scheduleAt(50*time.Second, func() { s.b.setConnected(false) })
			s.scheduleAt(51*time.Second, s.c.endWatches)
			s.scheduleAt(60*time.Second, func() { s.b.setConnected(true) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScheduleWithLateSpan(t, lateSpanAt)
			planFaults(s)
			s.runUntil(lateSpanAt)
			s.requireTrace(10*time.Second, "complete with 2 spans")
		})
	}
}

func TestLateSpanThatIsOverwrittenBeforeTheRenewalIsListed(t *testing.T) {
	const lateSpanAt = 100 * time.Second
	s := newScheduleWithLateSpan(t, lateSpanAt)
	s.scheduleAt(lateSpanAt-time.Millisecond, s.b.endWatches)
	s.runUntil(lateSpanAt + 50*time.Millisecond)
	s.b.evictSummaries()
	s.requireTrace(10*time.Second, "incomplete with 1 spans, b history_expired")
}

func TestRenewalAddsNoRevision(t *testing.T) {
	s := newScheduleWithLateSpan(t, time.Hour)
	revisionCount := len(s.revisions)
	s.a.endWatches()
	s.requireTrace(time.Minute, "complete with 1 spans")
	require.Len(t, s.revisions, revisionCount)
}

// The late window of the trigger at 3 s ends at 603 s.
func TestLateSpanIsStoredAfterADiscardAtTheEndOfTheWindow(t *testing.T) {
	const lateSpanAt = model.LateWindow + 2990*time.Millisecond
	for _, discardAt := range []time.Duration{lateSpanAt - 5*time.Second, lateSpanAt - time.Millisecond} {
		for _, disconnectionDuration := range []time.Duration{0, 15 * time.Second} {
			s := newScheduleWithLateSpan(t, lateSpanAt)
			s.runUntil(discardAt)
			s.b.endWatches()
			s.b.watchStart = 4 * time.Second // The host keeps all later keys.
			if disconnectionDuration > 0 {
				s.b.setConnected(false)
				s.runFor(disconnectionDuration)
				s.electLeader()
				s.b.setConnected(true)
			}
			s.requireTrace(30*time.Second, "complete with 2 spans")
		}
	}
}

func TestLateSpanThatIsOverwrittenWhileItsHostMissesTheRenewalIsListed(t *testing.T) {
	const lateSpanAt = 100 * time.Second
	for _, hasElection := range []bool{false, true} {
		s := newScheduleWithLateSpan(t, lateSpanAt)
		s.runUntil(lateSpanAt - time.Millisecond)
		s.b.endWatches()
		s.b.setConnected(false)
		s.runFor(time.Second)
		s.b.evictSummaries()
		if s.runFor(40 * time.Second); hasElection {
			s.electLeader()
		}
		s.b.setConnected(true)
		s.requireTrace(10*time.Second, "incomplete with 1 spans, b history_expired")
	}
}

// requireLateSpanAfterKeyExpiry disconnects a host just before its late span, and reconnects it after the key of the trace has
// expired. runOutage advances the schedule by 45 s in between.
func requireLateSpanAfterKeyExpiry(t *testing.T, runOutage func(s *fixedSchedule)) {
	t.Helper()
	const lateSpanAt = model.LateWindow - 5*time.Second
	for seed := range uint64(8) { // The host lists the trace or reports it, at random.
		s := newScheduleWithLateSpan(t, lateSpanAt)
		late := s.simulatedRequest
		s.runUntil(lateSpanAt - time.Second)
		s.b.setConnected(false)
		runOutage(s)
		s.simulatedRequest = s.addRequest()
		s.trigger("a") // The log expires its entries.
		s.runFor(time.Second)
		s.electLeader()
		s.runFor(time.Second)
		s.simulatedRequest, s.random = late, rand.New(rand.NewPCG(seed, 0))
		s.b.traces[s.id[15]].pin = nil // An inexact match has no firm pin, and so sends no reminder.
		s.b.setConnected(true)
		s.requireTrace(10*time.Second, "complete with 2 spans")
	}
}

func TestLateSpanIsStoredIfItsHostReturnsAfterTheKeyHasExpired(t *testing.T) {
	requireLateSpanAfterKeyExpiry(t, func(s *fixedSchedule) { s.runFor(45 * time.Second) })
}

func TestLateSpanIsStoredIfTheLeaderDoesNotKnowTheSilenceOfItsHost(t *testing.T) {
	requireLateSpanAfterKeyExpiry(t, func(s *fixedSchedule) {
		for range 45 { // No term lasts long enough to record the silence.
			s.electLeader()
			s.runFor(time.Second)
		}
	})
}
