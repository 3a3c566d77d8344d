package subscription

import (
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/model"
)

// filter is a Bloom filter with two generations. All bits of a fingerprint are in one cell, so an operation costs at
// most one cache miss.
type filter []filterCell

type filterCell struct{ current, previous uint64 }

func newFilter(sizeBytes int) filter {
	return make(filter, max(sizeBytes/int(unsafe.Sizeof(filterCell{})), 1))
}

// locateBits selects the cell by the highest bits of fingerprint, and four bits in it by a multiplicative hash.
func (f filter) locateBits(fingerprint model.Fingerprint) (cell *filterCell, mask uint64) {
	hash := uint64(fingerprint) * 0x9e3779b97f4a7c15
	return &f[uint64(fingerprint)*uint64(len(f))>>32], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

func (f filter) addFingerprints(fingerprints []model.Fingerprint) {
	for _, fingerprint := range fingerprints {
		cell, mask := f.locateBits(fingerprint)
		cell.current |= mask
	}
}

func (f filter) mayContain(fingerprint model.Fingerprint) bool {
	cell, mask := f.locateBits(fingerprint)
	return mask&^cell.current == 0 || mask&^cell.previous == 0
}

// rotateGenerations removes the fingerprints that were added before the previous rotation.
func (f filter) rotateGenerations() {
	for index := range f {
		f[index] = filterCell{previous: f[index].current}
	}
}
