package feed

import (
	"math"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// A full filter has keysPerWord keys in each word, and then matches about 0.5% of other keys.
	keysPerWord    = 4
	minFilterWords = 1024
)

// keyFilter is a Bloom filter of the keys in a Log. All bits of a key are in one word, so it costs one cache miss.
type keyFilter struct {
	words    []uint64
	keyCount int
}

func (f *keyFilter) locateBits(key model.FeedKey) (word *uint64, mask uint64) {
	hash := uint64(key) * 0x9e3779b97f4a7c15
	return &f.words[uint64(key.Fingerprint())*uint64(len(f.words))>>32], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

func (f *keyFilter) mayContain(key model.FeedKey) bool {
	word, mask := f.locateBits(key)
	return *word&mask == mask
}

func (f *keyFilter) addKey(key model.FeedKey) {
	word, mask := f.locateBits(key)
	*word |= mask
	f.keyCount++
}

func (f *keyFilter) isFull() bool { return f.keyCount >= keysPerWord*len(f.words) }

// buildFilter returns a half-full filter of the keys up to position.
func (l *Log) buildFilter(position uint64) keyFilter {
	keys, deferredKeys, _ := l.getAllKeys(0, 0, position, math.MaxInt)
	keys = slices.Concat(keys, deferredKeys)
	filter := keyFilter{words: make([]uint64, max(2*keys.Len()/keysPerWord, minFilterWords))}
	for index := range keys.Len() {
		filter.addKey(keys.At(index))
	}
	return filter
}
