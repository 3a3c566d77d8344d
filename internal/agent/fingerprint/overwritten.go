// Package fingerprint implements a host's two sets of trace fingerprints: the traces whose summaries it has overwritten,
// and the triggers that it has received. Both live in a fixed amount of mapped memory and discard their oldest entries.
// A KeyCache precedes them.
//
// Every host looks up or adds each trigger of the fleet, so an operation usually touches one cache line, which the
// caller can prefetch. Neither set is safe for concurrent use. See docs/formats/buffer.md for the byte layout and
// journal/fingerprint-sets.md for the rejected designs.
package fingerprint

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// getIndex maps a fingerprint to [0, length).
func getIndex(fingerprint model.Fingerprint, length int) int {
	return int(uint64(fingerprint) * uint64(length) >> 32)
}

const (
	slotsPerBucket = 15
	// Entries expire by epoch, a run of insertions of fixed length. An entry stores its epoch modulo 256, so each bucket
	// is swept once in sweepEpochCount epochs, before an expired value can look live again.
	liveEpochCount  = 128
	sweepEpochCount = 64
	loadPercent     = 80
	// maxProbeCount bounds a probe sequence, even if many keys have one home bucket.
	maxProbeCount = 32

	// An entry is the key's bits 16 to 22, entryHasEarlierSummary and the epoch, from the highest bit down.
	entryHasEarlierSummary = 1 << 8
	entryKeyShift          = 9

	remainderBits = 64 - 8*model.FeedKeyBytes
	bucketBytes   = int(unsafe.Sizeof(bucket{}))
	rowBytes      = int(unsafe.Sizeof(remainderRow{}))
)

// State says which records of a trace were overwritten.
type State uint8

const (
	// StateAbsent says that the set has no entry for the trace.
	StateAbsent State = iota
	// StateLost says that records of one summary were overwritten. Later fragments of it may still be in the ring.
	StateLost
	// StateLostEarlier says that a summary was lost, and that records of a later summary were overwritten too.
	StateLostEarlier
)

// bucket is one cache line.
type bucket struct {
	tags [2 * slotsPerBucket]byte // The lowest 16 bits of each entry's key.
	// overflowEpochs holds, by key modulo 4, the last epoch in which an insertion or update went past this bucket.
	overflowEpochs [4]uint8
	entries        [slotsPerBucket]uint16
}

type overwrittenHeader struct {
	epoch          uint64
	insertionCount uint64 // In the current epoch.
	// arrivalBounds holds, by epoch modulo 256, the summary.Time of the newest record that was overwritten up to its end.
	arrivalBounds [256]uint64
}

// remainder is the part of a trace's hash below its key, in little-endian order.
type remainder [remainderBits / 8]byte

// remainderRow belongs to one bucket. A lookup reads it only after the key has matched.
type remainderRow [slotsPerBucket]remainder

// OverwrittenSet holds the model.TraceID.Hash of the traces whose fragments the ring has evicted. The key of another trace
// matches with a probability of up to 5e-6, and its hash with 3e-13.
type OverwrittenSet struct {
	header  *overwrittenHeader
	buckets []bucket
	// The buckets' rows are rows and then extensionRows.
	rows, extensionRows []remainderRow
}

func getKey(hash uint64) model.FeedKey { return model.FeedKey(hash >> remainderBits) }

func getRemainder(hash uint64) remainder {
	return remainder{byte(hash), byte(hash >> 8), byte(hash >> 16)}
}

func (r remainder) completeHash(key model.FeedKey) uint64 {
	return uint64(key)<<remainderBits | uint64(r[2])<<16 | uint64(r[1])<<8 | uint64(r[0])
}

// GetMaxExtensionBytes returns the size of an extension with which all of memoryBytes is used for buckets.
func GetMaxExtensionBytes(memoryBytes int) int { return memoryBytes / bucketBytes * rowBytes }

