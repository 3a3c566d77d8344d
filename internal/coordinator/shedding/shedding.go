// Package shedding decides which share of its usual work a coordinator takes (journal/slow-nodes.md). It does no I/O and reads no clock:
// the caller supplies a Sample of its node and of some peers in every Interval.
//
// Trace IDs are hashed, so all nodes are offered the same work, and a node's speed is the median peer's utilization divided by its own.
// The rate that a node collects is no evidence, because the credit window and the congestion of the whole cluster set it. A node sheds only
// while it is behind and out of processor time, so a node that is slower but keeps up moves nothing. Nor does an overload of all nodes.
package shedding

import (
	"math"
	"slices"
	"time"
)

// Interval is the period of samples.
const Interval = time.Second

const (
	// slowSpeed is below the speed of a node that has taken over a shard, which is 4/5, so that shed work makes no other node slow.
	slowSpeed = 2.0 / 3
	// confirmationCount intervals outlast a stall that does not move leadership by itself.
	confirmationCount = 4
	// exhaustedUtilization is the utilization from which the node's own processors explain that it is behind.
	exhaustedUtilization = 0.9
	// At most one node in nodesPerShedder sheds, so that the others can carry its work.
	nodesPerShedder = 5
	// Below minComparedRate traces per second on a node, collection is not what uses its processors.
	minComparedRate = 100
	// settlingTime after a change of the share lets the work move, and the new leaders catch up.
	settlingTime = 3 * time.Second
	// maxReducedShare makes a node that leads more shards than usual give up those of other nodes.
	maxReducedShare = 0.9

	// SaturatedUtilization is the utilization from which a node is short of processor time.
	SaturatedUtilization = 0.75
	// LoadedUtilization is the utilization from which a node could not take half as much work again.
	LoadedUtilization = 0.6

	// A node takes work back in steps of one shard of the default four, if its utilization should then be within recoveryTolerance of
	// its peers'. That is well below the ratio at which it sheds.
	recoveryTolerance    = 1.2
	recoveryStep         = 0.25
	recoveryStepInterval = 10 * time.Second
	// The first step waits for minHoldTime. That doubles whenever the node sheds within relapseWindow of a step.
	minHoldTime   = 2 * time.Minute
	maxHoldTime   = 16 * time.Minute
	relapseWindow = 10 * time.Minute
)

// Sample describes a node's last Interval.
type Sample struct {
	// ShardRate is the traces per second whose collection started, per led shard.
	ShardRate float64
	// LedCount is the number of shards that the node leads, and PreferredCount the number that it should.
	LedCount, PreferredCount int
	// Utilization is the busy share of the node's processors.
	Utilization float64
	// IsBehind says that the node's shards defer or refuse triggers, answer them slowly or have a backlog, or that it waits for a processor.
	IsBehind bool
}

// GetSpareRate returns the ShardRate that the node could sustain with one more shard.
func (s Sample) GetSpareRate() float64 {
	rate := s.ShardRate * float64(s.LedCount) / float64(s.LedCount+1)
	if s.IsBehind || s.Utilization == 0 {
		return rate
	}
	return rate / s.Utilization
}

// Controller holds one node's share. The zero value takes all of its work.
type Controller struct {
	shedShare   float64
	slowSpeeds  []float64     // Of the consecutive intervals in which the node was slow.
	sinceChange time.Duration // Since shedShare changed.
	spareTime   time.Duration // For how long the node has had capacity for a step.
	holdTime    time.Duration
	hasStepped  bool // The last change was a step.
}

// GetShare returns the fraction of its usual shards, agents and fragments that the node should have.
func (c *Controller) GetShare() float64 { return 1 - c.shedShare }

// NeedsPeers reports whether Update would use the samples of peers.
func (c *Controller) NeedsPeers(own Sample) bool { return own.IsBehind || c.shedShare > 0 }

// Update ends an Interval, in which shedderCount of the cluster's nodeCount nodes have shed work.
func (c *Controller) Update(own Sample, peers []Sample, shedderCount, nodeCount int) {
	c.sinceChange += Interval
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer Sample) bool { return peer.LedCount == 0 })
	mayShed := c.sinceChange > settlingTime
	if c.shedShare == 0 {
		mayShed = shedderCount*nodesPerShedder < nodeCount
	}
	if speed := getSpeed(own, peers); speed >= slowSpeed || !mayShed {
		c.slowSpeeds = nil
	} else if c.slowSpeeds = append(c.slowSpeeds, speed); len(c.slowSpeeds) == confirmationCount {
		c.reduceShare(own, getMedian(c.slowSpeeds, func(speed float64) float64 { return speed }))
	}
	if c.spareTime += Interval; c.shedShare == 0 || !c.hasSpareCapacity(own, peers) {
		c.spareTime = 0
	} else if c.spareTime >= recoveryStepInterval && (c.hasStepped || c.sinceChange >= c.holdTime) {
		c.shedShare = max(c.shedShare-recoveryStep, 0)
		c.hasStepped, c.sinceChange, c.spareTime = true, 0, 0
	}
}

// getSpeed returns the fraction of its present work that the node could do at the utilization of the median peer.
func getSpeed(own Sample, peers []Sample) float64 {
	peerRate := getMedian(peers, func(peer Sample) float64 { return peer.ShardRate })
	if !own.IsBehind || own.Utilization < exhaustedUtilization || peerRate*float64(own.LedCount) < minComparedRate {
		return 1
	}
	return max(getMedian(peers, Sample.getUtilization), LoadedUtilization) / own.Utilization
}

func (s Sample) getUtilization() float64 { return s.Utilization }

func (c *Controller) reduceShare(own Sample, speed float64) {
	share := c.GetShare()
	if c.shedShare == 0 {
		share = float64(own.LedCount) / float64(max(own.PreferredCount, 1))
	}
	switch {
	case c.hasStepped && c.sinceChange < relapseWindow:
		c.holdTime = min(2*c.holdTime, maxHoldTime)
	case c.shedShare == 0:
		c.holdTime = minHoldTime
	}
	c.shedShare = 1 - min(share*speed, maxReducedShare)
	c.hasStepped, c.sinceChange, c.slowSpeeds = false, 0, nil
}

// hasSpareCapacity counts the work that cannot be shed, such as that of followers, as one step.
func (c *Controller) hasSpareCapacity(own Sample, peers []Sample) bool {
	expectedUtilization := own.Utilization * (min(c.GetShare()+recoveryStep, 1) + recoveryStep) / (c.GetShare() + recoveryStep)
	return !own.IsBehind && expectedUtilization <= max(recoveryTolerance*getMedian(peers, Sample.getUtilization), LoadedUtilization)
}

// CountKeptShards returns how many of its preferredCount shards a node with this share leads.
func CountKeptShards(share float64, preferredCount int) int {
	return int(math.Round(share * float64(preferredCount)))
}

// getMedian returns the lower median, or zero for no items.
func getMedian[Item any](items []Item, getValue func(Item) float64) float64 {
	if len(items) == 0 {
		return 0
	}
	values := make([]float64, len(items))
	for index, item := range items {
		values[index] = getValue(item)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
