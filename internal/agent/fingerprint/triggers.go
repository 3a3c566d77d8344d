package fingerprint

import (
	"math/bits"
	"time"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	generationCount = 4
	// bitsPerTrigger sets the capacity of a generation. With all generations full, about 1% of other traces match.
	bitsPerTrigger = 15
	// A small set takes up to minCapacity keys per generation at minBitsPerTrigger, with which about 10% match.
	minCapacity       = 1_000_000
	minBitsPerTrigger = 8
)

// cell is one cache line: a 128-bit Bloom filter for each generation.
type cell [generationCount][2]uint64

type triggerHeader struct {
	generation     uint64
	insertionCount uint64 // In the current generation.
	// startTimes holds the summary.Time at which each generation began, by generation modulo generationCount.
	startTimes [generationCount]uint64
}

// TriggerSet holds the latest triggers. It is a Bloom filter, so above its capacity it still finds all of them and
// only matches more other traces.
type TriggerSet struct {
	header *triggerHeader
	cells  []cell
}

// NewTriggerSet returns the set that memory holds. Zeroed memory is an empty set.
func NewTriggerSet(memory []byte) *TriggerSet {
	header := &mapped.Cut[triggerHeader](&memory, 1)[0]
	return &TriggerSet{header, mapped.Cut[cell](&memory, len(memory)/int(unsafe.Sizeof(cell{})))}
}

// computeMasks selects three bits in each word of a generation's filter.
func computeMasks(key model.FeedKey) (first, second uint64) {
	hash := uint64(key) * 0x9e3779b97f4a7c15
	return 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63), 1<<(hash>>40&63) | 1<<(hash>>34&63) | 1<<(hash>>28&63)
}

func (s *TriggerSet) getCell(fingerprint model.Fingerprint) *cell {
	return &s.cells[getIndex(fingerprint, len(s.cells))]
}

// Prefetch starts to load the cells of the keys with these fingerprints into the CPU cache.
func (s *TriggerSet) Prefetch(fingerprints []model.Fingerprint) {
	prefetch.LoadBuckets(s.cells, fingerprints)
}

// Add adds keys to the current generation.
func (s *TriggerSet) Add(keys []model.FeedKey) {
	generation := s.header.generation % generationCount
	for _, key := range keys {
		words := &s.getCell(key.Fingerprint())[generation]
		first, second := computeMasks(key)
		words[0], words[1] = words[0]|first, words[1]|second
	}
	s.header.insertionCount += uint64(len(keys))
}

// MayContain is true for each key that was added since GetForgottenTime.
func (s *TriggerSet) MayContain(key model.FeedKey) bool {
	first, second := computeMasks(key)
	for _, words := range s.getCell(key.Fingerprint()) {
		if first&^words[0]|second&^words[1] == 0 {
			return true
		}
	}
	return false
}

// HasReliableMatch is MayContain for the filters that are so sparse that each matches under 1 in 100,000 other keys.
func (s *TriggerSet) HasReliableMatch(key model.FeedKey) bool {
	const maxBitCountProduct = 88 // The probability of a false match is the cube of the product divided by 64².
	first, second := computeMasks(key)
	for _, words := range s.getCell(key.Fingerprint()) {
		if first&^words[0]|second&^words[1] == 0 && bits.OnesCount64(words[0])*bits.OnesCount64(words[1]) <= maxBitCountProduct {
			return true
		}
	}
	return false
}

// GetForgottenTime returns the time up to which keys were discarded, or zero.
func (s *TriggerSet) GetForgottenTime() summary.Time {
	return summary.Time(s.header.startTimes[(s.header.generation+1)%generationCount])
}

// Expire discards the oldest generation if the current one is due. A key stays for maxRetention while the set has
// capacity, and always for minRetention.
func (s *TriggerSet) Expire(now summary.Time, minRetention, maxRetention time.Duration) {
	header, retention := s.header, max(minRetention, maxRetention)
	if bitCount := 128 * len(s.cells); header.insertionCount >= uint64(max(bitCount/bitsPerTrigger, min(bitCount/minBitsPerTrigger, minCapacity))) {
		retention = minRetention
	}
	startedAt := summary.Time(header.startTimes[header.generation%generationCount])
	if header.insertionCount == 0 || startedAt.GetAge(now) <= retention/(generationCount-1) {
		return
	}
	// minRetention may have grown since the older generations began.
	if oldestEnd := summary.Time(header.startTimes[(header.generation+2)%generationCount]); oldestEnd.GetAge(now) <= minRetention {
		return
	}
	next := (header.generation + 1) % generationCount
	mapped.Commit(&header.startTimes[next], uint64(now)) // After a crash below, GetForgottenTime claims nothing.
	for index := range s.cells {
		s.cells[index][next] = [2]uint64{}
	}
	mapped.Commit(&header.generation, header.generation+1)
	header.insertionCount = 0
}
