package segment

import (
	"math"
	"sync"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	// maxFixedDescriptionBytes bounds a description without its terms and its manifest.
	maxFixedDescriptionBytes = 80
	// typicalPageOverheadBytes covers the frame, the trailer, the row and the postings of a page.
	typicalPageOverheadBytes = 96

	typicalHostDataHeaderBytes = 3
	// maxInlineSharedBytes is the size up to which a page repeats Revision.Shared, which saves its reader a second read.
	maxInlineSharedBytes = 64
)

var (
	recordPool   = bufferpool.NewSlicePool[record](true)
	hostDataPool = bufferpool.NewSlicePool[model.HostData](true)
	footerPool   = sync.Pool{New: func() any { return new(table.Builder) }}
)

// Builder packs revisions into one segment. The zero value is empty. It is not safe for concurrent use.
//
// Add copies only headers. Span data, compression, checksums and the footer are left to EncodePayloads and Encode, which
// may run on another goroutine. Its memory is from pools, so an empty Builder holds none.
type Builder struct {
	descriptions []byte
	hostData     []model.HostData
	records      []record
	earlier      map[int][]model.Revision // Page.Earlier, by the index in records.
	sizeBytes    int
	encoded      *Segment
}

// record is one page that is not encoded yet.
type record struct {
	descriptionStart, descriptionEnd int // In Builder.descriptions.
	hostDataStart, hostDataCount     int // In Builder.hostData.
	dataBytes                        int
	shared                           []byte
	payload                          catalog.Extent // From EncodePayloads.
}

// Add adds a revision to the segment. Its Blocks and Shared must not change until Encode. Revisions whose Shared is the
// same slice store it once. Add must not be called between Encode and Reset.
func (b *Builder) Add(revision *model.Revision) {
	b.descriptions = bufferpool.Bytes.Grow(b.descriptions, maxFixedDescriptionBytes+len(revision.Header.Terms)+len(revision.Manifest))
	b.hostData, b.records = hostDataPool.Grow(b.hostData, len(revision.Data)), append(recordPool.Grow(b.records, 1), record{})
	b.setRecord(&b.records[len(b.records)-1], revision, revision.Data)
}

// AddPage is Add for a revision that may carry earlier ones.
func (b *Builder) AddPage(page *Page) {
	b.records = append(b.records, record{})
	b.Replace(len(b.records)-1, &page.Revision, page.Earlier)
}

// Replace replaces the revision at index, and sets the Earlier of its page.
func (b *Builder) Replace(index int, revision *model.Revision, earlier []model.Revision) {
	var data []model.HostData
	for _, previous := range earlier {
		data = append(data, previous.Data...)
	}
	if b.earlier == nil {
		b.earlier = make(map[int][]model.Revision)
	}
	b.earlier[index] = earlier
	b.setRecord(&b.records[index], revision, append(data, revision.Data...))
}

func (b *Builder) setRecord(r *record, revision *model.Revision, data []model.HostData) {
	if b.encoded != nil {
		panic("segment.Builder was modified between Encode and Reset")
	}
	r.descriptionStart, r.hostDataStart, r.hostDataCount = len(b.descriptions), len(b.hostData), len(data)
	b.descriptions, b.hostData = appendDescription(b.descriptions, revision), append(b.hostData, data...)
	r.descriptionEnd, r.dataBytes, r.shared = len(b.descriptions), 0, revision.Shared
	for index := range data {
		r.dataBytes += typicalHostDataHeaderBytes + len(data[index].Blocks)
	}
	b.sizeBytes += r.descriptionEnd - r.descriptionStart + r.dataBytes
}

// GetRevision sets revision to the one at index. It aliases the Builder, and is valid until Add or Encode.
func (b *Builder) GetRevision(index int, revision *model.Revision) {
	r := &b.records[index]
	reader := codec.NewReader(b.descriptions[r.descriptionStart:r.descriptionEnd])
	readDescription(&reader, revision)
	revision.Shared, revision.Data = r.shared, b.hostData[r.hostDataStart:][:r.hostDataCount]
	for _, previous := range b.earlier[index] {
		revision.Data = revision.Data[len(previous.Data):]
	}
}

// GetEncoded returns the result of Encode, or nil if it was not called since Reset.
func (b *Builder) GetEncoded() *Segment { return b.encoded }

// Count returns the number of revisions that are not encoded yet.
func (b *Builder) Count() int { return len(b.records) }

// Size estimates the size of the revisions before compression, in bytes.
func (b *Builder) Size() int { return b.sizeBytes }

