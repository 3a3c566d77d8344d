// Package health decides from round trips whether a node's own network is slow (journal/slow-nodes.md). It does no I/O
// and reads no clock: the caller supplies one sample for each peer in every Interval.
//
// A path's delay is its recent round trip above its own baseline, so distance is not slowness. A node's delay is the
// median over its paths, so one slow peer does not affect it. A node is slow only in comparison with the delays that its
// peers report, so an overload of the whole cluster moves nothing. Nor does the node's own overload: its verdict leaves out
// the part of each round trip that the probe spent waiting for the node itself.
package health

import (
	"slices"
	"time"
)

// Interval is the period of samples.
const Interval = 100 * time.Millisecond

const (
	recentSampleCount   = 5
	baselineSampleCount = int(5 * time.Minute / Interval)

	// A delay below slowDelay costs less than a change of leaders. A slow node has no queues left, so residualDelay already
	// shows that its fault persists.
	slowDelay     = 50 * time.Millisecond
	residualDelay = 15 * time.Millisecond
	// saturatedDelay replaces both on a node that lacks processor time, whose kernel or overlay network then delays packets too.
	saturatedDelay = 250 * time.Millisecond
	slowRatio      = 4
	// confirmationCount intervals let the peers report an overload that began on all nodes at once.
	confirmationCount = 4
	// A node is slow once the delays of consecutive intervals sum to delaySumTicks ticks of its clock, because the cost of
	// moving its work grows with its load. The limit maxDelaySum is 200 ms for 2 s, or a stall of 1 s.
	delaySumTicks = 100
	maxDelaySum   = 4 * time.Second

	// One node may be slow, or one in nodesPerSlowNode. The work that it sheds then cannot make the others slow in turn.
	nodesPerSlowNode = 5

	// Within shedTime a slow node has no work left. A delay that outlasts it is a fault of the network, and the work
	// returns recoveryTime after its end.
	shedTime     = 10 * time.Second
	recoveryTime = 10 * time.Second
	// A delay that ends sooner would return with the work, so the node stays slow for minHoldTime. That doubles whenever
	// it is slow again within relapseWindow.
	minHoldTime   = 2 * time.Minute
	maxHoldTime   = 16 * time.Minute
	relapseWindow = 10 * time.Minute

	// LinkTimeout is the time without input after which the caller closes a connection. Until then a partition looks like a delay.
	LinkTimeout = 2 * time.Second
	// A node without connections has no work, so its work cannot be what keeps it from reconnecting for partitionTime.
	partitionTime = time.Second
)

// Path holds the round trips to one peer. The zero value is ready.
type Path struct {
	// PeerDelay is the peer's last result of Monitor.GetDelay.
	PeerDelay  time.Duration
	IsPeerSlow bool

	sampleCount int
	recent      [recentSampleCount]time.Duration
	external    [recentSampleCount]time.Duration // recent without the node's own time.
	baselines   [2]time.Duration                 // The lowest samples of the current and the previous window.
}

// AddSample records a round trip, or the time for which a probe has been unanswered. ownTime is an upper bound of the part
// for which the probe and its answer waited inside this node.
func (p *Path) AddSample(roundTrip, ownTime time.Duration) {
	if p.sampleCount == 0 {
		p.baselines[0] = roundTrip
	}
	if p.sampleCount%baselineSampleCount == 0 {
		p.baselines = [2]time.Duration{roundTrip, p.baselines[0]}
	}
	p.baselines[0] = min(p.baselines[0], roundTrip)
	p.recent[p.sampleCount%recentSampleCount] = roundTrip
	p.external[p.sampleCount%recentSampleCount] = roundTrip - ownTime
	p.sampleCount++
}

// getDelay uses the lowest recent sample, which a garbage collection or a burst does not raise.
func (p *Path) getDelay() time.Duration {
	return max(slices.Min(p.recent[:])-slices.Min(p.baselines[:]), 0)
}

func (p *Path) getExternalDelay() time.Duration {
	return slices.Min(p.external[:]) - slices.Min(p.baselines[:])
}

// Monitor is one node's verdict on itself. The zero value is healthy.
type Monitor struct {
	verdict
	previous         verdict       // Before the node became slow.
	disconnectedTime time.Duration // Since the node last had a path.
	delay            time.Duration
	suspectCount     int           // Consecutive intervals in which the node stood out.
	delaySum         time.Duration // Over those intervals.
	healthyTime      time.Duration // Since the node last stood out.
	lastDelayTime    time.Duration // For how long it had then stood out without interruption.
}

