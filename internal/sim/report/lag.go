package report

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// printedLagCount is the number of hosts or shards in one line of the summary.
const printedLagCount = 4

// HostLags accumulates the time from a trigger until each host was pinned. Each field is indexed by host. Every machine
// sends all hosts to machine 0, so it has sums and not histograms.
type HostLags struct {
	PinCounts  []int64 `json:"pin_counts"`
	LostCounts []int64 `json:"lost_counts"`
	SumsMS     []int64 `json:"sums_ms"`
	MaxesMS    []int64 `json:"maxes_ms"`
	MaxTimesS  []int64 `json:"max_times_s"`
	// LastPinsMS is the scenario time of the last pin for a trigger of the peak.
	LastPinsMS []int64 `json:"last_pins_ms"`
}

func (l *HostLags) listColumns() []*[]int64 {
	return []*[]int64{&l.PinCounts, &l.LostCounts, &l.SumsMS, &l.MaxesMS, &l.MaxTimesS, &l.LastPinsMS}
}

func newHostLags(hostCount int) (lags HostLags) {
	for _, column := range lags.listColumns() {
		*column = make([]int64, hostCount)
	}
	return lags
}

func (l *HostLags) hasLength(hostCount int) bool {
	return !slices.ContainsFunc(l.listColumns(), func(column *[]int64) bool { return len(*column) != hostCount })
}

// AddSample records the pin latency of one host in one request. It is InfiniteLatency if the host lost a span.
func (l *HostLags) AddSample(host int, triggerTime, latency time.Duration) {
	if latency == InfiniteLatency {
		l.LostCounts[host]++
		return
	}
	milliseconds := (max(0, latency) + time.Millisecond/2).Milliseconds()
	l.addPins(host, 1, milliseconds, milliseconds, int64(triggerTime/time.Second))
}

// AddPeakPin extends LastPinsMS.
func (l *HostLags) AddPeakPin(host int, pinTime time.Duration) {
	l.LastPinsMS[host] = max(l.LastPinsMS[host], pinTime.Milliseconds())
}

func (l *HostLags) addPins(host int, pinCount, sumMS, maxMS, maxTimeS int64) {
	l.PinCounts[host] += pinCount
	if l.SumsMS[host] += sumMS; maxMS > l.MaxesMS[host] {
		l.MaxesMS[host], l.MaxTimesS[host] = maxMS, maxTimeS
	}
}

func (l *HostLags) merge(other *HostLags) {
	for host, lostCount := range other.LostCounts {
		l.LostCounts[host] += lostCount
		l.LastPinsMS[host] = max(l.LastPinsMS[host], other.LastPinsMS[host])
		l.addPins(host, other.PinCounts[host], other.SumsMS[host], other.MaxesMS[host], other.MaxTimesS[host])
	}
}

// HostReport describes the accepted, unaffected requests that had written a span on one host before their trigger.
type HostReport struct {
	Host      string  `json:"host"`
	Index     int     `json:"index"`
	Machine   int     `json:"machine"`
	Ingest    string  `json:"ingest"`
	PinCount  int64   `json:"pin_count"`
	LostCount int64   `json:"lost_count"`
	MeanMS    float64 `json:"mean_pin_latency_ms"`
	MaxMS     int64   `json:"max_pin_latency_ms"`
	MaxAtS    int64   `json:"max_at_s"`
	LastPinS  float64 `json:"last_pin_s"`
}

func (l *HostLags) buildReports(s *scenario.Scenario, machineCount int) (reports []HostReport) {
	ingests := s.GetServiceIngests()
	for host, name := range s.GetHostNames() {
		reports = append(reports, HostReport{
			Host: name, Index: host, Machine: host % machineCount, Ingest: ingests[s.Fleet.GetService(host)].String(),
			PinCount: l.PinCounts[host], LostCount: l.LostCounts[host], MaxMS: l.MaxesMS[host], MaxAtS: l.MaxTimesS[host], LastPinS: float64(l.LastPinsMS[host]) / 1000,
			MeanMS: math.Round(10*float64(l.SumsMS[host])/float64(max(1, l.PinCounts[host]))) / 10,
		})
	}
	return reports
}

