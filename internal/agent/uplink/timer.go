package uplink

import (
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
)

const (
	// activeInterval is the period of updates and trigger retries while a pin or a trigger exists, and for
	// activeDuration afterwards. At other times the uplink wakes only for heartbeats.
	activeInterval = 2 * pacing.Period
	activeDuration = 2 * time.Second
	// A feed batch of stormFrameBytes has the keys of a storm, so the next one comes within busyTimeout.
	stormFrameBytes = 2048
	busyTimeout     = pacing.MaxTick * 3 / 2
	// pressureStep is the change of pin pressure that is reported without waiting for the next heartbeat.
	pressureStep = 0.05
	// maxUnansweredHeartbeats closes a silent connection. A count, unlike a timeout, does not expire while the agent
	// itself is paused.
	maxUnansweredHeartbeats = 3
	// An active agent returns to its preferred gateway once in rebalanceHeartbeats, at a phase of its own, so that few move at once.
	rebalanceHeartbeats = 120
)

func (u *Uplink) activateLocked(now time.Time) {
	wasIdle := !now.Before(u.activeUntil)
	if u.activeUntil = now.Add(activeDuration); wasIdle && u.nextTick.Sub(now) > activeInterval {
		u.nextTick = now.Add(activeInterval)
		u.timer.Reset(activeInterval)
	}
}

func (u *Uplink) runTimer() {
	defer u.timer.Stop()
	for {
		select {
		case <-u.ctx.Done():
			return
		case <-u.timer.C:
			u.handleTickLocked(u.lockAll())
			u.unlockAll()
		}
	}
}

// handleBusyFrameLocked does the periodic work while the agent is awake anyway, so that the timer never fires while frames are frequent.
func (u *Uplink) handleBusyFrameLocked(now time.Time) {
	if now.Sub(u.tickedAt) >= activeInterval*3/4 {
		u.handleTickLocked(now)
	}
	u.nextTick = now.Add(busyTimeout)
	u.timer.Reset(busyTimeout)
}

func (u *Uplink) handleTickLocked(now time.Time) {
	u.tickedAt = now
	for _, c := range u.connections {
		if now.Sub(c.stormFrameAt) >= busyTimeout {
			c.stormFrameAt = time.Time{}
		}
	}
	u.announceHostLocked()
	u.buffer.FlushReports(u.sendUpdate)
	status := u.buffer.GetStatus()
	isHeartbeatDue := !now.Before(u.nextHeartbeat)
	if isHeartbeatDue {
		u.nextHeartbeat = now.Add(wire.HeartbeatInterval)
		u.startHeartbeatPeriodLocked()
	}
	if isHeartbeatDue || math.Abs(status.PinPressure-u.reportedPressure) >= pressureStep {
		u.reportedPressure = status.PinPressure
		u.message = wire.AppendHeartbeat(u.message[:0], &status)
		for _, c := range u.connections {
			c.sendHeartbeatLocked(now, u.message)
		}
	}
	if isHeartbeatDue {
		u.rebalancePhase = (u.rebalancePhase + 1) % rebalanceHeartbeats
		hasNewPath := u.path.update(now, len(u.ranking))
		u.updateRoutesLocked(now, u.rebalancePhase == 0 || hasNewPath && !u.path.isDirect)
	} else if u.triggers.needsRetry {
		u.retryTriggersLocked(now)
	}
	if status.PinCount > 0 || u.triggers.count > 0 {
		u.activeUntil = now.Add(activeDuration)
	}
	if u.nextTick = u.nextHeartbeat; now.Before(u.activeUntil) {
		u.nextTick = now.Add(pacing.Period + pacing.GetTimeToPhase(now, u.phase))
	}
	u.timer.Reset(u.nextTick.Sub(now))
}

func (u *Uplink) startHeartbeatPeriodLocked() {
	for index := range u.streams {
		u.streams[index].refusedName = ""
	}
	u.triggers.releaseMemory()
	for _, c := range u.connections {
		if c.unansweredHeartbeats++; c.unansweredHeartbeats > maxUnansweredHeartbeats*c.routing.GetTimeoutScale() {
			c.cancel(errSilent)
		}
	}
}
