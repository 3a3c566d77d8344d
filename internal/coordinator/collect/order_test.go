package collect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The requests and the losses depend only on the seed, and end before the triggers. Only the network differs between runs.
func TestOrderOfReportsNeverChangesTheStatus(t *testing.T) {
	const orderCount = 4
	for offset := range *scheduleCount / 10 {
		seed := *firstSeed + offset
		expected, _ := collectInRandomOrder(seed, 0)
		for orderSeed := uint64(1); orderSeed < orderCount; orderSeed++ {
			actual, history := collectInRandomOrder(seed, orderSeed)
			require.Equal(t, expected, actual, "reproduce with -seed %d -schedules 10; order %d has the history %q", seed, orderSeed, history)
		}
	}
}

// collectInRandomOrder returns the status, the span count and the sorted missing hosts of each trace.
func collectInRandomOrder(seed, orderSeed uint64) (statuses, history []string) {
	s := newRandomSchedule(seed, getBusyTick(seed))
	s.budget = max(s.budget, 4<<10)
	s.electLeader()
	s.runFor(5 * time.Second) // The delay of a report moves the start of a period, which must not cross that of the buffers.
	for range 3 {
		s.planRequest()
	}
	s.publishRegistry()
	s.runFor(s.endsAt + 10*time.Second)
	for range s.random.IntN(3) {
		host := s.drawHost()
		[]func(){host.evictSpans, host.evictSummaries, host.evictFingerprints, host.loseBuffer, host.stop}[s.random.IntN(5)]()
	}
	s.runFor(15 * time.Second)

	s.random, s.maxDelay = rand.New(rand.NewPCG(seed, 1+orderSeed)), 40*time.Millisecond
	for _, host := range s.hosts {
		host.extraDelay = s.drawDuration(200 * time.Millisecond)
	}
	for _, r := range s.requests {
		r.trigger(r.visits[len(r.visits)-1].host.Name)
	}
	s.runFor(45 * time.Second)
	for _, r := range s.requests {
		var missing []string
		for _, entry := range r.missing {
			missing = append(missing, fmt.Sprint(entry.Host, " ", entry.Reason, " ", entry.Confirmed))
		}
		slices.Sort(missing)
		statuses = append(statuses, fmt.Sprint(r.manifest.Status, len(r.spanHosts), missing))
	}
	return statuses, s.history
}
