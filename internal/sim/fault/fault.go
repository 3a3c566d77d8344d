// Package fault injects the faults of a scenario (scenarios/FORMAT.md) into a local cluster. It needs no privilege.
//
// A process has at most one active fault. That fault is over once the process is started, resumed or reconnected,
// but the record of a restart extends until the process is ready.
package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// Services is the part of the generator that faults need.
type Services interface {
	// WaitForRetirement returns true once the service of a retired host has ended, or false if ctx ends first.
	WaitForRetirement(ctx context.Context, host int) bool
}

type injector struct {
	cluster      *localcluster.Cluster
	scenario     *scenario.Scenario
	services     Services
	epoch        time.Time
	coordinators []*process
	agents       map[int]*process // By host index. It lacks the hosts of other machines.
}

// ConfigureCluster enables the options of a cluster that the faults of s need.
func ConfigureCluster(options *localcluster.Options, s *scenario.Scenario) {
	for _, fault := range s.Faults {
		switch fault.Action {
		case scenario.ActionPartition:
			options.Partitionable = true
		case scenario.ActionStallDisk:
			options.StallableDisks = true
		}
	}
}

// NeedsLocalCoordinators reports whether Run can inject the fault only into a cluster that has its own coordinators.
func NeedsLocalCoordinators(fault scenario.Fault) bool {
	return fault.Action == scenario.ActionPartition || !fault.TargetsHosts()
}

// Run injects the faults of s into the nodes of cluster, and returns those that had a target once the last has ended.
// epoch is scenario time 0. It is an error if a restarted or upgraded process exits by itself or is not ready by the
// end of the run. The records are valid with an error too.
func Run(ctx context.Context, cluster *localcluster.Cluster, s *scenario.Scenario, services Services, epoch time.Time) ([]report.Fault, error) {
	ctx, cancel := context.WithDeadline(ctx, epoch.Add(s.GetEndTime()))
	defer cancel()
	in := &injector{cluster: cluster, scenario: s, services: services, epoch: epoch, coordinators: newProcesses(cluster.Coordinators), agents: map[int]*process{}}
	hostNames := s.GetHostNames()
	for _, agent := range newProcesses(cluster.Agents) {
		agent.host = slices.Index(hostNames, agent.node.Name)
		in.agents[agent.host] = agent
	}
	occurrences := s.PlanFaults()
	records, failures := make([]report.Fault, len(occurrences)), make([]error, len(occurrences))
	var group sync.WaitGroup
	for index, fault := range occurrences {
		group.Go(func() {
			records[index].Occurrence = index
			if err := in.runFault(ctx, fault, &records[index]); err != nil {
				failures[index] = fmt.Errorf("%s of %s at %g s: %w", fault.Action, fault.Target, fault.AtS, err)
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(records, func(record report.Fault) bool { return len(record.Nodes) == 0 }), errors.Join(failures...)
}

// ListPlannedAgentFaults returns the faults of agents and services in s with their scheduled times.
func ListPlannedAgentFaults(s *scenario.Scenario) (records []report.Fault) {
	hostNames := s.GetHostNames()
	for _, fault := range s.PlanFaults() {
		record := report.Fault{Action: fault.Action, Target: fault.Target, Agent: true, StartS: fault.AtS, EndS: fault.AtS + fault.DurationS}
		switch fault.Action {
		case scenario.ActionKill:
			record.EndS = s.GetEndTime().Seconds()
		case scenario.ActionCrash:
			record.EndS = fault.AtS
		}
		for _, host := range fault.Hosts {
			record.Nodes = append(record.Nodes, hostNames[host])
		}
		records = append(records, record)
	}
	return records
}

func (in *injector) runFault(ctx context.Context, fault scenario.Occurrence, record *report.Fault) error {
	candidates := in.listCandidates(fault)
	if fault.TargetsServices() {
		recordServiceFault(fault.Fault, candidates, record)
		return nil
	}
	snapshot := diskSnapshot{faultIndex: record.Occurrence}
	if fault.Disk == scenario.DiskOld && sleepUntil(ctx, in.convertTime(fault.AtS/2)) {
		defer snapshot.remove()
		if err := snapshot.create(candidates); err != nil {
			return err
		}
	}
	if len(candidates) == 0 || !sleepUntil(ctx, in.convertTime(fault.AtS)) {
		return nil
	}
	targets := in.claimTargets(ctx, fault.Fault, candidates)
	record.Action, record.Target, record.Agent, record.StartS = fault.Action, fault.Target, fault.TargetsAgents(), time.Since(in.epoch).Seconds()
	if fault.RemovesHost() {
		record.StartS = fault.AtS // The generator removes the host at exactly this time.
	}
	for _, target := range targets {
		record.Nodes = append(record.Nodes, target.node.Name)
	}
	err := in.applyAction(ctx, fault.Fault, targets, &snapshot)
	if record.EndS = time.Since(in.epoch).Seconds(); fault.Action == scenario.ActionKill {
		record.EndS = in.scenario.GetEndTime().Seconds()
	}
	return err
}

// recordServiceFault only describes the fault. The generator owns the service processes, and signals them at these times.
func recordServiceFault(fault scenario.Fault, agents []*process, record *report.Fault) {
	*record = report.Fault{
		Occurrence: record.Occurrence, Action: fault.Action, Target: fault.Target, Agent: true, StartS: fault.AtS, EndS: fault.AtS + fault.DurationS,
	}
	for _, agent := range agents {
		record.Nodes = append(record.Nodes, agent.node.Name)
	}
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
			case scenario.ActionKill, scenario.ActionCrash:
				target.node.Kill()
			case scenario.ActionPause:
				target.pauseUntil(ctx, end)
			case scenario.ActionSlow:
				target.throttleUntil(ctx, end)
			case scenario.ActionStallDisk:
				failures[index] = target.stallDiskUntil(ctx, end)
			case scenario.ActionRestart:
				failures[index] = target.restartAt(ctx, end, func() error { return snapshot.applyDiskMode(target, fault.Disk) })
			case scenario.ActionUpgrade:
				failures[index] = target.upgradeAgent(ctx, in.coordinators)
			case scenario.ActionRetire:
				target.retireAgent(ctx, in.services)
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
	if err == nil && len(targets) > 0 && targets[0].waitForFaultEnd(ctx, end) {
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
