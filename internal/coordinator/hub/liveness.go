package hub

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub/health"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// silenceTimeout is the period of the check that closes streams with no input since the previous check.
	silenceTimeout    = 30 * time.Second
	keepaliveInterval = health.Interval
	// After silentLinkTicks keepalive intervals with no input, agents that use the peer as their gateway leave it. After
	// deadLinkTicks the link ends. Both grow with the health.TimeoutScale. Counts, unlike timeouts, do not expire while this node is paused.
	silentLinkTicks = 4
	deadLinkTicks   = int(health.LinkTimeout / keepaliveInterval)
)

// monitorLinks sends keepalives and detects silent links, until the hub is closed.
func (h *Hub) monitorLinks() {
	keepalive := wire.AppendKeepalive(nil, 0)
	for {
		dueAt := time.Now().Add(wait.GetAlignedDelay(keepaliveInterval))
		if !wait.Sleep(h.ctx, time.Until(dueAt)) {
			return
		}
		schedulingDelay := measureSchedulingDelay(dueAt)
		h.schedulingDelay.Add(int64(schedulingDelay))
		h.mutex.Lock()
		for _, l := range h.links {
			l.checkSilenceLocked()
		}
		h.updateTimeoutScaleLocked()
		if h.probeLinksLocked(keepalive, schedulingDelay) {
			h.logger.Warn("network health changed", "slow", h.health.IsSlow(), "delay", h.GetNetworkDelay())
			h.linksChanged.Notify()
			h.healthChanged.Notify()
		}
		for s := range h.streams {
			if s.isLink {
				s.conn.Send(wire.Paced, keepalive)
				h.recordGatewayInputLocked(s.id, s.conn.CountReceivedBytes())
			}
		}
		h.removeClosedGatewaysLocked()
		h.mutex.Unlock()
	}
}

func (h *Hub) updateTimeoutScaleLocked() {
	roundTrips := make([]time.Duration, 0, len(h.links))
	for _, l := range h.links {
		if roundTrip := l.prober.measureLiveRoundTrip(l.silentTickCount == 0); roundTrip > 0 {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	if h.timeoutScale.Update(roundTrips) {
		h.logger.Info("timeouts follow the round trip to the peers", "scale", h.timeoutScale.GetFactor())
		h.linksChanged.Notify()
		h.healthChanged.Notify()
	}
}

// GetTimeoutScales returns this node's health.TimeoutScale, and the highest of its own and its peers'. The first applies to
// the decision to avoid a peer, and the second to closing a connection, which does not help a slow peer.
func (h *Hub) GetTimeoutScales() (own, highest int) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	own = h.timeoutScale.GetFactor()
	highest = own
	for _, l := range h.links {
		highest = max(highest, l.peerTimeoutScale)
	}
	return own, highest
}

func (l *link) checkSilenceLocked() {
	scale := l.hub.timeoutScale.GetFactor()
	l.silentTickCount++
	if receivedBytes := l.conn.CountReceivedBytes(); receivedBytes != l.receivedBytes {
		l.receivedBytes, l.silentTickCount = receivedBytes, 0
	}
	if isSilent := l.silentTickCount >= scale*silentLinkTicks; isSilent != l.target.Silent {
		l.target.Silent = isSilent
		l.hub.linksChanged.Notify()
	}
	if l.silentTickCount >= max(scale, l.peerTimeoutScale)*deadLinkTicks {
		l.conn.Abort()
	}
}

func (h *Hub) closeSilentStreams() {
	var previousCounts map[*stream]uint64
	for wait.Sleep(h.ctx, silenceTimeout) {
		counts := map[*stream]uint64{}
		h.mutex.RLock()
		for s := range h.streams {
			counts[s] = s.conn.CountReceivedBytes()
			if previous, found := previousCounts[s]; found && previous == counts[s] {
				s.conn.Abort()
			}
		}
		h.mutex.RUnlock()
		previousCounts = counts
	}
}
