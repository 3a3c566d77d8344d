package catalog

import (
	"encoding/binary"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// Loss identifies committed segments of which no valid copy remains.
type Loss struct {
	Pack   PackID
	Extent Extent
	// Fingerprints is the sorted list of the traces with a revision in Extent. It is empty if they are unknown.
	Fingerprints []model.Fingerprint
	// TraceIDs lists the same traces, for a backup. It is empty in a loss that an earlier release has recorded.
	TraceIDs []model.TraceID
}

func appendLoss(dst []byte, loss Loss) []byte {
	dst = appendIntegers(appendPackID(dst, loss.Pack), loss.Extent.Start, loss.Extent.End, int64(len(loss.Fingerprints)))
	for _, fingerprint := range loss.Fingerprints {
		dst = binary.AppendUvarint(dst, uint64(fingerprint))
	}
	dst = appendIntegers(dst, int64(len(loss.TraceIDs)))
	for _, id := range loss.TraceIDs {
		dst = append(dst, id[:]...)
	}
	return dst
}

func readLoss(reader *codec.Reader, version byte) Loss {
	loss := Loss{Pack: readPackID(reader), Extent: readExtent(reader)}
	for range reader.ReadCount(1) {
		loss.Fingerprints = append(loss.Fingerprints, model.Fingerprint(reader.ReadUvarint32()))
	}
	if version >= 3 {
		for range reader.ReadCount(len(model.TraceID{})) {
			loss.TraceIDs = append(loss.TraceIDs, reader.ReadTraceID())
		}
	}
	return loss
}

// GetLostExtents returns the bytes of all of the pack's Losses.
func (pack Pack) GetLostExtents() (lost ExtentSet) {
	for _, loss := range pack.Losses {
		lost = lost.Add(loss.Extent)
	}
	return lost
}

// GetExtents returns the committed segments that are neither lost nor removed.
func (pack Pack) GetExtents() ExtentSet {
	return ExtentSet{{0, pack.Length}}.Subtract(pack.GetLostExtents()).Subtract(pack.Removed)
}

// FindAbsentSegments returns a range of lost or removed segments that contains offset.
func (pack Pack) FindAbsentSegments(offset int64) (Extent, bool) {
	if removed, found := pack.Removed.Find(offset); found {
		return removed, true
	}
	return pack.GetLostExtents().Find(offset)
}

// FindLostRevision reports whether a lost segment that ends after position may hold a revision of the trace.
// confirmed says that the segment lists the trace.
func (c *Catalog) FindLostRevision(id model.TraceID, position int64) (found, confirmed bool) {
	_, found, confirmed = c.LocateLostRevision(id, Extent{position, c.lossEndPosition})
	return found, confirmed
}

// LocateLostRevision is FindLostRevision for the segments that overlap positions. It also returns the position of one.
func (c *Catalog) LocateLostRevision(id model.TraceID, positions Extent) (lostPosition int64, found, confirmed bool) {
	for position := max(positions.Start, c.StartPosition); position < min(positions.End, c.lossEndPosition); {
		pack, _ := c.FindPackAt(position)
		for _, loss := range pack.Losses {
			start := pack.Position + loss.Extent.Start
			if pack.Position+loss.Extent.End <= position || start >= positions.End {
				continue
			}
			if _, isListed := slices.BinarySearch(loss.Fingerprints, id.Fingerprint()); isListed {
				return start, true, true
			}
			if len(loss.Fingerprints) == 0 {
				lostPosition, found = start, true
			}
		}
		position = pack.GetEndPosition()
	}
	return lostPosition, found, false
}

// HasLoss reports whether an operator has given up any segment or part of a blob that has not expired.
func (c *Catalog) HasLoss() bool {
	return c.lossEndPosition > 0 || c.lostBlobBytes > 0 || c.HasUndeterminedLoss()
}

// HasUndeterminedLoss reports whether a blob has IsLossAccepted.
func (c *Catalog) HasUndeterminedLoss() bool { return c.acceptedLossCount > 0 }

// CountLostBytes returns the size of the segments and of the data in blobs that an operator has given up.
func (c *Catalog) CountLostBytes() int64 { return c.lostPackBytes + c.lostBlobBytes }

func (c *Catalog) recordLoss(loss Loss) {
	pack := &c.Open
	if index, found := c.findSealedIndex(loss.Pack); found {
		c.Sealed = slices.Clone(c.Sealed)
		pack = &c.Sealed[index]
	}
	if pack.ID == loss.Pack && loss.Extent.End <= pack.Length {
		c.lostPackBytes += ExtentSet{loss.Extent}.Subtract(pack.GetLostExtents()).CountBytes()
		pack.Losses = append(slices.Clip(pack.Losses), loss)
		c.lossEndPosition = max(c.lossEndPosition, pack.Position+loss.Extent.End)
	}
}
