package summary

import (
	"encoding/binary"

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
	tagAborted    // With tagEnded.
	tagEndDropped // With tagEnded and tagAborted.
)

// MaxEventBytes bounds what AppendEvent appends.
const MaxEventBytes = 2 + 4*8 + 2*binary.MaxVarintLen32

// maxLinearSearchCount is the entry count above which Breadcrumbs builds a hash index.
const maxLinearSearchCount = 32

type entryKey struct {
	id     uint64 // A visit ID or a call ID.
	isCall bool
}

// entry is the latest state of one visit or one outbound call.
type entry struct {
	entryKey
	inboundCall          model.CallID
	host                 model.HostKey
	spanID               [8]byte // model.Call.SpanID or model.Visit.ParentSpanID.
	spanCount, callCount uint32
	flags                uint8
	state                visitState
}

// visitState only rises. A call is always visitOpen.
type visitState uint8

const (
	visitOpen       visitState = iota
	visitAborted               // Its process is gone, so its counts are unknown.
	visitEndDropped            // It has ended, but its counts are unknown.
	visitEnded
)

func (state visitState) isEndLost() bool { return state == visitAborted || state == visitEndDropped }

// AppendEvent appends the encoding of one event. The concatenation of encodings, in arrival order, is valid input
// for Breadcrumbs.Merge.
func AppendEvent(dst []byte, event *model.Event) []byte {
	var e entry
	if event.Kind == model.EventCall {
		e.id, e.isCall, e.host, e.flags = uint64(event.Call.ID), true, event.Call.Callee, uint8(event.Call.Flags)
		e.spanID = event.Call.SpanID
		return e.appendTo(dst)
	}
	e.id, e.inboundCall, e.host = event.VisitID, event.Visit.CallID, event.Visit.Caller
	e.spanID, e.spanCount, e.callCount = event.Visit.ParentSpanID, event.SpanCount, event.CallCount
	e.flags = uint8(event.Visit.Flags &^ model.VisitOpen)
	switch event.Kind {
	case model.EventVisitEnd:
		e.state = visitEnded
	case model.EventVisitAbort:
		e.state = visitAborted
	case model.EventVisitEndDropped:
		e.state = visitEndDropped
	default:
	}
	return e.appendTo(dst)
}

func (e *entry) appendTo(dst []byte) []byte {
	tagOffset := len(dst)
	dst = binary.LittleEndian.AppendUint64(append(dst, 0, e.flags), e.id)
	if e.isCall {
		dst[tagOffset] |= tagCall
	}
	if e.inboundCall != 0 {
		dst[tagOffset] |= tagHasInboundCall
		dst = binary.LittleEndian.AppendUint64(dst, uint64(e.inboundCall))
	}
	if e.host != 0 {
		dst[tagOffset] |= tagHasHost
		dst = binary.LittleEndian.AppendUint64(dst, uint64(e.host))
	}
	if e.spanID != [8]byte{} {
		dst[tagOffset] |= tagHasSpanID
		dst = append(dst, e.spanID[:]...)
	}
	if e.state.isEndLost() {
		dst[tagOffset] |= tagAborted
	}
	if e.state == visitEndDropped {
		dst[tagOffset] |= tagEndDropped
	}
	if e.state != visitOpen {
		dst[tagOffset] |= tagEnded
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(e.spanCount)), uint64(e.callCount))
	}
	return dst
}

// appendEntry decodes one entry in place. Copying a structure right after its fields were written stalls the processor.
func (b *Breadcrumbs) appendEntry(reader *codec.Reader) *entry {
	b.entries = append(b.entries, entry{})
	e, tag := &b.entries[len(b.entries)-1], reader.ReadUint8()
	e.flags, e.id, e.isCall = reader.ReadUint8(), reader.ReadFixed64(), tag&tagCall != 0
	if tag&tagHasInboundCall != 0 {
		e.inboundCall = model.CallID(reader.ReadFixed64())
	}
	if tag&tagHasHost != 0 {
		e.host = model.HostKey(reader.ReadFixed64())
	}
	if tag&tagHasSpanID != 0 {
		binary.LittleEndian.PutUint64(e.spanID[:], reader.ReadFixed64())
	}
	if tag&tagEnded != 0 {
		e.state, e.spanCount, e.callCount = visitEnded, reader.ReadUvarint32(), reader.ReadUvarint32()
	}
	if tag&tagAborted != 0 {
		e.state = visitAborted
	}
	if tag&tagEndDropped != 0 {
		e.state = visitEndDropped
	}
	return e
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
		delete(b.indexes, removed.entryKey)
	}
	b.entries = b.entries[:maxCount]
	return true
}

// Len returns the number of visits and calls.
func (b *Breadcrumbs) Len() int { return len(b.entries) }

