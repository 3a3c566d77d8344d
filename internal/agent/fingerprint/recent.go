package fingerprint

import (
	"slices"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/model"
)

// recentQueueCount is at least 256, so that a fingerprint and the index of its queue determine a key. With fewer queues,
// a batch of keys writes fewer cache lines and a lookup reads more.
const recentQueueCount = 1024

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

// Add adds keys. Each displaces the oldest key of a full queue.
func (s *RecentSet) Add(keys []model.FeedKey) {
	for _, key := range keys {
		queue := int(key % recentQueueCount)
		s.fingerprints[queue*s.queueLength+int(s.insertionCounts[queue])&(s.queueLength-1)] = key.Fingerprint()
		s.insertionCounts[queue]++
	}
}

// Contains reports whether key was added and has not been displaced.
func (s *RecentSet) Contains(key model.FeedKey) bool {
	return key.Fingerprint() != 0 && slices.Contains(s.fingerprints[int(key%recentQueueCount)*s.queueLength:][:s.queueLength], key.Fingerprint())
}
