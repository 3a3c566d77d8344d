package hub

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/pacing"
	"github.com/dalmora-pay/retrace/internal/wait"
	"github.com/dalmora-pay/retrace/internal/wire"
)

const (
	keepaliveInterval = 100 * time.Millisecond
	// After silentLinkTicks keepalive intervals with no frame, agents that use the peer as their gateway leave it. After
	// deadLinkTicks the link ends. Counts, unlike timeouts, do not expire while this node is paused.
	silentLinkTicks = 4
	deadLinkTicks   = 20
	meanRedialDelay = 200 * time.Millisecond
	// busyEnvelopesPerSecond is the rate of requests for its agents from which a gateway batches on all its connections.
	// Their own rates cannot decide that: a hot host's normal rate exceeds that of most hosts in a storm.
	busyEnvelopesPerSecond = 6000
)

// updateDialersLocked keeps one dialer for each peer, unless agents connect to every node themselves.
func (h *Hub) updateDialersLocked() {
	var peers []wire.Coordinator
	if len(h.routing.Coordinators) > wire.AgentConnectionCount && h.ctx.Err() == nil {
		peers = h.routing.Coordinators
	}
	for peer, cancel := range h.dialers {
		if !slices.Contains(peers, peer) {
			cancel()
			delete(h.dialers, peer)
		}
	}
	for _, peer := range peers {
		if h.dialers[peer] == nil && peer.Name != h.routing.Sender {
			ctx, cancel := context.WithCancel(h.ctx)
			h.dialers[peer] = cancel
			h.goroutines.Go(func() { h.runDialer(ctx, peer) })
		}
	}
}

func (h *Hub) runDialer(ctx context.Context, peer wire.Coordinator) {
	for ctx.Err() == nil {
		socket, err := h.dial.DialHedged(ctx, peer.Address, wire.LinkPath)
		if err != nil {
			h.logger.Debug("open link", "coordinator", peer.Name, "error", err)
		} else if err := h.serveLink(ctx, socket); ctx.Err() == nil {
			h.logger.Info("link ended", "coordinator", peer.Name, "error", err)
		}
		wait.Sleep(ctx, meanRedialDelay/2+rand.N(meanRedialDelay))
	}
}

func (h *Hub) serveLink(ctx context.Context, socket net.Conn) error {
	l := &link{hub: h, conn: h.newLinkConn(socket), agents: map[wire.ChannelID]*wire.Conn{}}
	defer context.AfterFunc(ctx, l.conn.Abort)()
	h.mutex.Lock()
	h.lastLinkID++
	l.id, h.links[h.lastLinkID] = h.lastLinkID, l
	h.mutex.Unlock()

	err := l.readFrames()

	h.mutex.Lock()
	delete(h.links, l.id)
	h.mutex.Unlock()
	h.linksChanged.Notify()
	h.goroutines.Go(func() { _ = l.conn.Close() }) // Closing a TLS socket may block.
	return err
}

func (h *Hub) getLink(id wire.ChannelID) *link {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.links[id]
}

// CountLinks returns the number of peers for which this node is a gateway.
func (h *Hub) CountLinks() int {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return len(h.links)
}

// monitorLinks sends keepalives, detects silent links and decides whether the node is busy, until the hub is closed.
func (h *Hub) monitorLinks() {
	pacer, keepalive := pacing.Pacer{BusyPerSecond: busyEnvelopesPerSecond}, wire.AppendKeepalive(nil, 0)
	for wait.Sleep(h.ctx, wait.GetAlignedDelay(keepaliveInterval)) {
		pacer.AddItems(int(h.forwardedCount.Swap(0)))
		h.isBusy.Store(pacer.GetDelay(time.Now()) > 0)
		h.mutex.Lock()
		for _, l := range h.links {
			l.conn.Send(wire.Paced, keepalive)
			l.checkSilenceLocked()
		}
		for s := range h.streams {
			if s.isLink {
				s.conn.Send(wire.Paced, keepalive)
			}
		}
		h.mutex.Unlock()
	}
}

func (l *link) checkSilenceLocked() {
	l.silentTickCount++
	if frameCount := l.conn.CountFrames(); frameCount != l.frameCount {
		l.frameCount, l.silentTickCount = frameCount, 0
	}
	if isSilent := l.silentTickCount >= silentLinkTicks; isSilent != l.target.Silent {
		l.target.Silent = isSilent
		l.hub.linksChanged.Notify()
	}
	if l.silentTickCount >= deadLinkTicks {
		l.conn.Abort()
	}
}
