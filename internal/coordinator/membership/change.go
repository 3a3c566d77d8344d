package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const changeTimeout = 15 * time.Second

// changeRequest is a change that any node sends to the metadata leader. It is idempotent.
type changeRequest struct {
	ClusterID  string  `json:"cluster_id"`
	RemoveNode string  `json:"remove_node,omitempty"`
	AddNode    *Node   `json:"add_node,omitempty"`
	Command    command `json:"command"` // Used if no node is added or removed.
}

// submitChange tries the metadata nodes in turn until the leader has applied request. It returns the leader's address.
func (c *Cluster) submitChange(ctx context.Context, request changeRequest) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for {
		topology := c.GetTopology()
		if topology == nil {
			return "", errNotInitialized
		}
		request.ClusterID = topology.ClusterID
		var err error
		for _, peer := range topology.getPlacement(metadataGroup).Peers {
			address := c.resolveAddress(topology, peer.Address)
			if _, err = callNode[struct{}](ctx, requestTimeout, c, address, changePath, request); err == nil || errors.Is(err, ErrInvalidRequest) {
				return address, err
			}
		}
		if !wait.ForChannelOrTimeout(c.ctx, ctx.Done(), retryInterval) || ctx.Err() != nil {
			return "", fmt.Errorf("%w: the metadata group has no reachable leader: %w", ErrUnavailable, err)
		}
	}
}

// resolveAddress replaces this node's address in topology by its current one, so that the only node of a cluster can
// commit its own change of address.
func (c *Cluster) resolveAddress(topology *Topology, address string) string {
	if self, isMember := topology.FindNode(c.config.Name); isMember && self.Address == address {
		return c.config.AdvertiseAddress
	}
	return address
}

// commitChange submits request, then sends the new state to all nodes, so that the change is in effect on return.
func (c *Cluster) commitChange(ctx context.Context, request changeRequest) error {
	leaderAddress, err := c.submitChange(ctx, request)
	if err != nil {
		return err
	}
	c.refreshState(ctx, []string{leaderAddress})
	state := c.cache.getState()
	if _, err := callNodes[struct{}](ctx, requestTimeout, c, state.Topology.listAddresses(), installPath, installRequest{*state, c.getUsedStoreLocation()}); err != nil {
		c.logger.Info("some coordinators will get the new cluster state by polling", "error", err)
	}
	return nil
}

func (c *Cluster) serveChange(ctx context.Context, request changeRequest) (struct{}, error) {
	group := c.getLedMetadataGroup()
	if group == nil || group.GetClusterID() != request.ClusterID {
		return struct{}{}, raftgroup.ErrNotLeader
	}
	// A deposed leader must not refuse a change, or skip it as redundant, on the evidence of an old state.
	if err := group.WaitForReadIndex(ctx); err != nil {
		return struct{}{}, err
	}
	state, change := c.metadata.state.Load(), &request.Command
	if state.Topology == nil && change.Reset == nil {
		return struct{}{}, errors.New("the metadata group has no state: run `retrace admin force-recovery`")
	}
	if request.AddNode != nil || request.RemoveNode != "" {
		return struct{}{}, c.commitTopology(ctx, group, request)
	}
	// Every coordinator registers every host, so most registrations are duplicates.
	change.RegisterHosts = slices.DeleteFunc(change.RegisterHosts, state.containsHost)
	if err := state.validateSettingsUpdate(change.UpdateSettings); err != nil {
		return struct{}{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if change.isEmpty() {
		return struct{}{}, nil
	}
	return struct{}{}, group.ProposeAndWait(ctx, encodeVersioned(change))
}

func (c *Cluster) commitTopology(ctx context.Context, group *raftgroup.Group, request changeRequest) error {
	for {
		topology := c.metadata.state.Load().Topology
		if request.isSatisfiedBy(topology) {
			return nil
		}
		next, err := topology.changeNodes(request.RemoveNode, request.AddNode)
		if err != nil {
			return err
		}
		// The command has no effect if a concurrent change commits first.
		if err := group.ProposeAndWait(ctx, encodeVersioned(&command{Topology: next})); err != nil {
			return err
		}
	}
}

func (r *changeRequest) isSatisfiedBy(topology *Topology) bool {
	removed, isPresent := topology.FindNode(r.RemoveNode)
	if r.AddNode == nil {
		return !isPresent
	}
	return slices.Contains(topology.Nodes, *r.AddNode) && (!isPresent || removed == *r.AddNode)
}
