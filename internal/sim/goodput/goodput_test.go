package goodput

import (
	"testing"

	"github.com/dalmora-pay/retrace/internal/sim/report"
)

func TestFindBoundsBracketsTheCapacity(t *testing.T) {
	for _, capacity := range []float64{0, 3, 9000, 58000, 213456} {
		actual, err := Search{FirstRate: 58000, Precision: 0.05, MaxRuns: 30}.FindBounds(func(rate float64) (bool, error) { return rate <= capacity, nil })
		if err != nil || actual.HighestPassing > capacity || actual.LowestFailing <= capacity ||
			actual.LowestFailing > max(1.05*actual.HighestPassing, actual.HighestPassing+1) {
			t.Errorf("expected tight bounds around %v, actual %+v, error %v", capacity, actual, err)
		}
	}
}

func TestCheckReportAppliesTheRatioToEachTriggerName(t *testing.T) {
	built := &report.Report{Valid: true, Triggers: map[string]report.TriggerReport{
		"storm": {Counts: report.Counts{Offered: 1e6, Counted: 1e6}, Verdict: report.VerdictAbsorbed},
		"rare":  {Counts: report.Counts{Offered: 100, Counted: 99}, Verdict: report.VerdictSustained},
	}}
	if CheckReport(built, 0.999, false) == nil || CheckReport(built, 0.99, false) != nil {
		t.Error("expected the run to fail a ratio of 0.999 and to pass 0.99")
	}
	if CheckReport(built, 0.99, true) == nil {
		t.Error("expected an absorbed rate to fail where a sustained one is required")
	}
}