// NewOverwrittenSet returns the set that memory and extension hold. extension may be empty. A new set needs Initialize.
func NewOverwrittenSet(memory, extension []byte) *OverwrittenSet {
	s := &OverwrittenSet{header: &mapped.Cut[overwrittenHeader](&memory, 1)[0]}
	s.extensionRows = viewRows(extension)
	bucketCount := min(len(memory)/bucketBytes, (len(memory)+len(s.extensionRows)*rowBytes)/(bucketBytes+rowBytes))
	s.buckets = mapped.Cut[bucket](&memory, bucketCount)
	s.rows = viewRows(memory)
	return s
}

func viewRows(memory []byte) []remainderRow {
	if len(memory) < rowBytes {
		return nil
	}
	return unsafe.Slice(mapped.View[remainderRow](memory), len(memory)/rowBytes)
}

// Initialize makes the set empty. forgottenAt is the arrival time of the newest record that was
// overwritten before the set existed, or zero.
func (s *OverwrittenSet) Initialize(forgottenAt summary.Time) {
	clear(s.buckets)
	s.header.insertionCount = 0
	for index := range s.header.arrivalBounds {
		s.header.arrivalBounds[index] = uint64(forgottenAt)
	}
	s.header.epoch = liveEpochCount
}

// GetForgottenTime returns a time such that the set has every overwritten trace with a later record. It is zero if the
// set has them all.
func (s *OverwrittenSet) GetForgottenTime() summary.Time {
	return summary.Time(s.header.arrivalBounds[s.getExpiredEpoch()])
}

func (s *OverwrittenSet) getExpiredEpoch() uint8 { return uint8(s.header.epoch - liveEpochCount) }

func (s *OverwrittenSet) isLive(epoch uint8) bool {
	return uint8(s.header.epoch)-epoch < liveEpochCount
}

// Prefetch starts to load the home buckets of the keys with these fingerprints into the CPU cache.
func (s *OverwrittenSet) Prefetch(fingerprints ...model.Fingerprint) {
	prefetch.LoadBuckets(s.buckets, fingerprints)
}

// FilterKeys takes up to 64 keys, and sets bit i of its result unless the home bucket rules out the key at index i.
func (s *OverwrittenSet) FilterKeys(keys []model.FeedKey) (candidates uint64) {
	epoch := uint8(s.header.epoch)
	for index, key := range keys {
		home := &s.buckets[getIndex(key.Fingerprint(), len(s.buckets))]
		evidence := home.matchTags(uint16(key)) | uint64(^(epoch-home.overflowEpochs[key%4])&liveEpochCount)
		candidates |= -evidence >> 63 << (index & 63)
	}
	for rest := candidates; rest != 0; rest &= rest - 1 {
		prefetch.LoadValue(s.getBucket(keys[bits.TrailingZeros64(rest)], 1))
	}
	return candidates
}

// Match is an entry of the set.
type Match struct {
	Hash  uint64
	State State
	// ArrivedBy is an upper bound of the arrival time of the trace's newest overwritten record.
	ArrivedBy summary.Time
}

// Find returns Match.State and Match.ArrivedBy of the trace with this hash.
func (s *OverwrittenSet) Find(hash uint64) (state State, arrivedBy summary.Time) {
	entry, _ := s.findEntry(hash)
	if entry == nil {
		return StateAbsent, 0
	}
	match := s.describeEntry(hash, *entry)
	return match.State, match.ArrivedBy
}

// AppendMatches appends the traces that have key.
func (s *OverwrittenSet) AppendMatches(dst []Match, key model.FeedKey) []Match {
	s.visitEntries(key, func(entry *uint16, stored remainder, _ int) bool {
		dst = append(dst, s.describeEntry(stored.completeHash(key), *entry))
		return true
	})
	return dst
}

func (s *OverwrittenSet) describeEntry(hash uint64, entry uint16) Match {
	match := Match{Hash: hash, State: StateLost, ArrivedBy: summary.Time(s.header.arrivalBounds[uint8(entry)])}
	if entry&entryHasEarlierSummary != 0 {
		match.State = StateLostEarlier
	}
	return match
}

