package health

import (
	"slices"
	"time"
)

// The timeouts of connections and elections assume a round trip of milliseconds. On a congested network they would expire on
// healthy peers, and the handshakes, elections and replays that follow would keep it congested (journal/congestion-collapse.md).
const (
	// scaledRoundTrip is the least round trip that doubles the timeouts. One retransmission then takes about as long as the shortest of them.
	scaledRoundTrip = 125 * time.Millisecond
	// maxTimeoutScale keeps an election within an agent's timeout for a trigger.
	maxTimeoutScale = 8
	// scaleHoldTime is the time after which an unneeded scale halves. It outlasts the pauses of a congestion that comes in waves.
	scaleHoldTime = 10 * time.Second
)

// TimeoutScale is the factor by which a node lengthens its timeouts. The zero value is 1.
type TimeoutScale struct {
	doublingCount int
	unneededTime  time.Duration
}

// Update ends an Interval, and reports whether the factor has changed. roundTrips has one for each link, measured while it carried input:
// a failed peer or a partition must not delay its own detection. The lower median counts, so neither does one slow peer.
func (s *TimeoutScale) Update(roundTrips []time.Duration) (hasChanged bool) {
	neededCount := 0
	if len(roundTrips) > 0 {
		slices.Sort(roundTrips)
		for roundTrips[(len(roundTrips)-1)/2] >= scaledRoundTrip<<neededCount && 1<<neededCount < maxTimeoutScale {
			neededCount++
		}
	}
	previousCount := s.doublingCount
	s.unneededTime += Interval
	if neededCount >= s.doublingCount {
		*s = TimeoutScale{doublingCount: neededCount}
	} else if s.unneededTime >= scaleHoldTime {
		*s = TimeoutScale{doublingCount: s.doublingCount - 1}
	}
	return s.doublingCount != previousCount
}

// GetFactor returns a power of two from 1 to maxTimeoutScale.
func (s *TimeoutScale) GetFactor() int { return 1 << s.doublingCount }
