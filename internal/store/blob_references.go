package store

import (
	"context"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// referenceScanTimeout bounds the wait for an index that does not advance.
const referenceScanTimeout = 5 * time.Minute

// blobReferences is what the pages of a shard say about one closed blob.
type blobReferences struct {
	// payloads leaves out those of deleted and expired traces, which a purge may have erased already.
	payloads []segment.Pointer
	// unreferenced holds the committed stripes whose pages are all lost, expired or erased.
	unreferenced catalog.ExtentSet
}

// findBlobReferences reads the pages of the packs before the end of a closed blob, from the newest, until it has met every stripe.
func (s *Shard) findBlobReferences(ctx context.Context, blob *catalog.Blob) (references blobReferences, err error) {
	ctx, cancel := context.WithTimeout(ctx, referenceScanTimeout)
	defer cancel()
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		references = blobReferences{unreferenced: blob.Extents}
		for index := min(state.CountSealedBefore(blob.EndPosition-1), state.CountPacks()-1); index >= 0; index-- {
			pack := state.GetPack(index)
			if !mayReferToBlob(pack, blob) {
				break
			}
			payloads, err := s.listPackPayloads(ctx, state, pack, blob.ID)
			if err != nil {
				return err
			}
			var stripes []catalog.Extent
			for payload, isLive := range payloads {
				if stripes = append(stripes, payload.Stripe.Extent); isLive {
					references.payloads = append(references.payloads, payload)
				}
			}
			if references.unreferenced = references.unreferenced.Subtract(catalog.NewExtentSet(stripes)); len(references.unreferenced) == 0 {
				break
			}
		}
		return nil
	})
	return references, err
}

func mayReferToBlob(pack catalog.Pack, blob *catalog.Blob) bool {
	return pack.ID.Term >= blob.ID.Term && pack.Position < blob.EndPosition
}

// listPackPayloads returns each payload that the pages of a pack have in one blob, and whether a read can ask for it.
func (s *Shard) listPackPayloads(ctx context.Context, state *catalog.Catalog, pack catalog.Pack, blobID catalog.BlobID) (map[segment.Pointer]bool, error) {
	rows, err := s.listPackRows(state, pack)
	if err != nil {
		return nil, err
	}
	expired, err := s.findExpiredPages(ctx, state, pack)
	if err != nil {
		return nil, err
	}
	isExpired := make(map[index.Location]bool, len(expired))
	for _, page := range expired {
		isExpired[page.location] = true
	}
	reader := pagereader.Reader{Packs: s.backend.NewReader(), State: state}
	defer reader.Packs.Close()
	payloads := make(map[segment.Pointer]bool)
	for _, row := range rows {
		location := index.Location{Position: pack.Position + int64(row.PageOffset), Length: row.PageLength}
		page, found, err := reader.ReadPage(ctx, row.TraceID, location)
		if err != nil {
			return nil, err
		}
		if found && page.HasPayload() && page.Payload.Stripe.Blob == blobID {
			payloads[page.Payload] = !state.IsDeleted(row.TraceID) && !isExpired[location]
		}
	}
	return payloads, ctx.Err() // In a lost extent, a canceled read looks like an absent page.
}

func (s *Shard) listBlobPayloads(ctx context.Context, blob *catalog.Blob) ([]segment.Pointer, error) {
	references, err := s.findBlobReferences(ctx, blob)
	return references.payloads, err
}

// listPackRows leaves out the rows beyond pack.Length, which belong to later commits or to those that a forced recovery discarded.
func (s *Shard) listPackRows(state *catalog.Catalog, pack catalog.Pack) (rows []table.Row, err error) {
	err = s.index.ReadTable(state, pack, func(reader *table.Reader) (err error) {
		rows, err = reader.Match(&model.Query{})
		return err
	})
	return slices.DeleteFunc(rows, func(row table.Row) bool { return int64(row.PageOffset) >= pack.Length }), err
}
