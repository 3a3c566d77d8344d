package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

func TestClockJumpMovesTheEndOfAPeriodAcrossElections(t *testing.T) {
	for name, test := range map[string]struct {
		termDuration       time.Duration
		isElectedAfterJump bool
	}{
		"pending, election before a tick":    {10 * time.Millisecond, false},
		"pending, election before the jump":  {300 * time.Millisecond, false},
		"pending, election after the jump":   {300 * time.Millisecond, true},
		"finished, election before the jump": {15 * time.Second, false},
		"finished, election after the jump":  {15 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := triggerBeforeClockJump(t, test.termDuration, test.isElectedAfterJump)
			s.requireListed("b", model.ReasonSpansDropped)
		})
	}
}

func TestRestoredTraceKeepsItsHostAtTheStartOfATerm(t *testing.T) {
	s := restoreTraceWithUnreachableHost(t, time.Minute)
	s.electLeader()
	s.trigger("a")
	s.runFor(15 * time.Second)
	require.Contains(t, s.String(), "incomplete with 1 spans, b ")
}

// No host answers the leader that accepts the trigger. On the corrected clock, b drops input shortly before that trigger.
func triggerBeforeClockJump(t *testing.T, termDuration time.Duration, isElectedAfterJump bool) *fixedSchedule {
	const missed = 20 * time.Second
	s := newFixedSchedule(t, model.InputLibrary)
	s.triggerAfterRequest()
	s.requireTrace(2*time.Second, "complete with 1 spans")
	for _, host := range s.hosts {
		host.setConnected(false)
	}
	s.electLeader()
	s.trigger("a")
	if s.runFor(termDuration); !isElectedAfterJump {
		s.electLeader()
	}
	s.b.losses = append(s.b.losses, simulatedLoss{from: requestStart + missed, to: requestEnd + missed, reason: model.ReasonSpansDropped})
	s.now += missed
	s.engine.HandlePause(missed)
	s.engine.HandleClockJump(s.now, missed)
	if s.runFor(300 * time.Millisecond); isElectedAfterJump {
		s.electLeader()
	}
	for _, host := range s.hosts {
		host.setConnected(true)
	}
	s.runFor(15 * time.Second)
	return s
}

func TestRestoredUnfinishedTraceKeepsItsHostAtTheStartOfATerm(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		s := restoreTraceWithUnreachableHost(t, time.Minute)
		s.replaceLastRevision(func(restored *manifest.Manifest) { restored.Status = model.StatusCollecting })
		s.electLeader()
		if s.submitTrigger(resubmittedID + 1); isResumed {
			s.electLeader()
		}
		s.runFor(15 * time.Second)
		require.Contains(t, s.String(), "incomplete with 1 spans, b ")
	}
}

// The wall clock has advanced by an outage that the shard time lacks, so the pending trace's revision looks restored.
func TestOutageDoesNotWidenThePeriodOfAPendingTrace(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.runUntil(8 * time.Second)
	s.trigger("a")
	s.requireTrace(2*time.Second, "collecting with 1 spans")
	expectedStart := s.manifest.Facts.Start
	s.wallClockOffset = time.Minute
	s.electLeader()
	s.requireTrace(15*time.Second, "complete with 1 spans")
	require.Equal(t, expectedStart, s.manifest.Facts.Start)
}
