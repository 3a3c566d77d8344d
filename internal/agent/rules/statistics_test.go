package rules

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentileIsAccurateDespiteOutliers(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		percentile, scale := []float64{50, 90, 99}[seed%3], math.Pow(10, 3+9*random.Float64())
		tracker, samples := newLatencyTracker(percentile, func() bool { return true }), make([]float64, 30_000)
		for index := range samples {
			samples[index] = scale * (1 + random.Float64())
		}
		samples[random.IntN(50)], samples[random.IntN(5000)], samples[random.IntN(5000)] = 30_000*scale, math.MaxUint64, 0
		for _, sample := range samples {
			tracker.addSample(1, sample)
		}
		slices.Sort(samples)
		expected := samples[len(samples)*int(percentile)/100]
		require.True(t, tracker.addSample(1, 1.06*expected), "seed=%d", seed)
		require.False(t, tracker.addSample(1, 0.98*expected), "seed=%d", seed)
	}
}

func TestRepeatedCallsOfARuleDoNotDependOnOtherRules(t *testing.T) {
	const rule, dryRun = "{name: r, error: true, repeated_calls: 3}", "{name: trial, repeated_calls: 50, dry_run: true}"
	for _, rules := range []string{rule, rule + "," + dryRun, dryRun + "," + rule} {
		f := newFixture(t, rules)
		f.addSpans(newCall(1, "a"), newCall(1, "a"))
		for range 3 {
			f.checkTriggers()
			failed := newCall(1, "a")
			failed.Status = newFailedSpan(1, "").Status
			f.addSpans(failed)
		}
		f.checkTriggers("r:1")
	}
}

func TestResentSpanIsNoRepeatedCall(t *testing.T) {
	f, call := newFixture(t, "{name: r, repeated_calls: 2}, {name: s, repeated_calls: 2}"), newCall(1, "a")
	f.addSpans(call, call, call)
	f.checkTriggers()
	f.addSpans(newCall(1, "a"))
	f.checkTriggers("r:1", "s:1")
}

func TestTraceMatchesAgainWithinTheShortestLateWindow(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 110 * time.Second} {
		t.Run(fmt.Sprint(interval), func(t *testing.T) {
			f := newFixture(t, "{name: r, error: true}")
			for end := f.now.Add(110 * time.Second); !f.now.After(end); f.now = f.now.Add(interval) {
				f.addSpans(newFailedSpan(1, "a"))
			}
			f.checkTriggers("r:1", "r:1")
		})
	}
}
