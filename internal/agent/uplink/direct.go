package uplink

import "time"

// Span data that passes through a gateway costs the coordinators one more transfer. A direct session avoids that, and costs
// a frame in each direction per tick instead. So a host may use direct sessions while it sends many bytes.

// A move repeats the requests in flight, so a host returns to its gateway only after its rate has been below the threshold over
// returnDivisor for returnDelay.
const (
	returnDivisor = 4
	returnDelay   = time.Minute
)

// pathSelector chooses between a gateway and direct sessions. The zero value chooses the gateway.
type pathSelector struct {
	threshold   float64 // Options.DirectBytesPerSecond
	byteCount   int     // Of span data since sampledAt.
	sampledAt   time.Time
	directUntil time.Time
	isDirect    bool
}

// update reports whether isDirect has changed.
func (s *pathSelector) update(now time.Time, coordinatorCount int) bool {
	if s.threshold == 0 {
		return false
	}
	rate := float64(s.byteCount) / now.Sub(s.sampledAt).Seconds() / float64(max(coordinatorCount, 1))
	s.byteCount = 0
	s.sampledAt = now
	if rate >= s.threshold || s.isDirect && rate >= s.threshold/returnDivisor {
		s.directUntil = now.Add(returnDelay)
	}
	wasDirect := s.isDirect
	s.isDirect = now.Before(s.directUntil)
	return s.isDirect != wasDirect
}

func (u *Uplink) usesDirectSessionsLocked() bool { return u.options.DirectSessions || u.path.isDirect }