func (s *OverwrittenSet) getBucketIndex(key model.FeedKey, distance int) int {
	index := getIndex(key.Fingerprint(), len(s.buckets)) + distance
	if index >= len(s.buckets) {
		index -= len(s.buckets)
	}
	return index
}

func (s *OverwrittenSet) getBucket(key model.FeedKey, distance int) *bucket {
	return &s.buckets[s.getBucketIndex(key, distance)]
}

func (s *OverwrittenSet) getRow(key model.FeedKey, distance int) *remainderRow {
	index := s.getBucketIndex(key, distance)
	if index < len(s.rows) {
		return &s.rows[index]
	}
	return &s.extensionRows[index-len(s.rows)]
}

// visitEntries passes each live entry of key and its distance from the home bucket to visit, until that returns false.
func (s *OverwrittenSet) visitEntries(key model.FeedKey, visit func(entry *uint16, stored remainder, distance int) bool) {
	for distance := range maxProbeCount {
		probed := s.getBucket(key, distance)
		for matches := probed.matchTags(uint16(key)); matches != 0; matches &= matches - 1 {
			bit := bits.TrailingZeros64(matches)
			slot := bit/16 + bit%16*4
			entry := &probed.entries[slot]
			hasKey := (*entry^encodeKey(key))>>entryKeyShift == 0 && s.isLive(uint8(*entry))
			if hasKey && !visit(entry, s.getRow(key, distance)[slot], distance) {
				return
			}
		}
		if !s.isLive(probed.overflowEpochs[key%4]) {
			return
		}
	}
}

// findEntry returns the live entry of hash and its distance from the home bucket, or nil.
func (s *OverwrittenSet) findEntry(hash uint64) (found *uint16, foundDistance int) {
	s.visitEntries(getKey(hash), func(entry *uint16, stored remainder, distance int) bool {
		if stored == getRemainder(hash) {
			found, foundDistance = entry, distance
		}
		return found == nil
	})
	return found, foundDistance
}

func encodeKey(key model.FeedKey) uint16 { return uint16(key>>16) << entryKeyShift }

// matchTags sets bit slot%4*16 + slot/4 for each slot with this tag.
func (b *bucket) matchTags(tag uint16) uint64 {
	pattern := uint64(tag) * 0x0001000100010001
	matchWord := func(tags uint64) uint64 {
		const lowBits = 0x7fff7fff7fff7fff
		difference := tags ^ pattern
		return ^(difference&lowBits + lowBits | difference | lowBits)
	}
	// The last word starts with slot 11, which is shifted out.
	return matchWord(binary.LittleEndian.Uint64(b.tags[:]))>>15 | matchWord(binary.LittleEndian.Uint64(b.tags[8:]))>>14 |
		matchWord(binary.LittleEndian.Uint64(b.tags[16:]))>>13 | matchWord(binary.LittleEndian.Uint64(b.tags[22:]))>>28
}

// Fragment describes consecutive records of a trace that the ring is about to evict.
type Fragment struct {
	LastArrivedAt summary.Time
	IsFirst       bool // It has the first record of its summary.
	IsStored      bool // A final release covered it and the earlier fragments of its summary.
}

// Add records a fragment. Fragments of one trace must be added in order. A stored summary leaves no entry for hash.
func (s *OverwrittenSet) Add(hash uint64, fragment Fragment) {
	key := getKey(hash)
	if s.header.insertionCount >= uint64(len(s.buckets)*slotsPerBucket*loadPercent/100/liveEpochCount) {
		s.advanceEpoch()
	}
	epoch := uint8(s.header.epoch)
	value := encodeKey(key) | uint16(epoch)
	entry, distance := s.findEntry(hash)
	switch {
	case entry != nil && (fragment.IsFirst || *entry&entryHasEarlierSummary != 0):
		value |= entryHasEarlierSummary
	case fragment.IsStored:
		s.expireEntry(entry)
		return
	case entry == nil:
		entry, distance = s.allocateEntry(hash)
	}
	for passed := range distance {
		s.getBucket(key, passed).overflowEpochs[key%4] = epoch
	}
	if uint8(*entry) != epoch {
		s.header.insertionCount++
	}
	mapped.Commit(&s.header.arrivalBounds[epoch], max(s.header.arrivalBounds[epoch], uint64(fragment.LastArrivedAt)))
	*entry = value
}

