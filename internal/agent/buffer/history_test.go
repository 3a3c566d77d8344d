package buffer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

func TestRingHoldsEverySpanOfItsHistoryWhileLargeResourcesAlternate(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ sourceCount, resourceBytes, minSpanCount int }{
		{2, 3000, 15_000}, {100, 3000, 5000}, {4, 100_000, 5000}, {300, 3000, 100}, {5000, 3000, 100},
	} {
		f, sources := newFixture(t), make([]*otlp.Source, test.sourceCount)
		for index := range sources {
			sources[index] = makeSource(fmt.Sprint(index, strings.Repeat("x", test.resourceBytes)))
		}
		for number := range 50_000 {
			f.advanceTime(time.Millisecond)
			id := makeTraceID(uint64(number))
			if f.AddSpan(sources[number%len(sources)], id, makeSpan(id, 1, 100, false), model.InputStock); number%4999 != 0 {
				continue
			}
			spanCount := int(f.GetStatus().SpanHistory / time.Millisecond)
			require.GreaterOrEqual(t, spanCount, min(number, test.minSpanCount), "%+v", test)
			for age := range spanCount {
				require.True(t, f.HoldsSpans(makeTraceID(uint64(number-age))), "%+v number=%d age=%d history=%d", test, number, age, spanCount)
			}
		}
	}
}

func TestPinGetsAttributeTermsOnceTheKeysAreKnown(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 1, 100)
	require.True(t, f.PinProvisional(id))
	f.evictEverything()
	f.restartBuffer()
	f.SetIndexedAttributes([]string{"service.name"})
	report := f.pinTrace(id)
	require.Equal(t, model.ReportAnswer, report.Flags)
	require.True(t, report.Terms.Contains(model.TermAttribute, []byte("service.name"+model.TermSeparator+"checkout")))
}
