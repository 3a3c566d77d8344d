package fingerprint

import (
	"slices"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// RecentSet is an exact cache of the latest keys of the feed. Unlike TriggerSet it has no false match, so a trace that it
// contains can be reported without asking the leader. Each bucket is one cache line with its newest key first, so few keys
// leave before half of the capacity has been added after them.
type RecentSet [][16]model.Fingerprint

// NewRecentSet returns a set of at most maxBytes, and at least the 256 buckets that make a fingerprint and an index
// determine a key.
func NewRecentSet(maxBytes int) RecentSet {
	length := 256
	for 2*length*int(unsafe.Sizeof(RecentSet{}[0])) <= maxBytes {
		length *= 2
	}
	return make(RecentSet, length)
}

func (s RecentSet) getBucket(key model.FeedKey) *[16]model.Fingerprint {
	return &s[int(key)&(len(s)-1)]
}

// Add adds up to 64 keys.
func (s RecentSet) Add(keys []model.FeedKey) {
	for _, key := range keys {
		prefetch.LoadValue(s.getBucket(key))
	}
	for _, key := range keys {
		bucket := s.getBucket(key)
		kept := [15]model.Fingerprint(bucket[:])
		bucket[0], *(*[15]model.Fingerprint)(bucket[1:]) = key.Fingerprint(), kept
	}
}

// Contains reports whether key was added and has not been displaced.
func (s RecentSet) Contains(key model.FeedKey) bool {
	return key.Fingerprint() != 0 && slices.Contains(s.getBucket(key)[:], key.Fingerprint())
}
