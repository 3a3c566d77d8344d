package segment

import (
	"bufio"
	"errors"
	"io"
	"slices"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// sectorBytes is the smallest unit that a power loss can leave unwritten.
const sectorBytes = 512

// FindCorruptExtents returns the parts of a pack file outside valid that an interrupted or missed write cannot explain. Such a write
// leaves zeros in a sector, or ends the file early.
func FindCorruptExtents(file *io.SectionReader, logID uint64, id catalog.PackID, valid catalog.ExtentSet) (corrupt catalog.ExtentSet, err error) {
	isWritten := func(header *Header, body *bufio.Reader) (bool, error) {
		return hasNoZeroSector(body, catalog.Extent{Start: header.Offset + HeaderBytes, End: header.GetExtent().End})
	}
	for _, invalid := range (catalog.ExtentSet{{End: file.Size()}}).Subtract(valid) {
		data := io.NewSectionReader(file, invalid.Start, invalid.Length())
		found, err := scanExtents(data, Location{logID, id, invalid.Start}, isWritten)
		if err != nil {
			return corrupt, err
		}
		input := bufio.NewReader(data)
		encoded, _ := input.Peek(HeaderBytes)
		if _, err := DecodeHeader(encoded); err != nil && len(encoded) == HeaderBytes {
			if isHeaderCorrupt, _ := hasNoZeroSector(input, invalid); isHeaderCorrupt {
				found = catalog.ExtentSet{invalid}
			}
		}
		corrupt = append(corrupt, found...)
	}
	return corrupt, nil
}

// hasNoZeroSector reads extent from input, and reports whether its part of each sector has a nonzero byte.
func hasNoZeroSector(input io.Reader, extent catalog.Extent) (bool, error) {
	var sector [sectorBytes]byte
	for offset := extent.Start; offset < extent.End; {
		part := sector[:min(sectorBytes-offset%sectorBytes, extent.End-offset)]
		if _, err := io.ReadFull(input, part); errors.Is(err, io.ErrUnexpectedEOF) {
			return false, nil
		} else if err != nil || slices.Max(part) == 0 {
			return false, err
		}
		offset += int64(len(part))
	}
	return true, nil
}
