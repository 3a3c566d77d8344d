package ring

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// index is a hash table whose chains run through the records of a log, from newer to older. A chain ends at the
// log's tail, so eviction needs no deletion and the table never fills.
type index []bucket

// bucket holds the lower 48 bits of the position of a chain's newest record above a 16-bit Bloom filter of the chain's
// fingerprints. The filter answers most lookups of absent traces without a read of the log.
type bucket uint64

const (
	filterBitCount = 16
	positionMask   = 1<<(64-filterBitCount) - 1
)

func (buckets index) getBucket(fingerprint model.Fingerprint) *bucket {
	return &buckets[uint64(fingerprint)*uint64(len(buckets))>>32]
}

// getFilterBits uses the lowest bits of fingerprint, because getBucket uses the highest.
func getFilterBits(fingerprint model.Fingerprint) uint16 {
	return 1<<(fingerprint%filterBitCount) | 1<<(fingerprint/filterBitCount%filterBitCount)
}

func (b *bucket) mayContain(fingerprint model.Fingerprint) bool {
	return getFilterBits(fingerprint)&^uint16(*b) == 0
}

// getNewest returns the position of the chain's newest record, which may be below the tail, or zero.
func (b *bucket) getNewest(logHead uint64) uint64 {
	if uint16(*b) == 0 {
		return 0
	}
	return logHead - (logHead-uint64(*b>>filterBitCount))&positionMask
}

func (b *bucket) setNewest(position uint64, fingerprint model.Fingerprint) {
	*b = bucket(position<<filterBitCount) | bucket(uint16(*b)|getFilterBits(fingerprint))
}

// setFilter replaces the filter after a walk of the whole chain, which clears the bits of evicted records.
func (b *bucket) setFilter(filter uint16) { *b = *b>>filterBitCount<<filterBitCount | bucket(filter) }

// getDistance encodes a link from position to an older record. It returns zero if that record is evicted.
func (b *bounds) getDistance(position, older uint64) uint64 {
	if older < b.tail {
		return 0
	}
	return position - older
}

// followLink returns the position that getDistance encoded, or zero.
func followLink[Distance uint32 | uint64](position uint64, distance Distance) uint64 {
	if distance == 0 {
		return 0
	}
	return position - uint64(distance)
}

// PrefetchBuckets starts to load what FilterFingerprints reads into the CPU cache.
func (r *Ring) PrefetchBuckets(fingerprints []model.Fingerprint) {
	prefetch.LoadBuckets(r.recent.index, fingerprints)
	for _, t := range r.activeTiers {
		prefetch.LoadBuckets(t.fragments, fingerprints)
	}
}

// FilterFingerprints takes up to 64 fingerprints, and sets bit i of its result if the ring may have a trace with the one
// at index i.
func (r *Ring) FilterFingerprints(fingerprints []model.Fingerprint) (candidates uint64) {
	candidates = r.recent.index.filterFingerprints(fingerprints)
	for _, t := range r.activeTiers {
		candidates |= t.fragments.filterFingerprints(fingerprints)
	}
	return candidates
}

func (buckets index) filterFingerprints(fingerprints []model.Fingerprint) (candidates uint64) {
	for index, fingerprint := range fingerprints {
		absentBits := getFilterBits(fingerprint) &^ uint16(*buckets.getBucket(fingerprint))
		candidates |= (uint64(absentBits) - 1) >> 63 << (index & 63)
	}
	return candidates
}