// Reset empties the Builder. A retained Segment stays valid.
func (b *Builder) Reset() {
	if b.releaseRecords(); b.encoded != nil {
		b.encoded.Release()
	}
	*b = Builder{}
}

func (b *Builder) releaseRecords() {
	bufferpool.Bytes.Put(b.descriptions)
	hostDataPool.Put(b.hostData)
	recordPool.Put(b.records)
	b.descriptions, b.hostData, b.records, b.earlier = nil, nil, nil, nil
}

// Encode completes a segment that holds all its span data, except for its location. Count must be positive.
func (b *Builder) Encode(compress bool) *Segment {
	return b.EncodeWithStripe(compress, catalog.Stripe{})
}

// EncodeWithStripe is Encode for a segment whose payloads are in stripe, unless that is zero.
func (b *Builder) EncodeWithStripe(compress bool, stripe catalog.Stripe) *Segment {
	s := &Segment{RevisionCount: b.Count(), Commit: catalog.Append{MinAcceptedAt: math.MaxInt64, MaxAcceptedAt: math.MinInt64, Stripe: stripe}}
	hasStripe, sizeBytes := stripe.Extent.End > 0, b.sizeBytes
	if hasStripe {
		sizeBytes -= b.CountPayloadBytes()
	}
	pages := bufferpool.Bytes.Get(HeaderBytes + sizeBytes + b.Count()*typicalPageOverheadBytes)[:HeaderBytes]
	footer := footerPool.Get().(*table.Builder)
	footer.Grow(b.Count())
	var encoder frameEncoder
	defer encoder.releaseScratch()
	var page Page
	sharedFrames := make(map[sliceIdentity]catalog.Extent)
	for index := range b.records {
		r, checksumStart := &b.records[index], len(pages)
		b.GetRevision(index, &page.Revision)
		page.Earlier, page.Payload, page.SharedFrame = b.earlier[index], Pointer{}, catalog.Extent{}
		inlineCount := r.hostDataCount
		if hasStripe && r.payload.End > 0 {
			page.Payload, inlineCount = Pointer{stripe, r.payload}, 0
		}
		if len(page.Shared) > maxInlineSharedBytes {
			pages = encoder.referToSharedFrame(pages, &page, sharedFrames, compress)
		}
		pageStart := len(pages)
		pages = append(startFrame(pages), b.descriptions[r.descriptionStart:r.descriptionEnd]...)
		pages = page.appendTrailer(appendHostData(pages, b.hostData[r.hostDataStart:], inlineCount))
		// isCompressible follows the copy, which has loaded the blocks into the CPU cache.
		pages = encoder.finishFrame(pages, pageStart, compress && (inlineCount == 0 || b.isCompressible(r)))
		s.bodyChecksum = checksum.ComputeWithSeed(s.bodyChecksum, pages[checksumStart:]) // While the page is in the CPU cache.
		footer.Add(&page.Header, pageStart, len(pages)-pageStart)
		s.Commit.MinAcceptedAt = min(s.Commit.MinAcceptedAt, page.Header.AcceptedAtUnixMicro)
		s.Commit.MaxAcceptedAt = max(s.Commit.MaxAcceptedAt, page.Header.AcceptedAtUnixMicro)
	}
	s.data = footer.AppendTo(bufferpool.Bytes.Grow(pages, footer.GetMaxEncodedSize()))
	s.Length, s.FooterLength = int64(len(s.data)), int64(len(s.data)-len(pages))
	s.bodyChecksum = checksum.ComputeWithSeed(s.bodyChecksum, s.data[len(pages):])
	footer.Reset()
	footerPool.Put(footer)
	b.releaseRecords()
	b.encoded = s
	s.Retain()
	return s
}

type sliceIdentity struct {
	first  *byte
	length int
}

// referToSharedFrame replaces page.Shared by a reference to a frame, which it appends unless frames has it. The page
// must follow the result directly.
func (e *frameEncoder) referToSharedFrame(pages []byte, page *Page, frames map[sliceIdentity]catalog.Extent, compress bool) []byte {
	identity := sliceIdentity{&page.Shared[0], len(page.Shared)}
	frame, found := frames[identity]
	if !found {
		frame.Start = int64(len(pages))
		pages = e.finishFrame(append(startFrame(pages), page.Shared...), len(pages), compress)
		frame.End = int64(len(pages))
		frames[identity] = frame
	}
	page.Shared, page.SharedFrame = nil, catalog.Extent{Start: frame.Start - int64(len(pages)), End: frame.End - int64(len(pages))}
	return pages
}
