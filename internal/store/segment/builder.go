package segment

import (
	"math"
	"slices"

	"github.com/dalmora-pay/retrace/internal/checksum"
	"github.com/dalmora-pay/retrace/internal/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

const (
	// maxSpareCount bounds the earlier segments that a Builder keeps, in case a slow replica still retains one.
	maxSpareCount = 2
	// maxSpareBytes is the capacity above which a buffer is not reused.
	maxSpareBytes = 16 << 20
)

// Builder packs revisions into one segment. The zero value is empty. It is not safe for concurrent use.
//
// Add only copies. Compression, checksums and the footer are left to Seal, which may run on another goroutine.
type Builder struct {
	records    []byte
	recordEnds []int
	footer     table.Builder
	sealed     *Segment
	spares     []*Segment
}

// Add copies a revision into the segment. It must not be called between Seal and Reset.
func (b *Builder) Add(revision *model.Revision) {
	if b.sealed != nil {
		panic("segment.Builder.Add called between Seal and Reset")
	}
	b.records = appendRecord(b.records, revision)
	b.recordEnds = append(b.recordEnds, len(b.records))
}

// Count returns the number of revisions.
func (b *Builder) Count() int { return len(b.recordEnds) }

// Size returns the size of the revisions before compression, in bytes.
func (b *Builder) Size() int { return len(b.records) }

// Reset empties the Builder. A retained Segment stays valid.
func (b *Builder) Reset() {
	if cap(b.records) > maxSpareBytes {
		b.records = nil
	} else if b.sealed != nil {
		if len(b.spares) == maxSpareCount {
			b.spares = slices.Delete(b.spares, 0, 1)
		}
		b.spares = append(b.spares, b.sealed)
	}
	b.records, b.recordEnds, b.sealed = b.records[:0], b.recordEnds[:0], nil
}

func (b *Builder) takeSpareBuffer() []byte {
	for index, spare := range b.spares {
		if spare.referenceCount.Load() == 0 {
			b.spares = slices.Delete(b.spares, index, index+1)
			return spare.data[:0]
		}
	}
	return nil
}

// Seal completes the segment, except for its location. Count must be positive. A second call returns the same Segment.
func (b *Builder) Seal(compress bool) *Segment {
	if b.sealed != nil {
		return b.sealed
	}
	s := &Segment{RevisionCount: b.Count(), MinAcceptedAt: math.MaxInt64, MaxAcceptedAt: math.MinInt64}
	pages := slices.Grow(b.takeSpareBuffer(), HeaderBytes+len(b.records))[:HeaderBytes]
	b.footer.Reset()
	var header model.TraceHeader
	recordStart := 0
	for _, recordEnd := range b.recordEnds {
		record, pageStart := b.records[recordStart:recordEnd], len(pages)
		pages, recordStart = appendPage(pages, record, compress), recordEnd
		reader := codec.NewReader(record)
		readTraceHeader(&reader, &header)
		b.footer.Add(&header, pageStart, len(pages)-pageStart)
		s.MinAcceptedAt = min(s.MinAcceptedAt, header.AcceptedAtUnixMicro)
		s.MaxAcceptedAt = max(s.MaxAcceptedAt, header.AcceptedAtUnixMicro)
	}
	s.data = b.footer.AppendTo(pages)
	s.Length, s.FooterLength = int64(len(s.data)), int64(len(s.data)-len(pages))
	s.bodyChecksum = checksum.Compute(s.data[HeaderBytes:])
	b.sealed = s
	return s
}
