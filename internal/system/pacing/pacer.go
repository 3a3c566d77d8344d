// Package pacing decides when a sender flushes its batch. A write and the wake-up of its receiver cost as much as the
// work on tens of items, so a busy sender flushes once per Period, and a quiet one does not wait.
//
// Busy senders flush at phases of the wall clock, in the order of a trigger's path, so that it waits only for the first of them.
// Clock error costs only that saving. See journal/batching.md and journal/feed-at-full-size.md.
package pacing

import "time"

const (
	// Period is the time between the flushes of a busy sender.
	Period = 20 * time.Millisecond
	// AgentPhase is when a busy agent writes to its gateway, one hop before PhaseToLeaders.
	AgentPhase = Period - hopTime
	// ServicePhase is when a busy service writes to its agent, one hop before AgentPhase.
	ServicePhase = AgentPhase - hopTime
	hopTime      = 2 * time.Millisecond
)

// rateWindow is the shortest time over which a rate is measured.
const rateWindow = 250 * time.Millisecond

// GetTimeToPhase returns the time from now until the wall clock is at phase within Period. It is at most Period.
func GetTimeToPhase(now time.Time, phase time.Duration) time.Duration {
	return Period - (time.Duration(now.UnixNano())-phase)%Period
}

// GetHostPhase returns a phase that spreads the periodic work of hosts.
func GetHostPhase[Key ~uint64](host Key) time.Duration {
	return time.Duration(host>>32) * time.Millisecond % Period
}

// Pacer measures one sender's item rate. It is not thread-safe.
type Pacer struct {
	// BusyPerSecond is the rate at which the sender becomes busy. It is quiet again below half of that.
	BusyPerSecond float64
	Phase         time.Duration

	windowStart time.Time
	itemCount   int
	busy        bool
}

// AddItems counts items toward the rate.
func (p *Pacer) AddItems(count int) { p.itemCount += count }

// GetDelay returns the time from now until the next flush.
func (p *Pacer) GetDelay(now time.Time) time.Duration {
	if elapsed := now.Sub(p.windowStart); elapsed >= rateWindow {
		rate := float64(p.itemCount) / elapsed.Seconds()
		p.busy = rate >= p.BusyPerSecond || p.busy && rate >= p.BusyPerSecond/2
		p.windowStart, p.itemCount = now, 0
	}
	if !p.busy {
		return 0
	}
	return GetTimeToPhase(now, p.Phase)
}
