package fingerprint

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	// Bits 8 and up of a key select its line. With minLineCount lines, a line and an entry determine the key. With
	// maxLineCount, a line and a filter bit use all the 23 bits that an OverwrittenSet stores.
	minLineCount = 1 << 8
	maxLineCount = 1 << 15
	// maxNewTracesPerLine bounds the stale bits of the filter, at a sixteenth of all bits.
	maxNewTracesPerLine = 16
)

// cacheLine is one cache line.
type cacheLine struct {
	filter     [4]uint64 // One bit for each value of a key's lowest byte.
	recentKeys [8]uint32 // Newest first.
}

// KeyCache puts two structures in the one cache line that a key of the feed touches:
//
//   - A filter of the traces that the host holds or has overwritten. It rules out most keys, and so saves their lookups in
//     three larger tables.
//   - An exact cache of the latest keys. Unlike TriggerSet it has no false match, so a trace that it contains can be
//     reported without asking the leader.
type KeyCache struct {
	lines []cacheLine
	// remainingTraceCount is the number of calls of AddTrace after which the filter is due to be rebuilt.
	remainingTraceCount int
}

// NewKeyCache returns a cache of 16 KiB to 2 MiB, and within that range at most maxBytes. Its filter must be built.
func NewKeyCache(maxBytes int) *KeyCache {
	lineCount := minLineCount
	for lineCount < maxLineCount && 2*lineCount*int(unsafe.Sizeof(cacheLine{})) <= maxBytes {
		lineCount *= 2
	}
	return &KeyCache{lines: make([]cacheLine, lineCount)}
}

// GetMemory returns the cache's lines. A new cache of the same size may continue from a copy.
func (c *KeyCache) GetMemory() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&c.lines[0])), len(c.lines)*int(unsafe.Sizeof(cacheLine{})))
}

// SetMemory replaces the cache's lines with memory, which has the length of GetMemory. Its filter must be built.
func (c *KeyCache) SetMemory(memory []byte) {
	c.lines, c.remainingTraceCount = mapped.Cut[cacheLine](&memory, len(c.lines)), 0
}

// Reset discards the keys and the filter.
func (c *KeyCache) Reset() {
	clear(c.lines)
	c.remainingTraceCount = 0
}

func (c *KeyCache) getLine(fingerprint model.Fingerprint) *cacheLine {
	return &c.lines[int(fingerprint)&(len(c.lines)-1)]
}

// Prefetch starts to load the lines of the keys with these fingerprints into the CPU cache.
func (c *KeyCache) Prefetch(fingerprints []model.Fingerprint) {
	for _, fingerprint := range fingerprints {
		prefetch.LoadValue(c.getLine(fingerprint))
	}
}

// AddTrace adds the key of a trace to the filter.
func (c *KeyCache) AddTrace(key model.FeedKey) {
	c.getLine(key.Fingerprint()).filter[key/64%4] |= 1 << (key % 64)
	c.remainingTraceCount--
}

// NeedsRebuild reports whether RebuildFilter or DisableFilter must precede AddKeys.
func (c *KeyCache) NeedsRebuild() bool { return c.remainingTraceCount <= 0 }

// RebuildFilter replaces the filter with one of the overwritten and the held traces.
func (c *KeyCache) RebuildFilter(overwritten *OverwrittenSet, held iter.Seq[model.TraceID]) {
	c.fillFilter(0)
	for index := range overwritten.buckets {
		stored := &overwritten.buckets[index]
		for slot, entry := range &stored.entries {
			if overwritten.isLive(uint8(entry)) {
				c.AddTrace(model.FeedKey(entry>>entryKeyShift)<<16 | model.FeedKey(binary.LittleEndian.Uint16(stored.tags[2*slot:])))
			}
		}
	}
	for id := range held {
		c.AddTrace(id.FeedKey())
	}
	c.remainingTraceCount = maxNewTracesPerLine * len(c.lines)
}

// DisableFilter makes the filter pass every key.
func (c *KeyCache) DisableFilter() {
	c.fillFilter(math.MaxUint64)
	c.remainingTraceCount = math.MaxInt
}

func (c *KeyCache) fillFilter(word uint64) {
	for index := range c.lines {
		c.lines[index].filter = [4]uint64{word, word, word, word}
	}
}

// encodeRecentKey omits bits 8 to 15, which the line implies.
func encodeRecentKey(key model.FeedKey) uint32 { return uint32(key>>16)<<8 | uint32(uint8(key)) }

// AddKeys adds keys of the feed. It overwrites keys with those that pass the filter, and returns them.
func (c *KeyCache) AddKeys(keys []model.FeedKey) (candidates []model.FeedKey) {
	count := 0
	for _, key := range keys {
		line := c.getLine(key.Fingerprint())
		kept := [7]uint32(line.recentKeys[:])
		line.recentKeys[0], *(*[7]uint32)(line.recentKeys[1:]) = encodeRecentKey(key), kept
		keys[count] = key
		count += int(line.filter[key/64%4] >> (key % 64) & 1)
	}
	return keys[:count]
}

// ContainsKey reports whether AddKeys was given key and later keys have not displaced it.
func (c *KeyCache) ContainsKey(key model.FeedKey) bool {
	return encodeRecentKey(key) != 0 && slices.Contains(c.getLine(key.Fingerprint()).recentKeys[:], encodeRecentKey(key))
}
