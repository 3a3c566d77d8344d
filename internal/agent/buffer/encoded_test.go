package buffer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
)

// addSimilarSpans adds the spans of a visit from two services. They differ in random digits, so the ring encodes them by field.
func (f *fixture) addSimilarSpans(id model.TraceID, numbers []uint64, kind model.InputKind) {
	sources := []*otlp.Source{f.source, makeSource("ledger")}
	for _, number := range numbers {
		random := rand.New(rand.NewPCG(id.Hash(), number))
		span := &tracepb.Span{
			TraceId: id[:], SpanId: binary.BigEndian.AppendUint64(nil, number+1), ParentSpanId: id[:8], Name: fmt.Sprint("step", number%3),
			Kind: tracepb.Span_SpanKind(number % 6), StartTimeUnixNano: 1e18 + (number+3)%12, EndTimeUnixNano: 1e18 + 100 + (number+2)%12,
			Attributes: []*commonpb.KeyValue{makeAttribute("card", "secret"), makeAttribute("order", id.String())},
		}
		for index := range 4 {
			span.Attributes = append(span.Attributes, makeAttribute(fmt.Sprint("application.request.value", index), fmt.Sprintf("%016x", random.Uint64())))
		}
		switch number {
		case 4:
			span.Status = &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR}
		case 7:
			span.ParentSpanId = nil
		}
		f.AddSpan(sources[number/5%2], id, marshalMessage(span), kind)
	}
}

// encodingProbe is a ring.EncodedVisitor that only records an offer.
type encodingProbe struct {
	spanVisitor
	isOffered bool
}

func (probe *encodingProbe) CanTakeEncoded(int) bool {
	probe.isOffered = true
	return false
}

func (*encodingProbe) StartEncoded(*ring.Span, otlp.Interval) {}

func (*encodingProbe) VisitOutline(*ring.Span, *ring.Outline, int) {}

func (*encodingProbe) FinishEncoded([]byte, int, int) {}

func (f *fixture) isOfferedEncoded(id model.TraceID) bool {
	probe := &encodingProbe{spanVisitor: func(*otlp.Source, []byte) {}}
	f.ring.ReadTrace(id, summary.Summary{}, math.MaxInt, probe)
	return probe.isOffered
}

func listSourcedSpans(t *testing.T, data []byte) (spans []string) {
	require.NoError(t, new(block.Decoder).ForEachSpan(data, func(source *otlp.Source, span []byte) error {
		spans = append(spans, fmt.Sprintf("%x %x %x", source.Resource, source.Scope, span))
		return nil
	}))
	return spans
}

func TestPinOfEncodedSpansEqualsPinOfCopiedSpans(t *testing.T) {
	numbers, id := []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 3}, makeTraceID(1)
	redactSecret := func(o *Options) {
		o.Redact = func(source *otlp.Source, span []byte) (*otlp.Source, []byte) {
			return source, bytes.ReplaceAll(span, []byte("secret"), []byte("******"))
		}
		o.KeepsSpans = func() bool { return false }
	}
	for name, test := range map[string]struct {
		kind        model.InputKind
		indexedKeys []string
		changes     []func(*Options)
		// earlyCount is the number of spans that a provisional pin has read before the compaction.
		earlyCount int
	}{
		"library":            {kind: model.InputLibrary},
		"indexed attribute":  {kind: model.InputLibrary, indexedKeys: []string{"order"}},
		"redaction":          {kind: model.InputLibrary, changes: []func(*Options){redactSecret}},
		"partly read":        {kind: model.InputLibrary, earlyCount: 5},
		"resent by a plugin": {kind: model.InputPlugin},
		"resent by an SDK":   {kind: model.InputStock},
	} {
		t.Run(name, func(t *testing.T) {
			pinVisit := func(isCompacted bool, changes ...func(*Options)) *model.Report {
				f := newFixture(t, append(changes, test.changes...)...)
				f.SetIndexedAttributes(test.indexedKeys)
				addOtherVisits := func(first uint64) {
					for number := range uint64(400) {
						f.addSimilarSpans(makeTraceID(first+number), numbers[:12], model.InputLibrary)
					}
				}
				addOtherVisits(1000)
				f.addSimilarSpans(id, numbers[:test.earlyCount], test.kind)
				if test.earlyCount > 0 {
					require.True(t, f.PinProvisional(id))
				}
				f.addSimilarSpans(id, numbers[test.earlyCount:], test.kind)
				if isCompacted {
					addOtherVisits(2000)
					require.Equal(t, test.kind == model.InputLibrary, f.isOfferedEncoded(id))
					require.True(t, f.isOfferedEncoded(makeTraceID(2000)))
					f.restartBuffer()
					f.SetIndexedAttributes(test.indexedKeys)
				}
				return f.pinTrace(id)
			}
			expected := pinVisit(false, func(o *Options) { // A redaction makes the pin copy each span.
				o.Redact = func(source *otlp.Source, span []byte) (*otlp.Source, []byte) { return source, span }
			})
			for _, actual := range []*model.Report{pinVisit(false), pinVisit(true)} {
				require.Equal(t, listSourcedSpans(t, expected.Data), listSourcedSpans(t, actual.Data))
				require.Equal(t, expected.Terms, actual.Terms)
				require.Equal(t, expected.Flags, actual.Flags)
				require.Equal(t, expected.SpanBytes, actual.SpanBytes)
				require.Equal(t, expected.SeenSpanCount, actual.SeenSpanCount)
				require.Zero(t, actual.EvictedSpanCount)
				require.Equal(t, expected.StartUnixNano, actual.StartUnixNano)
				require.Equal(t, expected.EndUnixNano, actual.EndUnixNano)
			}
		})
	}
}