type verdict struct {
	isSlow    bool
	stateTime time.Duration // Since isSlow changed.
	holdTime  time.Duration
}

// Update ends an Interval. paths are those that have a connection. isSaturated says that the node lacks processor time.
func (m *Monitor) Update(paths []*Path, isSaturated bool, tick time.Duration) {
	if len(paths) == 0 {
		m.disconnectedTime += Interval
		return
	}
	if m.disconnectedTime >= partitionTime {
		m.discardPartitionDelay(paths)
	}
	m.disconnectedTime = 0
	m.delay, m.stateTime, m.healthyTime = getLowerMedian(paths, (*Path).getDelay), m.stateTime+Interval, m.healthyTime+Interval
	threshold := slowDelay
	if m.isSlow {
		threshold = residualDelay
	}
	// Nodes that degrade in the same interval do not know each other's verdicts. At most maxSlowCount can exceed this peer.
	maxSlowCount := max((len(paths)+1)/nodesPerSlowNode, 1)
	peerDelays := sortValues(paths, func(p *Path) time.Duration { return p.PeerDelay })
	if threshold = max(threshold, slowRatio*peerDelays[(len(paths)-1)/2]); !m.isSlow {
		threshold = max(threshold, peerDelays[len(paths)-maxSlowCount])
	}
	if isSaturated {
		threshold = max(threshold, saturatedDelay)
	}
	externalDelay := getLowerMedian(paths, (*Path).getExternalDelay)
	if m.suspectCount, m.delaySum = m.suspectCount+1, m.delaySum+externalDelay; externalDelay < threshold {
		m.suspectCount, m.delaySum = 0, 0
	} else if m.suspectCount >= confirmationCount && (m.isSlow || m.delaySum >= min(delaySumTicks*tick, maxDelaySum)) {
		m.healthyTime, m.lastDelayTime = 0, time.Duration(m.suspectCount)*Interval
	}
	switch {
	case m.isSlow && m.healthyTime >= m.getRequiredHealthyTime():
		m.isSlow, m.stateTime = false, 0
	case !m.isSlow && m.healthyTime == 0 && countSlowPeers(paths) < maxSlowCount:
		m.previous = m.verdict
		if m.stateTime > relapseWindow {
			m.holdTime = 0
		}
		m.isSlow, m.stateTime, m.holdTime = true, 0, min(max(2*m.holdTime, minHoldTime), maxHoldTime)
	}
}

// discardPartitionDelay forgets the probes that a partition left unanswered, and a verdict that they caused.
func (m *Monitor) discardPartitionDelay(paths []*Path) {
	for _, path := range paths {
		clear(path.recent[:])
		clear(path.external[:])
	}
	if m.isSlow && m.stateTime <= LinkTimeout {
		m.verdict = m.previous
	}
}

func (m *Monitor) getRequiredHealthyTime() time.Duration {
	if m.holdTime == minHoldTime && m.lastDelayTime >= shedTime {
		return recoveryTime
	}
	return m.holdTime
}

func countSlowPeers(paths []*Path) (count int) {
	for _, path := range paths {
		if path.IsPeerSlow {
			count++
		}
	}
	return count
}

// GetDelay returns the node's delay in the last Interval. It includes the node's own time, because the peers' probes wait as long.
func (m *Monitor) GetDelay() time.Duration { return m.delay }

// IsSlow reports whether work should avoid the node.
func (m *Monitor) IsSlow() bool { return m.isSlow }

// GetWorstPeerDelay returns the highest delay that the peers report. That of an outlier counts for less, because the cluster should rather
// move its work than slow down to its pace.
func GetWorstPeerDelay(paths []*Path) time.Duration {
	const peersPerOutlier = 8
	if len(paths) == 0 {
		return 0
	}
	delays, last := sortValues(paths, func(p *Path) time.Duration { return p.PeerDelay }), len(paths)-1
	return max(delays[last-len(paths)/peersPerOutlier], delays[last]/slowRatio)
}

func getLowerMedian(paths []*Path, getValue func(*Path) time.Duration) time.Duration {
	return sortValues(paths, getValue)[(len(paths)-1)/2]
}

func sortValues(paths []*Path, getValue func(*Path) time.Duration) []time.Duration {
	values := make([]time.Duration, len(paths))
	for index, path := range paths {
		values[index] = getValue(path)
	}
	slices.Sort(values)
	return values
}
