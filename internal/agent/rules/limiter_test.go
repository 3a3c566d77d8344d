package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sumPending returns the number and the weight of the queued triggers, by service.
func (f *fixture) sumPending() (counts, weights map[string]int) {
	counts, weights = map[string]int{}, map[string]int{}
	for _, trigger := range f.dispatcher.pending {
		counts[trigger.request.Service]++
		weights[trigger.request.Service] += int(trigger.request.Weight)
	}
	return counts, weights
}

func TestServicesShareTheLimitOfARule(t *testing.T) {
	const seconds, maxPerSecond = 60, 12
	f, traceNumber := newFixture(t, "{name: r, error: true, max_per_second: 12}"), 0
	matchesPerSecond := map[string]int{"importer": 500, "search": 50, "refunds": 2}
	for step := range seconds * 1000 {
		f.now = f.now.Add(time.Millisecond)
		for _, service := range []string{"importer", "search", "refunds"} {
			if step%(1000/matchesPerSecond[service]) == 0 {
				traceNumber++
				f.addServiceSpans(service, newFailedSpan(traceNumber, "request"))
			}
		}
	}
	counts, weights := f.sumPending()
	require.Equal(t, 2*seconds, counts["refunds"])
	require.GreaterOrEqual(t, counts["search"], seconds*maxPerSecond/3)
	require.GreaterOrEqual(t, counts["importer"], seconds*maxPerSecond/3)
	require.InDelta(t, (seconds+5)*maxPerSecond, len(f.dispatcher.pending), 5*maxPerSecond)
	for service, rate := range matchesPerSecond {
		require.Equal(t, rate*seconds, weights[service], service)
	}
}

func TestServiceThatFillsTheQueueOfANameLeavesSpaceForOthers(t *testing.T) {
	f := newFixture(t, "{name: r, error: true, max_per_second: 10000}")
	for number := range 2 * maxPendingPerName {
		f.addServiceSpans("importer", newFailedSpan(1+number, "request"))
	}
	f.addServiceSpans("refunds", newFailedSpan(1_000_000, "request"))
	counts, _ := f.sumPending()
	require.Equal(t, map[string]int{"importer": maxPendingPerName, "refunds": 1}, counts)
}
