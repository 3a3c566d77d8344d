package fleet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/sim/report"
)

// A machine differs from the median of its role if it is off by this factor. Equal machines vary by about a tenth.
const notableFactor = 1.25

// maxStolenShare is the share of a machine's cores that other tenants may take before it counts as slower.
const maxStolenShare = 0.1

// minIdleShare is the share of idle cores above which a machine mostly waited.
const minIdleShare = 0.2

// machineResult joins a machine's record with its part of the report.
type machineResult struct {
	*Record
	name string
	// work counts a coordinator's offered requests, by the shards that it led at the start, or an agent machine's pins.
	work float64
	// finishTimes has, by phase, the scenario time of the machine's last event.
	finishTimes [phaseCount]float64
	faults      []string
}

type phase int

const (
	phasePinned phase = iota // Of agent machines. The others are phases of coordinators.
	phaseAnswered
	phaseStored
	phaseFinished
	phaseCount
)

var phaseNames = [phaseCount]string{"Pinned", "Answered", "Granted and stored", "Status"}

func joinMachines(built *report.Report, records []Record) (coordinators, agentMachines []*machineResult) {
	byName, byAgentIndex := map[string]*machineResult{}, map[int]*machineResult{}
	for index := range records {
		joined := &machineResult{Record: &records[index], name: fmt.Sprintf("machine %d", records[index].Index)}
		if joined.Index >= built.CoordinatorCount {
			byAgentIndex[joined.Index-built.CoordinatorCount] = joined
			agentMachines = append(agentMachines, joined)
			continue
		}
		joined.name = getCoordinatorName(joined.Index)
		for _, injected := range joined.Faults {
			joined.faults = append(joined.faults, injected.Action)
		}
		byName[joined.name] = joined
		coordinators = append(coordinators, joined)
	}
	for _, shard := range built.Shards {
		if leader := byName[shard.Leader]; leader != nil {
			leader.work += float64(shard.Offered)
			leader.extendPhase(phaseAnswered, shard.LastAnswerS)
			leader.extendPhase(phaseStored, shard.LastStoredS)
			leader.extendPhase(phaseFinished, shard.LastFinishS)
		}
	}
	for _, host := range built.Hosts {
		if owner := byAgentIndex[host.Machine]; owner != nil {
			owner.work += float64(host.PinCount)
			owner.extendPhase(phasePinned, host.LastPinS)
			byName[host.Host] = owner
		}
	}
	for _, injected := range built.Faults {
		for _, name := range injected.Nodes {
			if owner := byName[name]; owner != nil && injected.IsFailure() && !slices.Contains(owner.faults, injected.Action) {
				owner.faults = append(owner.faults, injected.Action)
			}
		}
	}
	return coordinators, agentMachines
}

func (m *machineResult) extendPhase(extended phase, timeS float64) {
	m.finishTimes[extended] = max(m.finishTimes[extended], timeS)
}

// getQuantile returns the nearest-rank quantile of getValue, or 0 with no machine.
func getQuantile(machines []*machineResult, quantile float64, getValue func(*machineResult) float64) float64 {
	if len(machines) == 0 {
		return 0
	}
	return getValue(sortMachines(machines, getValue)[max(0, int(math.Ceil(quantile*float64(len(machines))))-1)])
}

func sortMachines(machines []*machineResult, getValue func(*machineResult) float64) []*machineResult {
	return slices.SortedStableFunc(slices.Values(machines), func(a, b *machineResult) int { return cmp.Compare(getValue(a), getValue(b)) })
}

// explainMachine names what distinguishes a machine from the median of its peers during period, with the measurements.
func explainMachine(m *machineResult, peers []*machineResult, period report.Interval) string {
	speed := m.Speed / getQuantile(peers, 0.5, func(peer *machineResult) float64 { return peer.Speed })
	work := m.work / max(1, getQuantile(peers, 0.5, func(peer *machineResult) float64 { return peer.work }))
	stolenCores, idleCores := m.getRate(CounterStolenCPU, period), m.getRate(CounterIdleCPU, period)
	var causes []string
	if len(m.faults) > 0 {
		causes = append(causes, "a fault ("+strings.Join(m.faults, ", ")+")")
	}
	if speed < 1/notableFactor || stolenCores > maxStolenShare*float64(m.CoreCount) {
		causes = append(causes, "a slower machine")
	}
	if work > notableFactor {
		causes = append(causes, "more work")
	}
	if len(causes) == 0 && idleCores > minIdleShare*float64(m.CoreCount) {
		causes = append(causes, "waiting for others")
	} else if len(causes) == 0 {
		causes = append(causes, "short of CPU")
	}
	return fmt.Sprintf("%s; speed %.2f and work %.2f of the median, %.1f cores idle and %.1f stolen, %.0f retransmissions/s",
		strings.Join(causes, ", "), speed, work, idleCores, stolenCores, m.getRate(CounterRetransmissions, period))
}
