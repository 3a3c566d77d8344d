package catalog

import (
	"encoding/binary"
	"fmt"

	"github.com/dalmora-pay/retrace/internal/codec"
)

// formatVersion is the first byte of every command and snapshot.
const formatVersion = 1

// A command is the version, its kind, and uvarint arguments.
const (
	kindAppend byte = iota + 1
	kindSeal
	kindExpire
	kindLoss
	kindExport
)

// Append commits one durable segment.
type Append struct {
	Pack                         PackID
	Extent                       Extent
	WrittenAtUnixMicro           int64
	MinAcceptedAt, MaxAcceptedAt int64
}

// EncodeAppend returns the command that commits a segment. A segment of a new pack seals the open pack.
func EncodeAppend(segment Append) []byte {
	return encodeCommand(kindAppend, int64(segment.Pack.Term), int64(segment.Pack.Number), segment.Extent.Start,
		segment.Extent.End, segment.WrittenAtUnixMicro, segment.MinAcceptedAt, segment.MaxAcceptedAt)
}

// EncodeSeal returns the command that seals a pack. No Append to that pack may follow it.
func EncodeSeal(id PackID) []byte { return encodeCommand(kindSeal, int64(id.Term), int64(id.Number)) }

// EncodeExpire returns the command that removes the sealed packs that end at or below position.
func EncodeExpire(position int64) []byte { return encodeCommand(kindExpire, position) }

// EncodeLoss returns the command that records a loss.
func EncodeLoss(loss Loss) []byte {
	return appendLoss(encodeCommand(kindLoss), loss)
}

// EncodeExport returns the command that advances ExportPosition.
func EncodeExport(position int64) []byte { return encodeCommand(kindExport, position) }

func encodeCommand(kind byte, arguments ...int64) []byte {
	return appendIntegers(append(make([]byte, 0, 64), formatVersion, kind), arguments...)
}

func appendIntegers(dst []byte, values ...int64) []byte {
	for _, value := range values {
		dst = binary.AppendUvarint(dst, uint64(value))
	}
	return dst
}

func readInteger(reader *codec.Reader) int64 { return int64(reader.ReadUvarint()) }

func readPackID(reader *codec.Reader) PackID {
	return PackID{Term: reader.ReadUvarint(), Number: reader.ReadUvarint32()}
}

func readExtent(reader *codec.Reader) Extent {
	extent := Extent{int64(reader.ReadUvarint32()), int64(reader.ReadUvarint32())}
	if extent.Length() <= 0 {
		reader.Fail()
	}
	return extent
}

// Apply executes one command. After an error the catalog is unchanged.
func (c *Catalog) Apply(command []byte) error {
	reader := codec.NewReader(command)
	if version := reader.ReadUint8(); version != formatVersion {
		return fmt.Errorf("store command has format version %d, expected %d", version, formatVersion)
	}
	next := *c
	kind := reader.ReadUint8()
	switch kind {
	case kindAppend:
		segment := Append{readPackID(&reader), readExtent(&reader), readInteger(&reader), readInteger(&reader), readInteger(&reader)}
		if err := next.appendSegment(segment); err != nil {
			return err
		}
	case kindSeal:
		if readPackID(&reader) == next.Open.ID {
			next.sealOpenPack()
		}
	case kindExpire:
		next.expirePacks(readInteger(&reader))
	case kindLoss:
		next.recordLoss(readLoss(&reader))
	case kindExport:
		next.ExportPosition = max(next.ExportPosition, readInteger(&reader))
	default:
		reader.Fail()
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode store command of kind %d: %w", kind, err)
	}
	*c = next
	return nil
}

func (c *Catalog) appendSegment(segment Append) error {
	if segment.Pack.Compare(c.LatestID) > 0 {
		c.sealOpenPack()
		c.LatestID = segment.Pack
		c.Open = Pack{ID: segment.Pack, Position: c.EndPosition, MinAcceptedAt: segment.MinAcceptedAt, MaxAcceptedAt: segment.MaxAcceptedAt}
	}
	if segment.Pack.Number == 0 || segment.Pack != c.Open.ID || segment.Extent.Start != c.Open.Length {
		return fmt.Errorf("segment at offset %d of pack %s does not follow offset %d of pack %s",
			segment.Extent.Start, segment.Pack, c.Open.Length, c.Open.ID)
	}
	c.Open.Length = segment.Extent.End
	c.Open.WrittenAtUnixMicro = max(c.Open.WrittenAtUnixMicro, segment.WrittenAtUnixMicro)
	c.Open.MinAcceptedAt = min(c.Open.MinAcceptedAt, segment.MinAcceptedAt)
	c.Open.MaxAcceptedAt = max(c.Open.MaxAcceptedAt, segment.MaxAcceptedAt)
	c.EndPosition = c.Open.GetEndPosition()
	return nil
}

func (c *Catalog) sealOpenPack() {
	if c.Open.Length > 0 {
		c.Sealed = append(c.Sealed, c.Open)
		c.Open = Pack{}
	}
}

func (c *Catalog) expirePacks(position int64) {
	for len(c.Sealed) > 0 && c.Sealed[0].GetEndPosition() <= position {
		c.StartPosition = c.Sealed[0].GetEndPosition()
		c.Sealed = c.Sealed[1:]
	}
	if c.lossEndPosition <= c.StartPosition {
		c.lossEndPosition = 0
	}
}
