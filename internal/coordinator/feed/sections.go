package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// sectionTimes holds the times of the sections that went to all hosts, in order. It has those of the last MaxLag and one more.
type sectionTimes []time.Duration

func (s *sectionTimes) addTime(sentAt time.Duration) {
	*s = append(*s, sentAt)
	for len(*s) > 1 && (*s)[1] < sentAt-MaxLag {
		*s = (*s)[1:]
	}
}

// findNext returns the time of the first section after answeredAt, or manifest.MaxTime. A host that has answered up to answeredAt
// lags from then on, however long the shard was idle before.
func (s sectionTimes) findNext(answeredAt time.Duration) time.Duration {
	index, _ := slices.BinarySearch(s, answeredAt+1)
	if index == len(s) {
		return manifest.MaxTime
	}
	return s[index]
}
