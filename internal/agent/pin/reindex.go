package pin

import (
	"iter"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// flagUnindexed is a stored flag that no report has. The pin copied spans before the agent knew the indexed attributes.
const flagUnindexed model.ReportFlags = 1 << 15

// addOmittedTerms gives the current pin the attribute terms that flagUnindexed stands for.
func (t *Table) addOmittedTerms() {
	x := &t.current
	if x.flags&flagUnindexed == 0 || !t.hasIndexedKeys {
		return
	}
	if x.flags, x.modified = x.flags&^flagUnindexed, true; len(x.extractor.indexedKeys) == 0 {
		return
	}
	x.version++
	t.forEachCurrentSpan(func(source *otlp.Source, span []byte) {
		var fields otlp.SpanFields
		_ = otlp.ScanSpan(span, &fields) // The agent has validated the span.
		for _, attributes := range []iter.Seq2[[]byte, otlp.Value]{
			otlp.SourceAttributes(source), otlp.EventAttributes(span), otlp.SpanAttributes(fields.Attributes),
		} {
			for key, value := range attributes {
				x.extractor.addAttributeTerms(&x.state, key, value)
			}
		}
	})
}
