package spanindex

import (
	"math"
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dalmora-pay/retrace/internal/traceql"
)

// term is the hash of a fact about a page: that it has a key, or a key with a value. Its upper shortBits are always stored. A
// full term also has the lower bits, which are never all zero. A short term has zeros there, and stands for every full term
// with its upper bits.
//
// The values of a dictionary and the keys have full terms, so that a merge can tell which of them remain. They are few.
type term uint64

const (
	// shortBits sets the size of the index against its false matches. With 1,000 distinct values per trace, a value takes 23 bits,
	// and a search reads one trace in a million for nothing. Each further bit costs 4% of the size, and halves those reads.
	shortBits     = 30
	extensionBits = 18
	extensionMask = 1<<extensionBits - 1
)

func newTerm(hash uint64) term {
	full := term(hash >> (64 - shortBits - extensionBits))
	if full&extensionMask == 0 {
		return full | 1
	}
	return full
}

func (t term) shorten() term { return t &^ extensionMask }

// keyHash identifies a key, optionally within one service.
type keyHash uint64

// intrinsicPrefix starts the key of an intrinsic. An attribute with the same key only adds false matches.
const intrinsicPrefix = "\x00"

// getKey returns the key under which the index has a field. It omits the scope of an attribute, because a value seldom
// occurs in a scope other than the one that a query names.
func getKey(field traceql.Field) string {
	if field.IsAttribute() {
		return field.Key
	}
	return intrinsicPrefix + field.String()
}

func hashKey(key string) keyHash { return keyHash(xxh3.HashString(key)) }

func mixBits(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xbf58476d1ce4e5b9)
	high, low = bits.Mul64(high^low, 0x94d049bb133111eb)
	return high ^ low
}

// getPresenceTerm returns the term of every page that has the key.
func (key keyHash) getPresenceTerm() term { return newTerm(uint64(key)) }

// getRedactionTerm returns the term of every page in which a value of the key has been redacted. The erasure of a customer needs it.
func (key keyHash) getRedactionTerm() term { return newTerm(mixBits(uint64(key), 0)) }

// restrictToService returns the key for the values that the spans of one service have.
func (key keyHash) restrictToService(service []byte) keyHash {
	return keyHash(mixBits(uint64(key), xxh3.Hash(service)))
}

// getValueTerm takes a normalized value.
func (key keyHash) getValueTerm(value traceql.Value) term {
	var hash uint64
	switch value.Type {
	case traceql.TypeString:
		hash = xxh3.Hash(value.Text)
	case traceql.TypeFloat:
		hash = math.Float64bits(value.Float)
	default:
		hash = uint64(value.Integer)
	}
	return newTerm(mixBits(uint64(key)+uint64(value.Type), hash))
}

// roundDurationUp returns the value under which the index has a duration: the next one with three significant bits, which is at most a
// quarter higher. Durations below minIndexedDuration share one value, because nobody searches for the spans that exceed them.
func roundDurationUp(duration time.Duration) traceql.Value {
	const significantBits, minIndexedDuration = 3, 1 << 17
	nanoseconds := uint64(max(duration, minIndexedDuration))
	lowMask := uint64(1)<<(bits.Len64(nanoseconds)-significantBits) - 1
	return traceql.Value{Type: traceql.TypeInteger, Integer: int64((nanoseconds + lowMask) &^ lowMask)}
}
