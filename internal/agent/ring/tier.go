package ring

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
)

const (
	tierCount = 3
	// tierShift places the index of a tier above each position in its logs, so a position identifies its tier.
	tierShift = 56
)

// tierHeader is the state of a tier that is not in a log. A tier whose summary log has a zero head was never used.
type tierHeader struct {
	spans, summaries bounds
	// evictedAt is the summary.Time of the newest record whose fragment was evicted from any tier. Only the base tier has it.
	evictedAt uint64
	// sourceDistances bounds the distance from a fragment that has spans back to their sources. Earlier releases leave it zero.
	sourceDistances struct{ current, previous uint32 }
}

// tier is a span log and a summary log, which are evicted in the order of their appends. A higher tier holds the traces of services
// with a higher volume. The base tier, at index zero, also holds the sources of the recent log.
//
// A fragment's block and sources are in its own tier. The tiers of a trace's fragments never decrease from older to newer.
type tier struct {
	header    *tierHeader
	start     uint64 // The first position of both logs.
	spans     pagedLog
	summaries pagedLog
	fragments index // Over the summary log. Above the base tier it is on the heap, and nil while the tier is unused.
	sources   sourceTable
	block     blockBuilder

	// liveFragment is the position in the summary log below which no fragment has spans left.
	liveFragment uint64
	// spansEvictedAt is the latest arrival time among the fragments below liveFragment.
	spansEvictedAt     summary.Time
	distancesRotatedAt uint64 // The head of the summary log when header.sourceDistances.current began.
	evictionLookahead  uint64 // The position in the summary log that prefetchNextEvictions has reached.
}

func getPageTableLength(poolBytes int) int { return 1 << bits.Len(uint(poolBytes/pageBytes)) }

// GetTierBytes returns the size of the tierMemory of a Ring with memoryBytes.
func GetTierBytes(memoryBytes int) int {
	tierBytes := int(unsafe.Sizeof(tierHeader{})) + 2*4*getPageTableLength(memoryBytes) + 3*mapped.Alignment
	serviceBytes := min(memoryBytes/memoryBytesPerService, maxServiceCount) * serviceEntryBytes
	return ((tierCount-1)*tierBytes + serviceBytes + mapped.Alignment) &^ (mapped.Alignment - 1)
}

// assembleTier takes the page tables of a tier from memory.
func (r *Ring) assembleTier(index int, header *tierHeader, memory *[]byte, pageTableLength int) {
	t := &r.tiers[index]
	t.header = header
	t.start = uint64(index)<<tierShift + pageBytes
	t.spans = pagedLog{bounds: &header.spans, pool: &r.pool, pages: mapped.Cut[uint32](memory, pageTableLength)}
	t.summaries = pagedLog{bounds: &header.summaries, pool: &r.pool, pages: mapped.Cut[uint32](memory, pageTableLength)}
}

// initializeLogs commits the head of the summary log last.
func (t *tier) initializeLogs() {
	t.header.spans = bounds{t.start, t.start}
	t.header.summaries.tail = t.start
	mapped.Commit(&t.header.summaries.head, t.start)
	t.liveFragment = t.start
}

func (r *Ring) getBaseTier() *tier { return &r.tiers[0] }

// getTier returns the tier of a position in a span log or a summary log.
func (r *Ring) getTier(position uint64) *tier { return &r.tiers[position>>tierShift] }

func (t *tier) getIndex() int { return int(t.start >> tierShift) }

// holdsFrame reports whether the fragment or source at position is not evicted. Position zero is evicted.
func (r *Ring) holdsFrame(position uint64) bool {
	return position >= r.getTier(position).summaries.tail
}

// holdsBlock is holdsFrame for a position in a span log.
func (r *Ring) holdsBlock(position uint64) bool { return position >= r.getTier(position).spans.tail }

func (t *tier) hasBlocks() bool { return t.spans.tail != t.spans.head }

func (t *tier) getHeldBytes() uint64 {
	return t.spans.head - t.spans.tail + t.summaries.head - t.summaries.tail
}

// activateTier makes lookups and eviction cover a tier.
func (r *Ring) activateTier(t *tier) {
	if t.fragments != nil {
		return
	}
	if t.summaries.head == 0 {
		t.initializeLogs()
	}
	t.fragments = make(index, len(r.getBaseTier().fragments))
	r.listActiveTiers()
}

// deactivateTier frees the index of a tier above the base that holds nothing.
func (r *Ring) deactivateTier(t *tier) {
	if t.fragments != nil && t.getHeldBytes() == 0 {
		t.fragments = nil
		r.listActiveTiers()
	}
}

func (r *Ring) listActiveTiers() {
	r.activeTiers = r.activeTiers[:0]
	for index := range slices.Backward(r.tiers[:]) {
		if t := &r.tiers[index]; t.fragments != nil {
			r.activeTiers = append(r.activeTiers, t)
		}
	}
}
