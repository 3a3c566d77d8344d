package erasure

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countSlowWrites simulates a minute of writes with exponentially distributed latencies.
func countSlowWrites(meanLatencies ...time.Duration) (counts [3]int) {
	var tracker latencyTracker
	random, now := rand.New(rand.NewPCG(1, 1)), time.Now()
	for step := range 3000 {
		now = now.Add(20 * time.Millisecond)
		for index, mean := range meanLatencies {
			name, latency := string(rune('a'+index)), time.Duration(random.ExpFloat64()*float64(mean)*min(1, float64(step)/100))
			if delay, isKnown := tracker.getSlowDelay(now, name); isKnown && latency >= max(delay, 250*time.Millisecond) {
				counts[index]++
			}
			tracker.recordLatency(now, name, latency)
		}
	}
	return counts
}

func TestOnlyANodeThatIsSlowerThanTheOthersIsSlow(t *testing.T) {
	const fast, overloaded = 10 * time.Millisecond, 300 * time.Millisecond
	require.Zero(t, countSlowWrites(overloaded, overloaded))
	require.Zero(t, countSlowWrites(overloaded, overloaded, overloaded))
	counts := countSlowWrites(fast, overloaded, overloaded)
	require.Zero(t, counts[0])
	require.Greater(t, min(counts[1], counts[2]), 1000)
}
