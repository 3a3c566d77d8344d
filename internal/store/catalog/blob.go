package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

// MaxFragmentCount is the limit on the fragments of one blob.
const MaxFragmentCount = 64

// BlobID names a blob as PackID names a pack. Blobs and packs are numbered separately.
type BlobID = PackID

// Version identifies one write of a fragment file. The file that the leader appended to has the zero Version.
type Version struct {
	Generation uint32
	// Nonce distinguishes the files of two leaders that both attempt one generation.
	Nonce uint32
}

// Fragment is one file of a blob.
type Fragment struct {
	Node    string
	Version Version
}

// Layout says where the fragments of a blob are. The first DataCount hold its data, and the others parity.
type Layout struct {
	DataCount int
	Fragments []Fragment
}

// Stripe is the span data of one segment. It occupies Extent in every fragment of Blob.
type Stripe struct {
	Blob   BlobID
	Extent Extent
}

// Blob describes the committed part of an erasure-coded sequence of stripes.
type Blob struct {
	ID BlobID
	Layout
	// Generation counts the commands that have replaced this description.
	Generation uint32
	// Extents holds the committed stripes. A stripe whose write failed leaves a hole.
	Extents ExtentSet
	// Lost holds the data that an operator has given up, in the offsets of GetDataExtent.
	Lost ExtentSet
	// IsLossAccepted permits the next repair to give up what it cannot reconstruct.
	IsLossAccepted bool
	// IsVerified says that the rebuild which wrote this description has compared every fragment with the checksums of the payloads.
	IsVerified bool
	// EndPosition is the end of the last segment that refers to the blob. The blob expires with that segment.
	EndPosition int64
}

// GetDataExtent converts a range of the data of a stripe to offsets that are unique in the blob.
func (blob Blob) GetDataExtent(stripe, dataRange Extent) Extent {
	base := stripe.Start * int64(blob.DataCount)
	return Extent{base + dataRange.Start, base + dataRange.End}
}

// IsLost reports whether a part of a range of the data of a stripe is lost, or a purge has removed the whole stripe.
func (blob Blob) IsLost(stripe, dataRange Extent) bool {
	if blob.DataCount > 0 && !blob.Extents.Contains(stripe) {
		return true
	}
	return len(blob.Lost) > 0 && len(ExtentSet{blob.GetDataExtent(stripe, dataRange)}.Intersect(blob.Lost)) > 0
}

// EncodeCloseBlobs returns the command that closes every blob with an ID below limit. No Append to one may follow it.
func EncodeCloseBlobs(limit BlobID) []byte { return appendPackID(encodeCommand(kindCloseBlobs), limit) }

// EncodeReplaceBlob returns the command that replaces the descriptions of closed blobs. It skips one whose Generation is not one
// more than the current one. Each command copies the list of blobs, so a repair commits many at once.
func EncodeReplaceBlob(blobs ...Blob) []byte {
	command := encodeCommand(kindReplaceBlob)
	for _, blob := range blobs {
		command = appendBlob(command, blob)
	}
	return command
}

// EncodeBlobLoss returns the command that sets IsLossAccepted of closed blobs.
func EncodeBlobLoss(ids []BlobID) []byte {
	command := encodeCommand(kindBlobLoss)
	for _, id := range ids {
		command = appendPackID(command, id)
	}
	return command
}

func findBlobIndex(blobs []Blob, id BlobID) (int, bool) {
	return sort.Find(len(blobs), func(index int) int { return id.Compare(blobs[index].ID) })
}

// IsBlobClosed reports whether no further stripe of the blob can be committed.
func (c *Catalog) IsBlobClosed(id BlobID) bool { return id.Compare(c.ClosedBlobLimit) < 0 }

// FindBlob returns the blob with this ID.
func (c *Catalog) FindBlob(id BlobID) (Blob, bool) {
	blobs := c.OpenBlobs
	if c.IsBlobClosed(id) {
		blobs = c.ClosedBlobs
	}
	if index, found := findBlobIndex(blobs, id); found {
		return blobs[index], true
	}
	return Blob{}, false
}

// ListBlobs returns all blobs in the order of their IDs, in a new slice.
func (c *Catalog) ListBlobs() []Blob { return slices.Concat(c.ClosedBlobs, c.OpenBlobs) }

// CountBlobs includes the open blobs.
func (c *Catalog) CountBlobs() int { return len(c.ClosedBlobs) + len(c.OpenBlobs) }

// CountBlobsBefore returns the number of blobs with a lower ID.
func (c *Catalog) CountBlobsBefore(id BlobID) int {
	closedCount, _ := findBlobIndex(c.ClosedBlobs, id)
	openCount, _ := findBlobIndex(c.OpenBlobs, id)
	return closedCount + openCount
}

// GetBlob returns the element of ListBlobs with this index.
func (c *Catalog) GetBlob(index int) Blob {
	if index < len(c.ClosedBlobs) {
		return c.ClosedBlobs[index]
	}
	return c.OpenBlobs[index-len(c.ClosedBlobs)]
}

// IsFragmentGarbage reports whether neither this state nor any later one refers to a fragment file.
func (c *Catalog) IsFragmentGarbage(id BlobID, index int, version Version) bool {
	blob, found := c.FindBlob(id)
	if !found {
		return c.IsBlobClosed(id)
	}
	return version.Generation <= blob.Generation && (index >= len(blob.Fragments) || blob.Fragments[index].Version != version)
}

