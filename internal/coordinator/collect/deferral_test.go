package collect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/model"
)

const grantsStartAt = 5 * time.Minute

// newDeferredSchedule returns a request on a and b whose trigger is deferred and answered. No record refers to the visit on b.
func newDeferredSchedule(t *testing.T, prepare ...func(*fixedSchedule)) *fixedSchedule {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{isUnrecorded: true})
	s.isDeferred, s.grantsStartAt = func() bool { return true }, grantsStartAt
	s.runUntil(3 * time.Second)
	for _, step := range prepare {
		step(s)
	}
	require.Less(t, s.triggerUntilAnswered(model.OutcomeAcceptedUnstored), 100*time.Millisecond)
	s.runFor(10 * time.Second)
	require.Empty(t, s.revisions)
	require.Equal(t, collect.Stats{}, s.engine.GetStats())
	return s
}

func TestDeferredTraceIsJudgedByItsHostsFromThePinToTheGrant(t *testing.T) {
	const whole = "complete with 2 spans"
	for name, test := range map[string]struct {
		disrupt  func(*fixedSchedule)
		expected string
	}{
		"no fault": {func(*fixedSchedule) {}, whole},
		"election": {func(s *fixedSchedule) { s.electLeader() }, whole},
		"all buffers forget the period": {func(s *fixedSchedule) {
			for _, host := range s.hosts {
				host.evictFingerprints()
			}
		}, whole},
		"another host drains": {func(s *fixedSchedule) { s.d.leaveFleet(requestEnd) }, whole},
		"host is cut off across the grant": {func(s *fixedSchedule) {
			s.scheduleAt(grantsStartAt-time.Second, func() { s.b.setConnected(false) })
			s.scheduleAt(grantsStartAt+20*time.Second, func() { s.b.setConnected(true) })
		}, whole},
		"host crashes and expires": {func(s *fixedSchedule) { s.b.stop() }, "incomplete with 1 spans, b unreachable"},
		"host crashes, and an election follows": {func(s *fixedSchedule) {
			s.b.stop()
			s.scheduleAt(2*time.Minute, s.electLeader)
		}, "incomplete with 1 spans, b unreachable"},
		"host loses its buffer": {func(s *fixedSchedule) { s.b.loseBuffer() }, "incomplete with 1 spans, b buffer_lost"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDeferredSchedule(t)
			test.disrupt(s)
			s.runUntil(grantsStartAt - time.Millisecond)
			require.Empty(t, s.revisions)
			s.requireTrace(40*time.Second, test.expected)
			require.InDelta(t, grantsStartAt.Microseconds(), s.manifest.GrantedAtUnixMicro, 1e6)
			require.Less(t, s.manifest.WatchedUntilUnixMicro, time.Minute.Microseconds())
		})
	}
}

func TestLossBeforeThePinIsListedAfterItsHostHasForgottenIt(t *testing.T) {
	for name, loseSpan := range map[string]func(*fixedSchedule){
		"overwritten trace":    func(s *fixedSchedule) { s.b.evictSummaries() },
		"expired fingerprints": func(s *fixedSchedule) { s.b.evictFingerprints() },
	} {
		for _, hasElection := range []bool{false, true} {
			t.Run(fmt.Sprint(name, hasElection), func(t *testing.T) {
				s := newDeferredSchedule(t, loseSpan)
				if s.b.evictFingerprints(); hasElection {
					s.electLeader()
				}
				s.requireTrace(grantsStartAt, "incomplete with 1 spans, b history_expired")
			})
		}
	}
}

func TestDeferredTraceIsGrantedAtOnceOnRequest(t *testing.T) {
	for name, request := range map[string]func(*fixedSchedule){
		"read":          func(s *fixedSchedule) { s.engine.PromoteTrace(s.id) },
		"draining host": func(s *fixedSchedule) { s.b.wakePins() },
		"trigger with credit": func(s *fixedSchedule) {
			s.isDeferred = func() bool { return false }
			s.commitTrigger(s.id, model.Trigger{ID: 2, Name: "rare", Host: "a"})
		},
		"match beyond the exact keys": func(s *fixedSchedule) {
			s.engine.HandleAck(s.now, s.tracker.GetHost("b"), &model.FeedAck{Matches: []model.TraceID{s.id}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDeferredSchedule(t)
			request(s)
			s.requireTrace(2*time.Second, "complete with 2 spans")
			require.True(t, slices.ContainsFunc(s.manifest.Triggers, func(trigger model.Trigger) bool { return trigger.Name == "slow" }))
			s.runFor(5 * time.Second)
			require.True(t, s.isIdle())
			for _, revision := range s.revisions {
				require.Less(t, revision.Header.AcceptedAtUnixMicro, (4 * time.Second).Microseconds(), "the header has the first trigger's time")
			}
		})
	}
}

func TestRarestNameIsGrantedFirst(t *testing.T) {
	s := newDeferredSchedule(t)
	second, rare := s.addTrace(), s.addTrace()
	s.commitTrigger(second.id, model.Trigger{Name: "slow", Host: "a"})
	s.commitTrigger(rare.id, model.Trigger{Name: "rare", Host: "a"})
	s.runUntil(grantsStartAt + time.Second)
	require.Less(t, rare.grantedAt, s.grantedAt)
	require.Less(t, s.grantedAt, second.grantedAt)
}
