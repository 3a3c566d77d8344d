package evidence

import (
	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// maxTermBytes bounds the operation and attribute terms of a trace. Past it the trace gets model.TermOverflow.
const maxTermBytes = 4 << 20

// searchFields holds the fields of a trace's header.
type searchFields struct {
	interval       otlp.Interval
	terms          model.Terms
	termIndex      keyIndex
	duplicateCount uint32 // Spans that an exporter sent more than once.
}

func (f *searchFields) addInterval(startUnixNano, endUnixNano uint64) {
	f.interval = f.interval.Union(otlp.NewInterval(startUnixNano, endUnixNano))
}

func (f *searchFields) addTerm(kind model.TermKind, value []byte) {
	if len(f.terms) >= maxTermBytes && (kind == model.TermOperation || kind == model.TermAttribute) {
		kind, value = model.TermOverflow, nil
	}
	if _, isNew := f.termIndex.addKey(xxhash.Sum64(value) + uint64(kind)); isNew {
		f.terms = model.AppendTerm(f.terms, kind, value)
	}
}
