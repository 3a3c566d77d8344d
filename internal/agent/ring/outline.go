package ring

import (
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

// OutlineFlags are the properties of a span that yield search terms and report flags. Their values are stored.
type OutlineFlags uint8

// The bits of OutlineFlags.
const (
	OutlineEntry OutlineFlags = 1 << iota
	OutlineRoot
	OutlineError
	OutlineProducer
	outlineHint      // The span came from a stock SDK.
	outlineHasSource // Otherwise the source is that of the previous span.
)

// Outline is what a pin needs of a span, besides its bytes and attributes.
type Outline struct {
	Flags    OutlineFlags
	Name     []byte        // Only with OutlineEntry.
	Interval otlp.Interval // It covers the span, and in an encoded fragment all the others.
}

// SetFields makes o describe a span.
func (o *Outline) SetFields(fields *otlp.SpanFields) {
	o.Flags = getOutlineFlags(fields)
	o.Name = nil
	o.Interval = fields.GetInterval()
	if o.Flags&OutlineEntry != 0 {
		o.Name = fields.Name
	}
}

func getOutlineFlags(fields *otlp.SpanFields) (flags OutlineFlags) {
	if fields.IsEntry() {
		flags |= OutlineEntry
	}
	if fields.IsRoot() {
		flags |= OutlineRoot
	}
	if fields.StatusCode == otlp.StatusError {
		flags |= OutlineError
	}
	if fields.Kind == otlp.SpanKindProducer {
		flags |= OutlineProducer
	}
	return flags
}

// SpanLayout saves a second scan of most spans. It holds a span's OutlineFlags above the offset of its start time, which the end
// time follows. It is zero for an entry span, whose name is needed too, and for a span with the times elsewhere.
type SpanLayout uint16

const (
	timeOffsetBits = 12
	// endTimeDistance is the size of a timestamp and the tag of the next.
	endTimeDistance = 9
)

// FindSpanLayout takes the result of a scan of span.
func FindSpanLayout(span []byte, fields *otlp.SpanFields) SpanLayout {
	flags := getOutlineFlags(fields)
	if flags&OutlineEntry != 0 || fields.Name == nil {
		return 0
	}
	// Encoders write the name, the kind and the times in that order. Any bytes with the right values will do.
	offset := cap(span) - cap(fields.Name) + len(fields.Name) + 1
	if fields.Kind != otlp.SpanKindUnspecified {
		offset += 2
	}
	if offset <= 0 || offset >= 1<<timeOffsetBits || offset+endTimeDistance+8 > len(span) {
		return 0
	}
	if start, end := readTimes(span[offset:]); start != fields.StartUnixNano || end != fields.EndUnixNano {
		return 0
	}
	return SpanLayout(flags)<<timeOffsetBits | SpanLayout(offset)
}

func readTimes(data []byte) (startUnixNano, endUnixNano uint64) {
	return binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[endTimeDistance:])
}

// setRecord makes o describe the span of a record. It returns false if that is malformed.
func (o *Outline) setRecord(record *recordHeader) bool {
	if layout := record.getLayout(); layout != 0 {
		o.Flags = OutlineFlags(layout >> timeOffsetBits)
		o.Name = nil
		o.Interval = otlp.NewInterval(readTimes(record.getSpan()[layout%(1<<timeOffsetBits):]))
		return true
	}
	var fields otlp.SpanFields
	if otlp.ScanSpan(record.getSpan(), &fields) != nil {
		return false
	}
	o.SetFields(&fields)
	return true
}
