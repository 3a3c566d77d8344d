package segment

import (
	"fmt"
	"io"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// decodeSegment verifies the segment at the start of data, and returns its header and its footer.
func decodeSegment(data []byte) (Header, table.Decoded, error) {
	header, err := DecodeHeader(data)
	if err == nil {
		err = header.VerifyBody(data)
	}
	if err != nil {
		return Header{}, table.Decoded{}, err
	}
	footer, err := header.decodeFooter(data)
	return header, footer, err
}

func (header *Header) decodeFooter(data []byte) (table.Decoded, error) {
	if int64(len(data)) < header.Length {
		return table.Decoded{}, io.ErrUnexpectedEOF
	}
	return table.Decode(data[header.Length-header.FooterLength : header.Length])
}

// findErasableExtents returns the segments whose header and footer are valid, even if a page is corrupt.
func findErasableExtents(data []byte, start Location) catalog.ExtentSet {
	return findExtents(data, start, hasValidFooter)
}

// EncodePages returns a segment that has no location and holds all its span data, or nil if there are no pages.
func EncodePages(pages []Page, compress bool) []byte {
	if len(pages) == 0 {
		return nil
	}
	var builder Builder
	for index := range pages {
		builder.AddPage(&pages[index])
	}
	encoded := builder.Encode(compress)
	encoded.encode(encoded.data)
	return encoded.data
}

// DecodePages returns the pages of a whole segment, with their Shared bytes. They may alias data.
func DecodePages(data []byte) ([]Page, error) {
	_, footer, err := decodeSegment(data)
	if err != nil {
		return nil, err
	}
	// The frame is nil, and so invalid, for a range outside data.
	getFrame := func(start, length int64) []byte {
		if start < 0 || start+length > int64(len(data)) {
			return nil
		}
		return data[start : start+length]
	}
	rows, sharedByOffset := footer.ListRows(), make(map[int64][]byte)
	pages := make([]Page, len(rows))
	for index, row := range rows {
		page := &pages[index]
		if *page, err = DecodePage(getFrame(int64(row.PageOffset), int64(row.PageLength))); err == nil && page.SharedFrame.Length() > 0 {
			offset := int64(row.PageOffset) + page.SharedFrame.Start
			if sharedByOffset[offset] == nil {
				sharedByOffset[offset], err = DecodeFrame(getFrame(offset, page.SharedFrame.Length()))
			}
			page.Shared = sharedByOffset[offset]
		}
		if err != nil {
			return nil, fmt.Errorf("trace %s: %w", row.TraceID, err)
		}
	}
	return pages, nil
}

// ReadSegment reads and decodes one result of EncodePages.
func ReadSegment(input io.Reader) (data []byte, pages []Page, err error) {
	data = make([]byte, HeaderBytes)
	if _, err := io.ReadFull(input, data); err != nil {
		return nil, nil, err
	}
	header, err := DecodeHeader(data)
	if err == nil {
		data = slices.Grow(data, int(header.Length)-HeaderBytes)[:header.Length]
		_, err = io.ReadFull(input, data[HeaderBytes:])
	}
	if err == nil {
		pages, err = DecodePages(data)
	}
	if index := slices.IndexFunc(pages, func(page Page) bool { return page.HasPayload() }); index >= 0 {
		return nil, nil, fmt.Errorf("the span data of trace %s is outside the segment", pages[index].Header.TraceID)
	}
	return data, pages, err
}

// ErasePages zeroes the pages at erased in data, which holds the bytes of a pack from start on, and removes their rows
// and terms from the footers. Every segment keeps its extent, and its validity unless erased holds all of it. Where a header or footer is
// invalid, it zeroes only the pages.
func ErasePages(data []byte, start Location, erased catalog.ExtentSet) error {
	erased = erased.Intersect(catalog.ExtentSet{{Start: start.Offset, End: start.Offset + int64(len(data))}})
	if len(erased) == 0 {
		return nil
	}
	var headers []Header
	for _, valid := range findErasableExtents(data, start) {
		for offset := valid.Start; offset < valid.End; {
			var footer table.Decoded
			header, err := DecodeHeader(data[offset-start.Offset:])
			if err == nil {
				footer, err = header.decodeFooter(data[offset-start.Offset:])
			}
			if err != nil {
				return fmt.Errorf("erase pages at offset %d of pack %s: %w", offset, start.Pack, err)
			}
			offset += header.Length
			original := checksum.Compute(data[header.Offset-start.Offset:][HeaderBytes:header.Length])
			if isChanged, err := header.removeErasedRows(footer, data[offset-start.Offset-header.FooterLength:offset-start.Offset], erased); err != nil {
				return err
			} else if isChanged {
				header.bodyChecksum ^= original // Zero unless the body is corrupt.
				headers = append(headers, header)
			}
		}
	}
	for _, page := range erased {
		clear(data[page.Start-start.Offset : page.End-start.Offset])
	}
	for _, header := range headers {
		encoded := data[header.Offset-start.Offset:][:header.Length]
		header.bodyChecksum ^= checksum.Compute(encoded[HeaderBytes:])
		header.encode(encoded)
	}
	return nil
}

// ErasePack is ErasePages for pack.Erased. It cannot remove the terms from a segment with a corrupt header or footer. So if one has an erased page, it zeroes
// that segment once it is lost, and until then fails with checksum.ErrCorrupt.
func ErasePack(data []byte, start Location, pack catalog.Pack) error {
	cleared, err := listClearedSegments(catalog.Extent{Start: start.Offset, End: start.Offset + int64(len(data))}, findErasableExtents(data, start), pack)
	if err != nil {
		return err
	}
	for _, invalid := range cleared {
		clear(data[invalid.Start-start.Offset : invalid.End-start.Offset])
	}
	return ErasePages(data, start, pack.Erased)
}

// ArePagesErased reports whether readAt returns only zeros for pages.
func ArePagesErased(pages catalog.ExtentSet, readAt func(offset int64, buffer []byte) error) bool {
	const maxReadBytes = 1 << 20
	for _, page := range pages {
		buffer := make([]byte, min(page.Length(), maxReadBytes))
		for offset := page.Start; offset < page.End; offset += maxReadBytes {
			part := buffer[:min(page.End-offset, maxReadBytes)]
			if readAt(offset, part) != nil || slices.Max(part) != 0 {
				return false
			}
		}
	}
	return true
}
