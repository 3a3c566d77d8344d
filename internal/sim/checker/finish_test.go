package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

func TestLateFinishIsAViolation(t *testing.T) {
	for _, test := range []struct {
		name          string
		finishDelayS  float64
		faults        []report.Fault
		expectedCount int64
	}{
		{"40 s", 40, nil, 0},
		{"41 s", 41, nil, 1},
		{"paused agent", 41, []report.Fault{{Action: scenario.ActionPause, Agent: true, Nodes: []string{"absent"}, StartS: 5, EndS: 35}}, 1},
		{"within a coordinator's pause and the election", 55, []report.Fault{{Action: scenario.ActionPause, StartS: 5, EndS: 10}}, 0},
		{"beyond them", 56, []report.Fault{{Action: scenario.ActionPause, StartS: 5, EndS: 10}}, 1},
		{"killed coordinator", 51, []report.Fault{{Action: scenario.ActionKill, StartS: 5, EndS: 60}}, 1},
		{"coordinator fault after the finish", 41, []report.Fault{{Action: scenario.ActionPause, StartS: 45, EndS: 50}}, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			store := newFakeStore(t, "drain_s=60")
			trace := store.traces[0]
			trace.FirstFinishedAt = trace.Triggers[0].AcceptedAt.Add(scenario.ToDuration(test.finishDelayS))
			trace.FinishedAt, store.faults = trace.FirstFinishedAt, test.faults
			require.Equal(t, test.expectedCount, store.checkRequests(t, 1).Violations[violationLateFinish].Count)
		})
	}
}
