package coordinator

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	admissionsPath = "/node/v1/admissions"
	// admissionsInterval is also the timeout of one report.
	admissionsInterval = admission.ReportInterval
)

// triggerLimits connects the node's admission.Limiter to the settings and to the other nodes.
type triggerLimits struct {
	*admission.Limiter
	admitted wait.Signal
}

func newTriggerLimits(mux *http.ServeMux) triggerLimits {
	admitted := wait.NewSignal()
	limiter := admission.NewLimiter(admitted.Notify)
	mux.Handle("POST "+admissionsPath, peerrpc.NewHandler(func(_ context.Context, counts map[string]int) (struct{}, error) {
		limiter.AddPeerAdmissions(time.Now(), counts)
		return struct{}{}, nil
	}))
	return triggerLimits{limiter, admitted}
}

// followLimits applies the setting trigger_limits until ctx ends.
func (n *Node) followLimits(ctx context.Context) {
	for isRunning := true; isRunning; {
		changed := n.cluster.Changed()
		if topology := n.cluster.GetTopology(); topology != nil {
			n.limits.SetShards(len(topology.Shards), &n.leaderCount)
			n.limits.SetLimits(time.Now(), n.cluster.GetSettings().TriggerLimits, len(topology.Nodes))
		}
		isRunning = wait.ForChannel(ctx, changed)
	}
}

// reportAdmissions runs until ctx ends. A failed report is not repeated: a node that is cut off leads no shard.
func (n *Node) reportAdmissions(ctx context.Context) {
	for wait.ForChannel(ctx, n.limits.admitted) {
		nextReportAt, counts := time.Now().Add(admissionsInterval), n.limits.TakeAdmissions()
		peers := slices.DeleteFunc(slices.Clone(n.cluster.GetTopology().Nodes), func(node membership.Node) bool { return node.Name == n.cluster.GetSelf().Name })
		for range peerrpc.CallEach(ctx, admissionsInterval, peers, func(ctx context.Context, peer membership.Node) (struct{}, error) {
			return peerrpc.Call[struct{}](ctx, n.network.Client(), peer.Address, admissionsPath, counts)
		}) {
			continue
		}
		wait.Sleep(ctx, time.Until(nextReportAt))
	}
}
