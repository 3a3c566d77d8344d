package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestOnlyASingleResubmissionHasAnAge(t *testing.T) {
	var command Command
	ages := [][]time.Duration{{time.Second}, {0}, {0, time.Second}, {time.Second, 0}, {time.Second, time.Minute}, {time.Minute}}
	for trace, attemptAges := range ages {
		for _, age := range attemptAges {
			command.Submissions = AppendSubmission(command.Submissions, newSubmission(byte(trace), "slow", "a"), age)
		}
	}
	require.Equal(t, 9, command.CountTriggers())
	state := NewState(&logCatalog{})
	applyEncoded(t, state, 1, command)
	applyEncoded(t, state, 2, Command{Submissions: []Submission{newSubmission(5, "", "")}})
	actual := make([]time.Duration, len(ages))
	for _, trace := range state.ListPending() {
		actual[trace.TraceID[0]] = trace.Age
		require.Equal(t, newSubmission(0, "slow", "a").Trigger, trace.Triggers[0])
	}
	require.Equal(t, []time.Duration{time.Second, 0, 0, 0, 0, 0}, actual)

	applyEncoded(t, state, 3, Command{Completions: []Completion{{model.TraceID{0}, 1}}})
	require.Empty(t, state.pending.ages)
}

// An earlier release applies an age marker as a submission.
func TestAgeMarkerMergesWithItsTrigger(t *testing.T) {
	submissions := AppendSubmission(nil, newSubmission(1, "slow", "a"), time.Second)
	expected := []model.Trigger{submissions[0].Trigger}
	require.Equal(t, expected, model.MergeTrigger(expected, submissions[1].Trigger))
}
