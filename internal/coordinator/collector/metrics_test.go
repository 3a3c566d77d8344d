package collector

import (
	"strconv"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestZeroSeriesAreOmittedOnlyForManyTriggerNames(t *testing.T) {
	for nameCount, expectedCount := range map[int]int{10: 50, 10_000: 10_000} {
		metrics, samples := NewMetrics(prometheus.NewRegistry()), make(chan prometheus.Metric, 50_000)
		for index := range nameCount {
			metrics.countTriggers(strconv.Itoa(index), model.OutcomeAccepted, 1)
		}
		metrics.Collect(samples)
		require.Len(t, samples, expectedCount)
	}
}