// Merge applies the output of AppendEvent or AppendTo. A later entry replaces an earlier one with the same ID, except
// that a visit's state never falls. Merging a suffix of the input again therefore changes nothing.
func (b *Breadcrumbs) Merge(encoded []byte) {
	reader := codec.NewReader(encoded)
	for reader.HasMore() {
		count := len(b.entries)
		update := b.appendEntry(&reader)
		if existing := b.findEntry(update.entryKey, count); existing != nil {
			existing.applyUpdate(update)
			b.entries = b.entries[:count]
		}
	}
}

func (e *entry) applyUpdate(update *entry) {
	if e.state == visitEnded && update.state != visitEnded {
		return
	}
	if !update.state.isEndLost() { // Such an event does not describe the visit.
		e.inboundCall, e.host, e.spanID, e.flags = update.inboundCall, update.host, update.spanID, update.flags
		e.spanCount, e.callCount = update.spanCount, update.callCount
	}
	e.state = max(e.state, update.state)
}

// findEntry searches the first count entries.
func (b *Breadcrumbs) findEntry(key entryKey, count int) *entry {
	if count <= maxLinearSearchCount {
		for index := range b.entries[:count] {
			if b.entries[index].entryKey == key {
				return &b.entries[index]
			}
		}
		return nil
	}
	if b.indexes == nil {
		b.indexes = make(map[entryKey]int, len(b.entries))
	}
	for index := len(b.indexes); index < count; index++ {
		b.indexes[b.entries[index].entryKey] = index
	}
	if index, found := b.indexes[key]; found {
		return &b.entries[index]
	}
	return nil
}

// AppendTo appends the encoding of all entries.
func (b *Breadcrumbs) AppendTo(dst []byte) []byte {
	for index := range b.entries {
		dst = b.entries[index].appendTo(dst)
	}
	return dst
}

// Load replaces the entries with the output of one call of AppendTo.
func (b *Breadcrumbs) Load(encoded []byte) {
	b.Reset()
	reader := codec.NewReader(encoded)
	for reader.HasMore() {
		b.appendEntry(&reader)
	}
}

// FillReport appends to report.Visits and report.Calls. It sets model.ReportRecordsDropped if the end records of the
// visits disagree with the calls and with exactSpanCount, the number of counted spans that arrived. mayRepeat says
// that it may include a resent span, so that a surplus proves nothing.
// report.Flags must already say whether breadcrumbs were evicted or cut.
func (b *Breadcrumbs) FillReport(report *model.Report, exactSpanCount uint32, mayRepeat bool) {
	allVisitsCounted := report.Flags&(model.ReportSummaryTruncated|model.ReportSizeLimit) == 0
	missingSpanCount, missingCallCount := -int64(exactSpanCount), int64(0)
	hasAbort := false
	for index := range b.entries {
		e := &b.entries[index]
		if e.isCall {
			missingCallCount--
			report.Calls = append(report.Calls, model.Call{ID: model.CallID(e.id), Callee: e.host, SpanID: e.spanID, Flags: model.CallFlags(e.flags)})
			continue
		}
		if e.state == visitEndDropped {
			report.Flags |= model.ReportRecordsDropped
		}
		// An abort alone proves nothing: another process may have ended the visit, in a summary that is overwritten.
		if hasStart := e.flags != 0 || e.inboundCall != 0; e.state.isEndLost() && !hasStart {
			continue
		}
		visit := model.Visit{CallID: e.inboundCall, Caller: e.host, ParentSpanID: e.spanID, Flags: model.VisitFlags(e.flags)}
		switch e.state {
		case visitOpen:
			visit.Flags |= model.VisitOpen
			allVisitsCounted = false
		case visitAborted: // It had at least one span. The kill may have lost only its end.
			report.Flags |= model.ReportRecordsDropped
			missingSpanCount, hasAbort = missingSpanCount+1, true
		case visitEndDropped, visitEnded:
		}
		missingSpanCount += int64(e.spanCount)
		missingCallCount += int64(e.callCount)
		report.Visits = append(report.Visits, visit)
	}
	if missingSpanCount > 0 || hasAbort && b.countCallingSpans() > int(exactSpanCount) {
		report.Flags |= model.ReportSpansDropped
	}
	if missingSpanCount > 0 || missingCallCount > 0 || allVisitsCounted && (missingSpanCount < 0 && !mayRepeat || missingCallCount < 0) {
		report.Flags |= model.ReportRecordsDropped
	}
}

// countCallingSpans returns the count of distinct spans that have made a call. It returns zero if one may still be running, or may
// belong to another SDK.
func (b *Breadcrumbs) countCallingSpans() int {
	spanIDs := map[[8]byte]bool{}
	for index := range b.entries {
		switch e := &b.entries[index]; {
		case !e.isCall && (e.state == visitOpen || model.VisitFlags(e.flags)&model.VisitContinuation != 0):
			return 0
		case e.isCall && e.spanID != [8]byte{}:
			spanIDs[e.spanID] = true
		}
	}
	return len(spanIDs)
}
