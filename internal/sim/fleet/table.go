package fleet

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/sim/report"
)

// printedTailCount is the most machines whose lateness is explained for one phase.
const printedTailCount = 3

// table prints one run as Markdown.
type table struct {
	*report.Report
	output                      io.Writer
	coordinators, agentMachines []*machineResult
}

// PrintTable prints where the time of a run went, from the leader's output directory. limitMicros is the least CPU time
// that the coordinators could need for one trace.
func PrintTable(output io.Writer, directory string, limitMicros float64) error {
	built, records, err := readResults(directory)
	if err != nil {
		return err
	}
	t := &table{Report: built, output: output}
	t.coordinators, t.agentMachines = joinMachines(built, records)
	fmt.Fprintf(output, "`%s`, seed %d: %d agents on %d machines, %d coordinators, %d shards. Valid: %t. Violations: %d.\n",
		strings.Join(append([]string{t.ScenarioName}, t.Overrides...), " --set "), t.Seed, t.AgentCount, t.MachineCount, t.CoordinatorCount, t.ShardCount, t.Valid, t.ViolationCount)
	t.printOutcomes()
	t.printDuration(limitMicros)
	t.printPhases()
	t.printResources()
	t.printWaits()
	t.printTails()
	return nil
}

func (t *table) printHeader(cells ...string) {
	fmt.Fprintf(t.output, "\n| %s |\n|%s\n", strings.Join(cells, " | "), strings.Repeat("---|", len(cells)))
}

func (t *table) printRow(cells ...string) {
	fmt.Fprintf(t.output, "| %s |\n", strings.Join(cells, " | "))
}

func (t *table) printOutcomes() {
	names := slices.Sorted(maps.Keys(t.Triggers))
	t.printHeader(append([]string{"Requests"}, names...)...)
	formatShares := func(counts report.Counts) string {
		return strings.Join([]string{
			report.FormatShare(counts.Whole, counts.Offered), report.FormatShare(counts.NoGap, counts.Offered), report.FormatShare(counts.Complete, counts.Offered),
		}, "; ")
	}
	for _, row := range []struct {
		label  string
		format func(report.TriggerReport) string
	}{
		{"Offered; refused; deferred", func(r report.TriggerReport) string {
			return fmt.Sprintf("%d; %d; %d", r.Offered, r.Refused, r.Deferred)
		}},
		{"Whole; with no gap; complete", func(r report.TriggerReport) string { return formatShares(r.Counts) }},
		{"The same, of the unaffected", func(r report.TriggerReport) string { return formatShares(r.Unaffected) }},
		{"Rate; stored per second in the peak", func(r report.TriggerReport) string { return fmt.Sprintf("%s; %.0f", r.Verdict, r.StoredPerS) }},
		{"Pinned, p50/p99 ms", func(r report.TriggerReport) string { return report.FormatPercentiles(r.PinLatencyMS) }},
		{"Answered", func(r report.TriggerReport) string { return report.FormatPercentiles(r.AcceptanceLatencyMS) }},
		{"Stored", func(r report.TriggerReport) string { return report.FormatPercentiles(r.StoredLatencyMS) }},
		{"Status", func(r report.TriggerReport) string { return report.FormatPercentiles(r.ReadableLatencyMS) }},
	} {
		cells := []string{row.label}
		for _, name := range names {
			cells = append(cells, row.format(t.Triggers[name]))
		}
		t.printRow(cells...)
	}
}

// printDuration compares the time to store the peak's traces with the time that the coordinators' cores need at the limit.
func (t *table) printDuration(limitMicros float64) {
	peak := t.Goodput.Interval
	peakS, drainS := peak.EndS-peak.StartS, t.RunS
	if t.Goodput.TimeToDrainS != nil {
		drainS = *t.Goodput.TimeToDrainS
	}
	period := report.Interval{StartS: peak.StartS, EndS: peak.EndS + drainS}
	var coreCount, cores, receivedMB, traceCount float64
	for _, m := range t.coordinators {
		coreCount += float64(m.CoreCount)
		cores += m.getRate(CounterNodeCPU, period)
		receivedMB += m.getRate(CounterReceivedMB, period)
	}
	for _, second := range t.Seconds {
		if second.StartS >= period.StartS && second.StartS < period.EndS {
			traceCount += float64(second.Complete + second.Incomplete)
		}
	}
	traceCount = max(1, traceCount)
	elapsedS, limitS := peakS+drainS, traceCount*limitMicros/1e6/max(1, coreCount)
	measuredMicros := 1e6 * cores * elapsedS / traceCount
	t.printHeader("Storing the peak", "Measured", "Limit", "How the limit is counted")
	t.printRow("Time, s", fmt.Sprintf("%.1f, of which %.1f to drain", elapsedS, drainS), fmt.Sprintf("%.1f", max(peakS, limitS)),
		fmt.Sprintf("The longer of the peak, %g s, and %.1f s for %.0f traces on %.0f cores", peakS, limitS, traceCount, coreCount))
	t.printRow("Coordinator CPU per trace, µs", fmt.Sprintf("%.0f, or %.1f times the limit", measuredMicros, measuredMicros/limitMicros), fmt.Sprintf("%g", limitMicros), "Given, from unit costs")
	t.printRow("Received by coordinators per trace, KB", fmt.Sprintf("%.1f", 1000*receivedMB*elapsedS/traceCount), "", "")
}

