package segment

import (
	"math"
	"slices"

	"github.com/dalmora-pay/retrace/internal/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/checksum"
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
// Add only copies. Checksums and the footer are computed by Seal, which may run on another goroutine.
type Builder struct {
	current  *Segment
	spares   []*Segment
	pageEnds []int
	footer   table.Builder
	isSealed bool
}

// Add copies a revision into the segment. It must not be called between Seal and Reset.
func (b *Builder) Add(revision *model.Revision) {
	if b.isSealed {
		panic("segment.Builder.Add called between Seal and Reset")
	}
	if b.current == nil {
		b.current = &Segment{data: append(b.takeSpareBuffer(), make([]byte, HeaderBytes)...)}
	}
	data := appendRecord(append(b.current.data, encodingPlain), revision)
	b.current.data = append(data, make([]byte, checksum.Size)...)
	b.pageEnds = append(b.pageEnds, len(b.current.data))
}

func (b *Builder) takeSpareBuffer() []byte {
	expectedSize := 0
	for index, spare := range b.spares {
		if spare.referenceCount.Load() == 0 {
			b.spares = slices.Delete(b.spares, index, index+1)
			return spare.data[:0]
		}
		expectedSize = len(spare.data)
	}
	return make([]byte, 0, expectedSize)
}

// Count returns the number of revisions.
func (b *Builder) Count() int { return len(b.pageEnds) }

// Size returns the number of bytes encoded so far.
func (b *Builder) Size() int {
	if b.current == nil {
		return 0
	}
	return len(b.current.data)
}

// Reset empties the Builder. A retained Segment stays valid.
func (b *Builder) Reset() {
	if b.current != nil && cap(b.current.data) <= maxSpareBytes {
		if len(b.spares) == maxSpareCount {
			b.spares = slices.Delete(b.spares, 0, 1)
		}
		b.spares = append(b.spares, b.current)
	}
	b.current, b.pageEnds, b.isSealed = nil, b.pageEnds[:0], false
}

// Seal completes the segment, except for its location. Count must be positive. A second call returns the same Segment.
func (b *Builder) Seal() *Segment {
	s := b.current
	if b.isSealed {
		return s
	}
	b.isSealed = true
	b.footer.Reset()
	s.RevisionCount, s.MinAcceptedAt, s.MaxAcceptedAt = b.Count(), math.MaxInt64, math.MinInt64
	var header model.TraceHeader
	pageStart := HeaderBytes
	for _, pageEnd := range b.pageEnds {
		checksum.Append(s.data[:pageEnd-checksum.Size], pageStart)
		reader := codec.NewReader(s.data[pageStart+1 : pageEnd])
		readTraceHeader(&reader, &header)
		b.footer.Add(&header, pageStart, pageEnd-pageStart)
		s.MinAcceptedAt = min(s.MinAcceptedAt, header.AcceptedAtUnixMicro)
		s.MaxAcceptedAt = max(s.MaxAcceptedAt, header.AcceptedAtUnixMicro)
		pageStart = pageEnd
	}
	s.data = b.footer.AppendTo(s.data)
	s.Length, s.FooterLength = int64(len(s.data)), int64(len(s.data)-pageStart)
	s.bodyChecksum = checksum.Compute(s.data[HeaderBytes:])
	return s
}
