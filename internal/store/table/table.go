// Package table encodes the searchable fields of a list of revisions. A table is the footer of a segment, and the
// merged footers of a pack are that pack's search index. docs/formats/segment.md gives the byte layout.
//
// A table is a directory and sections, each with its own checksum, so a query reads only the sections that it needs:
// one term bucket for each term, then the 8-byte filter column, and the key column only if some row still matches.
// Terms are identified by a 64-bit hash, so the caller confirms a match against the revision.
package table

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
)

const formatVersion = 1

const (
	sectionKeys = iota
	sectionFilters
	sectionNames
	firstBucketSection
)

const (
	maxBucketCount = 64
	termsPerBucket = 8
	keyBytes       = 32
	filterBytes    = 8
)

// The bits of a value in the filter column.
const (
	statusMask       = 3
	confirmedLossBit = 4
	durationShift    = 3
	maxDuration      = model.MaxTraceDuration
)

// Row identifies one revision and the page that holds it.
type Row struct {
	TraceID             model.TraceID
	AcceptedAtUnixMicro int64
	// PageOffset is relative to the segment in a footer, and to the pack in a pack's table.
	PageOffset uint32
	PageLength uint32
}

func appendRow(dst []byte, row Row) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, row.TraceID[:]...), uint64(row.AcceptedAtUnixMicro))
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, row.PageOffset), row.PageLength)
}

func decodeRow(keys []byte, index int) Row {
	key := (*[keyBytes]byte)(keys[index*keyBytes:])
	return Row{
		TraceID:             model.TraceID(key[:16]),
		AcceptedAtUnixMicro: int64(binary.LittleEndian.Uint64(key[16:])),
		PageOffset:          binary.LittleEndian.Uint32(key[24:]),
		PageLength:          binary.LittleEndian.Uint32(key[28:]),
	}
}

func encodeFilter(header *model.TraceHeader) uint64 {
	filter := uint64(header.Status) & statusMask
	if header.ConfirmedLoss {
		filter |= confirmedLossBit
	}
	return filter | uint64(header.GetDuration())<<durationShift
}

func hasFilter(query *model.Query) bool {
	return query.Status != 0 || query.ConfirmedLoss != nil || query.MinDuration > 0 || query.MaxDuration > 0
}

// MatchesHeader reports whether a header satisfies the query's status, loss and duration.
func MatchesHeader(header *model.TraceHeader, query *model.Query) bool {
	return compileFilter(query).matches(encodeFilter(header))
}

// filterCondition accepts the values of the filter column that have expected under mask and lie in a range.
type filterCondition struct{ mask, expected, minimum, maximum uint64 }

func compileFilter(query *model.Query) filterCondition {
	condition := filterCondition{minimum: uint64(min(max(query.MinDuration, 0), maxDuration)) << durationShift, maximum: math.MaxUint64}
	if query.MaxDuration > 0 {
		condition.maximum = uint64(min(query.MaxDuration, maxDuration))<<durationShift | (1<<durationShift - 1)
	}
	if query.Status != 0 {
		condition.mask, condition.expected = statusMask, uint64(query.Status)
	}
	if query.ConfirmedLoss != nil {
		if condition.mask |= confirmedLossBit; *query.ConfirmedLoss {
			condition.expected |= confirmedLossBit
		}
	}
	return condition
}

func (c filterCondition) matches(filter uint64) bool {
	return filter >= c.minimum && filter <= c.maximum && filter&c.mask == c.expected
}

func hashTerm(kind model.TermKind, value []byte) uint64 { return xxhash.Sum64(value) + uint64(kind) }

func getDirectorySize(sectionCount int) int { return 2 + 4*sectionCount + checksum.Size }
