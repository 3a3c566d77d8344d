package ring

import (
	"math"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
)

// sourceDistanceUnit is the unit of header.sourceDistances in bytes.
const sourceDistanceUnit = 1024

// getRetainedSummaryBytes returns how much of the summary log must precede the oldest fragment that has spans. That covers
// the sources of all such fragments.
func (r *Ring) getRetainedSummaryBytes(t *tier) uint64 {
	if t != r.getBaseTier() && !t.hasBlocks() && len(t.block.fragments) == 0 {
		return 0 // No span refers to its sources.
	}
	distances := &t.header.sourceDistances
	return max(r.GetPoolBytes()/retainedSummaryShare, uint64(max(distances.current, distances.previous))*sourceDistanceUnit)
}

// recordSourceDistance precedes the commit of a span or a fragment that refers to the source at position.
func (t *tier) recordSourceDistance(position uint64) {
	distances := &t.header.sourceDistances
	if t.liveFragment > t.distancesRotatedAt { // No fragment that previous covers has spans any more.
		mapped.Commit(&distances.previous, distances.current)
		mapped.Commit(&distances.current, 0)
		t.distancesRotatedAt = t.summaries.head
	}
	distances.current = max(distances.current, uint32(min((t.summaries.head-position)/sourceDistanceUnit+1, math.MaxUint32)))
}

// getSourceUseTime returns the arrival time of the newest span whose source began in the page of position.
func (r *Ring) getSourceUseTime(position uint64) *summary.Time {
	return &r.sourceUseTimes[position/pageBytes&uint64(len(r.sourceUseTimes)-1)]
}

// recordSourceEviction shortens the history if the recent log may have a span of the oldest source. That happens if distinct
// sources fill the pool before spans fill the recent log.
func (r *Ring) recordSourceEviction() {
	base, oldest := r.getBaseTier(), r.recent.skipPadding(r.recent.tail)
	if usedAt := *r.getSourceUseTime(base.summaries.tail); oldest < r.recent.head && usedAt >= r.recent.getRecord(oldest).arrivedAt {
		base.spansEvictedAt = max(base.spansEvictedAt, usedAt)
	}
}
