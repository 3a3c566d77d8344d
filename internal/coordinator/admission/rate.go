package admission

import (
	"slices"
	"time"
)

const (
	rateBucketDuration = 500 * time.Millisecond
	rateBucketCount    = 10
)

// peakRate is the highest rate among recent buckets. A maximum, unlike a mean, does not fall during an election or a
// short stall, when the backlog grows and a lower limit would refuse work that the shard can do.
type peakRate struct {
	buckets      [rateBucketCount]float64
	newestBucket int64
}

func (r *peakRate) add(now time.Duration, amount float64) {
	bucket := int64(now / rateBucketDuration)
	for r.newestBucket = max(r.newestBucket, bucket-rateBucketCount); r.newestBucket < bucket; {
		r.newestBucket++
		r.buckets[r.newestBucket%rateBucketCount] = 0
	}
	r.buckets[r.newestBucket%rateBucketCount] += amount
}

func (r *peakRate) getPerSecond(now time.Duration) float64 {
	r.add(now, 0)
	return max(slices.Max(r.buckets[:]), 0) / rateBucketDuration.Seconds()
}
