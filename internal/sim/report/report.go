package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/sim/soak"
)

// Report is the final result of a run. docs/simulator.md describes its fields.
type Report struct {
	Valid          bool     `json:"valid"`
	InvalidReasons []string `json:"invalid_reasons,omitempty"`
	ViolationCount int64    `json:"violation_count"`
	Deployment
	Seed         int64   `json:"seed"`
	MachineCount int     `json:"machine_count"`
	RunS         float64 `json:"run_s"`
	Resources
	BroadcastShare float64                  `json:"broadcast_share"`
	Goodput        Goodput                  `json:"goodput"`
	Traffic        Traffic                  `json:"traffic"`
	Triggers       map[string]TriggerReport `json:"triggers"`
	Reasons
	Faults  []Fault        `json:"faults"`
	Windows []PeriodReport `json:"windows"`
	Seconds []PeriodReport `json:"seconds"`
	Shards  []ShardReport  `json:"shards"`
	Hosts   []HostReport   `json:"hosts"`
	Soak    *soak.Analysis `json:"soak,omitempty"`
}

// Goodput holds the rates in the interval of FindPeak.
type Goodput struct {
	Interval
	OfferedPerS float64 `json:"offered_per_s"`
	TracesPerS  float64 `json:"traces_per_s"`
	// StoredPerS counts the traces that were stored during the peak, whenever they were triggered.
	StoredPerS float64 `json:"stored_per_s"`
	// TimeToDrainS runs from the end of the peak until the earlier traces were stored. It is nil if one was never granted.
	TimeToDrainS *float64 `json:"time_to_drain_s"`
	// Verdict is the worst of the trigger names.
	Verdict       Verdict `json:"verdict"`
	HostPinsPerS  float64 `json:"host_pins_per_s"`
	MegabytesPerS float64 `json:"megabytes_per_s"`
	// CoordinatorMicrosPerTrace is the coordinators' CPU time per complete trace, or 0 with none.
	CoordinatorMicrosPerTrace float64     `json:"coordinator_us_per_trace"`
	PinLatencyMS              Percentiles `json:"pin_latency_ms"`
}

// TriggerReport describes the requests of one trigger name.
type TriggerReport struct {
	Counts
	Unaffected          Counts         `json:"unaffected"`
	Unrelated           Counts         `json:"unrelated"`
	StoredLatencyMS     Percentiles    `json:"stored_latency_ms"`
	PinLatencyMS        Percentiles    `json:"pin_latency_ms"`
	ReadableLatencyMS   Percentiles    `json:"readable_latency_ms"`
	AcceptanceLatencyMS Percentiles    `json:"acceptance_latency_ms"`
	StoredPerS          float64        `json:"stored_per_s"`
	Verdict             Verdict        `json:"verdict"`
	UnaffectedSeconds   []SecondCounts `json:"unaffected_seconds"`
}

// PeriodReport describes the requests whose first trigger is scheduled in an interval.
type PeriodReport struct {
	Interval
	Counts
	PinLatencyMS Percentiles `json:"pin_latency_ms"`
}

