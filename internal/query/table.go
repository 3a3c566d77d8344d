package query

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/DataDog/sketches-go/ddsketch"
	"github.com/DataDog/sketches-go/ddsketch/mapping"
	sketchstore "github.com/DataDog/sketches-go/ddsketch/store"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

const (
	// maxCellCount bounds the memory of an aggregation on one shard to about 16 MB, and more with quantiles.
	maxCellCount = 50_000
	// maxSentCellCount is how many of its most frequent cells a shard returns from a table that may drop rare ones.
	maxSentCellCount = 5000
	// quantileAccuracy is the relative error of a quantile, apart from that of a sample.
	quantileAccuracy = 0.01
	// confidenceFactor converts a standard error to the half-width of a 95% confidence interval.
	confidenceFactor = 1.96
)

var sketchMapping, _ = mapping.NewLogarithmicMapping(quantileAccuracy) // It fails only for an accuracy outside (0, 1).

// Cell sums up the spans that share a key. Every aggregation is a set of cells.
//
// A sample consists of traces, so the error of an estimate follows from the sums per trace, not from the count of spans.
type Cell struct {
	Key        []byte
	TraceCount int     // Of the traces that were read.
	Count, Sum float64 // Of the spans, and of their values.
	Min, Max   float64
	// On a shard these are the sums of the squares and the products of each trace's Count and Sum. After scaleToPopulation they are
	// the variances and the covariance of Count and Sum.
	CountMoment, SumMoment, MixedMoment float64
	// EncodedSketch is sketch between the nodes.
	EncodedSketch []byte `json:",omitempty"`

	sketch               *ddsketch.DDSketch // Nil unless the table needs quantiles.
	traceSpans, traceSum float64            // Those of the current trace.
	lastSpanNumber       int
}

// overflowPolicy says what a table does with a new key.
type overflowPolicy uint8

const (
	// failWhenFull keeps every cell exact, and sets isOverflowed beyond maxCellCount.
	failWhenFull overflowPolicy = iota
	// dropRareCells makes room by dropping the cells with the fewest traces, so it keeps the frequent keys among any number.
	dropRareCells
)

// table collects the cells of one shard, one trace at a time.
type table struct {
	policy       overflowPolicy
	hasQuantiles bool
	cells        map[string]*Cell
	touched      []*Cell // By the current trace.
	// weight is the count of requests for which the current trace stands.
	weight       float64
	spanNumber   int
	isOverflowed bool
}

func newTable(policy overflowPolicy) *table {
	return &table{policy: policy, cells: make(map[string]*Cell)}
}

func (t *table) createCell(key []byte) *Cell {
	cell := &Cell{Key: slices.Clone(key), Min: math.MaxFloat64, Max: -math.MaxFloat64}
	if t.hasQuantiles {
		cell.sketch = newSketch()
	}
	t.cells[string(key)] = cell
	return cell
}

func (t *table) countBytes() int {
	if t.hasQuantiles {
		return len(t.cells) * (bytesPerCell + bytesPerSketch)
	}
	return len(t.cells) * bytesPerCell
}

func newSketch() *ddsketch.DDSketch {
	return ddsketch.NewDDSketchFromStoreProvider(sketchMapping, sketchstore.SparseStoreConstructor)
}

// startSpan precedes the calls of addSpan for one span, which counts once in each cell.
func (t *table) startSpan() { t.spanNumber++ }

// addSpan counts the current span under key.
func (t *table) addSpan(key []byte, value float64) {
	cell := t.cells[string(key)]
	if cell == nil {
		if t.policy == dropRareCells && len(t.cells) >= maxCellCount {
			t.keepFrequentCells(maxCellCount / 2)
		}
		if len(t.cells) >= maxCellCount {
			t.isOverflowed = true
			return
		}
		cell = t.createCell(key)
	}
	if cell.lastSpanNumber == t.spanNumber {
		return
	}
	cell.lastSpanNumber = t.spanNumber
	if cell.traceSpans == 0 {
		cell.TraceCount++
		t.touched = append(t.touched, cell)
	}
	cell.traceSpans += t.weight
	cell.traceSum += t.weight * value
	cell.Min = min(cell.Min, value)
	cell.Max = max(cell.Max, value)
	if cell.sketch != nil {
		_ = cell.sketch.AddWithCount(value, t.weight) // It fails only beyond maxMetricValue.
	}
}

