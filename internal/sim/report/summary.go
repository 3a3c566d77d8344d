package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
)

// PrintSummary writes the main figures as text, with the verdict and the key figures in the last line.
func (r *Report) PrintSummary(output io.Writer) {
	fmt.Fprintf(output, "%s, seed %d: %d agents, %d coordinators (%s), %d shards with %d replicas, %d cores\n",
		r.ScenarioName, r.Seed, r.AgentCount, r.CoordinatorCount, r.CoordinatorStorage, r.ShardCount, r.ReplicaCount, r.CoreCount)
	for _, field := range r.listFindings() {
		printFindings(output, field.label, *field.findings)
	}
	r.printTable(output)
	r.printLatencies(output)
	r.printCompleteness(output)
	r.printLags(output)
	fmt.Fprintf(output, "CPU s (cores at peak): agents %.1f (%.2f), coordinators %.1f (%.2f), generator %.1f (%.2f)\n",
		r.CPUSeconds.Agents, r.PeakCores.Agents, r.CPUSeconds.Coordinators, r.PeakCores.Coordinators, r.CPUSeconds.Generator, r.PeakCores.Generator)
	fmt.Fprintf(output, "peak RSS: agent %d MB, coordinator %d MB; min history %.1f s; pins at end %d; broadcast %.2f%%\n",
		r.AgentPeakRSSBytes/1e6, r.CoordinatorPeakRSSBytes/1e6, r.MinHistoryS, r.FinalPinCount, 100*r.BroadcastShare)
	fmt.Fprintf(output, "late: spans %.2f%%, triggers %.2f%%, max %.0f ms; dropped records %d; check %.1f s\n",
		100*r.Traffic.Spans.getLateShare(), 100*r.Traffic.Triggers.getLateShare(), max(r.Traffic.Spans.MaxMS, r.Traffic.Triggers.MaxMS),
		r.Traffic.DroppedRecordCount, r.CheckS)
	if r.MachineCount > 1 && len(r.Traffic.LateMachines) > 0 {
		fmt.Fprintln(output, "late machines:", r.Traffic.LateMachines)
	}
	fmt.Fprintf(output, "goodput from %g s to %g s: %.0f traces/s of %.0f offered, %.0f host pins/s, %.1f MB/s, %.0f µs of coordinator CPU per trace\n",
		r.Goodput.StartS, r.Goodput.EndS, r.Goodput.TracesPerS, r.Goodput.OfferedPerS, r.Goodput.HostPinsPerS, r.Goodput.MegabytesPerS, r.Goodput.CoordinatorMicrosPerTrace)
	fmt.Fprintf(output, "stored during the peak: %.0f traces/s; time to drain: %s s; the rate is %s\n", r.Goodput.StoredPerS, formatLatency(r.Goodput.TimeToDrainS), r.Goodput.Verdict)
	if r.Soak != nil {
		r.Soak.PrintTrends(output)
	}
	r.printKeyFigures(output)
}

func (r *Report) printKeyFigures(output io.Writer) {
	fmt.Fprintf(output, "valid: %t, violations: %d; complete:", r.Valid, r.ViolationCount)
	for _, name := range slices.Sorted(maps.Keys(r.Triggers)) {
		fmt.Fprintf(output, " %q %s", name, FormatShare(r.Triggers[name].Complete, r.Triggers[name].Offered))
	}
	fmt.Fprintf(output, "; peak: %.0f traces/s, %.0f stored/s, %s, pin p99 %s ms, %.0f µs/trace; cores: agents %.2f, coordinators %.2f, generator %.2f; coordinator RSS %d MB\n",
		r.Goodput.TracesPerS, r.Goodput.StoredPerS, r.Goodput.Verdict, formatLatency(r.Goodput.PinLatencyMS.P99), r.Goodput.CoordinatorMicrosPerTrace,
		r.PeakCores.Agents, r.PeakCores.Coordinators, r.PeakCores.Generator, r.CoordinatorPeakRSSBytes/1e6)
}

