package traversal

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
)

func TestOverdueStatusesAreSpreadOnlyInAStorm(t *testing.T) {
	const traceCount, acceptedAt, stormTick = 20_000, time.Hour, 80 * time.Millisecond
	for name, test := range map[string]struct {
		tick, age      time.Duration
		expectedCounts []int // Of finished traces, after each 250 ms.
	}{
		"overdue in a storm": {stormTick, 20 * time.Second, []int{maxShrinkBurst, maxShrinkBurst + maxShrinkPerSecond/4}},
		"near the deadline":  {stormTick, 34_800 * time.Millisecond, []int{maxShrinkBurst, traceCount}},
		"on time":            {stormTick, time.Second, []int{traceCount}},
		"no storm":           {minBusyTick, 20 * time.Second, []int{traceCount}},
	} {
		t.Run(name, func(t *testing.T) {
			e := NewEngine(acceptedAt, Options{}, feed.NewTracker(acceptedAt, feed.Options{Log: new(feed.Log)}, nil, nil), nil)
			e.tracker.Tick, e.now = test.tick, acceptedAt+test.age
			for number := range uint32(traceCount) {
				parked := new(trace)
				binary.BigEndian.PutUint32(parked.id[:], number)
				parked.acceptedAt, parked.fedAt, parked.facts.End, e.traces[parked.id] = acceptedAt, acceptedAt, acceptedAt, parked
			}
			for _, expectedCount := range test.expectedCounts {
				e.statusPacer.updateLimit(e.now, len(e.traces))
				for id, parked := range e.traces {
					if !e.shouldPostponeStatus(parked) {
						delete(e.traces, id)
					}
				}
				require.Equal(t, expectedCount, traceCount-len(e.traces))
				e.now += 250 * time.Millisecond
			}
		})
	}
}
