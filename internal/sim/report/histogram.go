package report

import (
	"encoding/json"
	"math"
	"time"

	"github.com/DataDog/sketches-go/ddsketch"
)

// relativeAccuracy bounds the error of a percentile.
const relativeAccuracy = 0.01

// maxBinCount covers 1 microsecond to years at that accuracy.
const maxBinCount = 2048

// InfiniteLatency is the latency of a request that lost a span or never became readable.
const InfiniteLatency = time.Duration(math.MaxInt64)

// Histogram is a mergeable distribution of latencies. The zero value is empty.
type Histogram struct {
	sketch        *ddsketch.DDSketch // Finite latencies in milliseconds.
	infiniteCount int64
	maxMS         float64
}

// Percentiles holds latencies in milliseconds. An infinite latency is nil. With no samples, all are 0.
type Percentiles struct {
	P50         *float64 `json:"p50"`
	P99         *float64 `json:"p99"`
	Max         *float64 `json:"max"`
	SampleCount int64    `json:"sample_count"`
}

// The sketch methods in this file fail only for an invalid accuracy, quantile or value, or for unequal accuracies.
func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func (h *Histogram) getSketch() *ddsketch.DDSketch {
	if h.sketch == nil {
		sketch, err := ddsketch.LogCollapsingLowestDenseDDSketch(relativeAccuracy, maxBinCount)
		panicOnError(err)
		h.sketch = sketch
	}
	return h.sketch
}

// AddSample records a latency. A negative one counts as 0.
func (h *Histogram) AddSample(latency time.Duration) {
	if latency == InfiniteLatency {
		h.infiniteCount++
		return
	}
	milliseconds := toMilliseconds(max(0, latency))
	h.maxMS = max(h.maxMS, milliseconds)
	panicOnError(h.getSketch().Add(milliseconds))
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) {
	panicOnError(h.getSketch().MergeWith(other.getSketch()))
	h.infiniteCount += other.infiniteCount
	h.maxMS = max(h.maxMS, other.maxMS)
}

// GetPercentiles returns nearest-rank percentiles.
func (h *Histogram) GetPercentiles() Percentiles {
	sampleCount := int64(h.getSketch().GetCount()) + h.infiniteCount
	return Percentiles{P50: h.GetQuantile(0.5), P99: h.GetQuantile(0.99), Max: h.GetQuantile(1), SampleCount: sampleCount}
}

// GetQuantile returns the nearest-rank quantile in milliseconds, or nil if it is infinite.
func (h *Histogram) GetQuantile(quantile float64) *float64 {
	finiteCount := h.getSketch().GetCount()
	rank := math.Ceil(quantile * (finiteCount + float64(h.infiniteCount)))
	if rank > finiteCount {
		return nil
	}
	if rank == finiteCount {
		return new(h.maxMS)
	}
	// The sketch returns the sample whose zero-based index is floor(quantile * (count - 1)).
	value, err := h.sketch.GetValueAtQuantile((rank - 0.5) / (finiteCount - 1))
	panicOnError(err)
	return new(min(math.Round(value*1000)/1000, h.maxMS))
}

type encodedHistogram struct {
	Sketch        []byte  `json:"sketch,omitempty"`
	InfiniteCount int64   `json:"infinite_count,omitempty"`
	MaxMS         float64 `json:"max_ms,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	encoded := encodedHistogram{InfiniteCount: h.infiniteCount, MaxMS: h.maxMS}
	h.getSketch().Encode(&encoded.Sketch, true)
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(content []byte) error {
	var encoded encodedHistogram
	if err := json.Unmarshal(content, &encoded); err != nil {
		return err
	}
	*h = Histogram{infiniteCount: encoded.InfiniteCount, maxMS: encoded.MaxMS}
	return h.getSketch().DecodeAndMergeWith(encoded.Sketch)
}
