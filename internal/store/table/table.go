// Package table encodes the searchable fields of a list of revisions. A table is the footer of a segment, and the
// merged footers of a pack are that pack's search index. docs/formats/segment.md gives the byte layout.
//
// A table is a directory and sections, each with its own checksum, so a query reads only the sections that it needs:
// one term bucket for each term, then the 8-byte filter column, and the key column only if some row still matches.
// Terms are identified by a 64-bit hash, so the caller confirms a match against the revision.
package table

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/checksum"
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
	maxDuration      = 1<<(64-durationShift) - 1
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
	if header.EndUnixNano > header.StartUnixNano {
		filter |= min(header.EndUnixNano-header.StartUnixNano, maxDuration) << durationShift
	}
	return filter
}

func hasFilter(query *model.Query) bool {
	return query.Status != 0 || query.ConfirmedLoss != nil || query.MinDuration > 0 || query.MaxDuration > 0
}

// MatchesHeader reports whether a header satisfies the query's status, loss and duration.
func MatchesHeader(header *model.TraceHeader, query *model.Query) bool {
	return matchesFilter(encodeFilter(header), query)
}

func matchesFilter(filter uint64, query *model.Query) bool {
	duration := int64(filter >> durationShift)
	return (query.Status == 0 || query.Status == model.Status(filter&statusMask)) &&
		(query.ConfirmedLoss == nil || *query.ConfirmedLoss == (filter&confirmedLossBit != 0)) &&
		duration >= int64(query.MinDuration) && (query.MaxDuration <= 0 || duration <= int64(query.MaxDuration))
}

func hashTerm(kind model.TermKind, value []byte) uint64 { return xxhash.Sum64(value) + uint64(kind) }

func getDirectorySize(sectionCount int) int { return 2 + 4*sectionCount + checksum.Size }
