// Package pagereader reads the pages of a trace from packs, and derives its revisions with the losses that the catalog records.
// It reads no payloads, and knows no index but the locations that it is given.
package pagereader

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// DiscardedRevision is the number of a revision that no reader accepts, because it has no predecessor.
const DiscardedRevision = math.MaxUint32

// Reader decodes the pages of traces on one goroutine. It reads no payloads.
type Reader struct {
	Packs    segment.PackReader
	State    *catalog.Catalog
	WithData bool
	Buffer   []byte
	shared   map[int64][]byte // Revision.Shared, by the position of its frame.
	// DecodedBytes sums the memory that the pages which were read need with their span data.
	DecodedBytes int64
}

// ReadTrace returns the pages of a trace among locations, which are in commit order. A hidden or expired trace has none.
func (r *Reader) ReadTrace(ctx context.Context, id model.TraceID, locations []index.Location) (trace Trace, err error) {
	if r.State.IsHidden(id) {
		return Trace{}, nil
	}
	var highestNumber uint32
	var batch []pageResult
	for rank, location := range locations {
		page, found, err := r.readNextPage(ctx, id, locations[rank:], &batch)
		if err != nil {
			return Trace{}, err
		}
		if !found || page.Header.Revision == DiscardedRevision {
			continue
		}
		if trace.continuesExpiredHistory(&page) {
			hasLostSegment, _ := r.State.FindLostRevision(id, 0)
			trace.ExpiryLoss = history.NewLoss(!hasLostSegment, true)
		}
		firstPosition := location.Position
		if len(page.Earlier) == 0 && page.Header.Revision > highestNumber+1 {
			// Its predecessor is absent. Unless that is lost, the trace has expired.
			if firstPosition, found, _ = r.State.LocateLostRevision(id, catalog.Extent{Start: trace.FirstPosition, End: location.Position}); !found {
				continue
			}
		}
		if len(trace.Pages) == 0 || len(page.Earlier) > 0 {
			trace = Trace{FirstPosition: firstPosition}
		}
		trace.dropRepeatedTerms(&page.Header)
		trace.Pages, trace.Positions = append(trace.Pages, page), append(trace.Positions, location.Position)
		highestNumber = max(highestNumber, page.Header.Revision)
	}
	if len(trace.Pages) > 0 {
		trace.SegmentLoss = history.NewLoss(r.State.FindLostRevision(id, trace.FirstPosition))
	} else if position, isLost := r.findLostPage(id, locations); isLost {
		pack, _ := r.State.FindPackAt(position)
		trace.LostRevision = new(history.CreateLostRevision(id, pack.WrittenAtUnixMicro))
	}
	trace.DropLostPayloads(r.State, r.WithData)
	return trace, nil
}

// findLostPage returns a position in a lost segment that held a page of the trace. If the catalog does not list the traces of
// that segment, the index may still do.
func (r *Reader) findLostPage(id model.TraceID, locations []index.Location) (position int64, found bool) {
	if position, _, found = r.State.LocateLostRevision(id, catalog.Extent{End: r.State.EndPosition}); found {
		return position, true
	}
	for _, location := range locations {
		pack, _ := r.State.FindPackAt(location.Position)
		offset := location.Position - pack.Position
		if _, isLost := pack.GetLostExtents().Find(offset); isLost && !pack.IsErased(offset) {
			return location.Position, true
		}
	}
	return 0, false
}

// ReadPage reports found=false for a page that is erased or lost, or belongs to another trace with the same hash.
func (r *Reader) ReadPage(ctx context.Context, id model.TraceID, location index.Location) (page segment.Page, found bool, err error) {
	pack, _ := r.State.FindPackAt(location.Position)
	offset := location.Position - pack.Position
	if pack.IsErased(offset) {
		return page, false, nil
	}
	page, err = r.decodePage(ctx, id, pack.ID, offset, int64(location.Length))
	if !r.WithData {
		detachRevision(&page.Revision)
		for index := range page.Earlier {
			detachRevision(&page.Earlier[index])
		}
	}
	if err == nil && page.SharedFrame.Length() > 0 {
		page.Shared, err = r.readShared(ctx, pack, offset+page.SharedFrame.Start, page.SharedFrame.Length())
	}
	if err == nil {
		return page, page.Header.TraceID == id, nil
	}
	// A recorded loss is permanent, so an error would block every search and export that reaches this page.
	if _, isLost := pack.GetLostExtents().Find(offset); isLost {
		return page, false, nil
	}
	return page, false, fmt.Errorf("read trace %s: %w", id, err)
}

func (r *Reader) decodePage(ctx context.Context, id model.TraceID, pack catalog.PackID, offset, length int64) (page segment.Page, err error) {
	if !r.WithData && length > segment.StreamBufferBytes {
		if page, err = r.streamPage(ctx, pack, offset, length); err == nil && page.Header.TraceID == id || ctx.Err() != nil {
			r.DecodedBytes += length
			return page, ctx.Err()
		}
	}
	if r.WithData || int64(len(r.Buffer)) < length {
		r.Buffer = make([]byte, length)
	}
	err = r.Packs.Read(ctx, pack, offset, r.Buffer[:length], func(data []byte) (err error) {
		page, err = segment.DecodePage(data)
		if actual := page.Header.TraceID; err == nil && actual != id && actual.Hash() != id.Hash() {
			return fmt.Errorf("%w: page holds trace %s", checksum.ErrCorrupt, actual)
		}
		return err
	})
	r.DecodedBytes += page.CountDecodedBytes()
	return page, err
}

// detachRevision drops the span data, and copies the other fields out of the read buffer.
func detachRevision(revision *model.Revision) {
	revision.Header.Terms, revision.Manifest = slices.Clone(revision.Header.Terms), slices.Clone(revision.Manifest)
	revision.Shared, revision.Data = slices.Clone(revision.Shared), nil
}

func (r *Reader) readShared(ctx context.Context, pack catalog.Pack, offset, length int64) (shared []byte, err error) {
	const maxCachedCount = 256
	if shared = r.shared[pack.Position+offset]; shared != nil {
		return shared, nil
	}
	err = r.Packs.Read(ctx, pack.ID, offset, make([]byte, length), func(data []byte) (err error) {
		shared, err = segment.DecodeFrame(data)
		return err
	})
	if r.shared == nil || len(r.shared) == maxCachedCount {
		r.shared = make(map[int64][]byte)
	}
	r.shared[pack.Position+offset] = shared
	return shared, err
}
