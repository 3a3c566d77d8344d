package store

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// readAheadBytes bounds a read of consecutive ranges. A page can have thousands of them, and each read may be a request to S3.
const readAheadBytes = 2 << 20

// rangeReader is pageLoader.readRange for one page.
type rangeReader func(offset int64, buffer []byte, verify func([]byte) error) error

// readAheadBuffer holds unverified bytes of the frame of one page.
type readAheadBuffer struct {
	position int64 // Of the page.
	offset   int64 // In the frame.
	data     []byte
}

// loadRange returns the verified blocks of located, in the page at position. Its frame has frameBytes.
func (b *readAheadBuffer) loadRange(read rangeReader, position, frameBytes int64, located segment.DataRange) ([]byte, error) {
	extent := located.Extent
	if extent.Length() <= readAheadBytes/2 {
		if b.position != position || extent.Start < b.offset || extent.End > b.offset+int64(len(b.data)) {
			*b = readAheadBuffer{position, extent.Start, make([]byte, min(readAheadBytes, frameBytes-extent.Start))}
			if err := read(b.offset, b.data, nil); err != nil {
				clear(b.data) // Each range in it is then read by itself, which reports the error.
			}
		}
		if blocks := b.data[extent.Start-b.offset : extent.End-b.offset]; located.Verify(blocks) == nil {
			return bytes.Clone(blocks), nil
		}
	}
	blocks := make([]byte, extent.Length())
	if err := read(extent.Start, blocks, located.Verify); err != nil {
		return nil, err
	}
	return blocks, nil
}

// attachByRange is attachToTrace for a page whose span data is too large to hold. The frame has one checksum, so one pass
// verifies it and computes a checksum for each model.HostData, which is then verified by itself.
func (l *pageLoader) attachByRange(ctx context.Context, page *segment.Page, location index.Location) (isAttached bool) {
	length := int64(location.Length)
	if page.HasPayload() {
		length = page.Payload.Range.Length()
	}
	if length <= segment.StreamBufferBytes {
		return false
	}
	read := func(offset int64, buffer []byte, verify func([]byte) error) error {
		return l.readRange(ctx, page, location, offset, buffer, verify)
	}
	readAt := pagereader.PackReaderAt(func(buffer []byte, offset int64) error { return read(offset, buffer, nil) })
	rangesByRevision, err := page.LocateData(io.NewSectionReader(readAt, 0, length), length)
	if err != nil {
		return false
	}
	for revisionIndex, revision := range listPageRevisions(page) {
		for _, located := range rangesByRevision[revisionIndex] {
			revision.Data = append(revision.Data, model.HostData{HostIndex: located.HostIndex, LoadBlocks: func() ([]byte, error) {
				blocks, err := l.readAhead.loadRange(read, location.Position, length, located)
				if err != nil {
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
