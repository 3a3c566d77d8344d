package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// recoveryVersionGap puts a recovered state above any version that an unreachable node may have cached.
	recoveryVersionGap = 1 << 20
	// recoveryRevisionGap does the same for the settings that agents have applied.
	recoveryRevisionGap = 1000
)

// ForceRecovery restores every group that has no leader from the replicas that answer. A group without a majority of
// intact voters is restored only if acceptDataLoss is set, which also gives up the stored data that no replica holds.
// The result lists the groups that did not fail, even with an error.
func (c *Cluster) ForceRecovery(ctx context.Context, acceptDataLoss bool) ([]raftgroup.Recovery, error) {
	topology := c.GetTopology()
	if topology == nil {
		return nil, errNotInitialized
	}
	c.refreshState(ctx, topology.listAddresses())
	topology = c.GetTopology()
	nodes := make([]raftgroup.Peer, len(topology.Nodes))
	for index, node := range topology.Nodes {
		nodes[index] = raftgroup.Peer{Name: node.Name, Address: node.Address}
	}
	running := c.raftHost.ListRunningNodes(ctx, nodes)
	results := make([]raftgroup.Recovery, len(topology.Shards)+1)
	err := topology.forEachGroup(func(index int) error {
		result, err := c.raftHost.ForceRecovery(ctx, topology.getGroupKey(index), topology.getPlacement(index).Peers, running, acceptDataLoss)
		if err == nil && index == metadataGroup {
			err = c.restoreMetadata(ctx, result.Action)
		} else if err == nil {
			result.LossUnknown = result.Action != raftgroup.RecoveryNone
			err = c.assessStoredData(ctx, topology, assessmentRequest{index, acceptDataLoss}, &result)
		}
		if err == nil {
			results[index-metadataGroup] = result
		}
		return err
	})
	results = slices.DeleteFunc(results, func(result raftgroup.Recovery) bool { return result.Group == "" })
	if errors.Is(err, raftgroup.ErrDataLossNotAccepted) {
		return results, fmt.Errorf("%w: %w; pass --accept-data-loss to continue", ErrInvalidRequest, err)
	}
	if err != nil {
		return results, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return results, nil
}

// assessmentRequest asks a shard's leader what the shard holds after a recovery.
type assessmentRequest struct {
	Shard          int  `json:"shard"`
	AcceptDataLoss bool `json:"accept_data_loss"`
}

func (c *Cluster) serveAssessment(ctx context.Context, request assessmentRequest, acknowledge func()) (result raftgroup.Recovery, err error) {
	if group := c.replicas.getGroup(request.Shard); group == nil || !group.GetStatus().Leading {
		return result, raftgroup.ErrNotLeader
	}
	if acknowledge(); request.AcceptDataLoss {
		result.LostBytes, err = c.replicas.host.AcceptDataLoss(ctx, request.Shard)
	}
	result.LastWriteAt = c.replicas.host.GetLastWriteTime(request.Shard)
	return result, err
}

// assessStoredData completes result from the shard's leader, which a recovered group has yet to elect.
func (c *Cluster) assessStoredData(ctx context.Context, topology *Topology, request assessmentRequest, result *raftgroup.Recovery) error {
	const electionWaitTimeout, assessmentTimeout = 10 * time.Second, 50 * time.Second // AcceptDataLoss may read whole files.
	requestAssessment := func(ctx context.Context, address string) (raftgroup.Recovery, error) {
		return peerrpc.CallAcknowledged[raftgroup.Recovery](ctx, requestTimeout, c.client, address, assessmentPath, request)
	}
	for deadline := time.Now().Add(electionWaitTimeout); ; {
		var err error
		for _, answer := range peerrpc.CallEach(ctx, assessmentTimeout, topology.listAddresses(), requestAssessment) {
			if err = errors.Join(err, answer.Err); answer.Err == nil {
				result.LostBytes, result.LastWriteAt = answer.Response.LostBytes, answer.Response.LastWriteAt
				return nil
			}
		}
		if time.Now().After(deadline) || ctx.Err() != nil || !wait.ForChannelOrTimeout(c.ctx, ctx.Done(), retryInterval) {
			return err
		}
	}
}

// restoreMetadata commits the newest cached state, which may be ahead of a recovered log. The command has no effect
// on a group that lost nothing.
func (c *Cluster) restoreMetadata(ctx context.Context, action raftgroup.RecoveryAction) error {
	state := *c.cache.getState()
	if action == raftgroup.RecoveryRebuilt || action == raftgroup.RecoveryRecreated {
		topology := *state.Topology
		topology.Version += recoveryVersionGap
		state.Version, state.Topology = state.Version+recoveryVersionGap, &topology
		recovered := *state.getSettings()
		state.FirstLostRevision = cmp.Or(state.FirstLostRevision, recovered.Revision+1)
		recovered.Revision += recoveryRevisionGap
		state.Settings = &recovered
	}
	return c.commitChange(ctx, changeRequest{Command: command{Reset: &state}})
}
