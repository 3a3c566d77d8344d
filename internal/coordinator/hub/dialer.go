package hub

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub/health"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const meanRedialDelay = 200 * time.Millisecond

// updateDialersLocked keeps one dialer for each peer.
func (h *Hub) updateDialersLocked() {
	var peers []wire.Coordinator
	if h.ctx.Err() == nil {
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
	path := new(health.Path) // Its baseline outlasts a link that congestion ends.
	for ctx.Err() == nil {
		socket, err := h.dial.DialHedged(ctx, peer.Address, wire.LinkPath)
		if err != nil {
			h.logger.Debug("open link", "coordinator", peer.Name, "error", err)
		} else if err := h.serveLink(ctx, socket, path); ctx.Err() == nil {
			h.logger.Info("link ended", "coordinator", peer.Name, "error", err)
		}
		wait.Sleep(ctx, meanRedialDelay/2+rand.N(meanRedialDelay))
	}
}

func (h *Hub) serveLink(ctx context.Context, socket net.Conn, path *health.Path) error {
	l := &link{hub: h, path: path, conn: h.newLinkConn(socket, pacing.PhaseToLeaders, &h.metrics.leaders), agents: map[wire.ChannelID]*wire.Conn{}}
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

// CountLinks returns the number of peers to which this node has a link.
func (h *Hub) CountLinks() int {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return len(h.links)
}
