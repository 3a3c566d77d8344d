package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// Values of Fault.Action. ActionStallDisk applies only to coordinators, and the last three only to agents.
const (
	ActionKill      = "kill"
	ActionRestart   = "restart"
	ActionPause     = "pause"
	ActionSlow      = "slow"
	ActionPartition = "partition"
	ActionStallDisk = "stall_disk"
	ActionUpgrade   = "upgrade"
	ActionRetire    = "retire"
	ActionCrash     = "crash"
)

// Values of Fault.Target.
const (
	TargetCoordinatorLeader   = "coordinator_leader"
	TargetCoordinatorFollower = "coordinator_follower"
	TargetCoordinator         = "coordinator"
	TargetHotAgent            = "hot_agent"
	TargetRandomAgent         = "random_agent"
	TargetRandomService       = "random_service"
	TargetStorageNode         = "storage_node"
)

// Values of Fault.Disk.
const (
	DiskKept  = "kept"
	DiskEmpty = "empty"
	DiskOld   = "old"
)

// All is the value of Fault.Shard and Fault.Count that the file spells "all".
const All = -1

const (
	maxOccurrences = 10000
	// upgradeSeconds is the time for which an upgrade counts as an active fault when targets are chosen.
	upgradeSeconds = 0.5
	// minServiceFaultSeconds exceeds the longest tick of the generator, which starts and ends these faults at ticks.
	minServiceFaultSeconds = 0.1
)

// Fault describes one injected failure.
type Fault struct {
	AtS       float64
	EveryS    float64
	Action    string
	Target    string
	Shard     int
	Count     int
	DurationS float64
	Disk      string
}

// TargetsAgents reports whether the fault selects agents.
func (f *Fault) TargetsAgents() bool {
	return f.Target == TargetHotAgent || f.Target == TargetRandomAgent
}

// TargetsServices reports whether the fault selects service processes.
func (f *Fault) TargetsServices() bool { return f.Target == TargetRandomService }

// TargetsHosts reports whether the fault selects processes of hosts, and not coordinators.
func (f *Fault) TargetsHosts() bool { return f.TargetsAgents() || f.TargetsServices() }

// RemovesHost reports whether the services of the fault's hosts end.
func (f *Fault) RemovesHost() bool { return f.Action == ActionRetire || f.Action == ActionCrash }

// getEndS returns the time from which another fault may choose the same processes.
func (f *Fault) getEndS() float64 {
	switch {
	case f.Action == ActionKill || f.RemovesHost():
		return math.Inf(1)
	case f.Action == ActionUpgrade:
		return f.AtS + upgradeSeconds
	default:
		return f.AtS + f.DurationS
	}
}

func (s *Scenario) readFault(m *mapping) Fault {
	m.requireFields("at_s", "action", "target")
	hasShard, hasDisk := m.hasField("shard"), m.hasField("disk")
	coordinatorTargets := []string{TargetCoordinatorLeader, TargetCoordinatorFollower, TargetCoordinator}
	fault := Fault{
		AtS:       m.readNumber("at_s", 0, 0, s.DurationS),
		EveryS:    m.readNumber("every_s", 0, 0, maxSeconds),
		Action:    m.readChoice("action", ActionKill, ActionRestart, ActionPause, ActionSlow, ActionPartition, ActionStallDisk, ActionUpgrade, ActionRetire, ActionCrash),
		Target:    m.readChoice("target", append(coordinatorTargets, TargetHotAgent, TargetRandomAgent, TargetRandomService, TargetStorageNode)...),
		Shard:     m.readIntegerOrAll("shard", 0),
		Count:     m.readIntegerOrAll("count", 1),
		DurationS: m.readNumber("duration_s", 5, 0, maxSeconds),
		Disk:      m.readChoice("disk", DiskKept, DiskEmpty, DiskOld),
	}
	if hasShard && !slices.Contains(coordinatorTargets, fault.Target) {
		m.reportf("shard", "applies only to coordinator targets, not to %s", fault.Target)
	}
	if hasDisk && fault.Action != ActionRestart {
		m.reportf("disk", "applies only to restart, not to %s", fault.Action)
	}
	if (fault.Action == ActionUpgrade || fault.RemovesHost()) && !fault.TargetsAgents() {
		m.reportf("action", "%s applies only to agents, not to %s", fault.Action, fault.Target)
	}
	if fault.Action == ActionStallDisk && fault.TargetsAgents() {
		m.reportf("action", "%s applies only to coordinators, not to %s", fault.Action, fault.Target)
	}
	if fault.TargetsServices() {
		checkServiceFault(m, &fault, hasDisk)
	}
	if len(*m.problems) == 0 && fault.EveryS > 0 && s.DurationS-fault.AtS > maxOccurrences*fault.EveryS {
		m.reportf("every_s", "%v repeats the fault over %d times", fault.EveryS, maxOccurrences)
	}
	return fault
}

func checkServiceFault(m *mapping, fault *Fault, hasDisk bool) {
	if fault.Action != ActionRestart && fault.Action != ActionPause {
		m.reportf("action", "expected restart or pause for %s, found %s", fault.Target, fault.Action)
	}
	if fault.DurationS < minServiceFaultSeconds {
		m.reportf("duration_s", "expected at least %v for %s, found %v", minServiceFaultSeconds, fault.Target, fault.DurationS)
	}
	if hasDisk {
		m.reportf("disk", "does not apply to %s", fault.Target)
	}
}

// Occurrence is one repetition of a fault. AtS is its own time.
type Occurrence struct {
	Fault
	// Hosts are the host indexes of a fault that targets agents or services.
	Hosts []int

	seed, stream uint64
}

// ShuffleCandidates returns a seeded permutation of the indexes below count. The first candidates that qualify become
// the targets, which is a uniform choice.
func (o *Occurrence) ShuffleCandidates(count int) []int {
	return rand.New(rand.NewPCG(o.seed, o.stream)).Perm(count)
}

// PlanFaults returns every occurrence of every fault, in time order. Host targets depend only on the scenario, so all
// machines of a run agree on them. Coordinator targets depend on the roles at that time, and are left open.
func (s *Scenario) PlanFaults() (occurrences []Occurrence) {
	for index, fault := range s.Faults {
		next := Occurrence{Fault: fault, seed: uint64(s.Seed)}
		for repetition := 0; repetition == 0 || fault.EveryS > 0 && next.AtS < s.DurationS; repetition++ {
			next.stream = uint64(repetition<<32 | index)
			occurrences = append(occurrences, next)
			next.AtS = fault.AtS + float64(repetition+1)*fault.EveryS
		}
	}
	slices.SortStableFunc(occurrences, func(a, b Occurrence) int { return cmp.Compare(a.AtS, b.AtS) })
	planner := newHostPlanner(s)
	for index := range occurrences {
		if occurrences[index].TargetsHosts() {
			planner.chooseHosts(&occurrences[index])
		}
	}
	return occurrences
}
