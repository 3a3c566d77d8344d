// Package fragment keeps the fragment files of erasure-coded blobs on one node, and gives other nodes access to them.
//
// A fragment file holds one piece of each stripe of its blob, at the same offset in every fragment. The holder knows
// nothing of catalogs: the leader of each shard decides what to write, verify and delete.
// docs/formats/segment.md gives the byte layout.
package fragment

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

const (
	// HeaderBytes is the length of an encoded Header.
	HeaderBytes = 46
	// MaxFileBytes is the size limit of a fragment file.
	MaxFileBytes = 1 << 30

	magic          = "RTFR"
	formatVersion  = 1
	fileNameFormat = "%016x-%08x-%02x-%08x-%08x.fragment"
)

// Key identifies a fragment file.
type Key struct {
	LogID   uint64
	Blob    catalog.BlobID
	Index   int
	Version catalog.Version
}

// NewKey returns the key of the current file of a blob's fragment.
func NewKey(logID uint64, blob *catalog.Blob, index int) Key {
	return Key{logID, blob.ID, index, blob.Fragments[index].Version}
}

// String returns the name of the file.
func (key Key) String() string {
	return fmt.Sprintf(fileNameFormat, key.Blob.Term, key.Blob.Number, key.Index, key.Version.Generation, key.Version.Nonce)
}

func parseFileName(logID uint64, name string) (key Key, isValid bool) {
	key.LogID = logID
	_, err := fmt.Sscanf(name, fileNameFormat, &key.Blob.Term, &key.Blob.Number, &key.Index, &key.Version.Generation, &key.Version.Nonce)
	return key, err == nil && key.String() == name
}

// Header describes a piece. It does not encode Key.Version.
type Header struct {
	Key    Key
	Extent catalog.Extent // Of the header and the body in the file.
	// DurableBytes is a length that the file had reached before the piece was sent. A shorter file was lost or rolled back.
	DurableBytes int64
	bodyChecksum uint32
}

// Append appends the encoded header of a piece with this body.
func (header Header) Append(dst, body []byte) []byte {
	start, key := len(dst), header.Key
	dst = binary.LittleEndian.AppendUint64(append(append(dst, magic...), formatVersion, byte(key.Index)), key.LogID)
	dst = binary.LittleEndian.AppendUint64(dst, key.Blob.Term)
	for _, field := range [...]uint32{key.Blob.Number, uint32(header.Extent.Start), uint32(header.Extent.End), uint32(header.DurableBytes), checksum.Compute(body)} {
		dst = binary.LittleEndian.AppendUint32(dst, field)
	}
	return checksum.Append(dst, start)
}

func decodeHeader(data []byte) (header Header, err error) {
	fields, err := checksum.Verify(data[:min(len(data), HeaderBytes)])
	if err != nil {
		return Header{}, fmt.Errorf("decode piece header: %w", err)
	}
	reader := codec.NewReader(fields)
	actualMagic, version := reader.ReadRaw(len(magic)), reader.ReadUint8()
	header.Key.Index, header.Key.LogID = int(reader.ReadUint8()), reader.ReadFixed64()
	header.Key.Blob = catalog.BlobID{Term: reader.ReadFixed64(), Number: reader.ReadFixed32()}
	header.Extent = catalog.Extent{Start: int64(reader.ReadFixed32()), End: int64(reader.ReadFixed32())}
	header.DurableBytes, header.bodyChecksum = int64(reader.ReadFixed32()), reader.ReadFixed32()
	if reader.Finish() != nil || string(actualMagic) != magic || version != formatVersion ||
		header.Extent.Length() <= HeaderBytes || header.Extent.End > MaxFileBytes {
		return Header{}, fmt.Errorf("%w: piece header has version=%d extent=%v", checksum.ErrCorrupt, version, header.Extent)
	}
	return header, nil
}

// hasValidBody reports whether data starts with the whole, undamaged piece that the header describes.
func (header Header) hasValidBody(data []byte) bool {
	length := header.Extent.Length()
	return int64(len(data)) >= length && checksum.Compute(data[HeaderBytes:length]) == header.bodyChecksum
}

// FindPieces returns the extent of each undamaged piece in the content of a file, in order.
func FindPieces(key Key, content []byte) (pieces []catalog.Extent) {
	key.Version = catalog.Version{}
	for offset := 0; ; {
		distance := bytes.Index(content[offset:], []byte(magic))
		if distance < 0 {
			return pieces
		}
		offset += distance
		header, err := decodeHeader(content[offset:])
		if catalog.AreRelated(header.Key.LogID, key.LogID) {
			header.Key.LogID = key.LogID
		}
		if err == nil && header.Key == key && header.Extent.Start == int64(offset) && header.hasValidBody(content[offset:]) {
			pieces, offset = append(pieces, header.Extent), int(header.Extent.End)
		} else {
			offset += len(magic)
		}
	}
}
