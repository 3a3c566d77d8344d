package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

const (
	// MaxStepCount and maxPointCount bound the size of a response.
	MaxStepCount  = 2000
	maxPointCount = 500_000
	// maxMetricValue keeps the sums of squares finite. A larger value counts as absent, as NaN does.
	maxMetricValue = 1e100
	// totalStep is the step of the cell that covers the whole range.
	totalStep = "total"
)

// The labels that a function adds.
const (
	QuantileLabel = "p"
	BucketLabel   = "__bucket"
)

// MetricsRequest asks for the metrics function of Queries[0] in steps from SpanFrom up to SpanTo.
type MetricsRequest struct {
	Filter
	Step, Timeout time.Duration
}

// newMetricCounter counts under keys that have each label and then the step. A label starts with a byte that says whether it is set.
func newMetricCounter(cells *table, metric *traceql.Metric, from time.Time, step time.Duration) traceCounter {
	cells.hasQuantiles = metric.Function == traceql.FunctionQuantileOverTime
	labelValues := make([][]traceql.Value, len(metric.By))
	var key, text, stepText []byte
	var value float64
	// addLabels counts a span under each combination of the values of its labels, of which triggers and arrays have several.
	var addLabels func(labelIndex int)
	addLabels = func(labelIndex int) {
		prefixLength := len(key)
		if labelIndex == len(labelValues) {
			key = appendKeyPart(key, stepText)
			cells.addSpan(key, value)
			key = appendKeyPart(key[:prefixLength], totalStep)
			cells.addSpan(key, value)
			return
		}
		for _, label := range labelValues[labelIndex] {
			text = append(text[:0], byte(label.Type))
			if label.Type != traceql.TypeNil {
				text = label.AppendText(append(text[:0], 1))
			}
			if key = appendKeyPart(key[:prefixLength], shortenLabel(text)); !cells.isOverflowed {
				addLabels(labelIndex + 1)
			}
		}
	}
	return func(trace *scannedTrace) error {
		return trace.forEachSelectedSpan(func(span *traceql.Span) {
			var hasValue bool
			if value, hasValue = getMetricValue(metric, span); !hasValue {
				return
			}
			for index, field := range metric.By {
				if labelValues[index] = field.AppendValues(labelValues[index][:0], span); len(labelValues[index]) == 0 {
					labelValues[index] = append(labelValues[index], traceql.Value{})
				}
			}
			key = key[:0]
			if metric.Function == traceql.FunctionHistogramOverTime {
				key = appendKeyPart(key, strconv.AppendFloat(append(text[:0], 1), getBucket(value), 'g', -1, 64))
			}
			stepText = strconv.AppendInt(stepText[:0], (trace.getStart(span)-from.UnixMicro())/step.Microseconds(), 10)
			cells.startSpan()
			addLabels(0)
		})
	}
}

// getMetricValue returns a duration in seconds.
func getMetricValue(metric *traceql.Metric, span *traceql.Span) (number float64, found bool) {
	if metric.Operand == nil {
		return 0, true
	}
	value := metric.Operand.Evaluate(span)
	if value.Type == traceql.TypeDuration {
		return time.Duration(value.Integer).Seconds(), true
	}
	return value.GetFloat(), value.Type.IsNumeric() && math.Abs(value.GetFloat()) <= maxMetricValue
}

// getBucket returns the lowest power of two that is at least value, or 0 if value is not positive.
func getBucket(value float64) float64 {
	if value <= 0 {
		return 0
	}
	return math.Exp2(math.Ceil(math.Log2(value)))
}

// ComputeMetrics returns the series from all shards, that with the most spans first. request.Queries[0] must have a metrics function.
func ComputeMetrics(ctx context.Context, cluster Cluster, request MetricsRequest) (*client.Metrics, error) {
	p, err := newPlan(&request.Filter)
	if err != nil {
		return nil, err
	}
	merged, err := aggregateShards(ctx, cluster, AggregateRequest{Filter: request.Filter, Kind: aggregateMetric, Timeout: request.Timeout, Step: request.Step})
	if err != nil {
		return nil, err
	}
	builder := seriesBuilder{metric: p.Queries[0].Metric, request: &request, cells: merged.cells, isSampled: merged.sample.IsSampled}
	totals := listTotals(merged.cells)
	stepCount := countSteps(request.SpanFrom, request.SpanTo, request.Step)
	pointCount := len(totals) * stepCount * max(len(builder.metric.Quantiles), 1)
	if merged.isOverflowed || pointCount > maxPointCount {
		return nil, &LimitError{fmt.Sprintf(
			"the result has at least %d series of %d steps, which is too many: group by fewer or coarser attributes, add a condition, or use a longer step",
			len(totals), stepCount)}
	}
	result := &client.Metrics{
		From: request.SpanFrom.UTC(), To: request.SpanTo.UTC(), StepMS: convertToMilliseconds(request.Step), Sample: merged.sample, Series: []client.Series{},
	}
	for _, total := range totals {
		if len(builder.metric.Quantiles) == 0 {
			result.Series = append(result.Series, builder.buildSeries(total, 0))
		}
		for _, quantile := range builder.metric.Quantiles {
			series := builder.buildSeries(total, quantile)
			series.Labels[QuantileLabel] = strconv.FormatFloat(quantile, 'f', -1, 64)
			result.Series = append(result.Series, series)
		}
	}
	return result, nil
}

