package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/sim/checker"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

const (
	phaseFirstPin = iota
	phaseAdmitted
	phaseLastPin
	phaseAccepted
	phaseStatus
	phaseCount
)

var phaseNames = [phaseCount]string{"first pin", "admitted", "last pin", "accepted", "status"}

// requestRecord describes an accepted request with a finished trace. Its hostCount is 0 for any other request.
type requestRecord struct {
	traceID                           model.TraceID
	latencies                         [phaseCount]time.Duration
	triggerTime, remainingTime        time.Duration // remainingTime runs from the trigger to the end of the last visit.
	hostCount, sourceHost, slowestPin int
}

type requestLog struct {
	workload     *workload.Workload
	nodes        *nodeMonitor
	hostIndexes  map[string]int
	answerDelays []atomic.Int64  // By request index.
	records      []requestRecord // By request index.
	lastPinTimes []atomic.Int64  // By host index.
}

func newRequestLog(traffic *workload.Workload, nodes *nodeMonitor) *requestLog {
	l := &requestLog{
		workload: traffic, nodes: nodes, hostIndexes: map[string]int{}, lastPinTimes: make([]atomic.Int64, len(traffic.HostNames)),
		answerDelays: make([]atomic.Int64, traffic.TriggeredCount), records: make([]requestRecord, traffic.TriggeredCount),
	}
	for index, name := range traffic.HostNames {
		l.hostIndexes[name] = index
	}
	return l
}

// recordAnswer keeps the acceptances of first sources, whose key is the request index.
func (l *requestLog) recordAnswer(key ledger.Key, answer ledger.Answer, delay time.Duration) {
	if answer.IsAccepted() && key < ledger.Key(len(l.answerDelays)) {
		l.answerDelays[key].Store(int64(delay))
	}
}

func (l *requestLog) recordTrace(finished checker.FinishedTrace) {
	request, trace := finished.Request, finished.Trace
	answerDelay := time.Duration(l.answerDelays[request.Index].Load())
	if answerDelay == 0 || len(trace.Triggers) == 0 || len(trace.Hosts) == 0 {
		return
	}
	getLatency := func(timestamp time.Time) time.Duration {
		return l.nodes.clock.ConvertTimestamp(timestamp) - finished.TriggerTime
	}
	record := requestRecord{traceID: request.TraceID, triggerTime: finished.TriggerTime, hostCount: len(trace.Hosts), sourceHost: request.Sources[0].Host}
	record.slowestPin = record.sourceHost
	record.latencies = [phaseCount]time.Duration{
		phaseFirstPin: math.MaxInt64, phaseAdmitted: getLatency(trace.Triggers[0].AcceptedAt), phaseLastPin: finished.PinLatency,
		phaseAccepted: answerDelay, phaseStatus: getLatency(cmp.Or(trace.FirstFinishedAt, trace.FinishedAt)),
	}
	for _, host := range trace.Hosts {
		index, found := l.hostIndexes[host.Host]
		if !found || host.PinnedAt.IsZero() {
			continue
		}
		latency := getLatency(host.PinnedAt)
		if record.latencies[phaseFirstPin] = min(record.latencies[phaseFirstPin], latency); latency == finished.PinLatency {
			record.slowestPin = index
		}
		storeMaximum(&l.lastPinTimes[index], int64(finished.TriggerTime+latency))
	}
	for index := range request.Visits {
		record.remainingTime = max(record.remainingTime, request.Visits[index].End-finished.TriggerTime)
	}
	l.records[request.Index] = record
}

func storeMaximum(target *atomic.Int64, value int64) {
	for current := target.Load(); value > current && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}

func (l *requestLog) iterateRecords(yield func(*requestRecord) bool) {
	for index := range l.records {
		if l.records[index].hostCount > 0 && !yield(&l.records[index]) {
			return
		}
	}
}

func (l *requestLog) sortLatenciesMS(phase int) (latencies []float64) {
	for record := range l.iterateRecords {
		latencies = append(latencies, convertToMilliseconds(record.latencies[phase]))
	}
	slices.Sort(latencies)
	return latencies
}

func convertToMilliseconds(latency time.Duration) float64 {
	if latency == report.InfiniteLatency {
		return math.Inf(1)
	}
	return 1000 * latency.Seconds()
}

func (l *requestLog) printLatencies(outcomes *report.Outcomes) {
	quantiles := []float64{0.5, 0.9, 0.99, 1}
	fmt.Print("request ms p50/90/99/max:")
	for phase, name := range phaseNames {
		fmt.Printf(" %s %s;", name, formatQuantiles(l.sortLatenciesMS(phase), "%.0f", quantiles...))
	}
	var polled report.Histogram
	for _, trigger := range outcomes.Triggers {
		polled.Merge(&trigger.StoredLatency)
	}
	fmt.Print(" readable")
	for _, quantile := range quantiles {
		fmt.Printf(" %.0f", *cmp.Or(polled.GetQuantile(quantile), new(math.Inf(1))))
	}
	fmt.Println()
}

