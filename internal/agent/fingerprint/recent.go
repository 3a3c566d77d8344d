package fingerprint

import "github.com/dalmora-pay/retrace/internal/model"

// RecentSet is an exact cache of the latest keys of the feed. A key replaces any earlier one with the same index. Unlike
// TriggerSet it has no false match, so a trace that it contains can be reported without asking the leader.
type RecentSet []model.Fingerprint

// NewRecentSet returns a set of at most maxBytes, and at least the 256 entries that make a fingerprint and an index
// determine a key.
func NewRecentSet(maxBytes int) RecentSet {
	length := 256
	for 8*length <= maxBytes {
		length *= 2
	}
	return make(RecentSet, length)
}

// Add adds keys.
func (s RecentSet) Add(keys []model.FeedKey) {
	for _, key := range keys {
		s[int(key)&(len(s)-1)] = key.Fingerprint()
	}
}

// Contains reports whether key was added and has not been replaced.
func (s RecentSet) Contains(key model.FeedKey) bool {
	return s[int(key)&(len(s)-1)] == key.Fingerprint() && key.Fingerprint() != 0
}
