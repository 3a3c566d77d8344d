// Package segment encodes the unit of a durable write: an immutable, checksummed batch of revisions.
//
// A segment is a header, pages of revisions, and a footer (package table). Each part has its own checksum, so a
// lookup reads and verifies one page only. The header names the segment's location, so a scan of a pack with holes
// or damage finds exactly the segments that belong there. docs/formats/segment.md gives the byte layout.
package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	// HeaderBytes is the length of an encoded Header.
	HeaderBytes = 45
	// MaxBytes is the size limit of a segment, and of a pack.
	MaxBytes = 1 << 30

	magic         = "RTSG"
	formatVersion = 2
)

// Location says where a segment belongs.
type Location struct {
	LogID  uint64 // Identifies the cluster and the shard.
	Pack   catalog.PackID
	Offset int64
}

// Header describes a segment.
type Header struct {
	Location
	Length       int64 // Of the whole segment.
	FooterLength int64
	bodyChecksum uint32
}

// GetExtent returns the bytes of the pack that the segment occupies.
func (header *Header) GetExtent() catalog.Extent {
	return catalog.Extent{Start: header.Offset, End: header.Offset + header.Length}
}

// encode overwrites the first HeaderBytes of data.
func (header *Header) encode(data []byte) {
	dst := append(append(data[:0], magic...), formatVersion)
	dst = binary.LittleEndian.AppendUint64(dst, header.LogID)
	dst = binary.LittleEndian.AppendUint64(dst, header.Pack.Term)
	for _, field := range [...]uint32{header.Pack.Number, uint32(header.Offset), uint32(header.Length), uint32(header.FooterLength), header.bodyChecksum} {
		dst = binary.LittleEndian.AppendUint32(dst, field)
	}
	checksum.Append(dst, 0)
}

// DecodeHeader validates the header at the start of data.
func DecodeHeader(data []byte) (Header, error) {
	fields, err := checksum.Verify(data[:min(len(data), HeaderBytes)])
	if err != nil {
		return Header{}, fmt.Errorf("decode segment header: %w", err)
	}
	reader := codec.NewReader(fields)
	actualMagic, version := reader.ReadRaw(len(magic)), reader.ReadUint8()
	var header Header
	header.LogID = reader.ReadFixed64()
	header.Pack = catalog.PackID{Term: reader.ReadFixed64(), Number: reader.ReadFixed32()}
	header.Offset, header.Length = int64(reader.ReadFixed32()), int64(reader.ReadFixed32())
	header.FooterLength, header.bodyChecksum = int64(reader.ReadFixed32()), reader.ReadFixed32()
	if reader.Finish() != nil || string(actualMagic) != magic || version == 0 || version > formatVersion ||
		header.Length < HeaderBytes+header.FooterLength || header.Offset+header.Length > MaxBytes {
		return Header{}, fmt.Errorf("%w: segment header has version=%d offset=%d length=%d footer_length=%d",
			checksum.ErrCorrupt, version, header.Offset, header.Length, header.FooterLength)
	}
	return header, nil
}

// VerifyBody checks that data starts with the whole, undamaged segment that the header describes.
func (header *Header) VerifyBody(data []byte) error {
	if int64(len(data)) < header.Length || checksum.Compute(data[HeaderBytes:header.Length]) != header.bodyChecksum {
		return fmt.Errorf("%w: body of the segment at offset %d of pack %s", checksum.ErrCorrupt, header.Offset, header.Pack)
	}
	return nil
}

// FindValidExtents returns the undamaged segments in data, which holds the bytes of a pack from start on.
func FindValidExtents(data []byte, start Location) catalog.ExtentSet {
	return findExtents(data, start, hasValidBody)
}

// findExtents is scanExtents for bytes in memory.
func findExtents(data []byte, start Location, verify bodyVerifier) catalog.ExtentSet {
	valid, _ := scanExtents(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), start, verify) // These reads cannot fail.
	return valid
}

// Segment is an encoded segment in memory that its Builder owns.
type Segment struct {
	Header
	RevisionCount int
	// Commit is the segment's catalog command. Encode sets the acceptance times and the stripe.
	Commit catalog.Append

	data           []byte
	referenceCount atomic.Int32 // The Builder has one reference until Reset.
}

// IsAt also accepts the LogID of a shard from which the segment may be inherited.
func (l Location) IsAt(expected Location) bool {
	return catalog.AreRelated(l.LogID, expected.LogID) && l.Pack == expected.Pack && l.Offset == expected.Offset
}

// SetLocation completes the header. With an unchanged location it writes nothing, so a retry may run while an
// earlier attempt still reads Bytes.
func (s *Segment) SetLocation(location Location) {
	if s.Location != location {
		s.Location = location
		s.encode(s.data)
	}
}

// Bytes returns the encoded segment. It is valid until Builder.Reset, or until Release after a Retain.
func (s *Segment) Bytes() []byte { return s.data }

// Retain prevents the reuse of the segment's memory.
func (s *Segment) Retain() { s.referenceCount.Add(1) }

// Release undoes one Retain.
func (s *Segment) Release() {
	if s.referenceCount.Add(-1) == 0 {
		bufferpool.Bytes.Put(s.data)
	}
}

// PackReader reads committed bytes from a back end. One goroutine uses it for a batch of reads.
type PackReader interface {
	// Read fills buffer from offset, within one segment, and calls decode on it. If decode fails, it tries other
	// copies. The result of the last call of decode is the valid one.
	Read(ctx context.Context, pack catalog.PackID, offset int64, buffer []byte, decode func([]byte) error) error
	Close()
}
