package hub

import (
	"runtime"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub/health"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// schedulingHopCount bounds how often a probe and its answer wait for a processor of the prober's node: in the link's writer,
// in the network poller and in the link's reader, which may also be preempted.
const schedulingHopCount = 4

// prober measures the round trip of a link, with one probe in flight. A probe shares the connection with span data, and
// so meets the same queues and retransmissions. It is thread-safe.
type prober struct {
	mutex     sync.Mutex
	sentAt    time.Time // Zero unless a probe is in flight.
	roundTrip time.Duration
	peerDelay time.Duration
	// previousRoundTrip precedes roundTrip.
	previousRoundTrip time.Duration
	// overtakenTime sums the intervals in which other input has arrived, but not the answer to the probe in flight.
	overtakenTime time.Duration

	// An answer waits while the link's reader handles the frames before it.
	handlingSince      time.Time     // Zero while the reader waits for a frame.
	handlingTime       time.Duration // Since sentAt, and until handlingSince.
	answerHandlingTime time.Duration // The part of roundTrip.
}

// setHandling says whether the link's reader is handling a frame.
func (p *prober) setHandling(isHandling bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateHandlingTimeLocked()
	if p.handlingSince = (time.Time{}); isHandling {
		p.handlingSince = time.Now()
	}
}

func (p *prober) updateHandlingTimeLocked() {
	if !p.handlingSince.IsZero() {
		now := time.Now()
		p.handlingTime, p.handlingSince = p.handlingTime+now.Sub(p.handlingSince), now
	}
}

func (p *prober) handleAnswer(body []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateHandlingTimeLocked()
	p.previousRoundTrip, p.overtakenTime = p.roundTrip, 0
	p.roundTrip, p.answerHandlingTime, p.sentAt = time.Since(p.sentAt), p.handlingTime, time.Time{}
	return wire.DecodeProbe(body, &p.peerDelay)
}

// measureLiveRoundTrip ends a health.Interval, and returns a round trip that neither a pause nor a partition raises. That is the
// lower of the last two, or overtakenTime, which shows a sudden congestion sooner. It is zero on a new link.
func (p *prober) measureLiveRoundTrip(hasInput bool) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if hasInput && !p.sentAt.IsZero() {
		p.overtakenTime += health.Interval
	}
	return max(min(p.roundTrip, p.previousRoundTrip), p.overtakenTime)
}

// takeSample adds a sample to path, and reports whether the caller must send the next probe.
func (p *prober) takeSample(path *health.Path, schedulingDelay time.Duration) (isProbeDue bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateHandlingTimeLocked()
	sample, handlingTime := p.roundTrip, p.answerHandlingTime
	if isProbeDue = p.sentAt.IsZero(); isProbeDue {
		p.sentAt, p.handlingTime = time.Now(), 0
	} else if elapsed := time.Since(p.sentAt); elapsed > sample {
		sample, handlingTime = elapsed, p.handlingTime
	}
	if p.roundTrip > 0 {
		path.AddSample(sample, handlingTime+schedulingHopCount*schedulingDelay)
		path.PeerDelay = p.peerDelay
	}
	return isProbeDue
}

// measureSchedulingDelay returns how late a goroutine that was due at dueAt gets a processor. It yields first, because a timer's
// goroutine passes the run queue, and one that a socket wakes does not.
func measureSchedulingDelay(dueAt time.Time) time.Duration {
	runtime.Gosched()
	return max(time.Since(dueAt), 0)
}

// probeLinksLocked sends a probe or a keepalive on each link, and reports whether the node's health has changed.
func (h *Hub) probeLinksLocked(keepalive []byte, schedulingDelay time.Duration) (hasChanged bool) {
	paths, probe := make([]*health.Path, 0, len(h.links)), wire.AppendProbe(nil, h.GetNetworkDelay())
	var workingPaths []*health.Path
	isCutOff := true
	for _, l := range h.links {
		isCutOff = isCutOff && l.silentTickCount >= silentLinkTicks
		if l.path.IsPeerSlow = l.target.Slow; !l.target.Slow && l.silentTickCount < silentLinkTicks {
			workingPaths = append(workingPaths, l.path)
		}
		if paths = append(paths, l.path); l.prober.takeSample(l.path, schedulingDelay) {
			l.conn.Send(wire.Immediate, probe)
		} else {
			l.conn.Send(wire.Paced, keepalive)
		}
	}
	h.worstPeerDelay.Store(int64(health.GetWorstPeerDelay(workingPaths)))
	if isCutOff { // A partition is no delay, also before its links end.
		paths = nil
	}
	wasSlow := h.health.IsSlow()
	h.health.Update(paths, h.isSaturated.Load(), h.clock.GetTick())
	h.networkDelay.Store(int64(h.health.GetDelay()))
	return h.health.IsSlow() != wasSlow
}

// GetNetworkDelay returns the median, over this node's links, of the round trip above its usual value.
func (h *Hub) GetNetworkDelay() time.Duration { return time.Duration(h.networkDelay.Load()) }

// GetWorstDelay returns the higher of GetNetworkDelay and health.GetWorstPeerDelay. It ignores the peers that carry no traffic: those that
// are silent, or have shed their work.
func (h *Hub) GetWorstDelay() time.Duration {
	return max(h.GetNetworkDelay(), time.Duration(h.worstPeerDelay.Load()))
}

// TakeSchedulingDelay returns the sum, since the last call, of the waits for a processor of a goroutine that runs once per health.Interval.
func (h *Hub) TakeSchedulingDelay() time.Duration { return time.Duration(h.schedulingDelay.Swap(0)) }

// SetSaturated says whether the node is so short of processor time that its round trips say nothing about its network.
func (h *Hub) SetSaturated(isSaturated bool) { h.isSaturated.Store(isSaturated) }

// HealthChanged receives a value after this node has become slow, or has recovered. It has one consumer.
func (h *Hub) HealthChanged() <-chan struct{} { return h.healthChanged }

// IsNodeSlow reports whether the named coordinator, which may be this one, finds its network much slower than its peers'.
func (h *Hub) IsNodeSlow(name string) bool { return h.getLastTarget(name).Slow }

// GetWorkShare returns the fraction of its usual work that the named coordinator, which may be this one, asks for.
func (h *Hub) GetWorkShare(name string) float64 { return h.getLastTarget(name).GetWorkShare() }

// getLastTarget returns what a coordinator has last announced. That outlasts its link, which a congested network often ends.
func (h *Hub) getLastTarget(name string) *wire.Target {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.routing != nil && h.routing.Sender == name {
		return &wire.Target{Slow: h.health.IsSlow(), ShedShare: h.routing.Targets[0].ShedShare}
	}
	return new(h.lastTargets[name])
}
