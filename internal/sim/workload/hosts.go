package workload

import (
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// Never exceeds every time of a scenario.
const Never = time.Duration(math.MaxInt64)

// Period is the scenario time from Start up to End.
type Period struct{ Start, End time.Duration }

// Contains reports whether Start <= instant < End.
func (p Period) Contains(instant time.Duration) bool { return p.Start <= instant && instant < p.End }

// Host holds the constant properties of a host.
type Host struct {
	// RemovalTime is the time from which no new request uses the host, or Never.
	RemovalTime time.Duration
	// CrashTime is the time from which the host's services write nothing, or Never.
	CrashTime time.Duration
	// Outages are the periods in which the service has no process, and Pauses those in which its process is stopped.
	// Each list is ascending. A service that is down until its RemovalTime stays down.
	Outages, Pauses []Period
	Service         int32
	Ingest          scenario.Ingest
}

// GetKillTime returns the time of the SIGKILL of the process that runs at start, or Never. If none runs, it returns start.
func (h *Host) GetKillTime(start time.Duration) time.Duration {
	for _, outage := range h.Outages {
		if start < outage.End {
			return min(max(start, outage.Start), h.CrashTime)
		}
	}
	return h.CrashTime
}

// IsDown reports whether instant is in an outage.
func (h *Host) IsDown(instant time.Duration) bool {
	return slices.ContainsFunc(h.Outages, func(outage Period) bool { return outage.Contains(instant) })
}

// HasServiceFaults reports whether a fault targets the host's service process.
func (h *Host) HasServiceFaults() bool { return len(h.Outages)+len(h.Pauses) > 0 }

func (h *Host) isAvailable(instant time.Duration) bool {
	return instant < h.RemovalTime && (len(h.Outages) == 0 || !h.IsDown(instant))
}

func (h *Host) addFault(fault *scenario.Fault) {
	period := Period{scenario.ToDuration(fault.AtS), scenario.ToDuration(fault.AtS + fault.DurationS)}
	switch {
	case fault.RemovesHost():
		h.RemovalTime = period.Start
		if fault.Action == scenario.ActionCrash {
			h.CrashTime = period.Start
		}
		if last := len(h.Outages) - 1; last >= 0 && h.Outages[last].End >= period.Start {
			h.Outages[last].End = Never
		}
	case fault.TargetsServices() && fault.Action == scenario.ActionRestart:
		h.Outages = append(h.Outages, period)
	case fault.TargetsServices():
		h.Pauses = append(h.Pauses, period)
	}
}

func (w *Workload) defineHosts() {
	fleet, ingests := &w.Scenario.Fleet, w.Scenario.GetServiceIngests()
	for host := range fleet.Hosts {
		service := fleet.GetService(host)
		w.Hosts = append(w.Hosts, Host{RemovalTime: Never, CrashTime: Never, Service: int32(service), Ingest: ingests[service]})
		w.hostWeights = append(w.hostWeights, math.Pow(float64(service+1), -fleet.Skew))
	}
	w.hostTable = newAliasTable(w.hostWeights)
	for _, occurrence := range w.Scenario.PlanFaults() {
		for _, host := range occurrence.Hosts {
			w.Hosts[host].addFault(&occurrence.Fault)
		}
	}
	for _, host := range w.Hosts {
		for _, outage := range host.Outages {
			w.departureTimes = append(w.departureTimes, outage.Start)
			w.returnTimes = append(w.returnTimes, outage.End)
		}
		if host.RemovalTime != Never && !host.IsDown(host.RemovalTime) {
			w.departureTimes = append(w.departureTimes, host.RemovalTime)
		}
	}
	slices.Sort(w.departureTimes)
	slices.Sort(w.returnTimes)
}

// ReplaceIngest changes the mode of every host that has the mode previous. It must precede all concurrent use.
func (w *Workload) ReplaceIngest(previous, replacement scenario.Ingest) {
	for index := range w.Hosts {
		if w.Hosts[index].Ingest == previous {
			w.Hosts[index].Ingest = replacement
		}
	}
}

// countHosts returns the number of hosts that a request can use if it starts at start.
func (w *Workload) countHosts(start time.Duration) int {
	departureCount, _ := slices.BinarySearch(w.departureTimes, start+1)
	returnCount, _ := slices.BinarySearch(w.returnTimes, start+1)
	return len(w.Hosts) - departureCount + returnCount
}

// RecordsCall reports whether the service of callerHost writes a record of call. A plug-in sees a call only through its
// span or the injection of its context, and an external call with no span has neither.
func (w *Workload) RecordsCall(callerHost int32, call *Call) bool {
	ingest := w.Hosts[callerHost].Ingest
	if call.CalleeHost == ExternalHost && !call.HasSpan {
		return ingest == scenario.IngestLibrary
	}
	return call.IsRecorded && ingest.IsCounted()
}

// NamesCallee reports whether the record of a call from callerHost names call.CalleeHost. Only the Go library records a
// callee. Behind a proxy it needs a response from another Go library.
func (w *Workload) NamesCallee(callerHost int32, call *Call) bool {
	if !call.IsRecorded || call.CalleeHost == ExternalHost || w.Hosts[callerHost].Ingest != scenario.IngestLibrary {
		return false
	}
	callee := &w.Hosts[call.CalleeHost]
	return !call.IsProxied || call.Kind == CallSynchronous && callee.Ingest == scenario.IngestLibrary && call.End < callee.GetKillTime(call.Start)
}

// drawReplica returns a uniformly chosen host of the same service that is available at instant. It may be host itself.
func (b *Builder) drawReplica(host int, instant time.Duration) int {
	fleet, service := &b.workload.Scenario.Fleet, int(b.workload.Hosts[host].Service)
	for {
		replica := fleet.GetFirstHost(service) + b.random.drawIndex(fleet.CountHosts(service))
		if b.workload.Hosts[replica].isAvailable(instant) {
			return replica
		}
	}
}

func (b *Builder) isAvailable(host int) bool {
	return b.workload.Hosts[host].isAvailable(b.request.Start)
}

func (b *Builder) replaceUnavailableHost(host int) int {
	if b.isAvailable(host) {
		return host
	}
	return b.drawReplica(host, b.request.Start)
}

// rerouteVisit moves a visit that would start during an outage of its host to a replica, as a load balancer does.
func (b *Builder) rerouteVisit(visit *Visit) {
	if b.workload.Hosts[visit.Host].IsDown(visit.Start) {
		visit.Host = int32(b.drawReplica(int(visit.Host), visit.Start))
	}
}

func (b *Builder) drawUnusedHost() int {
	// Rejection sampling is slow once a request has used most of the weight.
	const maxRejections = 64
	for range maxRejections {
		if host := b.replaceUnavailableHost(b.workload.hostTable.selectIndex(b.random.drawBits())); b.usedIn[host] != b.generation {
			return host
		}
	}
	var selected int
	var total float64
	for host, weight := range b.workload.hostWeights {
		if b.usedIn[host] != b.generation && b.isAvailable(host) {
			if total += weight; b.random.drawFraction()*total <= weight {
				selected = host
			}
		}
	}
	return selected
}
