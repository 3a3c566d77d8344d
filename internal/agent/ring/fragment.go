package ring

import (
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// fragment summarizes consecutive records of one trace.
type fragment struct {
	traceID      model.TraceID
	nextInBucket uint64          // The distance to an older fragment, or zero. A chain holds all fragments of a trace.
	summary      summary.Summary // As of the fragment's last record.
	watch        Watch

	recordCount, spanCount        uint32 // Of this fragment alone.
	firstArrivedAt, lastArrivedAt summary.Time

	// The span entries are bytes [offset, offset+length) of the uncompressed block.
	blockPosition  uint64
	offset, length uint32
	breadcrumbs    []byte
}

func (f *fragment) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, f.traceID[:]...), f.nextInBucket)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(f.firstArrivedAt))
	for _, value := range [...]uint64{
		uint64(f.lastArrivedAt - f.firstArrivedAt), uint64(f.summary.ID ^ f.firstArrivedAt),
		uint64(f.summary.RecordCount), uint64(f.summary.SpanCount), uint64(f.summary.HintSpanCount), uint64(f.summary.RejectedSpanCount),
		uint64(f.recordCount), uint64(f.spanCount), f.blockPosition, uint64(f.offset), uint64(f.length),
	} {
		dst = binary.AppendUvarint(dst, value)
	}
	return codec.AppendBytes(dst, f.breadcrumbs)
}

// readFragment decodes the fragment at position. Its breadcrumbs are valid until the next read of a fragment.
func (r *Ring) readFragment(position uint64) (f fragment) {
	stored := r.summaries.readFrame(position)
	reader := codec.NewReader(r.summaries.readBody(stored, &r.fragmentScratch))
	f.watch, f.traceID, f.nextInBucket = stored.watch, reader.ReadTraceID(), reader.ReadUvarint()
	f.firstArrivedAt = summary.Time(reader.ReadFixed64())
	f.lastArrivedAt = f.firstArrivedAt + summary.Time(reader.ReadUvarint())
	f.summary = summary.Summary{
		ID:          f.firstArrivedAt ^ summary.Time(reader.ReadUvarint()),
		RecordCount: reader.ReadUvarint32(), SpanCount: reader.ReadUvarint32(),
		HintSpanCount: reader.ReadUvarint32(), RejectedSpanCount: reader.ReadUvarint32(),
	}
	f.recordCount, f.spanCount = reader.ReadUvarint32(), reader.ReadUvarint32()
	f.blockPosition, f.offset, f.length = reader.ReadUvarint(), reader.ReadUvarint32(), reader.ReadUvarint32()
	f.breadcrumbs = reader.ReadBytes()
	return f
}

// readFragmentLink returns the trace ID of the fragment at position, and the next position in its bucket's chain.
func (r *Ring) readFragmentLink(position uint64) (id model.TraceID, next uint64) {
	reader := codec.NewReader(r.summaries.readBody(r.summaries.readFrame(position), &r.fragmentScratch))
	return reader.ReadTraceID(), followLink(position, reader.ReadUvarint())
}

func (r *Ring) appendFragment(f *fragment) {
	fingerprint := f.traceID.Fingerprint()
	chain := r.fragments.getBucket(fingerprint)
	f.nextInBucket = r.summaries.getDistance(r.summaries.head, chain.getNewest(r.summaries.head))
	r.sealer.encodedFragment = f.appendTo(r.sealer.encodedFragment[:0])
	chain.setNewest(r.appendFrame(&r.summaries, frameFragment, f.watch, r.sealer.encodedFragment), fingerprint)
}

// forEachFragment visits the fragments with this fingerprint, newest first, until visit returns false.
func (r *Ring) forEachFragment(fingerprint model.Fingerprint, visit func(id model.TraceID, position uint64) bool) {
	chain := r.fragments.getBucket(fingerprint)
	if !chain.mayContain(fingerprint) {
		return
	}
	var filter uint16
	for position := chain.getNewest(r.summaries.head); position >= r.summaries.tail; {
		id, next := r.readFragmentLink(position)
		actual := id.Fingerprint()
		if actual == fingerprint && !visit(id, position) {
			return
		}
		filter |= getFilterBits(actual)
		position = next
	}
	chain.setFilter(filter)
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
