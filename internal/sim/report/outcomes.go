package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// faultWindowS is the length of the period after the first occurrence of each fault that gets its own figures.
const faultWindowS = 5

// Counts counts triggered requests. Offered = Complete + Incomplete + Refused + Violations.
type Counts struct {
	Offered    int64 `json:"offered"`
	Accepted   int64 `json:"accepted"`
	Refused    int64 `json:"refused"`
	Complete   int64 `json:"complete"`
	Incomplete int64 `json:"incomplete"`
	Violations int64 `json:"violations"`
	Broadcast  int64 `json:"broadcast"`
	// Whole counts the traces that hold every span, whatever their status.
	Whole int64 `json:"whole"`
	// NoGap counts the whole traces whose gap is none.
	NoGap int64 `json:"no_gap"`
	// Counted counts what storm goodput does: complete traces, and while a host is dead also those of NoGap.
	Counted  int64 `json:"counted"`
	Deferred int64 `json:"deferred"`
	// Unstored counts the requests whose first source had the answer stored: false.
	Unstored      int64 `json:"answered_unstored"`
	ExcusedVisits int64 `json:"excused_visits"`
	// HostPins and SpanBytes are sums over the complete requests. SpanBytes counts as the scenario format does.
	HostPins  int64 `json:"host_pins"`
	SpanBytes int64 `json:"span_bytes"`
}

// Merge adds the counts of other.
func (c *Counts) Merge(other *Counts) {
	c.Offered += other.Offered
	c.Accepted += other.Accepted
	c.Refused += other.Refused
	c.Complete += other.Complete
	c.Incomplete += other.Incomplete
	c.Violations += other.Violations
	c.Broadcast += other.Broadcast
	c.Whole += other.Whole
	c.NoGap += other.NoGap
	c.Counted += other.Counted
	c.Deferred += other.Deferred
	c.Unstored += other.Unstored
	c.ExcusedVisits += other.ExcusedVisits
	c.HostPins += other.HostPins
	c.SpanBytes += other.SpanBytes
}

// GetCountedRatio returns counted over offered requests, or 1 if none was offered.
func (c *Counts) GetCountedRatio() float64 {
	if c.Offered == 0 {
		return 1
	}
	return float64(c.Counted) / float64(c.Offered)
}

// TriggerOutcomes accumulates the requests of one trigger name.
type TriggerOutcomes struct {
	Counts
	Unaffected        Counts    `json:"unaffected"`
	Unrelated         Counts    `json:"unrelated"`
	StoredLatency     Histogram `json:"stored_latency"`
	PinLatency        Histogram `json:"pin_latency"`
	ReadableLatency   Histogram `json:"readable_latency"`
	AcceptanceLatency Histogram `json:"acceptance_latency"`
	Storage           Storage   `json:"storage"`
	// UnaffectedSeconds has one element for each second from time 0 to the end of the drain.
	UnaffectedSeconds []SecondCounts `json:"unaffected_seconds"`
}

// SecondCounts counts the requests whose first trigger is scheduled in one second.
type SecondCounts struct {
	Offered  int64 `json:"offered"`
	Complete int64 `json:"complete"`
}

// AddUnaffectedRequest counts a request in UnaffectedSeconds.
func (t *TriggerOutcomes) AddUnaffectedRequest(triggerTime time.Duration, isComplete bool) {
	second := &t.UnaffectedSeconds[min(int(triggerTime/time.Second), len(t.UnaffectedSeconds)-1)]
	second.Offered++
	if isComplete {
		second.Complete++
	}
}

// Interval is the scenario time from StartS up to EndS.
type Interval struct {
	StartS float64 `json:"start_s"`
	EndS   float64 `json:"end_s"`
}

// PeriodOutcomes accumulates the requests whose first trigger is scheduled in an interval.
type PeriodOutcomes struct {
	Interval
	Counts
	PinLatency Histogram `json:"pin_latency"`
}

// Outcomes is what the checker finds.
type Outcomes struct {
	Triggers map[string]*TriggerOutcomes `json:"triggers"`
	// Windows are the periods between changes of the offered rate, and the periods after faults. They may overlap.
	Windows []PeriodOutcomes `json:"windows"`
	// Seconds has one element for each second from time 0 to the end of the drain.
	Seconds  []PeriodOutcomes `json:"seconds"`
	Shards   []ShardOutcomes  `json:"shards"`
	HostLags HostLags         `json:"host_lags"`
	Reasons
}