// printFinishTimes prints when the nodes had their last event of each phase. leaders is indexed by shard.
func (l *requestLog) printFinishTimes(leaders []string) {
	times := map[string]map[string]float64{"due": {}, "pinned": {}, "accepted": {}, "stored": {}, "status": {}, "released": {}}
	addEvent := func(phase, node string, eventTime time.Duration) {
		times[phase][node] = max(times[phase][node], eventTime.Seconds()-l.nodes.peak.StartS)
	}
	for record := range l.iterateRecords {
		source, leader := l.workload.HostNames[record.sourceHost], leaders[record.traceID.Shard(len(leaders))]
		addEvent("due", source, record.triggerTime)
		addEvent("accepted", source, record.triggerTime+record.latencies[phaseAccepted])
		addEvent("stored", leader, record.triggerTime+record.latencies[phaseAccepted])
		addEvent("status", leader, record.triggerTime+record.latencies[phaseStatus])
	}
	for index, name := range l.workload.HostNames {
		addEvent("pinned", name, time.Duration(l.lastPinTimes[index].Load()))
		if releaseTime := l.nodes.releaseTimes[index]; releaseTime > 0 {
			addEvent("released", name, releaseTime)
		}
	}
	fmt.Print("node s p50/90/last:")
	for _, phase := range []string{"due", "pinned", "accepted", "stored", "status", "released"} {
		fmt.Printf(" %s %s;", phase, formatQuantiles(slices.Collect(maps.Values(times[phase])), "%.2f", 0.5, 0.9, 1))
	}
	fmt.Printf(" %d hosts released\n", len(times["released"]))
	var latest *requestRecord
	for record := range l.iterateRecords {
		if latest == nil || record.triggerTime+record.latencies[phaseStatus] > latest.triggerTime+latest.latencies[phaseStatus] {
			latest = record
		}
	}
	if latest != nil {
		fmt.Printf("last status: due %.2f, ran %.2f s more, %d hosts\n", latest.triggerTime.Seconds()-l.nodes.peak.StartS, latest.remainingTime.Seconds(), latest.hostCount)
	}
}

// printSlowestRequests compares all requests with the slowest 1% of three phases.
func (l *requestLog) printSlowestRequests() {
	l.printRequestGroup("all", func(*requestRecord) bool { return true })
	for _, phase := range []int{phaseLastPin, phaseAccepted, phaseStatus} {
		if latencies := l.sortLatenciesMS(phase); len(latencies) > 0 {
			threshold := getQuantile(latencies, 0.99)
			l.printRequestGroup("1% "+phaseNames[phase], func(record *requestRecord) bool { return convertToMilliseconds(record.latencies[phase]) >= threshold })
		}
	}
}

func (l *requestLog) printRequestGroup(label string, isMember func(*requestRecord) bool) {
	var count, hostCount, remainingS float64
	countsBySecond, countsByKind := map[string]float64{}, map[string]float64{}
	for record := range l.iterateRecords {
		if isMember(record) {
			count, hostCount, remainingS = count+1, hostCount+float64(record.hostCount), remainingS+record.remainingTime.Seconds()
			countsBySecond[fmt.Sprintf("%ds", int(math.Floor(record.triggerTime.Seconds()-l.nodes.peak.StartS)))]++
			countsByKind[l.workload.Hosts[record.slowestPin].Ingest.String()]++
		}
	}
	fmt.Printf("%s: %.1f hosts, ran %.2f s more; %% due %s; %% last pin %s\n", label, hostCount/count, remainingS/count,
		formatHighest(countsBySecond, 3, 100/count), formatHighest(countsByKind, 3, 100/count))
}

func (l *requestLog) printSlowestHosts(hosts []report.HostReport) {
	meansByKind := map[string][]float64{}
	for _, host := range hosts {
		for _, kind := range []string{"all", host.Ingest, l.nodes.getAgentRole(host.Index)} {
			if host.PinCount > 0 && kind != roleAgent {
				meansByKind[kind] = append(meansByKind[kind], host.MeanMS)
			}
		}
	}
	fmt.Print("host mean pin ms p50/90/max:")
	for _, kind := range slices.Sorted(maps.Keys(meansByKind)) {
		fmt.Printf(" %s %s", kind, formatQuantiles(meansByKind[kind], "%.0f", 0.5, 0.9, 1))
	}
	fmt.Println()
}
