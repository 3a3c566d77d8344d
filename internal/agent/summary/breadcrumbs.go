package summary

import (
	"encoding/binary"
	"math/bits"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// The bits of an encoded entry's tag.
const (
	tagCall = 1 << iota
	tagEnded
	tagHasInboundCall
	tagHasHost
	tagHasSpanID
)

// MaxEventBytes bounds what AppendEvent appends.
const MaxEventBytes = 2 + 4*8 + 2*binary.MaxVarintLen32

// maxLinearSearchCount is the entry count above which Breadcrumbs builds a hash index.
const maxLinearSearchCount = 32

type entryKey struct {
	id     uint64 // A visit ID or a call ID.
	isCall bool
}

// entry is the encoded latest state of one visit or one outbound call: a tag, flags, the ID and the fields that the tag
// selects. It stays encoded, because it is copied several times for each time that a report needs its fields.
type entry struct {
	data      [MaxEventBytes]byte
	sizeBytes uint8
}

const entryHeaderBytes = 2 + 8

func (e *entry) hasTag(tag byte) bool { return e.data[0]&tag != 0 }

func getEntryKey(encoded []byte) entryKey {
	return entryKey{binary.LittleEndian.Uint64(encoded[2:]), encoded[0]&tagCall != 0}
}

// AppendEvent appends the encoding of one event. The concatenation of encodings, in arrival order, is valid input
// for Breadcrumbs.Merge.
func AppendEvent(dst []byte, event *model.Event) []byte {
	tagOffset := len(dst)
	appendField := func(tag byte, value uint64) {
		if value != 0 {
			dst[tagOffset] |= tag
			dst = binary.LittleEndian.AppendUint64(dst, value)
		}
	}
	if call := &event.Call; event.Kind == model.EventCall {
		dst = binary.LittleEndian.AppendUint64(append(dst, tagCall, uint8(call.Flags)), uint64(call.ID))
		appendField(tagHasHost, uint64(call.Callee))
		appendField(tagHasSpanID, binary.LittleEndian.Uint64(call.SpanID[:]))
		return dst
	}
	visit := &event.Visit
	dst = binary.LittleEndian.AppendUint64(append(dst, 0, uint8(visit.Flags&^model.VisitOpen)), event.VisitID)
	appendField(tagHasInboundCall, uint64(visit.CallID))
	appendField(tagHasHost, uint64(visit.Caller))
	appendField(tagHasSpanID, binary.LittleEndian.Uint64(visit.ParentSpanID[:]))
	if event.Kind == model.EventVisitEnd {
		dst[tagOffset] |= tagEnded
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(event.SpanCount)), uint64(event.CallCount))
	}
	return dst
}

// measureEntry returns the size of the first entry of encoded, or zero if there is none or it is malformed.
func measureEntry(encoded []byte) int {
	if len(encoded) == 0 {
		return 0
	}
	size := entryHeaderBytes + 8*bits.OnesCount8(encoded[0]&(tagHasInboundCall|tagHasHost|tagHasSpanID))
	if encoded[0]&tagEnded != 0 {
		for range 2 {
			for size < len(encoded) && encoded[size] >= 0x80 {
				size++
			}
			size++
		}
	}
	if size > min(len(encoded), MaxEventBytes) {
		return 0
	}
	return size
}

func (e *entry) setBytes(encoded []byte) { e.sizeBytes = uint8(copy(e.data[:], encoded)) }

func (b *Breadcrumbs) appendEntry(encoded []byte) {
	b.entries = append(b.entries, entry{})
	b.entries[len(b.entries)-1].setBytes(encoded)
}

// Breadcrumbs holds the visits and outbound calls of one trace on one host. The zero value is empty.
type Breadcrumbs struct {
	entries []entry
	indexes map[entryKey]int // Of a prefix of entries. It is nil until the list is long.
}

// Reset removes all entries.
func (b *Breadcrumbs) Reset() { b.entries, b.indexes = b.entries[:0], nil }

// Truncate keeps the first maxCount entries and reports whether there were more.
func (b *Breadcrumbs) Truncate(maxCount int) bool {
	if len(b.entries) <= maxCount {
		return false
	}
	for _, removed := range b.entries[maxCount:] {
		delete(b.indexes, getEntryKey(removed.data[:]))
	}
	b.entries = b.entries[:maxCount]
	return true
}

// Len returns the number of visits and calls.
func (b *Breadcrumbs) Len() int { return len(b.entries) }