func (t *table) listMachines(of phase) []*machineResult {
	if of == phasePinned {
		return t.agentMachines
	}
	return t.coordinators
}

// getFinishTime returns the time at which a share of the machines had finished a phase.
func (t *table) getFinishTime(of phase, share float64) float64 {
	return getQuantile(t.listMachines(of), share, func(m *machineResult) float64 { return m.finishTimes[of] })
}

// getBusyPeriod runs from the start of the peak until 90% of the machines had finished a phase.
func (t *table) getBusyPeriod(of phase) report.Interval {
	return report.Interval{StartS: t.Goodput.StartS, EndS: max(t.Goodput.EndS, t.getFinishTime(of, 0.9))}
}

func (t *table) printPhases() {
	t.printHeader("Last event for the peak's unaffected requests, s after the peak's end", "Machines", "Half", "90%", "Last", "Long tail")
	for of, name := range phaseNames {
		formatTime := func(share float64) string {
			return fmt.Sprintf("%.2f", t.getFinishTime(phase(of), share)-t.Goodput.EndS)
		}
		t.printRow(name, fmt.Sprint(len(t.listMachines(phase(of)))), formatTime(0.5), formatTime(0.9), formatTime(1),
			fmt.Sprintf("%.2f", t.getFinishTime(phase(of), 1)-t.getFinishTime(phase(of), 0.9)))
	}
}

func (t *table) printResources() {
	t.printHeader("From the peak's start until 90% had stored or pinned: median / 90% / highest; sum", "Coordinators", "Agent machines")
	readCounter := func(counter Counter) func(*Record, report.Interval) float64 {
		return func(r *Record, period report.Interval) float64 { return r.getRate(counter, period) }
	}
	for _, row := range []struct {
		label    string
		getValue func(*Record, report.Interval) float64
	}{
		{"Cores: Retrace", readCounter(CounterNodeCPU)},
		{"Cores: simulator", readCounter(CounterSimulatorCPU)},
		{"Cores: kernel network stack, and other processes such as services with faults", func(r *Record, period report.Interval) float64 {
			return max(0, r.getRate(CounterBusyCPU, period)-r.getRate(CounterNodeCPU, period)-r.getRate(CounterSimulatorCPU, period))
		}},
		{"Cores: waiting for disk", readCounter(CounterDiskWaitCPU)},
		{"Cores: stolen", readCounter(CounterStolenCPU)},
		{"Cores: idle", readCounter(CounterIdleCPU)},
		{"MB/s received", readCounter(CounterReceivedMB)},
		{"MB/s sent", readCounter(CounterSentMB)},
		{"Retransmissions/s", readCounter(CounterRetransmissions)},
		{"MB/s to disk", readCounter(CounterWrittenMB)},
		{"Share of the time that the disk was busy", readCounter(CounterDiskBusyS)},
		{"Speed of one core, MB/s of SHA-512", func(r *Record, _ report.Interval) float64 { return r.Speed }},
	} {
		cells := []string{row.label}
		for _, of := range []phase{phaseStored, phasePinned} {
			period := t.getBusyPeriod(of)
			cells = append(cells, formatSpread(t.listMachines(of), func(m *machineResult) float64 { return row.getValue(m.Record, period) }))
		}
		t.printRow(cells...)
	}
}

func formatSpread(machines []*machineResult, getValue func(*machineResult) float64) string {
	var sum float64
	for _, m := range machines {
		sum += getValue(m)
	}
	return fmt.Sprintf("%.2f / %.2f / %.2f; %.1f", getQuantile(machines, 0.5, getValue), getQuantile(machines, 0.9, getValue), getQuantile(machines, 1, getValue), sum)
}

// printWaits lists what the coordinators timed themselves, with the largest total first.
func (t *table) printWaits() {
	totals := map[string]Duration{}
	for _, m := range t.coordinators {
		for name, added := range m.Durations {
			totals[name] = Duration{Count: totals[name].Count + added.Count, Seconds: totals[name].Seconds + added.Seconds}
		}
	}
	t.printHeader("What coordinators waited for in the middle of the peak", "Count", "Mean ms", "Highest mean of one coordinator")
	for _, name := range slices.SortedFunc(maps.Keys(totals), func(a, b string) int { return cmp.Compare(totals[b].Seconds, totals[a].Seconds) }) {
		getMean := func(m *machineResult) float64 {
			return 1000 * m.Durations[name].Seconds / max(1, m.Durations[name].Count)
		}
		slowest := sortMachines(t.coordinators, getMean)[len(t.coordinators)-1]
		t.printRow("`"+name+"`", fmt.Sprintf("%.0f", totals[name].Count), fmt.Sprintf("%.1f", 1000*totals[name].Seconds/totals[name].Count),
			fmt.Sprintf("%.1f on %s", getMean(slowest), slowest.name))
	}
}

func (t *table) printTails() {
	t.printHeader("Phase", "Last machines", "s after the peak's end", "Why")
	for of, name := range phaseNames {
		peers := t.listMachines(phase(of))
		sorted := sortMachines(peers, func(m *machineResult) float64 { return -m.finishTimes[of] })
		for _, m := range sorted[:min(len(sorted), printedTailCount, max(1, len(sorted)/10))] {
			t.printRow(name, m.name, fmt.Sprintf("%.2f", m.finishTimes[of]-t.Goodput.EndS), explainMachine(m, peers, t.getBusyPeriod(phase(of))))
		}
	}
}
