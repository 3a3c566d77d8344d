// Package catalog is the replicated state of one shard's store. It is a pure state machine.
//
// A leader appends segments to a pack, which has the same bytes on every replica. The catalog lists packs and their
// committed lengths, not segments, so its size follows the stored bytes and not the count of writes. The committed
// bytes of all packs, in order, form one log; a position is an offset in that log.
//
// The span data of large revisions is outside the log, in erasure-coded blobs to which their pages refer.
//
// Invariants: pack IDs increase in commit order, each pack starts at the end position of its predecessor, a sealed
// pack never grows, and only sealed packs expire, oldest first.
package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"
)

// PackID names a pack by the Raft term of the leader that wrote it and a number that counts from 1 in that term.
type PackID struct {
	Term   uint64 `json:"term"`
	Number uint32 `json:"number"`
}

const packIDFormat = "%016x-%08x"

// String returns a fixed-width name that sorts in commit order.
func (id PackID) String() string { return fmt.Sprintf(packIDFormat, id.Term, id.Number) }

// ParsePackID is the inverse of PackID.String.
func ParsePackID(text string) (PackID, error) {
	var id PackID
	if _, err := fmt.Sscanf(text, packIDFormat, &id.Term, &id.Number); err != nil || id.String() != text {
		return PackID{}, fmt.Errorf("%q is not a pack ID", text)
	}
	return id, nil
}

// Compare orders pack IDs by commit order.
func (id PackID) Compare(other PackID) int {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Number, other.Number))
}

// Pack describes the committed part of a pack.
type Pack struct {
	ID       PackID
	Position int64 // Of its first byte.
	Length   int64
	// StripeBytes is the size of the span data in blobs that its pages refer to, without parity.
	StripeBytes int64
	// WrittenAtUnixMicro is the leader's clock at the latest write that needs the pack. Retention counts from it.
	WrittenAtUnixMicro int64
	// MinAcceptedAt and MaxAcceptedAt bound TraceHeader.AcceptedAtUnixMicro of its revisions.
	MinAcceptedAt, MaxAcceptedAt int64
	// Losses lists the segments that an operator has declared lost.
	Losses []Loss
	// Erased holds the pages of deleted traces, which every copy of the pack is to overwrite.
	Erased ExtentSet
	// Removed holds the segments in which every page is erased. It is a part of Erased, and no copy of it is needed.
	Removed ExtentSet
}

// GetSize returns the stored bytes that expire with the pack, without redundancy.
func (pack Pack) GetSize() int64 { return pack.Length - pack.Erased.CountBytes() + pack.StripeBytes }

// GetEndPosition returns the position after the pack's last committed byte.
func (pack Pack) GetEndPosition() int64 { return pack.Position + pack.Length }

// Catalog is the state. A copy is an immutable snapshot: Apply never modifies memory that a copy can read.
type Catalog struct {
	Sealed   []Pack
	Open     Pack   // The pack that may still grow. Its Length is zero if there is none.
	LatestID PackID // Of the latest pack that had a commit, even if it has expired.
	// StartPosition and EndPosition bound the bytes that are committed and not expired.
	StartPosition, EndPosition int64
	// ExportPosition is the position below which finished traces were exported.
	ExportPosition int64
	// lossEndPosition is the end of the last lost segment that has not expired, or zero.
	lossEndPosition int64
	lostPackBytes   int64 // The size of all Pack.Losses.

	// ClosedBlobs have IDs below ClosedBlobLimit, and OpenBlobs may still grow. Both are sorted by ID.
	ClosedBlobs, OpenBlobs []Blob
	ClosedBlobLimit        BlobID
	lostBlobBytes          int64 // The size of all Blob.Lost.
	acceptedLossCount      int   // Of the blobs with IsLossAccepted.
	stripeBytes            int64 // The sum of Pack.StripeBytes.
	erasedBytes            int64 // The size of all Pack.Erased.

	Refusals   Refusals
	Tombstones []Tombstone // Sorted by trace ID.
	// RewriteCount counts the commands that have changed a closed blob or erased pages.
	RewriteCount int64
	// Partition is not encoded: the owner of the catalog sets it from its own replicated state.
	Partition Partition
}

// GetSize returns the sum of the sizes of all packs.
func (c *Catalog) GetSize() int64 {
	return c.EndPosition - c.StartPosition - c.erasedBytes + c.stripeBytes
}

// ListPacks returns all packs in commit order, in a new slice.
func (c *Catalog) ListPacks() []Pack {
	if c.Open.Length == 0 {
		return slices.Clone(c.Sealed)
	}
	return append(slices.Clip(c.Sealed), c.Open)
}

// IteratePacks yields all packs in commit order.
func (c *Catalog) IteratePacks() iter.Seq[Pack] {
	return func(yield func(Pack) bool) {
		for _, pack := range c.Sealed {
			if !yield(pack) {
				return
			}
		}
		if c.Open.Length > 0 {
			yield(c.Open)
		}
	}
}

// CountPacks includes the open pack.
func (c *Catalog) CountPacks() int {
	if c.Open.Length == 0 {
		return len(c.Sealed)
	}
	return len(c.Sealed) + 1
}

// GetPack returns the element of ListPacks with this index.
func (c *Catalog) GetPack(index int) Pack {
	if index == len(c.Sealed) {
		return c.Open
	}
	return c.Sealed[index]
}

// CountSealedBefore returns the number of sealed packs that end at or before position.
func (c *Catalog) CountSealedBefore(position int64) int {
	return sort.Search(len(c.Sealed), func(index int) bool { return c.Sealed[index].GetEndPosition() > position })
}

// ListPacksAfter returns the packs with a higher ID, in a new slice.
func (c *Catalog) ListPacksAfter(id PackID) []Pack {
	index, found := c.findSealedIndex(id)
	if found {
		index++
	}
	packs := slices.Clone(c.Sealed[index:])
	if c.Open.Length > 0 && c.Open.ID.Compare(id) > 0 {
		packs = append(packs, c.Open)
	}
	return packs
}

// FindPackAt returns the pack that contains position, for StartPosition <= position < EndPosition.
func (c *Catalog) FindPackAt(position int64) (pack Pack, sealed bool) {
	index := c.CountSealedBefore(position)
	if index == len(c.Sealed) {
		return c.Open, false
	}
	return c.Sealed[index], true
}

// FindPack returns the pack with this ID.
func (c *Catalog) FindPack(id PackID) (Pack, bool) {
	if index, found := c.findSealedIndex(id); found {
		return c.Sealed[index], true
	}
	return c.Open, c.Open.Length > 0 && c.Open.ID == id
}

func (c *Catalog) findSealedIndex(id PackID) (int, bool) {
	return sort.Find(len(c.Sealed), func(index int) int { return id.Compare(c.Sealed[index].ID) })
}

// IsFinal reports whether no further segment of the pack can be committed.
func (c *Catalog) IsFinal(id PackID) bool {
	return (id.Compare(c.LatestID) <= 0 || id.Term < c.ClosedBlobLimit.Term) && id != c.Open.ID
}

// IsGarbage reports whether the pack has expired or can never be committed. A true result holds for every later
// state, so it is safe to act on while Raft replays the log.
func (c *Catalog) IsGarbage(id PackID) bool {
	_, found := c.FindPack(id)
	return !found && c.IsFinal(id)
}
