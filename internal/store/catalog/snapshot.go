package catalog

import (
	"fmt"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

// Encode returns a snapshot of the catalog.
func (c *Catalog) Encode() []byte {
	packs, blobs := c.ListPacks(), c.ListBlobs()
	snapshot := appendPackID(codec.AppendBool([]byte{formatVersion}, c.Open.Length > 0), c.LatestID)
	snapshot = appendIntegers(snapshot, c.StartPosition, c.ExportPosition, int64(len(packs)))
	for _, pack := range packs {
		snapshot = appendIntegers(appendPackID(snapshot, pack.ID), pack.Length,
			pack.WrittenAtUnixMicro, pack.MinAcceptedAt, pack.MaxAcceptedAt, int64(len(pack.Losses)))
		for _, loss := range pack.Losses {
			snapshot = appendLoss(snapshot, loss)
		}
		snapshot = appendExtentSet(appendIntegers(snapshot, pack.StripeBytes), pack.Erased)
	}
	snapshot = appendIntegers(snapshot, int64(len(blobs)))
	for _, blob := range blobs {
		snapshot = appendBlob(snapshot, blob)
	}
	snapshot = appendIntegers(appendPackID(snapshot, c.ClosedBlobLimit), c.RewriteCount, int64(len(c.Tombstones)))
	for _, tombstone := range c.Tombstones {
		snapshot = appendIntegers(append(snapshot, tombstone.TraceID[:]...), tombstone.DeletedAtUnixMicro)
	}
	snapshot = appendRefusals(snapshot, c.Refusals)
	for _, pack := range c.Sealed {
		if len(pack.Removed) > 0 {
			snapshot = appendExtentSet(appendPackID(snapshot, pack.ID), pack.Removed)
		}
	}
	return snapshot
}

// Decode is the inverse of Catalog.Encode.
func Decode(snapshot []byte) (Catalog, error) {
	reader := codec.NewReader(snapshot)
	version, err := readVersion(&reader)
	if err != nil {
		return Catalog{}, err
	}
	hasOpenPack := reader.ReadBool()
	c := Catalog{LatestID: readPackID(&reader), StartPosition: readInteger(&reader), ExportPosition: readInteger(&reader)}
	c.EndPosition = c.StartPosition
	const minPackBytes = 7
	for range reader.ReadCount(minPackBytes) {
		c.sealOpenPack()
		c.readOpenPack(&reader, version)
	}
	if !hasOpenPack {
		c.sealOpenPack()
	}
	if version >= 2 {
		c.readVersion2Fields(&reader, version)
	}
	if err := reader.Finish(); err != nil {
		return Catalog{}, fmt.Errorf("decode catalog snapshot of %d bytes: %w", len(snapshot), err)
	}
	return c, nil
}

func (c *Catalog) readOpenPack(reader *codec.Reader, version byte) {
	const minLossBytes = 5
	c.Open = Pack{ID: readPackID(reader), Position: c.EndPosition, Length: int64(reader.ReadUvarint32()),
		WrittenAtUnixMicro: readInteger(reader), MinAcceptedAt: readInteger(reader), MaxAcceptedAt: readInteger(reader)}
	for range reader.ReadCount(minLossBytes) {
		c.recordLoss(readLoss(reader, version))
	}
	if version >= 2 {
		c.Open.StripeBytes, c.Open.Erased = readInteger(reader), readExtentSet(reader)
		c.stripeBytes += c.Open.StripeBytes
		c.erasedBytes += c.Open.Erased.CountBytes()
	}
	if c.Open.Length == 0 {
		reader.Fail()
	}
	c.EndPosition = c.Open.GetEndPosition()
}

func (c *Catalog) readVersion2Fields(reader *codec.Reader, version byte) {
	const minBlobBytes, minTombstoneBytes = 15, 17
	for range reader.ReadCount(minBlobBytes) {
		c.OpenBlobs = append(c.OpenBlobs, readBlob(reader, version))
	}
	c.closeBlobs(readPackID(reader))
	c.RewriteCount = readInteger(reader)
	for range reader.ReadCount(minTombstoneBytes) {
		c.Tombstones = append(c.Tombstones, Tombstone{reader.ReadTraceID(), readInteger(reader)})
	}
	c.Refusals = readRefusals(reader)
	for reader.HasMore() {
		if index, found := c.findSealedIndex(readPackID(reader)); found {
			c.Sealed[index].Removed = readExtentSet(reader)
		} else {
			reader.Fail()
		}
	}
}
