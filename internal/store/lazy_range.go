package store

import (
	"context"
	"fmt"
	"io"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// attachByRange is attachToTrace for a page whose span data is too large to hold. The frame has one checksum, so one pass
// verifies it and computes a checksum for each model.HostData, which is then loaded by itself.
func (l *pageLoader) attachByRange(ctx context.Context, page *segment.Page, location index.Location) (isAttached bool) {
	length := int64(location.Length)
	if page.HasPayload() {
		length = page.Payload.Range.Length()
	}
	if length <= segment.StreamBufferBytes {
		return false
	}
	readAt := packReaderAt(func(buffer []byte, offset int64) error { return l.readRange(ctx, page, location, offset, buffer, nil) })
	rangesByRevision, err := page.LocateData(io.NewSectionReader(readAt, 0, length), length)
	if err != nil {
		return false
	}
	for revisionIndex, revision := range listPageRevisions(page) {
		for _, located := range rangesByRevision[revisionIndex] {
			revision.Data = append(revision.Data, model.HostData{HostIndex: located.HostIndex, LoadBlocks: func() ([]byte, error) {
				blocks := make([]byte, located.Extent.Length())
				if err := l.readRange(ctx, page, location, located.Extent.Start, blocks, located.Verify); err != nil {
					return nil, fmt.Errorf("read trace %s: %w", l.id, err)
				}
				return blocks, nil
			}})
		}
	}
	return true
}

// readRange fills buffer from offset in the frame with the span data of page. If verify is not nil, it tries other copies until one passes.
func (l *pageLoader) readRange(ctx context.Context, page *segment.Page, location index.Location, offset int64, buffer []byte, verify func([]byte) error) error {
	return l.shard.readIndexed(ctx, func(state *catalog.Catalog) error {
		pack, _ := state.FindPackAt(location.Position)
		switch pageOffset := location.Position - pack.Position; {
		case location.Position < state.StartPosition || pack.IsErased(pageOffset):
			return errPageRemoved
		case len(buffer) == 0:
			return nil
		case page.HasPayload():
			return l.shard.blobs.ReadPayloadRange(ctx, state, page, offset, buffer, verify)
		default:
			reader := l.shard.backend.NewReader()
			defer reader.Close()
			return reader.Read(ctx, pack.ID, pageOffset+offset, buffer, func(data []byte) error {
				if copy(buffer, data); verify == nil {
					return nil
				}
				return verify(buffer)
			})
		}
	})
}
