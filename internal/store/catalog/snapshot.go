package catalog

import (
	"fmt"

	"github.com/dalmora-pay/retrace/internal/codec"
)

// Encode returns a snapshot of the catalog.
func (c *Catalog) Encode() []byte {
	packs := c.ListPacks()
	snapshot := codec.AppendBool([]byte{formatVersion}, c.Open.Length > 0)
	snapshot = appendIntegers(snapshot, int64(c.LatestID.Term), int64(c.LatestID.Number), c.StartPosition, c.ExportPosition, int64(len(packs)))
	for _, pack := range packs {
		snapshot = appendIntegers(snapshot, int64(pack.ID.Term), int64(pack.ID.Number), pack.Length,
			pack.WrittenAtUnixMicro, pack.MinAcceptedAt, pack.MaxAcceptedAt, int64(len(pack.Losses)))
		for _, loss := range pack.Losses {
			snapshot = appendLoss(snapshot, loss)
		}
	}
	return snapshot
}

// Decode is the inverse of Catalog.Encode.
func Decode(snapshot []byte) (Catalog, error) {
	reader := codec.NewReader(snapshot)
	if version := reader.ReadUint8(); version != formatVersion {
		return Catalog{}, fmt.Errorf("catalog snapshot has format version %d, expected %d", version, formatVersion)
	}
	hasOpenPack := reader.ReadBool()
	c := Catalog{LatestID: readPackID(&reader), StartPosition: readInteger(&reader), ExportPosition: readInteger(&reader)}
	c.EndPosition = c.StartPosition
	const minPackBytes, minLossBytes = 7, 5
	for range reader.ReadCount(minPackBytes) {
		c.sealOpenPack()
		c.Open = Pack{ID: readPackID(&reader), Position: c.EndPosition, Length: int64(reader.ReadUvarint32()),
			WrittenAtUnixMicro: readInteger(&reader), MinAcceptedAt: readInteger(&reader), MaxAcceptedAt: readInteger(&reader)}
		for range reader.ReadCount(minLossBytes) {
			c.recordLoss(readLoss(&reader))
		}
		if c.Open.Length == 0 {
			reader.Fail()
		}
		c.EndPosition = c.Open.GetEndPosition()
	}
	if !hasOpenPack {
		c.sealOpenPack()
	}
	if err := reader.Finish(); err != nil {
		return Catalog{}, fmt.Errorf("decode catalog snapshot of %d bytes: %w", len(snapshot), err)
	}
	return c, nil
}
