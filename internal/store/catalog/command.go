package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

// formatVersion is the first byte of every command and snapshot.
const formatVersion = 4

// A command is the version, its kind, and uvarint arguments.
const (
	kindAppend byte = iota + 1
	kindSeal
	kindExpire
	kindLoss
	kindExport
	kindCloseBlobs
	kindReplaceBlob
	kindDelete
	kindErase // Only in older logs. It is kindErasure without the last two arguments.
	kindExpireTombstones
	kindRefusalChange
	kindBlobLoss
	kindErasure
)

// Append commits one durable segment.
type Append struct {
	Pack                         PackID
	Extent                       Extent
	WrittenAtUnixMicro           int64
	MinAcceptedAt, MaxAcceptedAt int64
	// RetainedPack is zero, or a pack with earlier revisions that must not expire before this segment.
	RetainedPack PackID
	// Stripe and Layout are zero if the segment holds all its span data.
	Stripe Stripe
	Layout Layout
}

// GetStripeBytes returns the size of the segment's stripe without parity.
func (segment *Append) GetStripeBytes() int64 {
	return segment.Stripe.Extent.Length() * int64(segment.Layout.DataCount)
}

// EncodeAppend returns the command that commits a segment. A segment of a new pack seals the open pack.
func EncodeAppend(segment Append) []byte {
	command := appendIntegers(appendPackID(encodeCommand(kindAppend), segment.Pack), segment.Extent.Start,
		segment.Extent.End, segment.WrittenAtUnixMicro, segment.MinAcceptedAt, segment.MaxAcceptedAt)
	command = appendPackID(command, segment.RetainedPack)
	if segment.Layout.DataCount > 0 {
		command = appendLayout(AppendStripe(command, segment.Stripe), segment.Layout)
	}
	return command
}

// EncodeSeal returns the command that seals a pack. No Append to that pack may follow it.
func EncodeSeal(id PackID) []byte { return appendPackID(encodeCommand(kindSeal), id) }

// EncodeExpire returns the command that removes the sealed packs that end at or below position.
func EncodeExpire(position int64) []byte { return encodeCommand(kindExpire, position) }

// EncodeLoss returns the command that records a loss.
func EncodeLoss(loss Loss) []byte {
	return appendLoss(encodeCommand(kindLoss), loss)
}

// EncodeExport returns the command that advances ExportPosition.
func EncodeExport(position int64) []byte { return encodeCommand(kindExport, position) }

// EncodeRefusalChange returns the command that changes Refusals.
func EncodeRefusalChange(change RefusalChange) []byte {
	return appendRefusalChange(encodeCommand(kindRefusalChange), change)
}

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

func appendPackID(dst []byte, id PackID) []byte {
	return appendIntegers(dst, int64(id.Term), int64(id.Number))
}

func readPackID(reader *codec.Reader) PackID {
	return PackID{Term: reader.ReadUvarint(), Number: reader.ReadUvarint32()}
}

func readVersion(reader *codec.Reader) (byte, error) {
	version := reader.ReadUint8()
	if version == 0 || version > formatVersion {
		return 0, fmt.Errorf("catalog format version is %d, expected 1 to %d", version, formatVersion)
	}
	return version, nil
}

func readAppend(reader *codec.Reader, version byte) Append {
	segment := Append{
		Pack: readPackID(reader), Extent: readExtent(reader), WrittenAtUnixMicro: readInteger(reader),
		MinAcceptedAt: readInteger(reader), MaxAcceptedAt: readInteger(reader),
	}
	if version >= 2 {
		if segment.RetainedPack = readPackID(reader); reader.HasMore() {
			segment.Stripe, segment.Layout = ReadStripe(reader), readLayout(reader)
		}
	}
	return segment
}

// Apply executes one command. After an error the catalog is unchanged.
func (c *Catalog) Apply(command []byte) error {
	reader := codec.NewReader(command)
	version, err := readVersion(&reader)
	if err != nil {
		return err
	}
	next := *c
	kind := reader.ReadUint8()
	switch kind {
	case kindAppend:
		if err := next.appendSegment(readAppend(&reader, version)); err != nil {
			return err
		}
	case kindSeal:
		if readPackID(&reader) == next.Open.ID {
			next.sealOpenPack()
		}
	case kindExpire:
		next.expirePacks(readInteger(&reader))
	case kindLoss:
		next.recordLoss(readLoss(&reader, version))
	case kindExport:
		next.ExportPosition = max(next.ExportPosition, readInteger(&reader))
	case kindCloseBlobs:
		next.closeBlobs(readPackID(&reader))
	case kindReplaceBlob:
		next.replaceBlobs(&reader, version)
	case kindDelete:
		next.addTombstones(&reader)
	case kindErase:
		next.erasePages(Erasure{Pack: readPackID(&reader), Pages: readExtentSet(&reader)})
	case kindErasure:
		next.erasePages(Erasure{readPackID(&reader), readExtentSet(&reader), readExtentSet(&reader), readInteger(&reader)})
	case kindExpireTombstones:
		next.expireTombstones(readInteger(&reader))
	case kindRefusalChange:
		next.Refusals = next.Refusals.Apply(readRefusalChange(&reader))
	case kindBlobLoss:
		next.acceptBlobLoss(&reader)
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
	if index, found := c.findSealedIndex(segment.RetainedPack); found {
		c.Sealed = slices.Clone(c.Sealed)
		c.Sealed[index].WrittenAtUnixMicro = max(c.Sealed[index].WrittenAtUnixMicro, segment.WrittenAtUnixMicro)
	}
	c.Open.StripeBytes += segment.GetStripeBytes()
	c.stripeBytes += segment.GetStripeBytes()
	if segment.Layout.DataCount > 0 {
		return c.appendStripe(segment.Stripe, segment.Layout)
	}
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
		c.stripeBytes -= c.Sealed[0].StripeBytes
		c.erasedBytes -= c.Sealed[0].Erased.CountBytes()
		c.lostPackBytes -= c.Sealed[0].GetLostExtents().CountBytes()
		c.Sealed = c.Sealed[1:]
	}
	c.expireBlobs()
	c.Refusals = c.Refusals.Expire(c.StartPosition)
	if c.lossEndPosition <= c.StartPosition {
		c.lossEndPosition = 0
	}
}