// storedHashMask turns a hash into that of the entry for its stored summaries, so that Find does not take them for a loss.
const storedHashMask = 0xff << remainderBits

// Stored summaries fill at most storedEpochCount epochs in neededHistory, which is the late window before and after a trigger.
const (
	storedEpochCount = liveEpochCount / 8
	neededHistory    = 2 * model.LateWindow
)

// AddStored records that the ring is about to evict a summary that a final release has covered. It does nothing while the set
// fills so fast that the entry would shorten the history of watched traces.
func (s *OverwrittenSet) AddStored(hash uint64, lastArrivedAt summary.Time) {
	if summary.Time(s.header.arrivalBounds[uint8(s.header.epoch-storedEpochCount)]).GetAge(lastArrivedAt) >= neededHistory {
		s.Add(hash^storedHashMask, Fragment{LastArrivedAt: lastArrivedAt})
	}
}

// ContainsStored reports whether AddStored has recorded hash since GetForgottenTime.
func (s *OverwrittenSet) ContainsStored(hash uint64) bool {
	entry, _ := s.findEntry(hash ^ storedHashMask)
	return entry != nil
}

// Remove says that a final release covered all overwritten records of a trace.
func (s *OverwrittenSet) Remove(hash uint64) {
	entry, _ := s.findEntry(hash)
	s.expireEntry(entry)
}

func (s *OverwrittenSet) expireEntry(entry *uint16) {
	if entry != nil {
		*entry = uint16(s.getExpiredEpoch())
	}
}

// allocateEntry gives the tag and the remainder of hash to an expired entry. If the probe sequence has none, it expires epochs early.
func (s *OverwrittenSet) allocateEntry(hash uint64) (entry *uint16, distance int) {
	key := getKey(hash)
	for ; ; s.advanceEpoch() {
		for distance = range maxProbeCount {
			probed := s.getBucket(key, distance)
			for slot := range probed.entries {
				if entry = &probed.entries[slot]; !s.isLive(uint8(*entry)) {
					binary.LittleEndian.PutUint16(probed.tags[2*slot:], uint16(key))
					s.getRow(key, distance)[slot] = getRemainder(hash)
					return entry, distance
				}
			}
		}
	}
}

// advanceEpoch expires the oldest epoch.
func (s *OverwrittenSet) advanceEpoch() {
	header, part := s.header, int(s.header.epoch%sweepEpochCount)
	s.sweepBuckets(s.buckets[part*len(s.buckets)/sweepEpochCount : (part+1)*len(s.buckets)/sweepEpochCount])
	header.arrivalBounds[uint8(header.epoch+1)] = header.arrivalBounds[uint8(header.epoch)]
	mapped.Commit(&header.epoch, header.epoch+1)
	header.insertionCount = 0
}

// sweepBuckets replaces each expired epoch with the one that expired last.
func (s *OverwrittenSet) sweepBuckets(buckets []bucket) {
	expired := s.getExpiredEpoch()
	for index := range buckets {
		swept := &buckets[index]
		for slot, entry := range &swept.entries {
			if !s.isLive(uint8(entry)) {
				swept.entries[slot] = uint16(expired)
			}
		}
		for class, epoch := range swept.overflowEpochs {
			if !s.isLive(epoch) {
				swept.overflowEpochs[class] = expired
			}
		}
	}
}
