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
	// deadLinkTicks the link ends. Counts, unlike timeouts, do not expire while this node is paused.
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
		h.mutex.Lock()
		if h.probeLinksLocked(keepalive, schedulingDelay) {
			h.logger.Warn("network health changed", "slow", h.health.IsSlow(), "delay", h.GetNetworkDelay())
			h.linksChanged.Notify()
			h.healthChanged.Notify()
		}
		for _, l := range h.links {
			l.checkSilenceLocked()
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

func (l *link) checkSilenceLocked() {
	l.silentTickCount++
	if receivedBytes := l.conn.CountReceivedBytes(); receivedBytes != l.receivedBytes {
		l.receivedBytes, l.silentTickCount = receivedBytes, 0
	}
	if isSilent := l.silentTickCount >= silentLinkTicks; isSilent != l.target.Silent {
		l.target.Silent = isSilent
		l.hub.linksChanged.Notify()
	}
	if l.silentTickCount >= deadLinkTicks {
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
