package catalog

import (
	"bytes"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// Tombstone hides every revision of a deleted trace, including those committed after it.
type Tombstone struct {
	TraceID            model.TraceID
	DeletedAtUnixMicro int64
}

// EncodeDelete returns the command that adds a tombstone for each of ids, or renews an existing one.
func EncodeDelete(ids []model.TraceID, deletedAtUnixMicro int64) []byte {
	command := encodeCommand(kindDelete, deletedAtUnixMicro, int64(len(ids)))
	for _, id := range ids {
		command = append(command, id[:]...)
	}
	return command
}

// EncodeErase returns the command that adds pages to Pack.Erased of a sealed pack.
func EncodeErase(id PackID, pages ExtentSet) []byte {
	return appendExtentSet(appendPackID(encodeCommand(kindErase), id), pages)
}

// EncodeExpireTombstones returns the command that removes the tombstones from before a time.
func EncodeExpireTombstones(beforeUnixMicro int64) []byte {
	return encodeCommand(kindExpireTombstones, beforeUnixMicro)
}

func compareTraceIDs(a, b model.TraceID) int { return bytes.Compare(a[:], b[:]) }

func findTombstoneIndex(tombstones []Tombstone, id model.TraceID) (int, bool) {
	return slices.BinarySearchFunc(tombstones, id, func(tombstone Tombstone, id model.TraceID) int {
		return compareTraceIDs(tombstone.TraceID, id)
	})
}

// IsDeleted reports whether the trace has a tombstone.
func (c *Catalog) IsDeleted(id model.TraceID) bool {
	_, found := findTombstoneIndex(c.Tombstones, id)
	return found
}

// IsErased reports whether the page at offset belongs to a deleted trace.
func (pack Pack) IsErased(offset int64) bool {
	_, found := pack.Erased.Find(offset)
	return found
}

func (c *Catalog) addTombstones(reader *codec.Reader) {
	deletedAt := readInteger(reader)
	ids := make([]model.TraceID, reader.ReadCount(len(model.TraceID{})))
	for index := range ids {
		ids[index] = reader.ReadTraceID()
	}
	c.Refusals = c.Refusals.Apply(RefusalChange{Removed: ids})
	slices.SortFunc(ids, compareTraceIDs)
	merged, remaining := make([]Tombstone, 0, len(c.Tombstones)+len(ids)), c.Tombstones
	for _, id := range slices.Compact(ids) {
		index, found := findTombstoneIndex(remaining, id)
		merged, remaining = append(append(merged, remaining[:index]...), Tombstone{id, deletedAt}), remaining[index:]
		if found {
			remaining = remaining[1:]
		}
	}
	c.Tombstones = append(merged, remaining...)
}

func (c *Catalog) erasePages(id PackID, pages ExtentSet) {
	if index, found := c.findSealedIndex(id); found {
		c.Sealed = slices.Clone(c.Sealed)
		c.Sealed[index].Erased = NewExtentSet(slices.Concat(c.Sealed[index].Erased, pages))
		c.RewriteCount++
	}
}

func (c *Catalog) expireTombstones(beforeUnixMicro int64) {
	c.Tombstones = slices.DeleteFunc(slices.Clone(c.Tombstones), func(tombstone Tombstone) bool {
		return tombstone.DeletedAtUnixMicro < beforeUnixMicro
	})
}
