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

// Erasure names the bytes of deleted traces in a sealed pack.
type Erasure struct {
	Pack  PackID
	Pages ExtentSet
	// Segments holds those in which no other page remains.
	Segments ExtentSet
	// PayloadBytes is the size of the span data in blobs that Pages refer to.
	PayloadBytes int64
}

// EncodeErasure returns the command that adds to Pack.Erased and Pack.Removed.
func EncodeErasure(erasure Erasure) []byte {
	command := appendExtentSet(appendPackID(encodeCommand(kindErasure), erasure.Pack), erasure.Pages)
	return appendIntegers(appendExtentSet(command, erasure.Segments), erasure.PayloadBytes)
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

func (c *Catalog) erasePages(erasure Erasure) {
	index, found := c.findSealedIndex(erasure.Pack)
	if !found {
		return
	}
	c.Sealed = slices.Clone(c.Sealed)
	pack := &c.Sealed[index]
	if len(erasure.Pages.Intersect(pack.Erased)) == 0 { // A repeated command frees nothing more.
		freedBytes := min(erasure.PayloadBytes, pack.StripeBytes)
		pack.StripeBytes, c.stripeBytes = pack.StripeBytes-freedBytes, c.stripeBytes-freedBytes
	}
	c.erasedBytes -= pack.Erased.CountBytes()
	pack.Erased = NewExtentSet(slices.Concat(pack.Erased, erasure.Pages, erasure.Segments))
	pack.Removed = NewExtentSet(slices.Concat(pack.Removed, erasure.Segments))
	c.erasedBytes += pack.Erased.CountBytes()
	c.RewriteCount++
}

func (c *Catalog) expireTombstones(beforeUnixMicro int64) {
	c.Tombstones = slices.DeleteFunc(slices.Clone(c.Tombstones), func(tombstone Tombstone) bool {
		return tombstone.DeletedAtUnixMicro < beforeUnixMicro
	})
}