func (t *table) finishTrace() {
	for _, cell := range t.touched {
		cell.Count += cell.traceSpans
		cell.Sum += cell.traceSum
		cell.CountMoment += cell.traceSpans * cell.traceSpans
		cell.SumMoment += cell.traceSum * cell.traceSum
		cell.MixedMoment += cell.traceSpans * cell.traceSum
		cell.traceSpans = 0
		cell.traceSum = 0
	}
	t.touched = t.touched[:0]
}

// keepFrequentCells drops cells until count remain.
func (t *table) keepFrequentCells(count int) {
	if len(t.cells) <= count {
		return
	}
	t.isOverflowed = true
	for _, cell := range sortByTraceCount(t.cells)[count:] {
		delete(t.cells, string(cell.Key))
	}
}

// sortByTraceCount puts a key before the longer keys with as many traces, so a total outlasts its parts.
func sortByTraceCount(cells map[string]*Cell) []*Cell {
	return slices.SortedFunc(maps.Values(cells), func(a, b *Cell) int {
		if a.TraceCount != b.TraceCount || len(a.Key) != len(b.Key) {
			return cmp.Or(cmp.Compare(b.TraceCount, a.TraceCount), cmp.Compare(len(a.Key), len(b.Key)))
		}
		return slices.Compare(a.Key, b.Key)
	})
}

// listCells returns the cells as estimates for a population of which the table has the share sampleRate.
func (t *table) listCells(sampleRate float64) (cells []*Cell) {
	if t.policy == dropRareCells {
		t.keepFrequentCells(maxSentCellCount)
	}
	for _, cell := range t.cells {
		cell.scaleToPopulation(sampleRate)
		cells = append(cells, cell)
	}
	return cells
}

// scaleToPopulation applies the Horvitz-Thompson estimator for traces that were each read with probability sampleRate.
func (c *Cell) scaleToPopulation(sampleRate float64) {
	varianceFactor := (1 - sampleRate) / (sampleRate * sampleRate)
	c.Count /= sampleRate
	c.Sum /= sampleRate
	c.CountMoment *= varianceFactor
	c.SumMoment *= varianceFactor
	c.MixedMoment *= varianceFactor
	if c.sketch != nil {
		_ = c.sketch.Reweight(1 / sampleRate) // It fails only for a weight that is not positive.
		c.sketch.Encode(&c.EncodedSketch, true)
	}
}

// addCell adds the estimates of another shard.
func (c *Cell) addCell(other *Cell) error {
	c.TraceCount += other.TraceCount
	c.Count += other.Count
	c.Sum += other.Sum
	c.Min = min(c.Min, other.Min)
	c.Max = max(c.Max, other.Max)
	c.CountMoment += other.CountMoment
	c.SumMoment += other.SumMoment
	c.MixedMoment += other.MixedMoment
	if len(other.EncodedSketch) == 0 {
		return nil
	}
	if c.sketch == nil {
		c.sketch = newSketch()
	}
	return c.sketch.DecodeAndMergeWith(other.EncodedSketch)
}

// appendKeyPart appends one part of a cell's key.
func appendKeyPart[Text string | []byte](key []byte, part Text) []byte {
	return codec.AppendBytes(key, part)
}

// splitKey returns the parts of a cell's key.
func splitKey(key []byte) (parts []string) {
	for reader := codec.NewReader(key); reader.HasMore(); {
		parts = append(parts, reader.ReadString())
	}
	return parts
}
