package workload

import (
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// Never exceeds every time of a scenario.
const Never = time.Duration(math.MaxInt64)

// Host holds the constant properties of a host.
type Host struct {
	// RemovalTime is the time from which no new request uses the host, or Never.
	RemovalTime time.Duration
	// CrashTime is the time from which the host's services write nothing, or Never.
	CrashTime time.Duration
	Service   int32
	Ingest    scenario.Ingest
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
		if !occurrence.RemovesHost() {
			continue
		}
		removalTime := scenario.ToDuration(occurrence.AtS)
		for _, host := range occurrence.Hosts {
			w.Hosts[host].RemovalTime, w.removalTimes = removalTime, append(w.removalTimes, removalTime)
			if occurrence.Action == scenario.ActionCrash {
				w.Hosts[host].CrashTime = removalTime
			}
		}
	}
}

// countHosts returns the number of hosts that a request can use if it starts at start.
func (w *Workload) countHosts(start time.Duration) int {
	removedCount, _ := slices.BinarySearch(w.removalTimes, start+1)
	return len(w.Hosts) - removedCount
}

// NamesCallee reports whether the record of a call from callerHost names call.CalleeHost. Only the Go library records a
// callee. Behind a proxy it needs a response from another Go library.
func (w *Workload) NamesCallee(callerHost int32, call *Call) bool {
	if !call.IsRecorded || call.CalleeHost == ExternalHost || w.Hosts[callerHost].Ingest != scenario.IngestLibrary {
		return false
	}
	callee := &w.Hosts[call.CalleeHost]
	return !call.IsProxied || call.Kind == CallSynchronous && callee.Ingest == scenario.IngestLibrary && call.End < callee.CrashTime
}

// drawReplica returns a uniformly chosen host of the same service that has not been removed. It may be host itself.
func (b *Builder) drawReplica(host int) int {
	fleet, service := &b.workload.Scenario.Fleet, int(b.workload.Hosts[host].Service)
	for {
		if replica := fleet.GetFirstHost(service) + b.random.drawIndex(fleet.CountHosts(service)); !b.isRemoved(replica) {
			return replica
		}
	}
}

func (b *Builder) isRemoved(host int) bool {
	return b.workload.Hosts[host].RemovalTime <= b.request.Start
}

func (b *Builder) replaceRemovedHost(host int) int {
	if b.isRemoved(host) {
		return b.drawReplica(host)
	}
	return host
}

func (b *Builder) drawUnusedHost() int {
	// Rejection sampling is slow once a request has used most of the weight.
	const maxRejections = 64
	for range maxRejections {
		if host := b.replaceRemovedHost(b.workload.hostTable.selectIndex(b.random.drawBits())); b.usedIn[host] != b.generation {
			return host
		}
	}
	var selected int
	var total float64
	for host, weight := range b.workload.hostWeights {
		if b.usedIn[host] != b.generation && !b.isRemoved(host) {
			if total += weight; b.random.drawFraction()*total <= weight {
				selected = host
			}
		}
	}
	return selected
}
