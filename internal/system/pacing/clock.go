package pacing

import (
	"sync"
	"sync/atomic"
	"time"
)

// Phase is the offset of a stage of the storm path within a tick, in eighths of the tick. Ticks are aligned to the wall
// clock, so a trigger passes all stages on all nodes in one tick. With clock error, it waits at most one tick per stage.
type Phase int

const (
	// PhaseToLeaders is when gateways write to leaders.
	PhaseToLeaders Phase = 0
	// PhaseLeaders is when leaders handle their input, and propose triggers and segments.
	PhaseLeaders Phase = 1
	// PhaseToGateways is when leaders write to gateways. The proposals of PhaseLeaders are usually committed by then.
	PhaseToGateways Phase = 5
	// PhaseToAgents is when gateways write the feed to agents, and with it all messages that wait.
	PhaseToAgents Phase = 6
	// PhaseAfterFeed is when gateways write the messages that no feed batch has carried.
	PhaseAfterFeed Phase = 7

	phaseCount = 8
)

// tickLevels lists each tick with the item rate from which it applies. Each tick divides the next one, so nodes at
// different levels still share their wake-ups. See journal/node-clock.md.
var tickLevels = [...]struct {
	itemsPerSecond float64
	tick           time.Duration
}{{0, 0}, {3000, MaxTick / 16}, {6000, MaxTick / 8}, {16_000, MaxTick / 4}, {80_000, MaxTick / 2}, {160_000, MaxTick}}

const (
	// MaxTick is the tick of a node in a storm, unless it exceeds the fleet's export wait.
	MaxTick = 80 * time.Millisecond
	// loadWindow is the shortest time over which a Clock measures its item rate.
	loadWindow = 100 * time.Millisecond
	// fallDelay is how long the rate must stay below half of a level's rate before the tick falls.
	fallDelay = time.Second
)

// Clock is the tick on which all stages of a node batch their work. The tick is zero on a quiet node and grows with the
// node's load. A Clock is thread-safe. The zero value is ready for use, and a nil Clock is always quiet.
type Clock struct {
	itemCount    atomic.Int64 // Since windowStart.
	level        atomic.Int32 // Index of tickLevels.
	windowEnd    atomic.Pointer[time.Time]
	skipsMaxTick atomic.Bool

	mutex       sync.Mutex
	windowStart time.Time
	confirmedAt time.Time // When the rate last justified level.
}

// AddItems counts triggers and reports that the node handled, in any role. Periodic messages must not count, or a large
// idle fleet would not be quiet.
func (c *Clock) AddItems(count int) {
	if c != nil && count > 0 {
		c.itemCount.Add(int64(count))
	}
}

// SetExportWait sets the longest time for which the fleet's exporters hold a span. Where nothing else delays a trace, MaxTick
// costs hot hosts more in longer pins than it saves (journal/node-clock.md).
func (c *Clock) SetExportWait(exportWait time.Duration) {
	if c != nil {
		c.skipsMaxTick.Store(exportWait < MaxTick)
	}
}

// GetTick returns the time between batches, which is zero on a quiet node.
func (c *Clock) GetTick() time.Duration { return c.getTickAt(time.Now()) }

// GetDelay is GetPhaseDelay for PhaseLeaders.
func (c *Clock) GetDelay(now time.Time) time.Duration { return c.GetPhaseDelay(now, PhaseLeaders) }

// GetPhaseDelay returns the time from now until phase next occurs. It is at most one tick, and zero only on a quiet node.
func (c *Clock) GetPhaseDelay(now time.Time, phase Phase) time.Duration {
	tick := c.getTickAt(now)
	if tick == 0 {
		return 0
	}
	return tick - (time.Duration(now.UnixNano())-tick*time.Duration(phase)/phaseCount)%tick
}

func (c *Clock) getTickAt(now time.Time) time.Duration {
	if c == nil {
		return 0
	}
	if end := c.windowEnd.Load(); (end == nil || !now.Before(*end)) && c.mutex.TryLock() {
		c.updateLevelLocked(now)
		c.mutex.Unlock()
	}
	tick := tickLevels[c.level.Load()].tick
	if c.skipsMaxTick.Load() {
		return min(tick, MaxTick/2)
	}
	return tick
}

func (c *Clock) updateLevelLocked(now time.Time) {
	elapsed := now.Sub(c.windowStart)
	if elapsed < loadWindow {
		return // Another goroutine has just ended the window.
	}
	rate := float64(c.itemCount.Swap(0)) / elapsed.Seconds()
	c.windowStart = now
	c.windowEnd.Store(new(now.Add(loadWindow)))
	level := c.level.Load()
	if findLevel(2*rate) >= level || now.Sub(c.confirmedAt) >= fallDelay {
		c.level.Store(max(findLevel(rate), min(level, findLevel(2*rate))))
		c.confirmedAt = now
	}
}

func findLevel(itemsPerSecond float64) (level int32) {
	for int(level)+1 < len(tickLevels) && itemsPerSecond >= tickLevels[level+1].itemsPerSecond {
		level++
	}
	return level
}
