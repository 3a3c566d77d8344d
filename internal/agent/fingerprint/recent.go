package fingerprint

import (
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// recentQueueCount is at least 256, so that a fingerprint and the index of its queue determine a key. With fewer queues,
// a batch of keys writes fewer cache lines and a lookup reads more.
const recentQueueCount = 512

// RecentSet is an exact cache of the latest keys of the feed. Unlike TriggerSet it has no false match, so a trace that it
// contains can be reported without asking the leader. Insertions far outnumber lookups, so it consists of circular queues,
// in which consecutive insertions share a cache line.
type RecentSet struct {
	fingerprints []model.Fingerprint
	queueLength  int // A power of two.
	// insertionCounts holds the number of keys that each queue has received, modulo 2^16.
	insertionCounts [recentQueueCount]uint16
}

// NewRecentSet returns a set of at most maxBytes, and at least one key per queue.
func NewRecentSet(maxBytes int) *RecentSet {
	queueLength := 1
	for 2*queueLength*recentQueueCount*int(unsafe.Sizeof(model.Fingerprint(0))) <= maxBytes {
		queueLength *= 2
	}
	return &RecentSet{fingerprints: make([]model.Fingerprint, queueLength*recentQueueCount), queueLength: queueLength}
}

// getEntry returns an entry of the key's queue. Age 1 is the newest, and age 0 is the next to be overwritten.
func (s *RecentSet) getEntry(key model.FeedKey, age int) *model.Fingerprint {
	queue := int(key % recentQueueCount)
	return &s.fingerprints[queue*s.queueLength+(int(s.insertionCounts[queue])-age)&(s.queueLength-1)]
}

// Prefetch starts to load what Add writes into the CPU cache.
func (s *RecentSet) Prefetch(keys []model.FeedKey) {
	for _, key := range keys {
		prefetch.LoadValue(s.getEntry(key, 0))
	}
}

// Add adds keys. Each displaces the oldest key of a full queue.
func (s *RecentSet) Add(keys []model.FeedKey) {
	for _, key := range keys {
		*s.getEntry(key, 0) = key.Fingerprint()
		s.insertionCounts[key%recentQueueCount]++
	}
}

// Contains reports whether key was added and has not been displaced.
func (s *RecentSet) Contains(key model.FeedKey) bool {
	for age := 1; age <= s.queueLength; age++ {
		if *s.getEntry(key, age) == key.Fingerprint() {
			return key.Fingerprint() != 0
		}
	}
	return false
}
