package erasure

import (
	"errors"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

const (
	// A node that was slow or failed a write is avoided for a time that doubles while it keeps doing so.
	minAvoidance = 2 * time.Second
	maxAvoidance = 32 * time.Second
	// At most 1/maxSlowDivisor of the nodes count as slow. When more are, the cause is load, and a repeated write adds to it.
	maxSlowDivisor = 3

	// An early repetition needs only half the delay of the others, and a fifth of ClusterOptions.MinSlowDelay.
	earlyDelayDivisor    = 2
	minEarlyDelayDivisor = 5
	// ownLatencyFactor leaves a node that is always slow to shareTracker.
	ownLatencyFactor = 3
	// Each repetition starts new blobs, and an ordinary day starts one per shard in about 30 s. This budget keeps their count
	// within twice that, and keeps the scatter of an overload from adding load.
	earlyRepetitionInterval = 30 * time.Second
	earlyRepetitionBurst    = 4

	// On a congested network every write is slow, so repetitions add at most a few percent to the bytes of a storm. The burst covers
	// the writes that are in flight when one node stops. Each costs at least minRepeatedBytes, because it ends a connection.
	repeatedBytesPerSecond = 2 << 20
	repeatedBurstBytes     = 32 << 20
	minRepeatedBytes       = 256 << 10
)

var errUnusualLatency = errors.New("write takes longer than usual")

// recordLatency ignores the local node, whose writes need no network.
func (c *Cluster) recordLatency(name string, latency time.Duration) {
	if name != c.LocalName {
		c.latencies.recordLatency(time.Now(), name, latency)
	}
}

// shouldRepeatWrite reports whether a stripe that has waited this long for pending should be written to other nodes. While most of its
// pieces are pending on nodes that answer polls, the cause is the leader or the network, and other nodes would not help.
func (c *Cluster) shouldRepeatWrite(allocated *allocation, pending []catalog.Fragment, waited time.Duration) bool {
	hasDownNode := false
	for _, stored := range pending {
		c.recordLatency(stored.Node, waited)
		hasDownNode = hasDownNode || !c.getNode(stored.Node).isUp
	}
	if 2*len(pending) > len(allocated.Fragments) && !hasDownNode {
		return false
	}
	dataBytes := int(allocated.extent.Length()) * allocated.DataCount
	return c.avoidSlowNode(pending, waited) && c.repeatedBytes.AllowN(time.Now(), min(max(dataBytes, minRepeatedBytes), repeatedBurstBytes))
}

// avoidSlowNode reports whether one of the nodes for which a write has waited this long is avoided from now on.
func (c *Cluster) avoidSlowNode(pending []catalog.Fragment, waited time.Duration) bool {
	now := time.Now()
	return slices.ContainsFunc(pending, func(stored catalog.Fragment) bool {
		if node := c.getNode(stored.Node); !node.isResponsive(now) {
			return true
		}
		delay, isKnown := c.latencies.getSlowDelay(now, stored.Node)
		if isKnown && waited >= max(delay, c.MinSlowDelay) {
			return c.avoidNode(stored.Node, true, errSlowWrite)
		}
		return isKnown && c.admitEarlyRepetition(stored.Node, waited, delay) && c.avoidNode(stored.Node, true, errUnusualLatency)
	})
}

// admitEarlyRepetition is for a write that is unusually slow for its node and for the others, if doing without that node costs little space.
func (c *Cluster) admitEarlyRepetition(name string, waited, slowDelay time.Duration) bool {
	earlyDelay := max(slowDelay/earlyDelayDivisor, c.MinSlowDelay/minEarlyDelayDivisor, ownLatencyFactor*c.shares.getMeanLatency(name))
	if waited < earlyDelay || c.earlyRepetitions.Tokens() < 1 {
		return false
	}
	placement, writable := c.listWritable()
	best, _ := placement.chooseLayout(writable)
	_, isAffordable := placement.chooseLayoutWithout(writable, []string{name}, best)
	return isAffordable && c.earlyRepetitions.Allow()
}

// shedSlowNodes returns the layout of a new blob. That is best, the choice among writable, without the nodes whose share is used up.
func (c *Cluster) shedSlowNodes(placement *placement, writable []string, best catalog.Layout) catalog.Layout {
	layout := best
	var shed []string
	isDecided := make(map[string]bool)
	for index := 0; index < len(layout.Fragments); index++ {
		name := layout.Fragments[index].Node
		if isDecided[name] {
			continue
		}
		isDecided[name] = true
		if c.shares.admitToBlob(name) {
			continue
		}
		if other, isAffordable := placement.chooseLayoutWithout(writable, append(shed, name), best); isAffordable {
			layout = other
			shed = append(shed, name)
			index = -1 // The replacement may be slow too.
		}
	}
	return layout
}

// avoidNode keeps writes away from a node for a while, and reports whether it does. Only a slow node can be refused.
func (c *Cluster) avoidNode(name string, isSlow bool, cause error) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node, now, slowCount := c.nodes[name], time.Now(), 0
	if node == nil || !node.isResponsive(now) {
		return true
	}
	for _, other := range c.nodes {
		if other.isSlow && now.Before(other.avoidedUntil) {
			slowCount++
		}
	}
	if isSlow && slowCount >= len(c.members)/maxSlowDivisor {
		return false
	}
	// A node that shows only unusual latencies must keep getting writes, from which shareTracker learns its rate.
	if now.Sub(node.avoidedUntil) > maxAvoidance || errors.Is(cause, errUnusualLatency) {
		node.avoidance = 0
	}
	node.avoidance = min(max(2*node.avoidance, minAvoidance), maxAvoidance)
	node.isSlow, node.avoidedUntil = isSlow, now.Add(node.avoidance)
	c.Logger.Warn("span data is written to other coordinators for a while", "coordinator", name, "duration", node.avoidance, "cause", cause)
	return true
}
