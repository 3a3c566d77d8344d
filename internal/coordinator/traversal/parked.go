package traversal

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// A trace that only waits is parked: it exchanges its collection for the encoded header and records of a revision. A storm
// parks hundreds of thousands of traces, so the record is one object with no pointer for the garbage collector to follow.

// saveParked follows describeRecords.
func (w *writer) saveParked(t *trace) {
	header, prefix := &w.revision.Header, make([]byte, 0, 6*binary.MaxVarintLen64)
	for _, value := range [...]uint64{
		header.StartUnixNano, header.EndUnixNano, uint64(header.SpanCount), uint64(header.HostCount), uint64(len(header.Terms)), uint64(len(w.records)),
	} {
		prefix = binary.AppendUvarint(prefix, value)
	}
	t.parked, t.parkedStructure = slices.Concat(prefix, header.Terms, w.records), t.evidence.SaveStructure()
}

// readParked overwrites header, and returns the result of manifest.Manifest.AppendRecords.
func (t *trace) readParked(header *model.TraceHeader) (records []byte) {
	reader := codec.NewReader(t.parked)
	*header = model.TraceHeader{
		TraceID: t.id, AcceptedAtUnixMicro: t.acceptedAtUnixMicro, StartUnixNano: reader.ReadUvarint(), EndUnixNano: reader.ReadUvarint(),
		SpanCount: reader.ReadUvarint32(), HostCount: reader.ReadUvarint32(), Terms: header.Terms[:0],
	}
	termBytes, recordBytes := int(reader.ReadUvarint()), int(reader.ReadUvarint())
	header.Terms = append(header.Terms, reader.ReadRaw(termBytes)...)
	return reader.ReadRaw(recordBytes)
}

// parkTrace requires that t.parked is set.
func (e *Engine) parkTrace(t *trace) {
	t.triggers, t.facts.CalleeServices = nil, append([]manifest.ServiceKey(nil), t.facts.CalleeServices...) // It aliased the collection.
	e.detachCollection(t)
}

func (e *Engine) unparkTrace(t *trace) {
	var header model.TraceHeader
	status := manifest.Manifest{Status: model.StatusCollecting, Facts: t.facts}
	stored, err := manifest.Decode(append(status.AppendStatus(nil), t.readParked(&header)...))
	if err != nil {
		panic(fmt.Sprintf("decode the parked record of trace %s: %v", t.id, err))
	}
	e.restoreCollection(t, &stored, &header, t.parkedStructure)
}
