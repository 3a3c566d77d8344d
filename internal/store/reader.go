package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const lossDetail = "a lost segment may have held spans of this trace"

// tracePages holds the pages whose revisions make up a trace.
type tracePages struct {
	pages []segment.Page
	// firstPosition is that of pages[0]. The trace expires with the pack that holds it.
	firstPosition            int64
	hasLoss, isLossConfirmed bool
}

// listRevisions returns the revisions in commit order, or nil if there are no pages.
func (t *tracePages) listRevisions() (revisions []model.Revision, err error) {
	for index := range t.pages {
		revisions = append(append(revisions, t.pages[index].Earlier...), t.pages[index].Revision)
	}
	if t.hasLoss {
		err = MarkStorageLoss(&revisions[len(revisions)-1], t.isLossConfirmed, lossDetail)
	}
	return revisions, err
}

// dropLostPayloads records the payloads that are lost, and reports whether the loss of another is accepted.
func (t *tracePages) dropLostPayloads(state *catalog.Catalog) (isLossAccepted bool) {
	for index := range t.pages {
		if page := &t.pages[index]; page.HasPayload() {
			blob, _ := state.FindBlob(page.Payload.Stripe.Blob)
			if isLossAccepted = isLossAccepted || blob.IsLossAccepted; blob.IsLost(page.Payload.Stripe.Extent, page.Payload.Range) {
				page.Payload, t.hasLoss, t.isLossConfirmed = segment.Pointer{}, true, true
			}
		}
	}
	return isLossAccepted
}

// traceReader decodes the pages of traces on one goroutine. It reads no payloads.
type traceReader struct {
	packs    segment.PackReader
	state    *catalog.Catalog
	withData bool
	buffer   []byte
	shared   map[int64][]byte // Revision.Shared, by the position of its frame.
}

func (r *traceReader) readRevisions(ctx context.Context, id model.TraceID, locations []index.Location) ([]model.Revision, error) {
	trace, err := r.readTrace(ctx, id, locations)
	if err != nil {
		return nil, err
	}
	return trace.listRevisions()
}

func (r *traceReader) readTrace(ctx context.Context, id model.TraceID, locations []index.Location) (trace tracePages, err error) {
	if r.state.IsDeleted(id) {
		return tracePages{}, nil
	}
	var highestNumber uint32
	for _, location := range locations {
		page, found, err := r.readPage(ctx, id, location)
		if err != nil {
			return tracePages{}, err
		}
		// A revision whose predecessor has expired or is lost would give a partial trace.
		if !found || len(page.Earlier) == 0 && page.Header.Revision > highestNumber+1 {
			continue
		}
		if len(trace.pages) == 0 || len(page.Earlier) > 0 {
			trace = tracePages{firstPosition: location.Position}
		}
		trace.pages, highestNumber = append(trace.pages, page), max(highestNumber, page.Header.Revision)
	}
	if len(trace.pages) > 0 {
		trace.hasLoss, trace.isLossConfirmed = r.state.FindLostRevision(id, trace.firstPosition)
	}
	// A read of the payloads settles whether an accepted loss concerns this trace.
	if isLossAccepted := trace.dropLostPayloads(r.state); isLossAccepted && !r.withData {
		trace.hasLoss = true
	}
	return trace, nil
}

// readPage reports found=false for a page that is erased or lost, or belongs to another trace with the same hash.
func (r *traceReader) readPage(ctx context.Context, id model.TraceID, location index.Location) (page segment.Page, found bool, err error) {
	pack, _ := r.state.FindPackAt(location.Position)
	offset := location.Position - pack.Position
	if pack.IsErased(offset) {
		return page, false, nil
	}
	if r.withData || len(r.buffer) < int(location.Length) {
		r.buffer = make([]byte, location.Length)
	}
	err = r.packs.Read(ctx, pack.ID, offset, r.buffer[:location.Length], func(data []byte) (err error) {
		page, err = segment.DecodePage(data)
		if actual := page.Header.TraceID; err == nil && actual != id && actual.Hash() != id.Hash() {
			return fmt.Errorf("%w: page holds trace %s", checksum.ErrCorrupt, actual)
		}
		return err
	})
	if !r.withData {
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

// detachRevision drops the span data, and copies the other fields out of the read buffer.
func detachRevision(revision *model.Revision) {
	revision.Header.Terms, revision.Manifest = slices.Clone(revision.Header.Terms), slices.Clone(revision.Manifest)
	revision.Shared, revision.Data = slices.Clone(revision.Shared), nil
}

func (r *traceReader) readShared(ctx context.Context, pack catalog.Pack, offset, length int64) (shared []byte, err error) {
	const maxCachedCount = 256
	if shared = r.shared[pack.Position+offset]; shared != nil {
		return shared, nil
	}
	err = r.packs.Read(ctx, pack.ID, offset, make([]byte, length), func(data []byte) (err error) {
		shared, err = segment.DecodeFrame(data)
		return err
	})
	if r.shared == nil || len(r.shared) == maxCachedCount {
		r.shared = make(map[int64][]byte)
	}
	r.shared[pack.Position+offset] = shared
	return shared, err
}