func (r *Report) printTable(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\toffered\trefused\tdeferred\tincomplete\tcomplete\twhole\twhole, no gap\tpin p50/p99 ms")
	printRow := func(label string, counts Counts, pinLatency string) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\n", label, counts.Offered, counts.Refused, counts.Deferred, counts.Incomplete,
			FormatShare(counts.Complete, counts.Offered), FormatShare(counts.Whole, counts.Offered), FormatShare(counts.NoGap, counts.Offered), pinLatency)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Triggers)) {
		trigger := r.Triggers[name]
		printRow(fmt.Sprintf("%q", name), trigger.Counts, FormatPercentiles(trigger.PinLatencyMS))
		if trigger.Unaffected.Offered < trigger.Offered {
			printRow("  unaffected", trigger.Unaffected, "")
			printRow("  unrelated", trigger.Unrelated, "")
		}
	}
	for _, window := range r.Windows {
		printRow(fmt.Sprintf("%g-%g s", window.StartS, window.EndS), window.Counts, FormatPercentiles(window.PinLatencyMS))
	}
	table.Flush()
}

func (r *Report) printLatencies(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "p50/p99 ms until\tpinned\tanswered\tstored\tfinished\tanswers unstored\tstored/s in the peak\trate")
	for _, name := range slices.Sorted(maps.Keys(r.Triggers)) {
		trigger := r.Triggers[name]
		fmt.Fprintf(table, "%q\t%s\t%s\t%s\t%s\t%d\t%.0f\t%s\n", name, FormatPercentiles(trigger.PinLatencyMS), FormatPercentiles(trigger.AcceptanceLatencyMS),
			FormatPercentiles(trigger.StoredLatencyMS), FormatPercentiles(trigger.ReadableLatencyMS), trigger.Unstored, trigger.StoredPerS, trigger.Verdict)
	}
	table.Flush()
}

// printCompleteness shows until when a trigger name stayed complete, if it has unaffected requests that are not.
func (r *Report) printCompleteness(output io.Writer) {
	const stepS, maxStepCount = 10, 12
	for _, name := range slices.Sorted(maps.Keys(r.Triggers)) {
		trigger := r.Triggers[name]
		if trigger.Unaffected.Complete == trigger.Unaffected.Offered {
			continue
		}
		fmt.Fprintf(output, "%q, unaffected, complete if triggered before", name)
		var total SecondCounts
		seconds := trigger.UnaffectedSeconds
		for end := stepS; end <= min(len(seconds), stepS*maxStepCount) && total.Offered < trigger.Unaffected.Offered; end += stepS {
			for _, second := range seconds[end-stepS : end] {
				total.Offered += second.Offered
				total.Complete += second.Complete
			}
			fmt.Fprintf(output, " %d s: %s;", end, FormatShare(total.Complete, total.Offered))
		}
		fmt.Fprintln(output)
	}
}

// FormatShare rounds down, so that a share below 1 does not print as 100%.
func FormatShare(count, total int64) string {
	if total == 0 {
		return "-"
	}
	return fmt.Sprintf("%.3f%%", math.Floor(1e5*float64(count)/float64(total))/1e3)
}

// FormatPercentiles returns the median and the 99th percentile.
func FormatPercentiles(percentiles Percentiles) string {
	if percentiles.SampleCount == 0 {
		return "-"
	}
	return formatLatency(percentiles.P50) + "/" + formatLatency(percentiles.P99)
}

func formatLatency(milliseconds *float64) string {
	if milliseconds == nil {
		return "inf"
	}
	return fmt.Sprintf("%.1f", *milliseconds)
}

func printFindings(output io.Writer, label string, findings Findings) {
	compareFrequencies := func(a, b string) int {
		return cmp.Or(cmp.Compare(findings[b].Count, findings[a].Count), cmp.Compare(a, b))
	}
	for _, kind := range slices.SortedFunc(maps.Keys(findings), compareFrequencies) {
		fmt.Fprintf(output, "%s %s: %d", label, kind, findings[kind].Count)
		if samples := findings[kind].Samples; len(samples) > 0 {
			fmt.Fprintf(output, ", such as %v at %.1f s %.160s", samples[0].TraceID, samples[0].AtS, samples[0].Detail)
		}
		fmt.Fprintln(output)
	}
}
