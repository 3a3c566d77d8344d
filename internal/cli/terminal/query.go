package terminal

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
)

// maxChartWidth is the count of characters from which several steps share one.
const maxChartWidth = 60

var chartLevels = []rune("▁▂▃▄▅▆▇█")

// PrintMetrics writes one row per series, with its value over the whole range and a chart of its steps.
func PrintMetrics(output io.Writer, metrics client.Metrics) error {
	if len(metrics.Series) == 0 {
		table := NewTable(output, "No span matches "+describeRange(metrics.From, metrics.To)+".")
		table.AddRow(describeSample(metrics.Sample))
		return table.Flush()
	}
	step := time.Duration(metrics.StepMS * float64(time.Millisecond))
	table := NewTable(output, "SERIES", "WHOLE RANGE", "HIGHEST STEP", "OVER TIME")
	for _, series := range metrics.Series {
		highest := slices.MaxFunc(series.Points, func(a, b client.Point) int { return int(math.Copysign(1, a.Value-b.Value)) })
		table.AddRow(formatLabels(series.Labels), formatEstimate(series.Total), formatEstimate(highest.Estimate), drawChart(&metrics, step, series.Points, highest.Value))
	}
	table.AddSection(fmt.Sprintf("Spans %s, in steps of %s. Rates are per second, and durations in seconds.", describeRange(metrics.From, metrics.To), step))
	table.AddRow(describeSample(metrics.Sample))
	return table.Flush()
}

func describeRange(from, to time.Time) string {
	return "from " + from.Local().Format(timeLayout) + " to " + to.Local().Format(timeLayout)
}

func describeSample(sample client.Sample) string {
	text := fmt.Sprintf("All %d candidate traces were read.", sample.TracesRead)
	if sample.IsSampled {
		text = fmt.Sprintf("Estimated from a uniform sample of %d of about %d candidate traces; a longer --read-time reads more.", sample.TracesRead, sample.CandidateTraces)
	}
	if sample.IsWeighted {
		text += " Some also count for the requests that a rule's max_per_second skipped."
	}
	if sample.DeferredTraces > 0 {
		text += " " + describeDeferredTraces(sample.DeferredTraces)
	}
	return text
}

func describeDeferredTraces(count int) string {
	return fmt.Sprintf("%d deferred traces still wait on their hosts, and are not included.", count)
}

func formatLabels(labels map[string]string) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, name+"="+truncateText(labels[name], maxNameCharacters))
	}
	if len(pairs) == 0 {
		return "-"
	}
	return strings.Join(pairs, " ")
}

// formatEstimate appends the half-width of the 95% confidence interval, if there is one.
func formatEstimate(estimate client.Estimate) string {
	if estimate.Error == 0 {
		return formatNumber(estimate.Value, 4)
	}
	return formatNumber(estimate.Value, 4) + " ±" + formatNumber(estimate.Error, 2)
}

// formatNumber rounds only the fraction.
func formatNumber(number float64, significantDigits int) string {
	if magnitude := math.Abs(number); magnitude >= math.Pow10(significantDigits-1) && magnitude < 1e15 {
		return strconv.FormatFloat(number, 'f', 0, 64)
	}
	return strconv.FormatFloat(number, 'g', significantDigits, 64)
}

// drawChart shows the highest value of the steps of each character, and a dot where none is positive.
func drawChart(metrics *client.Metrics, step time.Duration, points []client.Point, highest float64) string {
	stepCount := int((metrics.To.Sub(metrics.From)-1)/step) + 1
	chart := slices.Repeat([]rune{'·'}, min(stepCount, maxChartWidth))
	for _, point := range points {
		if point.Value > 0 {
			column := min(int(point.Time.Sub(metrics.From)/step)*len(chart)/stepCount, len(chart)-1)
			chart[column] = max(chart[column], chartLevels[int(point.Value/highest*float64(len(chartLevels)-1))])
		}
	}
	return string(chart)
}

// PrintComparison writes the most distinguishing value first.
func PrintComparison(output io.Writer, comparison client.Comparison) error {
	if comparison.SelectedSpans == 0 {
		table := NewTable(output, "No span matches "+describeRange(comparison.From, comparison.To)+".")
		table.AddRow(describeSample(comparison.SelectedSample))
		return table.Flush()
	}
	firstRow := []any{"VALUE", "SELECTED", "BASELINE"}
	if len(comparison.Values) == 0 {
		firstRow = []any{"No value is more frequent among the selected spans than in the baseline."}
	}
	table := NewTable(output, firstRow...)
	addComparedValues(table, comparison.Values)
	if len(comparison.Outcomes) > 0 {
		table.AddSection("OUTCOME", "SELECTED", "BASELINE")
		addComparedValues(table, comparison.Outcomes)
	}
	table.AddSection("STARTS IN", "SHARE")
	for _, origin := range comparison.Origins {
		table.AddRow(truncateText(origin.Service, maxNameCharacters), formatPercentage(origin.Share))
	}
	table.AddSection(fmt.Sprintf("Selected: %.0f spans %s. %s", comparison.SelectedSpans, describeRange(comparison.From, comparison.To), describeSample(comparison.SelectedSample)))
	table.AddRow(fmt.Sprintf("Baseline: %.0f spans. %s", comparison.BaselineSpans, describeSample(comparison.BaselineSample)))
	table.AddRow("The baseline is " + comparison.Baseline)
	if comparison.SelectedWithoutBaseline > 0 {
		table.AddRow(formatPercentage(comparison.SelectedWithoutBaseline/comparison.SelectedSpans) +
			" of the selected spans have no other span of their operation to compare with: start the range before the incident.")
	}
	return table.Flush()
}

func addComparedValues(table Table, values []client.ComparedValue) {
	for _, value := range values {
		condition := truncateText(value.Condition, 2*maxNameCharacters)
		if value.IsOfRoot {
			condition += " (root span)"
		}
		table.AddRow(condition, formatPercentage(value.SelectedShare), formatPercentage(value.BaselineShare))
	}
}

func formatPercentage(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }
