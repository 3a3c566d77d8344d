package segment

import (
	"io"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// ListPageExtents returns the extent of each result of DecodePages, for a segment that starts at offset.
func ListPageExtents(data []byte, offset int64) (extents []catalog.Extent, err error) {
	_, footer, err := decodeSegment(data)
	if err != nil {
		return nil, err
	}
	for _, row := range footer.ListRows() {
		start := offset + int64(row.PageOffset)
		extents = append(extents, catalog.Extent{Start: start, End: start + int64(row.PageLength)})
	}
	return extents, nil
}

// ReadPageAt verifies and decodes the page at extent, with its Shared bytes.
func ReadPageAt(input io.ReaderAt, extent catalog.Extent) (page Page, err error) {
	frame := make([]byte, extent.Length())
	if _, err = input.ReadAt(frame, extent.Start); err == nil {
		page, err = DecodePage(frame)
	}
	if err != nil || page.SharedFrame.Length() == 0 {
		return page, err
	}
	frame = make([]byte, page.SharedFrame.Length())
	if _, err = input.ReadAt(frame, extent.Start+page.SharedFrame.Start); err == nil {
		page.Shared, err = DecodeFrame(frame)
	}
	return page, err
}

// CountDecodedBytes returns the size of the search terms, manifests, shared bytes and span data of the page's revisions.
func (page *Page) CountDecodedBytes() (count int64) {
	for index := range len(page.Earlier) + 1 {
		revision := &page.Revision
		if index < len(page.Earlier) {
			revision = &page.Earlier[index]
		}
		count += int64(len(revision.Header.Terms) + len(revision.Manifest) + len(revision.Shared))
		for _, data := range revision.Data {
			count += int64(len(data.Blocks))
		}
	}
	return count
}