type seriesBuilder struct {
	metric    *traceql.Metric
	request   *MetricsRequest
	cells     map[string]*Cell
	isSampled bool
}

var totalSuffix = string(appendKeyPart(nil, totalStep))

func countSteps(from, to time.Time, step time.Duration) int { return int((to.Sub(from)-1)/step) + 1 }

// findStepCell returns the cell of one step in the series of total, or nil.
func findStepCell(cells map[string]*Cell, total *Cell, step int) *Cell {
	labelKey := slices.Clip(total.Key[:len(total.Key)-len(totalSuffix)])
	return cells[string(appendKeyPart(labelKey, strconv.Itoa(step)))]
}

// convertToError returns half the width of the 95% confidence interval.
func convertToError(variance float64) float64 { return confidenceFactor * math.Sqrt(max(variance, 0)) }

// listTotals returns one cell for each series.
func listTotals(cells map[string]*Cell) []*Cell {
	totals := slices.DeleteFunc(slices.Collect(maps.Values(cells)), func(cell *Cell) bool { return !strings.HasSuffix(string(cell.Key), totalSuffix) })
	slices.SortFunc(totals, func(a, b *Cell) int { return cmp.Or(cmp.Compare(b.Count, a.Count), slices.Compare(a.Key, b.Key)) })
	return totals
}

func (b *seriesBuilder) isCount() bool {
	return b.metric.Operand == nil || b.metric.Function == traceql.FunctionHistogramOverTime
}

// buildSeries gives a count a point in every step, and any other function only in the steps that have a span.
func (b *seriesBuilder) buildSeries(total *Cell, quantile float64) client.Series {
	var names []string
	if b.metric.Function == traceql.FunctionHistogramOverTime {
		names = append(names, BucketLabel)
	}
	for _, field := range b.metric.By {
		names = append(names, field.String())
	}
	from, to := b.request.SpanFrom, b.request.SpanTo
	series := client.Series{Labels: make(map[string]string), Total: b.estimate(total, quantile, to.Sub(from)), Points: []client.Point{}}
	for index, label := range splitKey(total.Key)[:len(names)] {
		if label[0] != 0 {
			series.Labels[names[index]] = label[1:]
		}
	}
	for step := range countSteps(from, to, b.request.Step) {
		start := from.Add(time.Duration(step) * b.request.Step)
		if cell := findStepCell(b.cells, total, step); cell != nil {
			series.Points = append(series.Points, client.Point{Time: start.UTC(), Estimate: b.estimate(cell, quantile, min(b.request.Step, to.Sub(start)))})
		} else if b.isCount() {
			series.Points = append(series.Points, client.Point{Time: start.UTC()})
		}
	}
	return series
}

// estimate returns the function's value for a cell that covers duration.
func (b *seriesBuilder) estimate(cell *Cell, quantile float64, duration time.Duration) client.Estimate {
	var value, variance float64
	switch b.metric.Function {
	case traceql.FunctionRate:
		value = cell.Count / duration.Seconds()
		variance = cell.CountMoment / (duration.Seconds() * duration.Seconds())
	case traceql.FunctionCountOverTime, traceql.FunctionHistogramOverTime:
		value = cell.Count
		variance = cell.CountMoment
	case traceql.FunctionSumOverTime:
		value = cell.Sum
		variance = cell.SumMoment
	case traceql.FunctionAvgOverTime:
		value = cell.Sum / cell.Count
		variance = (cell.SumMoment - 2*value*cell.MixedMoment + value*value*cell.CountMoment) / (cell.Count * cell.Count)
	case traceql.FunctionMinOverTime:
		value = cell.Min
	case traceql.FunctionMaxOverTime:
		value = cell.Max
	case traceql.FunctionQuantileOverTime:
		return b.estimateQuantile(cell, quantile)
	}
	return client.Estimate{Value: value, Error: convertToError(variance), TraceCount: cell.TraceCount}
}

// estimateQuantile takes the error from the quantiles at both ends of the confidence interval of the rank.
func (b *seriesBuilder) estimateQuantile(cell *Cell, quantile float64) client.Estimate {
	getValue := func(rank float64) float64 {
		value, _ := cell.sketch.GetValueAtQuantile(min(max(rank, 0), 1)) // It fails only for an empty sketch.
		return min(max(value, cell.Min), cell.Max)
	}
	result := client.Estimate{Value: getValue(quantile), TraceCount: cell.TraceCount}
	if b.isSampled {
		rankError := confidenceFactor * math.Sqrt(quantile*(1-quantile)*cell.CountMoment) / cell.Count
		result.Error = max(getValue(quantile+rankError)-result.Value, result.Value-getValue(quantile-rankError))
	}
	return result
}
