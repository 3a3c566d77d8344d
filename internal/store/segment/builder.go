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

	typicalHostDataHeaderBytes = 3
)

// Builder packs revisions into one segment. The zero value is empty. It is not safe for concurrent use.
//
// Add copies only headers. Span data, compression, checksums and the footer are left to Seal, which may run
// on another goroutine.
type Builder struct {
	recordStarts []byte
	hostData     []model.HostData
	records      []recordSize
	sizeBytes    int
	scratch      []byte // One whole record.
	footer       table.Builder
	sealed       *Segment
	spares       []*Segment
}

// recordSize is one revision's part of Builder.recordStarts and of Builder.hostData.
type recordSize struct{ startBytes, hostDataCount int }

// Add adds a revision to the segment. Its Blocks must not change until Seal. Add must not be called between Seal and
// Reset.
func (b *Builder) Add(revision *model.Revision) {
	if b.sealed != nil {
		panic("segment.Builder.Add called between Seal and Reset")
	}
	offset := len(b.recordStarts)
	b.recordStarts, b.hostData = appendRecordStart(b.recordStarts, revision), append(b.hostData, revision.Data...)
	b.records = append(b.records, recordSize{len(b.recordStarts) - offset, len(revision.Data)})
	b.sizeBytes += len(b.recordStarts) - offset
	for index := range revision.Data {
		b.sizeBytes += typicalHostDataHeaderBytes + len(revision.Data[index].Blocks)
	}
}

// Count returns the number of revisions.
func (b *Builder) Count() int { return len(b.records) }

// Size estimates the size of the revisions before compression, in bytes.
func (b *Builder) Size() int { return b.sizeBytes }

// Reset empties the Builder. A retained Segment stays valid.
func (b *Builder) Reset() {
	if b.sizeBytes > maxSpareBytes || b.sealed != nil && IsOversized(b.sealed.data) {
		*b = Builder{}
		return
	}
	if clear(b.hostData); b.sealed != nil {
		if len(b.spares) == maxSpareCount {
			b.spares = slices.Delete(b.spares, 0, 1)
		}
		b.spares = append(b.spares, b.sealed)
	}
	b.recordStarts, b.hostData, b.records, b.sizeBytes, b.sealed = b.recordStarts[:0], b.hostData[:0], b.records[:0], 0, nil
}

// IsOversized reports whether the buffer of an encoded segment is so much larger than the segment that it should not be
// reused. A pool never drops a buffer that is in constant use, so it would keep the size of the largest burst.
func IsOversized(data []byte) bool {
	const maxCapacityRatio, smallCapacity = 32, 64 << 10
	return cap(data) > max(maxCapacityRatio*len(data), smallCapacity)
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
	pages := slices.Grow(b.takeSpareBuffer(), HeaderBytes+b.sizeBytes)[:HeaderBytes]
	b.footer.Reset()
	var header model.TraceHeader
	starts, hostData := b.recordStarts, b.hostData
	for _, size := range b.records {
		record, pageStart := appendHostData(append(b.scratch, starts[:size.startBytes]...), hostData, size.hostDataCount), len(pages)
		pages, b.scratch = appendPage(pages, record, compress), codec.ResetScratch(record)
		s.bodyChecksum = checksum.ComputeWithSeed(s.bodyChecksum, pages[pageStart:]) // While the page is in the CPU cache.
		reader := codec.NewReader(starts)
		starts, hostData = starts[size.startBytes:], hostData[size.hostDataCount:]
		readTraceHeader(&reader, &header)
		b.footer.Add(&header, pageStart, len(pages)-pageStart)
		s.MinAcceptedAt = min(s.MinAcceptedAt, header.AcceptedAtUnixMicro)
		s.MaxAcceptedAt = max(s.MaxAcceptedAt, header.AcceptedAtUnixMicro)
	}
	s.data = b.footer.AppendTo(pages)
	s.Length, s.FooterLength = int64(len(s.data)), int64(len(s.data)-len(pages))
	s.bodyChecksum = checksum.ComputeWithSeed(s.bodyChecksum, s.data[len(pages):])
	clear(b.hostData)
	b.sealed = s
	return s
}
