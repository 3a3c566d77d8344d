package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/coordinator/unresolved"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/settings"
)

const nodeUnresolvedPath = "/node/v1/unresolved"

func (n *Node) listLocalUnresolved(context.Context, struct{}) (client.UnresolvedList, error) {
	return n.metrics.Unresolved.ListEntries(time.Now()), nil
}

// ListUnresolved merges the counts of all coordinators. It omits the names that have been declared since.
func (n *Node) ListUnresolved(ctx context.Context) client.UnresolvedList {
	var nodes []membership.Node
	if topology := n.cluster.GetTopology(); topology != nil {
		nodes = topology.Nodes
	}
	fetchList := func(ctx context.Context, node membership.Node) (client.UnresolvedList, error) {
		return peerrpc.Call[client.UnresolvedList](ctx, n.network.Client(), node.Address, nodeUnresolvedPath, struct{}{})
	}
	matcher := settings.NewMatcher(n.cluster.GetSettings())
	isDeclared := func(entry client.Unresolved) bool {
		if entry.Setting == client.SettingEdgeServices {
			return matcher.IsEdgeService([]byte(entry.Name))
		}
		return matcher.IsExternalDestination(entry.Name)
	}
	var lists []client.UnresolvedList
	for _, result := range peerrpc.CallEach(ctx, nodeStatusTimeout, nodes, fetchList) {
		lists = append(lists, client.UnresolvedList{
			Unresolved: slices.DeleteFunc(result.Response.Unresolved, isDeclared), Truncated: result.Response.Truncated || result.Err != nil,
		})
	}
	return unresolved.MergeLists(lists)
}
