package fault

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

const (
	// The mean duration exceeds the mean gap, so most faults overlap another.
	meanGapSeconds     = 3.0
	minDurationSeconds = 0.2
	maxDurationSeconds = 7.0
	maxTimeDraws       = 100 // A very short scenario may have no time that avoids the restart of all coordinators.
	// scheduleStream separates these draws from those of the targets, whose streams are the fault indexes.
	scheduleStream = math.MaxUint64
)

// GenerateSchedule returns overlapping faults that depend only on the seed and the duration of s.
// Every fault ends within the duration. One restarts all coordinators together. Exactly one empties or rolls back a
// coordinator's disk: a second could start before the first is repaired, and so destroy a majority.
func GenerateSchedule(s *scenario.Scenario) []scenario.Fault {
	random := rand.New(rand.NewPCG(uint64(s.Seed), scheduleStream))
	fullRestart := scenario.Fault{
		Action: scenario.ActionRestart, Target: scenario.TargetCoordinator, Shard: scenario.All, Count: scenario.All, Disk: scenario.DiskKept,
	}
	drawTimes(random, &fullRestart, s.DurationS)
	faults := []scenario.Fault{drawCoordinatorFault(random)}
	faults[0].Action, faults[0].Disk = scenario.ActionRestart, drawChoice(random, scenario.DiskEmpty, scenario.DiskOld)
	for range int(s.DurationS / meanGapSeconds) {
		faults = append(faults, drawChoice(random, drawCoordinatorFault, drawAgentFault)(random))
	}
	for index := range faults {
		for range maxTimeDraws {
			if drawTimes(random, &faults[index], s.DurationS); !competesForTargets(faults[index], fullRestart) {
				break
			}
		}
	}
	faults = append(faults, fullRestart)
	slices.SortFunc(faults, func(a, b scenario.Fault) int { return cmp.Compare(a.AtS, b.AtS) })
	return slices.Concat(faults, drawLifecycleFaults(random, s.DurationS), drawServiceFaults(random, s.DurationS))
}

// drawServiceFaults returns two restarts and two pauses of service processes.
func drawServiceFaults(random *rand.Rand, runSeconds float64) (faults []scenario.Fault) {
	for _, action := range slices.Repeat([]string{scenario.ActionRestart, scenario.ActionPause}, 2) {
		fault := scenario.Fault{Action: action, Target: scenario.TargetRandomService, Count: 1, Disk: scenario.DiskKept}
		drawTimes(random, &fault, runSeconds)
		fault.DurationS = max(fault.DurationS, minDurationSeconds)
		faults = append(faults, fault)
	}
	return faults
}

// drawLifecycleFaults returns repeated upgrades of agents, one slow agent, one crash and two retirements.
func drawLifecycleFaults(random *rand.Rand, runSeconds float64) []scenario.Fault {
	faults := []scenario.Fault{
		{Action: scenario.ActionUpgrade, Target: scenario.TargetRandomAgent, EveryS: meanGapSeconds},
		{Action: scenario.ActionUpgrade, Target: scenario.TargetHotAgent},
		{Action: scenario.ActionSlow, Target: drawChoice(random, scenario.TargetHotAgent, scenario.TargetRandomAgent)},
		{Action: scenario.ActionCrash, Target: scenario.TargetRandomAgent},
		{Action: scenario.ActionRetire, Target: scenario.TargetRandomAgent},
		{Action: scenario.ActionRetire, Target: scenario.TargetRandomAgent},
	}
	for index := range faults {
		faults[index].Count, faults[index].Disk = 1, scenario.DiskKept
		if faults[index].EveryS == 0 {
			drawTimes(random, &faults[index], runSeconds)
		}
	}
	return faults
}

func drawTimes(random *rand.Rand, fault *scenario.Fault, runSeconds float64) {
	fault.DurationS = roundDownSeconds(min(minDurationSeconds+random.Float64()*(maxDurationSeconds-minDurationSeconds), runSeconds/4))
	fault.AtS = roundDownSeconds(random.Float64() * (runSeconds - fault.DurationS))
}

// roundDownSeconds keeps the times in reports short.
func roundDownSeconds(seconds float64) float64 { return math.Floor(100*seconds) / 100 }

// competesForTargets reports whether fault would exempt a coordinator from fullRestart, or find no target during it.
func competesForTargets(fault, fullRestart scenario.Fault) bool {
	const marginSeconds = 1.5 // Resolving a role delays a fault by up to a second while a coordinator is unreachable.
	return !fault.TargetsAgents() &&
		fault.AtS < fullRestart.AtS+fullRestart.DurationS+minDurationSeconds && fullRestart.AtS < fault.AtS+fault.DurationS+marginSeconds
}

func drawCoordinatorFault(random *rand.Rand) scenario.Fault {
	const shardIndexLimit = 720 // Run takes the index modulo the shard count.
	return scenario.Fault{
		Action: drawChoice(random, scenario.ActionRestart, scenario.ActionPause, scenario.ActionPartition),
		Target: drawChoice(random, scenario.TargetCoordinatorLeader, scenario.TargetCoordinatorFollower),
		Shard:  random.IntN(shardIndexLimit), Count: 1, Disk: scenario.DiskKept,
	}
}

func drawAgentFault(random *rand.Rand) scenario.Fault {
	fault := scenario.Fault{
		Action: drawChoice(random, scenario.ActionRestart, scenario.ActionPause, scenario.ActionPartition),
		Target: drawChoice(random, scenario.TargetHotAgent, scenario.TargetRandomAgent),
		Count:  drawChoice(random, 1, 2), Disk: scenario.DiskKept,
	}
	if fault.Action == scenario.ActionRestart {
		fault.Disk = drawChoice(random, scenario.DiskKept, scenario.DiskEmpty, scenario.DiskOld)
	}
	return fault
}

func drawChoice[Choice any](random *rand.Rand, choices ...Choice) Choice {
	return choices[random.IntN(len(choices))]
}
