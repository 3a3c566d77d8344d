package hub

import (
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub/health"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// prober measures the round trip of a link, with one probe in flight. A probe shares the connection with span data, and
// so meets the same queues and retransmissions. It is thread-safe.
type prober struct {
	mutex     sync.Mutex
	sentAt    time.Time // Zero unless a probe is in flight.
	roundTrip time.Duration
	peerDelay time.Duration
}

func (p *prober) handleAnswer(body []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundTrip, p.sentAt = time.Since(p.sentAt), time.Time{}
	return wire.DecodeProbe(body, &p.peerDelay)
}

// takeSample adds a sample to path, and reports whether the caller must send the next probe.
func (p *prober) takeSample(path *health.Path) (isProbeDue bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sample := p.roundTrip
	if isProbeDue = p.sentAt.IsZero(); isProbeDue {
		p.sentAt = time.Now()
	} else {
		sample = max(sample, time.Since(p.sentAt))
	}
	if p.roundTrip > 0 {
		path.AddSample(sample)
		path.PeerDelay = p.peerDelay
	}
	return isProbeDue
}

// probeLinksLocked sends a probe or a keepalive on each link, and reports whether the node's health has changed.
func (h *Hub) probeLinksLocked(keepalive []byte) (hasChanged bool) {
	paths, probe := make([]*health.Path, 0, len(h.links)), wire.AppendProbe(nil, h.GetNetworkDelay())
	for _, l := range h.links {
		l.path.IsPeerSlow = l.target.Slow
		if paths = append(paths, l.path); l.prober.takeSample(l.path) {
			l.conn.Send(wire.Immediate, probe)
		} else {
			l.conn.Send(wire.Paced, keepalive)
		}
	}
	wasSlow := h.health.IsSlow()
	h.health.Update(paths, h.isSaturated.Load())
	h.networkDelay.Store(int64(h.health.GetDelay()))
	return h.health.IsSlow() != wasSlow
}

// GetNetworkDelay returns the median, over this node's links, of the round trip above its usual value.
func (h *Hub) GetNetworkDelay() time.Duration { return time.Duration(h.networkDelay.Load()) }

// SetSaturated says whether the node is so short of processor time that its round trips say nothing about its network.
func (h *Hub) SetSaturated(isSaturated bool) { h.isSaturated.Store(isSaturated) }

// HealthChanged receives a value after this node has become slow, or has recovered. It has one consumer.
func (h *Hub) HealthChanged() <-chan struct{} { return h.healthChanged }

// IsNodeSlow reports whether the named coordinator, which may be this one, finds its network much slower than its peers'.
func (h *Hub) IsNodeSlow(name string) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, l := range h.links {
		if l.target.Name == name {
			return l.target.Slow
		}
	}
	return h.health.IsSlow() && h.routing.Sender == name
}