// PhaseEnds holds the scenario times of the last events of the unaffected requests that were triggered in the peak.
type PhaseEnds struct {
	LastAnswerS float64 `json:"last_answer_s"`
	// LastStoredS is the latest of the grants, the answers stored: true and the times at which polled traces were stored.
	LastStoredS float64 `json:"last_stored_s"`
	LastFinishS float64 `json:"last_finish_s"`
}

// Extend keeps the later of each time.
func (p *PhaseEnds) Extend(other PhaseEnds) {
	*p = PhaseEnds{max(p.LastAnswerS, other.LastAnswerS), max(p.LastStoredS, other.LastStoredS), max(p.LastFinishS, other.LastFinishS)}
}

// ShardOutcomes accumulates the requests of one shard.
type ShardOutcomes struct {
	Counts
	PhaseEnds
	AcceptanceLatency Histogram `json:"acceptance_latency"`
	PinLatency        Histogram `json:"pin_latency"`
}

// ShardReport describes the requests of one shard.
type ShardReport struct {
	Shard int `json:"shard"`
	// Leader is the leader at the start of the run.
	Leader string `json:"leader"`
	Counts
	PhaseEnds
	AcceptanceLatencyMS Percentiles `json:"acceptance_latency_ms"`
	PinLatencyMS        Percentiles `json:"pin_latency_ms"`
}

func buildShardReports(shards []ShardOutcomes, leaders []string) (reports []ShardReport) {
	for index, shard := range shards {
		reports = append(reports, ShardReport{index, leaders[index], shard.Counts, shard.PhaseEnds, shard.AcceptanceLatency.GetPercentiles(), shard.PinLatency.GetPercentiles()})
	}
	return reports
}

func getP99(percentiles Percentiles) float64 {
	if percentiles.P99 == nil {
		return math.Inf(1)
	}
	return *percentiles.P99
}

func (r *Report) printLags(output io.Writer) {
	describeHost := func(host HostReport) string {
		return fmt.Sprintf("%s (index %d, %s)", host.Host, host.Index, host.Ingest)
	}
	describeShard := func(shard ShardReport) string { return fmt.Sprintf("%d (%s)", shard.Shard, shard.Leader) }
	printHighest(output, "hosts by lost requests", r.Hosts, describeHost, func(host HostReport) float64 { return float64(host.LostCount) })
	printHighest(output, "hosts by mean pin ms", r.Hosts, describeHost, func(host HostReport) float64 { return host.MeanMS })
	printHighest(output, "hosts by max pin ms", r.Hosts, func(host HostReport) string { return fmt.Sprintf("%s at %d s", describeHost(host), host.MaxAtS) },
		func(host HostReport) float64 { return float64(host.MaxMS) })
	printHighest(output, "shards by refusals", r.Shards, describeShard, func(shard ShardReport) float64 { return float64(shard.Refused) })
	printHighest(output, "shards by acceptance p99 ms", r.Shards, describeShard, func(shard ShardReport) float64 { return getP99(shard.AcceptanceLatencyMS) })
	printHighest(output, "shards by pin p99 ms", r.Shards, describeShard, func(shard ShardReport) float64 { return getP99(shard.PinLatencyMS) })
}

// printHighest prints the median of getValue and the items with the highest positive values, or nothing if none has one.
func printHighest[T any](output io.Writer, label string, items []T, describe func(T) string, getValue func(T) float64) {
	sorted := slices.SortedStableFunc(slices.Values(items), func(a, b T) int { return cmp.Compare(getValue(b), getValue(a)) })
	var entries []string
	for _, item := range sorted[:min(len(sorted), printedLagCount)] {
		if getValue(item) > 0 {
			entries = append(entries, fmt.Sprintf("%s: %.0f", describe(item), getValue(item)))
		}
	}
	if len(entries) > 0 {
		fmt.Fprintf(output, "%s (median %.0f): %s\n", label, getValue(sorted[len(sorted)/2]), strings.Join(entries, "; "))
	}
}
