package traversal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
)

// The trigger at 35 s follows the period of the first round, which ends at about 37 s.
func TestDeferredTriggerIsVerifiedUpToItsOwnTime(t *testing.T) {
	const lastTriggerTime, exportWait = 35 * time.Second, 6 * time.Second
	s := newFixedSchedule(t, model.InputStock)
	for at := 3 * time.Second; at <= lastTriggerTime; at += 4 * time.Second {
		s.runUntil(at)
		s.trigger("a")
	}
	s.requireTrace(exportWait-time.Second, "complete with 1 spans")
	require.False(t, s.isIdle(), "before the export wait of the last trigger")
	s.requireTrace(1500*time.Millisecond, "complete with 1 spans")
	require.True(t, s.isIdle(), "%q", s.history)
}

// resubmitTrigger commits a trigger on host a whose first attempt was at firstAttemptAt.
func (s *fixedSchedule) resubmitTrigger(firstAttemptAt time.Duration) *committedTrigger {
	trigger := model.Trigger{Name: "slow", Host: "a", AcceptedAtUnixMicro: s.now.Microseconds()}
	s.applyCommand(shard.Command{Submissions: shard.AppendSubmission(nil, shard.Submission{TraceID: s.id, Trigger: trigger}, s.now-firstAttemptAt)})
	committed := &committedTrigger{id: s.id, fedAt: s.tracker.GetNextSectionTime(s.now)}
	s.unanswered = append(s.unanswered, committed)
	s.engine.AddTriggerWithAge(s.now, s.id, s.logIndex, trigger, committed, s.now-firstAttemptAt)
	return committed
}

func TestResubmissionIsVerifiedUpToItsFirstAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		hasEarlierTrigger bool
		firstAttemptAt    time.Duration
		expected          string
	}{
		"recorded attempt":                      {true, 3 * time.Second, "complete with 1 spans"},
		"unrecorded attempt after the failure":  {true, 7 * time.Second, "incomplete with 1 spans, d unreachable"},
		"unrecorded attempt before the failure": {true, 3500 * time.Millisecond, "incomplete with 1 spans, d unreachable"},
		"unrecorded first trigger":              {false, 3 * time.Second, "incomplete with 1 spans, d unreachable"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			if test.hasEarlierTrigger {
				s.triggerAfterRequest()
				s.requireTrace(2*time.Second, "complete with 1 spans")
			}
			s.runUntil(5 * time.Second)
			s.d.stop()
			s.runUntil(9 * time.Second)
			trigger := s.resubmitTrigger(test.firstAttemptAt)
			s.requireTrace(15*time.Second, test.expected)
			require.Equal(t, model.OutcomeAccepted, trigger.outcome)
			require.Zero(t, s.state.CountPending())
		})
	}
}

// An outage counts from an export wait before its start, so it overlaps the period of the trace.
func TestResubmissionIgnoresALossThatWasReportedAfterTheStatus(t *testing.T) {
	for firstAttemptAt, expected := range map[time.Duration]string{
		3100 * time.Millisecond: "complete with 1 spans", 4 * time.Second: "incomplete with 1 spans, d spans_dropped",
	} {
		s := newFixedSchedule(t, model.InputLibrary)
		s.triggerAfterRequest()
		s.requireTrace(2*time.Second, "complete with 1 spans")
		s.engine.HandleAck(s.now, s.tracker.GetHost("d"), &model.FeedAck{
			FeedHeader: model.FeedHeader{Term: s.term, Time: s.now}, Watermark: model.Watermark{WatchAge: model.UnlimitedAge}, HasCoverage: true,
			Coverage: model.Coverage{HistoryAge: model.UnlimitedAge, Losses: []model.LossInterval{{StartAge: 4 * time.Second, Reason: model.ReasonSpansDropped}}},
		})
		s.resubmitTrigger(firstAttemptAt)
		s.requireTrace(5*time.Second, expected)
	}
}
