package erasure

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
	"github.com/dalmora-pay/retrace/internal/store/peer"
)

const (
	statusPath = fragment.PathPrefix + "status"
	// roundsPerPoll is the number of calls of Poll between two requests to a node that answers.
	roundsPerPoll       = 4
	pollTimeout         = 3 * time.Second
	formerMemberExpiry  = 30 * time.Second
	retainedStreamCount = 8
)

// statusRequest names its sender, so that a removed node stays reachable until its fragments have moved.
type statusRequest struct {
	Name, Address string
	Incarnation   uint64
}

type nodeStatus struct {
	Incarnation, DamageCount uint64
	IsDiskLow                bool
	// CanUseReserve says that the node has space above its log reserve, and refuses a fragment file that exceeds it. Earlier releases do not.
	CanUseReserve bool
	// ConfirmedShards lists the shards whose leader, on this node, has found all fragments of the sender intact.
	ConfirmedShards []int
	// Backlog holds the sender's fragments that the leaders on this node have yet to rebuild.
	Backlog Backlog
}

// NewHandler serves fragment.PathPrefix.
func (c *Cluster) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(fragment.PathPrefix, c.Disk.NewHandler(c.LocalName))
	mux.Handle("POST "+statusPath, peer.RequireNode(c.LocalName, peerrpc.NewHandler(c.serveStatus)))
	return mux
}

func (c *Cluster) serveStatus(_ context.Context, request statusRequest) (nodeStatus, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.placement.isMember(request.Name) {
		c.addNodeLocked(request.Name, request.Address).lastSeenAt = time.Now()
	}
	status := nodeStatus{Incarnation: c.incarnation, DamageCount: c.Disk.GetDamageCount(), IsDiskLow: c.IsDiskLow(), CanUseReserve: c.Disk.HasSpace()}
	for shard := range c.shards {
		status.Backlog.add(shard.getAuditSummary().backlogs[request.Name])
		if shard.confirmsFragments(request.Name, request.Incarnation) {
			status.ConfirmedShards = append(status.ConfirmedShards, shard.Number)
		}
	}
	return status, nil
}

func (c *Cluster) updateMembers() Topology {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	topology := c.GetTopology()
	if !slices.Equal(topology.Members, c.members) {
		c.members, c.placement = topology.Members, newPlacement(topology.Members, c.LocalName)
		c.placement.copyCount = topology.ReplicaCount
		c.placement.parity = max(0, min(max(c.MinParity, (topology.ReplicaCount-1)/2), len(c.members)-1))
		c.version++
		for _, member := range c.members {
			c.addNodeLocked(member.Name, member.Address)
		}
	}
	if !c.placement.isMember(c.LocalName) {
		c.addNodeLocked(c.LocalName, topology.LocalAddress)
	}
	return topology
}

// Poll updates the members, and starts the status requests that are due.
func (c *Cluster) Poll(ctx context.Context) {
	topology := c.updateMembers()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pollRound++
	for name, node := range c.nodes {
		node.holder.Streams.CloseSurplus(retainedStreamCount)
		switch {
		case !c.placement.isMember(name) && time.Since(node.lastSeenAt) > formerMemberExpiry:
			node.holder.Streams.CloseAll()
			delete(c.nodes, name)
			c.shares.forgetNode(name)
		case !node.isPolling && (!node.isUp || len(c.confirmedShards) < topology.ShardCount || c.pollRound%roundsPerPoll == 0):
			node.isPolling = true
			c.polls.Go(func() { c.pollNode(ctx, node, statusRequest{c.LocalName, topology.LocalAddress, c.incarnation}) })
		}
	}
}

func (c *Cluster) pollNode(ctx context.Context, node *nodeState, request statusRequest) {
	ctx, cancel := context.WithTimeout(ctx, max(pollTimeout, c.MinSlowDelay))
	defer cancel()
	var status nodeStatus
	var err error
	if holder := node.holder; holder.Local != nil {
		status, err = c.serveStatus(ctx, request)
	} else {
		status, err = peerrpc.Call[nodeStatus](ctx, c.Network.Client(), holder.Address, statusPath+"?node="+url.QueryEscape(holder.Name), request)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		if status.Incarnation != node.status.Incarnation {
			node.avoidedUntil = time.Time{}
			c.shares.forgetNode(node.holder.Name)
		}
		if !node.isUp || status.Incarnation != node.status.Incarnation || status.DamageCount != node.status.DamageCount {
			c.version++
		}
		node.status, node.lastSeenAt = status, time.Now()
	} else if node.isUp {
		c.version++
	}
	node.isUp, node.isPolled, node.isPolling = err == nil, true, false
	for _, number := range status.ConfirmedShards {
		c.confirmedShards[number] = true
	}
}

// CheckRemoved returns an error while this node is no member and still has fragments.
func (c *Cluster) CheckRemoved() error {
	members := c.GetTopology().Members
	if len(members) > 0 && !slices.ContainsFunc(members, func(member Member) bool { return member.Name == c.LocalName }) {
		if count := c.Disk.CountFiles(); count > 0 {
			return fmt.Errorf("coordinator %s is not a cluster member and still holds %d fragments", c.LocalName, count)
		}
	}
	return nil
}

// CheckReady returns an error until every shard has confirmed this node's fragments, once since the node started.
// Silence confirms nothing: an operator takes readiness as the signal to replace the next disk.
func (c *Cluster) CheckReady() error {
	shardCount := c.GetTopology().ShardCount
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for number := range shardCount {
		if !c.confirmedShards[number] {
			return fmt.Errorf("shard %d: no leader has checked or rebuilt the fragments of this coordinator yet", number)
		}
	}
	return nil
}

// GetBacklog returns the fragments of this node that the leaders have found missing or damaged, and have yet to rebuild.
func (c *Cluster) GetBacklog() (total Backlog) {
	for _, node := range c.getView().nodes {
		if node.isUp {
			total.add(node.status.Backlog)
		}
	}
	return total
}