// NewOutcomes returns empty outcomes. externalFaults are the faults that the scenario does not list.
func NewOutcomes(s *scenario.Scenario, externalFaults []Fault, shardCount int) *Outcomes {
	outcomes := &Outcomes{
		Triggers: map[string]*TriggerOutcomes{}, Reasons: newReasons(), Shards: make([]ShardOutcomes, shardCount), HostLags: newHostLags(s.Fleet.Hosts),
	}
	for _, name := range s.GetTriggerNames() {
		outcomes.Triggers[name] = &TriggerOutcomes{UnaffectedSeconds: make([]SecondCounts, countSeconds(s))}
	}
	for _, window := range listWindows(s, externalFaults) {
		outcomes.Windows = append(outcomes.Windows, PeriodOutcomes{Interval: window})
	}
	for second := range countSeconds(s) {
		outcomes.Seconds = append(outcomes.Seconds, PeriodOutcomes{Interval: Interval{float64(second), float64(second + 1)}})
	}
	return outcomes
}

func countSeconds(s *scenario.Scenario) int { return int(math.Ceil(s.DurationS + s.DrainS)) }

// listRateIntervals splits the scenario at each start and end of a phase or a ramp.
func listRateIntervals(s *scenario.Scenario) []Interval {
	boundaries := []float64{0, s.DurationS}
	for _, phase := range s.Triggers {
		boundaries = append(boundaries, phase.StartS, min(phase.StartS+phase.RampS, phase.EndS), phase.EndS)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	var intervals []Interval
	for index, end := range boundaries[1:] {
		intervals = append(intervals, Interval{boundaries[index], end})
	}
	return intervals
}

func listWindows(s *scenario.Scenario, externalFaults []Fault) []Interval {
	windows := listRateIntervals(s)
	for _, fault := range s.Faults {
		windows = append(windows, Interval{fault.AtS, fault.AtS + faultWindowS})
	}
	for _, fault := range externalFaults {
		windows = append(windows, Interval{fault.StartS, fault.StartS + faultWindowS})
	}
	slices.SortFunc(windows, func(a, b Interval) int { return cmp.Or(cmp.Compare(a.StartS, b.StartS), cmp.Compare(a.EndS, b.EndS)) })
	return slices.Compact(windows)
}

// FindPeak returns the first interval with the highest mean offered trigger rate.
func FindPeak(s *scenario.Scenario) Interval {
	var peak Interval
	peakRate := -1.0
	for _, interval := range listRateIntervals(s) {
		var rate float64
		for _, phase := range s.Triggers {
			if middle := (interval.StartS + interval.EndS) / 2; middle > phase.StartS && middle < phase.EndS {
				rate += phase.GetTriggerRate() * min(1, (middle-phase.StartS)/phase.RampS)
			}
		}
		if rate > peakRate {
			peak, peakRate = interval, rate
		}
	}
	return peak
}

// Merge adds other, which must come from NewOutcomes with equal arguments.
func (o *Outcomes) Merge(other *Outcomes) {
	for name, added := range other.Triggers {
		trigger := o.Triggers[name]
		trigger.Merge(&added.Counts)
		trigger.Unaffected.Merge(&added.Unaffected)
		trigger.Unrelated.Merge(&added.Unrelated)
		trigger.StoredLatency.Merge(&added.StoredLatency)
		trigger.PinLatency.Merge(&added.PinLatency)
		trigger.ReadableLatency.Merge(&added.ReadableLatency)
		trigger.AcceptanceLatency.Merge(&added.AcceptanceLatency)
		trigger.Storage.merge(&added.Storage)
		for second, counts := range added.UnaffectedSeconds {
			trigger.UnaffectedSeconds[second].Offered += counts.Offered
			trigger.UnaffectedSeconds[second].Complete += counts.Complete
		}
	}
	mergePeriods(o.Windows, other.Windows)
	mergePeriods(o.Seconds, other.Seconds)
	for index := range other.Shards {
		shard, added := &o.Shards[index], &other.Shards[index]
		shard.Merge(&added.Counts)
		shard.Extend(added.PhaseEnds)
		shard.AcceptanceLatency.Merge(&added.AcceptanceLatency)
		shard.PinLatency.Merge(&added.PinLatency)
	}
	o.HostLags.merge(&other.HostLags)
	o.mergeReasons(&other.Reasons)
}

func mergePeriods(periods, others []PeriodOutcomes) {
	for index := range others {
		periods[index].Merge(&others[index].Counts)
		periods[index].PinLatency.Merge(&others[index].PinLatency)
	}
}
