package ring

import (
	"encoding/binary"
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

// fragment summarizes consecutive records of one trace.
type fragment struct {
	traceID      model.TraceID
	nextInBucket uint64          // The distance to an older fragment, or zero. A chain holds all fragments of a trace in its tier.
	summary      summary.Summary // As of the fragment's last record.
	watch        Watch

	recordCount, spanCount        uint32 // Of this fragment alone.
	firstArrivedAt, lastArrivedAt summary.Time

	// The span entries are bytes [offset, offset+length) of the uncompressed block.
	blockPosition  uint64
	offset, length uint32
	breadcrumbs    []byte
	// oldestSource is the lowest source position of the span entries, or zero. It is not stored.
	oldestSource uint64
}

// appendTo starts with the fields that lookups and eviction read.
func (f *fragment) appendTo(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, f.traceID[:]...), uint64(f.lastArrivedAt))
	for _, value := range []uint64{
		f.nextInBucket, f.blockPosition, uint64(f.offset), uint64(f.length),
		uint64(f.lastArrivedAt - f.firstArrivedAt), uint64(f.summary.ID ^ f.firstArrivedAt),
		uint64(f.summary.RecordCount), uint64(f.summary.SpanCount), uint64(f.summary.HintSpanCount), uint64(f.summary.RejectedSpanCount),
		uint64(f.recordCount), uint64(f.spanCount),
	} {
		dst = binary.AppendUvarint(dst, value)
	}
	return append(dst, f.breadcrumbs...)
}

// mayFollowFragment reports whether a fragment with these values may have a predecessor, which may hold only a watch state.
func mayFollowFragment(recordCount uint32, counts *summary.Summary, watch Watch) bool {
	return recordCount != counts.RecordCount || watch != WatchNone
}

// fragmentBody is an encoded fragment. This process wrote or verified it.
type fragmentBody []byte

const (
	fragmentTimeOffset    = len(model.TraceID{})
	fragmentUvarintOffset = fragmentTimeOffset + 8
)

func (r *Ring) readFragmentBody(stored frame) fragmentBody {
	return r.getTier(stored.bodyPosition).summaries.readBody(stored, &r.fragmentScratch)
}

func (body fragmentBody) getLastArrivalTime() summary.Time {
	return summary.Time(binary.LittleEndian.Uint64(body[fragmentTimeOffset:]))
}

// readUvarints fills values with the first uvarints, and returns the bytes after them.
func (body fragmentBody) readUvarints(values []uint64) []byte {
	offset := fragmentUvarintOffset
	for index := range values {
		value := uint64(body[offset] & 0x7f)
		for shift := 7; body[offset] >= 0x80; shift += 7 {
			offset++
			value |= uint64(body[offset]&0x7f) << (shift & 63)
		}
		values[index] = value
		offset++
	}
	return body[offset:]
}

func (body fragmentBody) getNextInBucket() uint64 {
	distance, _ := binary.Uvarint(body[fragmentUvarintOffset:])
	return distance
}

func (body fragmentBody) getBlockPosition() uint64 {
	var values [2]uint64
	body.readUvarints(values[:])
	return values[1]
}

// readFragment decodes the fragment at position. The result is valid until the next read of a fragment.
func (r *Ring) readFragment(position uint64) *fragment {
	f, stored := &r.fragment, r.getTier(position).summaries.readFrame(position)
	body := r.readFragmentBody(stored)
	var values [12]uint64
	f.traceID = model.TraceID(body)
	f.watch, f.lastArrivedAt, f.breadcrumbs = stored.watch, body.getLastArrivalTime(), body.readUvarints(values[:])
	f.nextInBucket, f.blockPosition, f.offset, f.length = values[0], values[1], uint32(values[2]), uint32(values[3])
	f.firstArrivedAt = f.lastArrivedAt - summary.Time(values[4])
	f.summary.ID = f.firstArrivedAt ^ summary.Time(values[5])
	f.summary.RecordCount, f.summary.SpanCount = uint32(values[6]), uint32(values[7])
	f.summary.HintSpanCount, f.summary.RejectedSpanCount = uint32(values[8]), uint32(values[9])
	f.recordCount, f.spanCount = uint32(values[10]), uint32(values[11])
	return f
}

func (r *Ring) appendFragment(t *tier, f *fragment) {
	if f.oldestSource != 0 {
		t.recordSourceDistance(f.oldestSource)
	}
	fingerprint := f.traceID.Fingerprint()
	chain := t.fragments.getBucket(fingerprint)
	f.nextInBucket = t.summaries.getDistance(t.summaries.head, chain.getNewest(t.summaries.head))
	r.compactor.encodedFragment = f.appendTo(r.compactor.encodedFragment[:0])
	chain.setNewest(r.appendFrame(&t.summaries, frameFragment, f.watch, r.compactor.encodedFragment), fingerprint)
}

// forEachFragment visits the fragments with this fingerprint, those of each trace newest first, until visit returns false.
func (r *Ring) forEachFragment(fingerprint model.Fingerprint, visit func(id model.TraceID, position uint64) bool) {
	r.forEachFragmentIn(r.activeTiers, fingerprint, visit)
}

func (r *Ring) forEachFragmentIn(tiers []*tier, fingerprint model.Fingerprint, visit func(id model.TraceID, position uint64) bool) {
	for _, t := range tiers {
		chain := t.fragments.getBucket(fingerprint)
		if !chain.mayContain(fingerprint) {
			continue
		}
		var filter uint16
		for position := chain.getNewest(t.summaries.head); position >= t.summaries.tail; {
			stored := t.summaries.readFrame(position)
			body := r.readFragmentBody(stored)
			distance := body.getNextInBucket()
			id := model.TraceID(body)
			actual := id.Fingerprint()
			if actual == fingerprint && stored.watch != watchRetired && !visit(id, position) {
				return
			}
			filter |= getFilterBits(actual)
			position = followLink(position, distance)
		}
		chain.setFilter(filter)
	}
}

// listLowerFragments returns the positions of a trace's fragments in the tiers below t, newest first.
func (r *Ring) listLowerFragments(t *tier, id model.TraceID) (positions []uint64) {
	lowerTiers := r.activeTiers[slices.Index(r.activeTiers, t)+1:]
	r.forEachFragmentIn(lowerTiers, id.Fingerprint(), func(candidate model.TraceID, position uint64) bool {
		if candidate == id {
			positions = append(positions, position)
		}
		return true
	})
	return positions
}

// findFragment returns the position of the trace's newest fragment, or zero.
func (r *Ring) findFragment(id model.TraceID, fingerprint model.Fingerprint) (newest uint64) {
	r.forEachFragment(fingerprint, func(candidate model.TraceID, position uint64) bool {
		if candidate == id {
			newest = position
		}
		return newest == 0
	})
	return newest
}
