package fault

import (
	"context"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// ChooseCoordinators passes the index and the targets of each occurrence to publish at its time, and injects nothing. The
// nodes run on other machines, and need only a Name and a Client. One machine must choose for all, because the first
// kill changes the roles that the others would see. Calls of publish are concurrent.
func ChooseCoordinators(ctx context.Context, nodes []*localcluster.Node, occurrences []scenario.Occurrence, epoch time.Time, publish func(index int, names []string)) {
	in := &injector{epoch: epoch, coordinators: newProcesses(nodes)}
	var running sync.WaitGroup
	for index, occurrence := range occurrences {
		running.Go(func() {
			if !sleepUntil(ctx, in.convertTime(occurrence.AtS)) {
				return
			}
			targets := in.claimTargets(ctx, occurrence.Fault, in.listCandidates(occurrence))
			var names []string
			for _, target := range targets {
				names = append(names, target.node.Name)
			}
			publish(index, names)
			if occurrence.Action != scenario.ActionKill {
				time.AfterFunc(scenario.ToDuration(occurrence.DurationS), func() {
					for _, target := range targets {
						target.hasFault.Store(false)
					}
				})
			}
		})
	}
	running.Wait()
}

// ApplyToCoordinator injects a kill, restart, pause or slow fault into a coordinator that belongs to no local cluster, and
// returns once it has ended.
func ApplyToCoordinator(ctx context.Context, node *localcluster.Node, fault scenario.Fault) error {
	return new(injector).applyAction(ctx, fault, newProcesses([]*localcluster.Node{node}), new(diskSnapshot))
}
