package workload

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

func decodeSpan(t *testing.T, encoder *SpanEncoder, visit *Visit, spanIndex int32) *tracepb.Span {
	t.Helper()
	encoded, _ := encoder.EncodeSpan(visit, spanIndex)
	var span tracepb.Span
	if err := proto.Unmarshal(encoded, &span); err != nil {
		t.Fatal(err)
	}
	return &span
}

func TestSpansFormTheTreeOfTheRequest(t *testing.T) {
	w := loadWorkload(t, "smoke.yaml", "classes.0.hosts=6")
	encoder := w.NewSpanEncoder(time.Unix(0, 0))
	request := w.NewBuilder().BuildRequest(w.Streams[0].NewCursor().Arrival)
	for index := range request.Visits {
		visit := &request.Visits[index]
		for spanIndex := range visit.SpanCount {
			var expectedParent []byte
			if spanIndex < visit.SpanCount-1 {
				expectedParent = decodeSpan(t, encoder, visit, visit.SpanCount-1).SpanId
			} else if index > 0 {
				caller := &request.Visits[visit.Parent]
				expectedParent = decodeSpan(t, encoder, caller, caller.SpanCount-1).SpanId
			}
			span := decodeSpan(t, encoder, visit, spanIndex)
			if !bytes.Equal(expectedParent, span.ParentSpanId) || span.EndTimeUnixNano != uint64(visit.GetSpanTime(spanIndex)) {
				t.Errorf("span %d of visit %+v: expected parent %x, actual span %v", spanIndex, visit, expectedParent, span)
			}
			if actualVisit, _, actualIndex := request.FindSpan([8]byte(span.SpanId)); actualVisit != visit || actualIndex != spanIndex {
				t.Errorf("FindSpan: expected span %d of visit %d, actual span %d of %+v", spanIndex, index, actualIndex, actualVisit)
			}
		}
	}
}

func TestClientSpansLieBetweenCallerAndCallee(t *testing.T) {
	w := loadWorkload(t, "smoke.yaml", "client_spans=true", "classes.0.hosts=6", "classes.0.async_probability=0.3", "classes.0.unrecorded_probability=0.3")
	encoder, builder := w.NewSpanEncoder(time.Unix(0, 0)), w.NewBuilder()
	for index := range 50 {
		request := builder.BuildRequest(Arrival{Stream: w.Streams[0], Index: index})
		for _, visit := range request.Visits[1:] {
			caller, call, _ := request.FindSpan([8]byte(decodeSpan(t, encoder, &visit, visit.SpanCount-1).ParentSpanId))
			require.Equal(t, visit.Parent, caller.Index)
			if require.Equal(t, visit.Inbound.IsRecorded, call != nil); call == nil {
				continue
			}
			encoded, _ := encoder.EncodeCallSpan(caller, call)
			var span tracepb.Span
			require.NoError(t, proto.Unmarshal(encoded, &span))
			require.Equal(t, decodeSpan(t, encoder, caller, caller.SpanCount-1).SpanId, span.ParentSpanId)
			require.Equal(t, call.Kind == CallAsync, span.Kind == tracepb.Span_SPAN_KIND_PRODUCER)
			expectedEnd := map[CallKind]time.Duration{CallSynchronous: visit.End, CallAsync: call.Start, CallTimedOut: caller.End}[call.Kind]
			require.EqualValues(t, expectedEnd, span.EndTimeUnixNano)
		}
	}
}

func TestPayloadHasTheDrawnSize(t *testing.T) {
	for _, payload := range []string{"random", "attributes"} {
		w := loadWorkload(t, "smoke.yaml", "payload="+payload, "background.span_bytes={lognormal: [300, 1.5, 40000]}")
		encoder, background := w.NewSpanEncoder(time.Now()), w.NewBackground(0)
		for range 2000 {
			visit := background.DrawVisit(0, time.Millisecond)
			attributes := decodeSpan(t, encoder, &visit, 0).Attributes
			actual, tolerance := proto.Size(&tracepb.Span{Attributes: attributes}), stringAttributeOverhead
			if payload == "random" {
				actual, tolerance = len(attributes[0].Value.GetBytesValue()), 0
			}
			if expected := visit.GetSpanBytes(0) - fixedSpanBytes; actual > expected || actual < expected-tolerance {
				t.Fatalf("%s: expected %d payload bytes, actual %d", payload, expected, actual)
			}
		}
	}
}

func TestPayloadCompressesWithinTheBound(t *testing.T) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		t.Fatal(err)
	}
	for payload, maxRatio := range map[string]float64{"random": 1.01, "attributes": 7} {
		for spanBytes := 100; spanBytes <= 8000; spanBytes += spanBytes / 20 {
			w := loadWorkload(t, "host-cost.yaml", "payload="+payload, fmt.Sprintf("background.span_bytes=%d", spanBytes))
			encoder, background := w.NewSpanEncoder(time.Now()), w.NewBackground(0)
			var content []byte
			for len(content) < 64000 {
				visit := background.DrawVisit(0, time.Millisecond)
				for spanIndex := range visit.SpanCount {
					if attributes := decodeSpan(t, encoder, &visit, spanIndex).Attributes; payload == "random" {
						content = append(content, attributes[0].Value.GetBytesValue()...)
					} else if content, err = (proto.MarshalOptions{}).MarshalAppend(content, &tracepb.Span{Attributes: attributes}); err != nil {
						t.Fatal(err)
					}
				}
			}
			actual := float64(len(content)) / float64(len(compressor.EncodeAll(content, nil)))
			if actual > maxRatio {
				t.Errorf("%s, %d bytes: expected a ratio of at most %v, actual %.2f", payload, spanBytes, maxRatio, actual)
			}
		}
	}
}

func TestBuildingAndEncodingDoNotAllocate(t *testing.T) {
	for _, payload := range []string{"random", "attributes"} {
		w := loadWorkload(t, "smoke.yaml", "payload="+payload)
		encoder, builder, arrival := w.NewSpanEncoder(time.Now()), w.NewBuilder(), w.Streams[1].NewCursor().Arrival
		if actual := testing.AllocsPerRun(100, func() { encoder.EncodeSpan(&builder.BuildRequest(arrival).Visits[0], 0) }); actual != 0 {
			t.Errorf("%s: expected 0 allocations, actual %v", payload, actual)
		}
	}
}

func BenchmarkEncodeSpan(b *testing.B) {
	for _, payload := range []string{"random", "attributes"} {
		b.Run(payload, func(b *testing.B) {
			w := loadWorkload(b, "host-cost.yaml", "payload="+payload)
			encoder, background := w.NewSpanEncoder(time.Now()), w.NewBackground(0)
			for b.Loop() {
				visit := background.DrawVisit(0, time.Millisecond)
				encoder.EncodeSpan(&visit, 0)
			}
		})
	}
}
