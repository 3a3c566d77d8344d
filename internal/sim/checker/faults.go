package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// The margins of the section Outcomes in scenarios/FORMAT.md.
const (
	affectedAfter = 5 * time.Second
	relatedBefore = 100 * time.Second
	relatedAfter  = 10 * time.Second
	// excusingSilence is how long an agent must have been silent before its unreferenced visits are excused.
	excusingSilence = 60 * time.Second
)

// queueReadDelay is the time that a running agent is given to read a span from the library's queue.
const queueReadDelay = 100 * time.Millisecond

type interval struct{ start, end time.Duration }

// intervalSet holds disjoint intervals in ascending order.
type intervalSet []interval

// addInterval must be called in the order of the intervals' starts.
func (set *intervalSet) addInterval(added interval) {
	const maxGap = 50 * time.Millisecond // A fault that starts at the end of another is injected a little later.
	if last := len(*set) - 1; last >= 0 && added.start <= (*set)[last].end+maxGap {
		(*set)[last].end = max((*set)[last].end, added.end)
	} else {
		*set = append(*set, added)
	}
}

func (set intervalSet) overlapsInterval(start, end time.Duration) bool {
	for _, member := range set {
		if member.start <= end && member.end >= start {
			return true
		}
	}
	return false
}

func (set intervalSet) coversInterval(start, end time.Duration) bool {
	return slices.ContainsFunc(set, func(member interval) bool { return member.start <= start && member.end >= end })
}

func (set intervalSet) measureOverlap(start, end time.Duration) (total time.Duration) {
	for _, member := range set {
		total += max(0, min(member.end, end)-max(member.start, start))
	}
	return total
}

// faultIndex holds the times of the faults of a run.
type faultIndex struct {
	hosts           []workload.Host
	faultsByHost    []intervalSet
	faultsByService []intervalSet
	silenceByHost   []intervalSet // The agent sends nothing to the coordinators.
	stopsByHost     []intervalSet // The agent may read nothing from its services.

	deadHostPeriods   intervalSet // Some agent is silent. One that has crashed stays so.
	coordinatorFaults intervalSet // Some shard may be unable to commit.
}

func (c *Checker) newFaultIndex(faults []report.Fault) *faultIndex {
	hosts := c.workload.Hosts
	index := &faultIndex{
		hosts: hosts, faultsByHost: make([]intervalSet, len(hosts)), faultsByService: make([]intervalSet, c.workload.Scenario.Fleet.Services),
		silenceByHost: make([]intervalSet, len(hosts)), stopsByHost: make([]intervalSet, len(hosts)),
	}
	for _, fault := range slices.SortedFunc(slices.Values(faults), func(a, b report.Fault) int { return cmp.Compare(a.StartS, b.StartS) }) {
		period := interval{scenario.ToDuration(fault.StartS), scenario.ToDuration(fault.EndS)}
		if !fault.Agent {
			if fault.Action == scenario.ActionKill { // A shard that needs this node never finishes the trace.
				period.end = period.start
			}
			index.coordinatorFaults.addInterval(interval{period.start, period.end + maxElectionTime})
			continue
		}
		for _, name := range fault.Nodes {
			if host, found := c.hostIndexes[name]; found && fault.IsFailure() {
				index.addFault(host, &fault, period)
			}
		}
	}
	return index
}

func (index *faultIndex) addFault(host int, fault *report.Fault, period interval) {
	index.faultsByHost[host].addInterval(period)
	if fault.TargetsServices() {
		return // The agent keeps running, so it must keep what it has received.
	}
	index.faultsByService[index.hosts[host].Service].addInterval(period)
	if fault.Action != scenario.ActionSlow {
		index.silenceByHost[host].addInterval(period)
		dead := period
		if fault.Action == scenario.ActionCrash {
			dead.end = workload.Never / 2 // addInterval adds a margin.
		}
		index.deadHostPeriods.addInterval(dead)
	}
	if fault.Action != scenario.ActionPartition {
		index.stopsByHost[host].addInterval(period)
	}
}

func (index *faultIndex) classifyRequest(request *workload.Request) (isUnaffected, isUnrelated bool) {
	lastEvent := request.Start
	for visit := range request.Visits {
		lastEvent = max(lastEvent, request.Visits[visit].End)
	}
	for _, source := range request.Sources {
		lastEvent = max(lastEvent, source.Time)
	}
	isUnrelated = true
	for visitIndex := range request.Visits {
		visit := &request.Visits[visitIndex]
		if index.faultsByHost[visit.Host].overlapsInterval(request.Start, lastEvent+affectedAfter) {
			return false, false
		}
		isUnrelated = isUnrelated && visit.Inbound.Kind != workload.CallAsync &&
			!index.faultsByService[index.hosts[visit.Host].Service].overlapsInterval(request.Start-relatedBefore, lastEvent+relatedAfter)
	}
	return true, isUnrelated
}

// isSampleUnaffected is classifyRequest for a polled request. A deferred one is also affected if a host falls silent
// before a read has its spans, and within maxFinishTime of the grant.
func (index *faultIndex) isSampleUnaffected(polled *sample) bool {
	isUnaffected, _ := index.classifyRequest(&polled.request)
	if !isUnaffected || !polled.deferral.isDeferred {
		return isUnaffected
	}
	deadline := min(polled.deferral.grantTime, workload.Never-maxFinishTime) + maxFinishTime
	for visit, storedTime := range polled.storedTimes {
		if index.silenceByHost[polled.request.Visits[visit].Host].overlapsInterval(polled.request.Start, min(storedTime, deadline)) {
			return false
		}
	}
	return true
}

func (index *faultIndex) explainsLoss(loss *Loss) bool {
	return !loss.IsReferenced && index.silenceByHost[loss.Host].coversInterval(loss.RequestStart-excusingSilence, loss.RequestStart)
}
