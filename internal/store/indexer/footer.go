package indexer

import (
	"context"
	"fmt"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

// ReadSegmentHeader verifies that the header names its own location.
func (x *Indexer) ReadSegmentHeader(ctx context.Context, reader segment.PackReader, id catalog.PackID, offset int64) (header segment.Header, err error) {
	err = reader.Read(ctx, id, offset, make([]byte, segment.HeaderBytes), func(data []byte) (err error) {
		expected := segment.Location{LogID: x.LogID, Pack: id, Offset: offset}
		if header, err = segment.DecodeHeader(data); err == nil && !header.IsAt(expected) {
			return fmt.Errorf("%w: segment has location %v, expected %v", checksum.ErrCorrupt, header.Location, expected)
		}
		return err
	})
	return header, err
}

// ReadFooter calls use with the extent and the footer of the segment that starts at offset. The footer is valid during the call.
func (x *Indexer) ReadFooter(ctx context.Context, reader segment.PackReader, id catalog.PackID, offset int64, use func(catalog.Extent, table.Decoded)) error {
	header, err := x.ReadSegmentHeader(ctx, reader, id, offset)
	if err != nil {
		return err
	}
	var rows table.Decoded
	buffer := bufferpool.Bytes.Get(int(header.FooterLength))[:header.FooterLength]
	defer bufferpool.Bytes.Put(buffer)
	err = reader.Read(ctx, id, header.GetExtent().End-header.FooterLength, buffer, func(data []byte) (err error) {
		rows, err = table.Decode(data)
		return err
	})
	if err == nil {
		use(header.GetExtent(), rows)
	}
	return err
}
