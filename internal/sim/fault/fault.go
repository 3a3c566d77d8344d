// Package fault injects the faults of a scenario (scenarios/FORMAT.md) into a local cluster. It needs no privilege.
//
// A process has at most one active fault. That fault is over once the process is started, resumed or reconnected,
// but the record of a restart extends until the process is ready.
package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/wait"
)

type injector struct {
	cluster      *localcluster.Cluster
	scenario     *scenario.Scenario
	epoch        time.Time
	coordinators []*process
	agents       []*process
}

// NeedsPartitions reports whether the cluster for a scenario must be started with Options.Partitionable.
func NeedsPartitions(s *scenario.Scenario) bool {
	return slices.ContainsFunc(s.Faults, func(fault scenario.Fault) bool { return fault.Action == scenario.ActionPartition })
}

// Run injects the faults of s, and returns those that had a target once the last has ended. epoch is scenario time 0,
// and cluster.Agents is in host index order. It is an error if a restarted process exits by itself or is not ready
// by the end of the run. The records are valid with an error too.
func Run(ctx context.Context, cluster *localcluster.Cluster, s *scenario.Scenario, epoch time.Time) ([]report.Fault, error) {
	ctx, cancel := context.WithDeadline(ctx, epoch.Add(s.GetEndTime()))
	defer cancel()
	in := &injector{cluster: cluster, scenario: s, epoch: epoch, coordinators: newProcesses(cluster.Coordinators), agents: newProcesses(cluster.Agents)}
	records, failures := make([]report.Fault, len(s.Faults)), make([]error, len(s.Faults))
	var group sync.WaitGroup
	for index, fault := range s.Faults {
		group.Go(func() {
			if err := in.runFault(ctx, index, &records[index]); err != nil {
				failures[index] = fmt.Errorf("faults.%d (%s of %s): %w", index, fault.Action, fault.Target, err)
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(records, func(record report.Fault) bool { return len(record.Nodes) == 0 }), errors.Join(failures...)
}

func (in *injector) runFault(ctx context.Context, index int, record *report.Fault) error {
	fault := in.scenario.Faults[index]
	candidates := in.shuffleCandidates(fault, rand.New(rand.NewPCG(uint64(in.scenario.Seed), uint64(index))))
	snapshot := diskSnapshot{faultIndex: index}
	if fault.Disk == scenario.DiskOld && sleepUntil(ctx, in.convertTime(fault.AtS/2)) {
		defer snapshot.remove()
		if err := snapshot.create(in.listPossibleTargets(fault, candidates)); err != nil {
			return err
		}
	}
	if !sleepUntil(ctx, in.convertTime(fault.AtS)) {
		return nil
	}
	targets := in.claimTargets(ctx, fault, candidates)
	*record = report.Fault{Action: fault.Action, Target: fault.Target, Agent: IsAgentTarget(fault.Target), StartS: time.Since(in.epoch).Seconds()}
	for _, target := range targets {
		record.Nodes = append(record.Nodes, target.node.Name)
	}
	err := in.applyAction(ctx, fault, targets, &snapshot)
	if record.EndS = time.Since(in.epoch).Seconds(); fault.Action == scenario.ActionKill {
		record.EndS = in.scenario.GetEndTime().Seconds()
	}
	return err
}

// applyAction starts the fault and ends it after its duration, or at the end of the run.
func (in *injector) applyAction(ctx context.Context, fault scenario.Fault, targets []*process, snapshot *diskSnapshot) error {
	end := time.Now().Add(scenario.ToDuration(fault.DurationS))
	if fault.Action == scenario.ActionPartition {
		return in.partitionUntil(ctx, targets, end)
	}
	failures := make([]error, len(targets))
	var group sync.WaitGroup
	for index, target := range targets {
		group.Go(func() {
			switch fault.Action {
			case scenario.ActionKill:
				target.node.Kill()
			case scenario.ActionPause:
				target.pauseUntil(ctx, end)
			case scenario.ActionRestart:
				failures[index] = target.restartAt(ctx, end, func() error { return snapshot.applyDiskMode(target, fault.Disk) })
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

func (in *injector) partitionUntil(ctx context.Context, targets []*process, end time.Time) error {
	nodes := make([]*localcluster.Node, len(targets))
	for index, target := range targets {
		nodes[index] = target.node
		defer target.hasFault.Store(false)
	}
	heal, err := in.cluster.Partition(nodes...)
	if err == nil {
		sleepUntil(ctx, end)
		heal()
	}
	return err
}

func (in *injector) convertTime(scenarioSeconds float64) time.Time {
	return in.epoch.Add(scenario.ToDuration(scenarioSeconds))
}

// sleepUntil returns false if ctx ends first.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	return wait.Sleep(ctx, time.Until(deadline))
}