// BuildReport computes the report of the result.
func (r *Result) BuildReport() *Report {
	s, outcomes := &r.Run.Scenario, r.Outcomes
	report := &Report{
		InvalidReasons: r.listInvalidReasons(), Deployment: r.Deployment, Seed: s.Seed, MachineCount: r.Run.MachineCount,
		RunS: s.WarmupS + s.DurationS + s.DrainS, Resources: r.Resources, Traffic: r.Traffic,
		Triggers: map[string]TriggerReport{},
		Reasons:  outcomes.Reasons,
		Faults:   append(append([]Fault{}, r.Faults...), r.Run.ExternalFaults...),
		Windows:  buildPeriodReports(outcomes.Windows), Seconds: buildPeriodReports(outcomes.Seconds), Soak: r.Soak,
		Shards: buildShardReports(outcomes.Shards, r.Leaders), Hosts: outcomes.HostLags.buildReports(s, r.Run.MachineCount),
	}
	report.Valid = len(report.InvalidReasons) == 0
	slices.SortStableFunc(report.Faults, func(a, b Fault) int { return cmp.Compare(a.StartS, b.StartS) })
	for _, finding := range outcomes.Violations {
		report.ViolationCount += finding.Count
	}
	var total Counts
	var storage Storage
	peak, verdict := FindPeak(s), VerdictSustained
	for name, trigger := range outcomes.Triggers {
		total.Merge(&trigger.Counts)
		report.Triggers[name] = TriggerReport{
			Counts: trigger.Counts, Unaffected: trigger.Unaffected, Unrelated: trigger.Unrelated, PinLatencyMS: trigger.PinLatency.GetPercentiles(),
			StoredLatencyMS: trigger.StoredLatency.GetPercentiles(), ReadableLatencyMS: trigger.ReadableLatency.GetPercentiles(),
			AcceptanceLatencyMS: trigger.AcceptanceLatency.GetPercentiles(), StoredPerS: trigger.Storage.getStoredRate(peak), Verdict: trigger.getVerdict(),
			UnaffectedSeconds: trigger.UnaffectedSeconds,
		}
		storage.merge(&trigger.Storage)
		if own := report.Triggers[name].Verdict; verdictRanks[own] > verdictRanks[verdict] {
			verdict = own
		}
	}
	report.BroadcastShare = float64(total.Broadcast) / float64(max(1, total.Complete+total.Incomplete))
	for _, window := range report.Windows {
		if lengthS := peak.EndS - peak.StartS; window.Interval == peak {
			report.Goodput = Goodput{
				Interval: peak, OfferedPerS: float64(window.Offered) / lengthS, TracesPerS: float64(window.Complete) / lengthS,
				HostPinsPerS: float64(window.HostPins) / lengthS, MegabytesPerS: float64(window.SpanBytes) / 1e6 / lengthS,
				PinLatencyMS: window.PinLatencyMS, StoredPerS: storage.getStoredRate(peak), TimeToDrainS: storage.getTimeToDrain(peak), Verdict: verdict,
			}
			if window.Complete > 0 {
				report.Goodput.CoordinatorMicrosPerTrace = 1e6 * r.Resources.PeakCores.Coordinators / report.Goodput.TracesPerS
			}
		}
	}
	return report
}

func buildPeriodReports(periods []PeriodOutcomes) []PeriodReport {
	reports := make([]PeriodReport, len(periods))
	for index, period := range periods {
		reports[index] = PeriodReport{period.Interval, period.Counts, period.PinLatency.GetPercentiles()}
	}
	return reports
}

func (r *Result) listInvalidReasons() []string {
	reasons := slices.Clone(r.Errors)
	for name, lateness := range map[string]Lateness{"spans": r.Traffic.Spans, "triggers": r.Traffic.Triggers} {
		if lateness.IsInvalid() {
			reasons = append(reasons, fmt.Sprintf("%.1f%% of %s were submitted over %v late", 100*lateness.getLateShare(), name, lateThreshold))
		}
	}
	slices.Sort(reasons)
	return slices.Compact(reasons)
}

// CheckPassed returns an error unless the run is valid and has no violation or leak.
func (r *Report) CheckPassed() error {
	var problems []error
	if r.ViolationCount > 0 {
		problems = append(problems, fmt.Errorf("the run has %d violations", r.ViolationCount))
	}
	if !r.Valid {
		problems = append(problems, fmt.Errorf("the run is invalid: %s", strings.Join(r.InvalidReasons, "; ")))
	}
	if r.Soak != nil {
		problems = append(problems, r.Soak.CheckPassed())
	}
	return errors.Join(problems...)
}

// WriteFile writes the report as JSON.
func (r *Report) WriteFile(path string) error {
	content, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return fmt.Errorf("encode report: %w", err)
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}

// ReadReport reads a file that Report.WriteFile wrote.
func ReadReport(path string) (*Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read report: %w", err)
	}
	defer file.Close()
	var report Report
	if err := json.NewDecoder(io.LimitReader(file, maxResultBytes)).Decode(&report); err != nil {
		return nil, fmt.Errorf("read report %s: %w", path, err)
	}
	if report.Triggers == nil {
		return nil, fmt.Errorf("read report %s: the field triggers is missing", path)
	}
	return &report, nil
}
