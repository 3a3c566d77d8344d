package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestSlowAnswersAndUnverifiedTracesDegradeHealth(t *testing.T) {
	for outcomes, expected := range map[model.OutcomeCounts]string{
		{SlowAnswers: 10, Complete: 50, Unverified: 50}: "",
		{Unverified: 0.2}:              "",
		{SlowAnswers: 30}:              "Triggers whose answer took 1.5s or more in the last 10 s: 30%.",
		{Complete: 20, Unverified: 80}: "Traces with no gap that ended unverified in the last 10 s: 80%.",
	} {
		status := model.ClusterStatus{ClusterID: "test", OutcomesPerSecond: outcomes, Triggers: []model.TriggerCounts{{AcceptedPerSecond: 100}}}
		if assessHealth(&status); expected == "" {
			require.Equal(t, model.HealthOK, status.Health, outcomes)
			continue
		}
		require.Equal(t, model.HealthDegraded, status.Health)
		require.Equal(t, expected, status.Problems[0].Cause)
	}
}
