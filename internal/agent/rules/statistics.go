package rules

import (
	"math"

	"github.com/DataDog/sketches-go/ddsketch/mapping"
)

const (
	latencyAccuracy = 0.02
	// The bins cover minLatencyNanoseconds to about three days. Other durations count in the first or the last bin.
	latencyBinCount       = 768
	minLatencyNanoseconds = 16
	// minSketchCount operations of each rule get a sketch without spare memory.
	minSketchCount = 32
	// minSampleCount is the least count of spans that a statistic needs before it matches.
	minSampleCount = 100
	// windowFactor times the minimum sample count is the count at which the weight of earlier samples is halved.
	windowFactor = 100
)

// getMinSampleCount returns the count of samples that is needed to judge an event with this share.
func getMinSampleCount(share float64) uint32 { return max(uint32(math.Round(1/share)), minSampleCount) }

// latencyTracker estimates a latency quantile of each operation.
type latencyTracker struct {
	quantile       float64
	minSampleCount uint32
	indexMapping   mapping.IndexMapping
	firstBinIndex  int // The index of minLatencyNanoseconds in indexMapping.
	operations     operationTable[operationLatency]
	sketchCount    int
	hasFreeMemory  func() bool
}

// latencySketch holds the weight of each bin. Its range is fixed, so an outlier changes neither its accuracy nor its size.
type latencySketch [latencyBinCount]float32

// findQuantileBin returns the bin of a quantile. totalWeight is the sum of all bins.
func (sketch *latencySketch) findQuantileBin(quantile, totalWeight float64) int {
	remainingWeight := totalWeight - quantile*(totalWeight-1)
	for bin := len(sketch) - 1; bin > 0; bin-- {
		if remainingWeight -= float64(sketch[bin]); remainingWeight <= 0 {
			return bin
		}
	}
	return 0
}

type operationLatency struct {
	sketch      *latencySketch
	sampleCount uint32
	nextUpdate  uint32 // The sampleCount at which threshold is computed again.
	threshold   float64
	// Samples reach the sketch in batches, so that its cache misses overlap.
	pendingCount int
	pending      [64]float32
}

func newLatencyTracker(percentile float64, hasFreeMemory func() bool) *latencyTracker {
	indexMapping, _ := mapping.NewCubicallyInterpolatedMapping(latencyAccuracy) // The accuracy is a valid constant.
	quantile := percentile / 100
	return &latencyTracker{
		quantile: quantile, minSampleCount: getMinSampleCount(1 - quantile), hasFreeMemory: hasFreeMemory,
		indexMapping: indexMapping, firstBinIndex: indexMapping.Index(minLatencyNanoseconds),
	}
}

// addSample reports whether the duration is above the quantile of the operation's earlier durations.
func (tracker *latencyTracker) addSample(operation uint64, nanoseconds float64) bool {
	latency, isNew := tracker.operations.getValue(operation)
	if isNew || latency.sketch == nil {
		if latency.sketch == nil {
			if tracker.sketchCount >= minSketchCount && !tracker.hasFreeMemory() {
				return false
			}
			tracker.sketchCount++
			latency.sketch = new(latencySketch)
		}
		clear(latency.sketch[:])
		*latency = operationLatency{sketch: latency.sketch, nextUpdate: tracker.minSampleCount, threshold: math.Inf(1)}
	}
	isSlow := nanoseconds > latency.threshold
	latency.pending[latency.pendingCount] = float32(nanoseconds)
	latency.pendingCount++
	if latency.sampleCount++; latency.pendingCount == len(latency.pending) || latency.sampleCount == latency.nextUpdate {
		for _, sample := range latency.pending[:latency.pendingCount] {
			bin := tracker.indexMapping.Index(max(float64(sample), minLatencyNanoseconds)) - tracker.firstBinIndex
			latency.sketch[min(bin, latencyBinCount-1)]++
		}
		latency.pendingCount = 0
	}
	if latency.sampleCount == latency.nextUpdate {
		estimate := tracker.indexMapping.Value(tracker.firstBinIndex + latency.sketch.findQuantileBin(tracker.quantile, float64(latency.sampleCount)))
		// The upper bound of the estimate keeps an operation with constant latency from matching.
		latency.threshold = estimate / (1 - latencyAccuracy)
		if latency.sampleCount >= windowFactor*tracker.minSampleCount {
			for bin := range latency.sketch {
				latency.sketch[bin] /= 2
			}
			latency.sampleCount /= 2
		}
		latency.nextUpdate = latency.sampleCount + latency.sampleCount/32
	}
	return isSlow
}

// frequencyTracker is a count-min sketch of the values of one attribute.
type frequencyTracker struct {
	maxShare       float64
	minSampleCount uint32
	sampleCount    uint32
	counters       [2][1 << 13]uint32
}

// addSample reports whether the value with this hash has at most maxShare of the samples.
func (tracker *frequencyTracker) addSample(hash uint64) bool {
	const width = uint64(len(tracker.counters[0]))
	first, second := &tracker.counters[0][hash%width], &tracker.counters[1][hash>>32%width]
	*first++
	*second++
	tracker.sampleCount++
	isRare := tracker.sampleCount >= tracker.minSampleCount && float64(min(*first, *second)) <= tracker.maxShare*float64(tracker.sampleCount)
	if tracker.sampleCount == windowFactor*tracker.minSampleCount {
		tracker.sampleCount /= 2
		for column := range width {
			tracker.counters[0][column] /= 2
			tracker.counters[1][column] /= 2
		}
	}
	return isRare
}

// callCounter counts equal calls among the latest distinct ones. Each set is a FIFO queue, and each entry has
// the upper 56 bits of a hash and an 8-bit count.
type callCounter [][8]uint64

// newCallCounter remembers one call for every 8 bytes, and at most 262,144.
func newCallCounter(maxBytes int) callCounter { return make(callCounter, min(maxBytes/64, 1<<15)) }

func (counter callCounter) getSet(hash uint64) *[8]uint64 {
	return &counter[uint64(uint32(hash))*uint64(len(counter))>>32]
}

// addCall returns how often the call with this hash has been added, at most maxRepeatedCalls.
func (counter callCounter) addCall(hash uint64) int {
	set, tag := counter.getSet(hash), hash&^maxRepeatedCalls
	for index, entry := range set {
		if entry&^maxRepeatedCalls == tag {
			count := min(entry&maxRepeatedCalls+1, maxRepeatedCalls)
			set[index] = tag | count
			return int(count)
		}
	}
	copy(set[1:], set[:])
	set[0] = tag | 1
	return 1
}