// Merge applies the output of AppendEvent or AppendTo. A later entry replaces an earlier one with the same ID, except
// that an ended visit stays ended. Merging a suffix of the input again therefore changes nothing.
func (b *Breadcrumbs) Merge(encoded []byte) {
	for size := measureEntry(encoded); size > 0; size = measureEntry(encoded) {
		if existing := b.findEntry(getEntryKey(encoded)); existing == nil {
			b.appendEntry(encoded[:size])
		} else if encoded[0]&tagEnded != 0 || !existing.hasTag(tagEnded) {
			existing.setBytes(encoded[:size])
		}
		encoded = encoded[size:]
	}
}

func (b *Breadcrumbs) findEntry(key entryKey) *entry {
	count := len(b.entries)
	if count <= maxLinearSearchCount {
		for index := range b.entries {
			if getEntryKey(b.entries[index].data[:]) == key {
				return &b.entries[index]
			}
		}
		return nil
	}
	if b.indexes == nil {
		b.indexes = make(map[entryKey]int, len(b.entries))
	}
	for index := len(b.indexes); index < count; index++ {
		b.indexes[getEntryKey(b.entries[index].data[:])] = index
	}
	if index, found := b.indexes[key]; found {
		return &b.entries[index]
	}
	return nil
}

// AppendTo appends the encoding of all entries.
func (b *Breadcrumbs) AppendTo(dst []byte) []byte {
	for index := range b.entries {
		e := &b.entries[index]
		dst = append(dst, e.data[:e.sizeBytes]...)
	}
	return dst
}

// Load replaces the entries with the output of one call of AppendTo.
func (b *Breadcrumbs) Load(encoded []byte) {
	b.Reset()
	for size := measureEntry(encoded); size > 0; size = measureEntry(encoded) {
		b.appendEntry(encoded[:size])
		encoded = encoded[size:]
	}
}

// FillReport appends to report.Visits and report.Calls. It sets model.ReportRecordsDropped if the end records of the
// visits disagree with the calls and with exactSpanCount, the number of counted spans that arrived. mayRepeat says
// that it may include a resent span, so that a surplus proves nothing.
// report.Flags must already say whether breadcrumbs were evicted or cut.
func (b *Breadcrumbs) FillReport(report *model.Report, exactSpanCount uint32, mayRepeat bool) {
	allVisitsCounted := report.Flags&(model.ReportSummaryTruncated|model.ReportSizeLimit) == 0
	missingSpanCount, missingCallCount := -int64(exactSpanCount), int64(0)
	for index := range b.entries {
		e := &b.entries[index]
		flags, rest := e.data[1], e.data[entryHeaderBytes:]
		readField := func(tag byte) (value uint64) {
			if e.hasTag(tag) {
				value, rest = binary.LittleEndian.Uint64(rest), rest[8:]
			}
			return value
		}
		inboundCall, host, spanID := model.CallID(readField(tagHasInboundCall)), model.HostKey(readField(tagHasHost)), readField(tagHasSpanID)
		if e.hasTag(tagCall) {
			missingCallCount--
			report.Calls = append(report.Calls, model.Call{})
			call := &report.Calls[len(report.Calls)-1]
			call.ID, call.Callee, call.Flags = model.CallID(getEntryKey(e.data[:]).id), host, model.CallFlags(flags)
			binary.LittleEndian.PutUint64(call.SpanID[:], spanID)
			continue
		}
		report.Visits = append(report.Visits, model.Visit{})
		visit := &report.Visits[len(report.Visits)-1]
		visit.CallID, visit.Caller, visit.Flags = inboundCall, host, model.VisitFlags(flags)
		if binary.LittleEndian.PutUint64(visit.ParentSpanID[:], spanID); e.hasTag(tagEnded) {
			counts := codec.NewReader(rest)
			missingSpanCount += int64(counts.ReadUvarint32())
			missingCallCount += int64(counts.ReadUvarint32())
		} else {
			visit.Flags |= model.VisitOpen
			allVisitsCounted = false
		}
	}
	if missingSpanCount > 0 {
		report.Flags |= model.ReportSpansDropped
	}
	if missingSpanCount > 0 || missingCallCount > 0 || allVisitsCounted && (missingSpanCount < 0 && !mayRepeat || missingCallCount < 0) {
		report.Flags |= model.ReportRecordsDropped
	}
}