func (c *Catalog) appendStripe(stripe Stripe, layout Layout) error {
	if c.IsBlobClosed(stripe.Blob) {
		return fmt.Errorf("stripe belongs to blob %s, which is closed", stripe.Blob)
	}
	c.OpenBlobs = slices.Clone(c.OpenBlobs)
	index, found := findBlobIndex(c.OpenBlobs, stripe.Blob)
	if !found {
		c.OpenBlobs = slices.Insert(c.OpenBlobs, index, Blob{ID: stripe.Blob, Layout: layout})
	}
	blob := &c.OpenBlobs[index]
	blob.Extents, blob.EndPosition = blob.Extents.Add(stripe.Extent), c.EndPosition
	return nil
}

func (c *Catalog) closeBlobs(limit BlobID) {
	if limit.Compare(c.ClosedBlobLimit) <= 0 {
		return
	}
	count, _ := findBlobIndex(c.OpenBlobs, limit)
	for _, blob := range c.OpenBlobs[:count] {
		if blob.EndPosition > c.StartPosition {
			c.ClosedBlobs = append(c.ClosedBlobs, blob)
			c.addBlobLoss(&blob, 1)
		}
	}
	c.ClosedBlobLimit = limit
	c.OpenBlobs = c.OpenBlobs[count:]
}

// addBlobLoss updates the sums over ClosedBlobs. sign is 1 for a blob that joins them, and -1 for one that leaves.
func (c *Catalog) addBlobLoss(blob *Blob, sign int) {
	c.lostBlobBytes += int64(sign) * blob.Lost.CountBytes()
	if blob.IsLossAccepted {
		c.acceptedLossCount += sign
	}
}

// expireBlobs copies the list only if concurrent writes have made a blob end before its predecessor.
func (c *Catalog) expireBlobs() {
	isExpired := func(blob Blob) bool { return blob.EndPosition <= c.StartPosition }
	expiredCount := 0
	for index := range c.ClosedBlobs {
		if blob := &c.ClosedBlobs[index]; blob.EndPosition <= c.StartPosition {
			c.addBlobLoss(blob, -1)
			expiredCount++
		}
	}
	for expiredCount > 0 && isExpired(c.ClosedBlobs[0]) {
		c.ClosedBlobs = c.ClosedBlobs[1:]
		expiredCount--
	}
	if expiredCount > 0 {
		c.ClosedBlobs = slices.DeleteFunc(slices.Clone(c.ClosedBlobs), isExpired)
	}
}

func (c *Catalog) replaceBlobs(reader *codec.Reader, version byte) {
	c.ClosedBlobs = slices.Clone(c.ClosedBlobs)
	for reader.HasMore() {
		blob := readBlob(reader, version)
		if index, found := findBlobIndex(c.ClosedBlobs, blob.ID); found && c.ClosedBlobs[index].Generation+1 == blob.Generation {
			c.addBlobLoss(&c.ClosedBlobs[index], -1)
			c.addBlobLoss(&blob, 1)
			c.ClosedBlobs[index] = blob
			c.RewriteCount++
		}
	}
}

func (c *Catalog) acceptBlobLoss(reader *codec.Reader) {
	c.ClosedBlobs = slices.Clone(c.ClosedBlobs)
	for reader.HasMore() {
		if index, found := findBlobIndex(c.ClosedBlobs, readPackID(reader)); found && !c.ClosedBlobs[index].IsLossAccepted {
			c.ClosedBlobs[index].IsLossAccepted = true
			c.acceptedLossCount++
		}
	}
	c.RewriteCount++
}

func appendLayout(dst []byte, layout Layout) []byte {
	dst = appendIntegers(dst, int64(layout.DataCount), int64(len(layout.Fragments)))
	for _, fragment := range layout.Fragments {
		dst = appendIntegers(codec.AppendBytes(dst, fragment.Node), int64(fragment.Version.Generation), int64(fragment.Version.Nonce))
	}
	return dst
}

func readLayout(reader *codec.Reader) Layout {
	const minFragmentBytes = 3
	layout := Layout{DataCount: int(reader.ReadUvarint32()), Fragments: make([]Fragment, reader.ReadCount(minFragmentBytes))}
	for index := range layout.Fragments {
		layout.Fragments[index] = Fragment{reader.ReadString(), Version{reader.ReadUvarint32(), reader.ReadUvarint32()}}
	}
	if layout.DataCount == 0 || layout.DataCount >= len(layout.Fragments) || len(layout.Fragments) > MaxFragmentCount {
		reader.Fail()
	}
	return layout
}

func appendBlob(dst []byte, blob Blob) []byte {
	dst = binary.AppendUvarint(appendLayout(appendPackID(dst, blob.ID), blob.Layout), uint64(blob.Generation))
	dst = codec.AppendBool(appendExtentSet(appendExtentSet(dst, blob.Extents), blob.Lost), blob.IsLossAccepted)
	return codec.AppendBool(appendIntegers(dst, blob.EndPosition), blob.IsVerified)
}

func readBlob(reader *codec.Reader, version byte) Blob {
	blob := Blob{
		ID: readPackID(reader), Layout: readLayout(reader), Generation: reader.ReadUvarint32(),
		Extents: readExtentSet(reader), Lost: readExtentSet(reader), IsLossAccepted: reader.ReadBool(), EndPosition: readInteger(reader),
	}
	if version >= 4 {
		blob.IsVerified = reader.ReadBool()
	}
	return blob
}

// AppendStripe appends the encoding of stripe.
func AppendStripe(dst []byte, stripe Stripe) []byte {
	return appendIntegers(appendPackID(dst, stripe.Blob), stripe.Extent.Start, stripe.Extent.End)
}

// ReadStripe is the inverse of AppendStripe.
func ReadStripe(reader *codec.Reader) Stripe { return Stripe{readPackID(reader), readExtent(reader)} }
