package fingerprint

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	// maxFilterBytes has one bit for each value of the 23 key bits that an OverwrittenSet stores.
	maxFilterBytes = 1 << 20
	// filterBitsPerNewTrace bounds the stale bits of the filter, at a sixteenth of all bits.
	filterBitsPerNewTrace = 16

	// The upper bits of a key select its queue, and the others are its entry. A lookup scans about 1 KiB.
	entryBits = 28
	// deferredBit marks the entry of a key with the class model.KeyDeferred.
	deferredBit = 1 << (entryBits + 1)
	queueCount  = 1 << (8*model.FeedKeyBytes - entryBits)
)

// KeyCache has two structures that precede the sets:
//
//   - A filter of the traces that the host holds or has overwritten. It rules out most keys, and so saves their lookups in
//     three larger tables.
//   - An exact cache of the latest keys. Unlike TriggerSet it has no false match, so a trace that it contains can be
//     reported without asking the leader. It consists of long queues, so all keys stay for nearly the same time.
type KeyCache struct {
	memory      []byte
	filter      []uint64 // Indexed by the lowest bits of a key. If it is empty, every key passes.
	nextIndexes []uint16 // By queue.
	entries     []uint32 // queueLength for each queue. An unused one is zero.
	queueLength int
	// remainingTraceCount is the number of calls of AddTrace after which the filter is due to be rebuilt.
	remainingTraceCount int
}

// NewKeyCache returns a cache of about keyCount keys, with a filter of at most filterBytes, which must be built. Zero selects no filter.
func NewKeyCache(filterBytes, keyCount int) *KeyCache {
	c := &KeyCache{queueLength: max(keyCount/queueCount, 1)}
	if filterBytes >= mapped.Alignment {
		filterBytes = min(1<<(bits.Len(uint(filterBytes))-1), maxFilterBytes)
	} else {
		filterBytes = 0
	}
	c.SetMemory(make([]byte, filterBytes+queueCount*(2+4*c.queueLength)))
	return c
}

// GetMemory returns the cache's content. A new cache of the same size may continue from a copy.
func (c *KeyCache) GetMemory() []byte { return c.memory }

// SetMemory replaces the cache's content with memory, which has the length of GetMemory. Its filter must be built.
func (c *KeyCache) SetMemory(memory []byte) {
	c.memory = memory
	c.nextIndexes = mapped.Cut[uint16](&memory, queueCount)
	c.entries = mapped.Cut[uint32](&memory, queueCount*c.queueLength)
	if len(memory) > 0 {
		c.filter = mapped.Cut[uint64](&memory, len(memory)/8)
	}
	c.remainingTraceCount = 0
}

// Reset discards the keys and the filter.
func (c *KeyCache) Reset() {
	clear(c.memory)
	c.remainingTraceCount = 0
}

func (c *KeyCache) getFilterWord(key model.FeedKey) *uint64 {
	return &c.filter[int(key/64)&(len(c.filter)-1)]
}

// Prefetch starts to load the filter's part for the keys with these fingerprints into the CPU cache.
func (c *KeyCache) Prefetch(fingerprints []model.Fingerprint) {
	if len(c.filter) == 0 {
		return
	}
	for _, fingerprint := range fingerprints {
		prefetch.LoadValue(c.getFilterWord(model.FeedKey(fingerprint) << 8))
	}
}

// AddTrace adds the key of a trace to the filter.
func (c *KeyCache) AddTrace(key model.FeedKey) {
	if len(c.filter) > 0 {
		*c.getFilterWord(key) |= 1 << (key % 64)
		c.remainingTraceCount--
	}
}

// NeedsRebuild reports whether RebuildFilter must precede AddKeys.
func (c *KeyCache) NeedsRebuild() bool { return len(c.filter) > 0 && c.remainingTraceCount <= 0 }

// RebuildFilter replaces the filter with one of the overwritten and the held traces.
func (c *KeyCache) RebuildFilter(overwritten *OverwrittenSet, held iter.Seq[model.TraceID]) {
	clear(c.filter)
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
	c.remainingTraceCount = 64 * len(c.filter) / filterBitsPerNewTrace
}

func encodeEntry(key model.FeedKey) uint32 { return uint32(key)&(1<<entryBits-1) | 1<<entryBits }

// AddKeys adds keys of the feed. It overwrites keys with those that pass the filter, and returns them.
func (c *KeyCache) AddKeys(keys []model.FeedKey) (candidates []model.FeedKey) {
	return c.addKeys(keys, 0)
}

// AddDeferredKeys is AddKeys for the class model.KeyDeferred.
func (c *KeyCache) AddDeferredKeys(keys []model.FeedKey) (candidates []model.FeedKey) {
	return c.addKeys(keys, deferredBit)
}

func (c *KeyCache) addKeys(keys []model.FeedKey, classBit uint32) (candidates []model.FeedKey) {
	for _, key := range keys {
		queue := int(key >> entryBits)
		index := int(c.nextIndexes[queue])
		if index >= c.queueLength {
			index = 0
		}
		c.entries[queue*c.queueLength+index] = encodeEntry(key) | classBit
		c.nextIndexes[queue] = uint16(index + 1)
	}
	if len(c.filter) == 0 {
		return keys
	}
	count := 0
	for _, key := range keys {
		keys[count] = key
		count += int(*c.getFilterWord(key) >> (key % 64) & 1)
	}
	return keys[:count]
}

func (c *KeyCache) getQueue(key model.FeedKey) []uint32 {
	return c.entries[int(key>>entryBits)*c.queueLength:][:c.queueLength]
}

// ContainsKey reports whether the cache was given key, of any class, and later keys have not displaced it.
func (c *KeyCache) ContainsKey(key model.FeedKey) bool {
	expected := encodeEntry(key)
	return slices.ContainsFunc(c.getQueue(key), func(entry uint32) bool { return entry&^deferredBit == expected })
}

// IsDeferred reports whether the cache has key only from AddDeferredKeys.
func (c *KeyCache) IsDeferred(key model.FeedKey) bool {
	return !slices.Contains(c.getQueue(key), encodeEntry(key)) && c.ContainsKey(key)
}
