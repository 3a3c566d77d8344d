package otlp_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func readSamples(t testing.TB) (requests [][]byte) {
	for _, name := range []string{"go-client.pb", "go-server.pb", "node-server.pb"} {
		request, err := os.ReadFile("../../testdata/otlp-samples/" + name)
		if err != nil {
			t.Fatal(err)
		}
		requests = append(requests, request)
	}
	return requests
}

// decodeSpans returns one ResourceSpans for each span, by the official decoder.
func decodeSpans(request []byte) (spans []*tracepb.ResourceSpans, err error) {
	var data tracepb.TracesData
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(request, &data); err != nil {
		return nil, err
	}
	for _, resource := range data.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			for _, span := range scope.Spans {
				spans = append(spans, &tracepb.ResourceSpans{
					Resource: resource.Resource, SchemaUrl: resource.SchemaUrl,
					ScopeSpans: []*tracepb.ScopeSpans{{Scope: scope.Scope, SchemaUrl: scope.SchemaUrl, Spans: []*tracepb.Span{span}}},
				})
			}
		}
	}
	return spans, nil
}

func checkSpanFields(t *testing.T, span []byte) {
	var expected tracepb.Span
	if proto.Unmarshal(span, &expected) != nil {
		return // Invalid UTF-8. The caller checks the repaired form.
	}
	var actual otlp.SpanFields
	if err := otlp.ScanSpan(span, &actual); err != nil {
		t.Fatal(err)
	}
	var parentID otlp.SpanID
	copy(parentID[:], expected.ParentSpanId)
	if !bytes.Equal(actual.TraceID[:], expected.TraceId) || !bytes.Equal(actual.SpanID[:], expected.SpanId) ||
		actual.ParentSpanID != parentID || string(actual.Name) != expected.Name || actual.Flags != expected.Flags ||
		string(actual.TraceState) != expected.TraceState || actual.Kind != otlp.SpanKind(expected.Kind) ||
		actual.StartUnixNano != expected.StartTimeUnixNano || actual.EndUnixNano != expected.EndTimeUnixNano ||
		actual.StatusCode != otlp.StatusCode(expected.GetStatus().GetCode()) {
		t.Fatalf("expected %v, actual %+v", &expected, actual)
	}
	var expectedAttributes, actualAttributes []string
	for _, attribute := range expected.Attributes {
		expectedAttributes = append(expectedAttributes, attribute.Key, attribute.GetValue().GetStringValue())
	}
	for key, value := range otlp.SpanAttributes(actual.Attributes) {
		text, _ := value.GetString()
		actualAttributes = append(actualAttributes, string(key), string(text))
	}
	if !slices.Equal(expectedAttributes, actualAttributes) {
		t.Fatalf("expected attributes %q, actual %q", expectedAttributes, actualAttributes)
	}
}

// checkSelector compares an AttributeSelector with SpanAttributes.
func checkSelector(t *testing.T, span []byte) {
	var selector otlp.AttributeSelector
	expected := map[int]string{}
	for key, value := range otlp.SpanAttributes(span) {
		if len(key) > 0 {
			expected[selector.AddKey(string(key))] = string(value)
		}
	}
	selector.ReadSpan(span)
	for index, value := range expected {
		require.True(t, selector.HasKey(index))
		require.Equal(t, value, string(selector.GetValue(index)))
	}
}

// FuzzScanRequest compares the scanner with the generated protobuf decoder and the Collector's decoder.
func FuzzScanRequest(f *testing.F) {
	for _, request := range readSamples(f) {
		f.Add(request)
	}
	span := otlptest.NewSpan(1, "n", otlptest.NewAttribute("k", "v"), otlptest.NewAttribute("a", []any{1, 2.5, otlptest.NewAttribute("b", true)}))
	span.Status = &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR, Message: "m"}
	span.Events, span.Links = []*tracepb.Span_Event{{Name: "e"}}, []*tracepb.Span_Link{{TraceId: span.TraceId}}
	f.Add(otlptest.NewRequest("s", otlptest.Marshal(span)))
	f.Fuzz(func(t *testing.T, request []byte) {
		var builder otlp.Builder
		scanErr := otlp.ScanRequest(request, func(source *otlp.Source, _ model.TraceID, span []byte) {
			checkSpanFields(t, span)
			checkSelector(t, span)
			builder.Add(source, span)
		})
		accepted := builder.AppendRequest(nil)
		if traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(accepted); err != nil || traces.SpanCount() != builder.Count() {
			t.Fatalf("pdata does not decode the %d accepted spans: %v", builder.Count(), err)
		}
		repaired, err := otlp.RepairUTF8(accepted)
		if spans, decodeErr := decodeSpans(repaired); err != nil || decodeErr != nil || len(spans) != builder.Count() {
			t.Fatalf("repaired request has %d of %d spans: %v, %v", len(spans), builder.Count(), err, decodeErr)
		}
		const legacyScopeSpansTag = "\xc2\x3e" // The generated decoder no longer knows this field.
		expected, err := decodeSpans(request)
		if err != nil || scanErr != nil || bytes.Contains(request, []byte(legacyScopeSpansTag)) {
			return
		}
		actual, _ := decodeSpans(accepted)
		if !slices.EqualFunc(expected, actual, func(left, right *tracepb.ResourceSpans) bool { return proto.Equal(left, right) }) {
			t.Fatalf("expected %v, actual %v", expected, actual)
		}
	})
}

func TestSamplesAreValidAndUnchangedByRewriting(t *testing.T) {
	for _, request := range readSamples(t) {
		err := otlp.ScanRequest(request, func(source *otlp.Source, _ model.TraceID, span []byte) {
			if err := otlp.ValidateSource(source); err != nil || len(otlp.GetServiceName(source)) == 0 {
				t.Errorf("source is invalid or has no service name: %v", err)
			}
			if actual := new(otlp.Rewriter).AppendSpan(nil, span); !bytes.Equal(actual, span) {
				t.Errorf("expected %x, actual %x", span, actual)
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestMalformedSpanCostsNoOtherSpan(t *testing.T) {
	valid := otlptest.Marshal(otlptest.NewSpan(1, "valid"))
	var nested any = "leaf"
	for range otlp.MaxNestingDepth {
		nested = []any{nested}
	}
	for expected, malformed := range map[string][]byte{
		"truncated":           valid[:len(valid)-1],
		"wire type 0":         slices.Concat(valid, []byte{5 << 3, 1}),
		"trace ID of 3 bytes": otlptest.Marshal(&tracepb.Span{TraceId: []byte("abc")}),
		"span ID of 3 bytes":  slices.Concat(valid, otlptest.Marshal(&tracepb.Span{ParentSpanId: []byte("abc")})),
		"no trace ID":         otlptest.Marshal(otlptest.NewSpan(0, "zero")),
		"no span ID":          valid[:18],
		"KeyValue has":        slices.Concat(valid, []byte{9<<3 | 2, 2, 0x0a, 9}),
		"nested more than":    otlptest.Marshal(otlptest.NewSpan(1, "deep", otlptest.NewAttribute("key", nested))),
	} {
		spanCount := 0
		err := otlp.ScanRequest(otlptest.NewRequest("service", valid, malformed, valid), func(*otlp.Source, model.TraceID, []byte) { spanCount++ })
		if err == nil || !strings.Contains(err.Error(), expected) || spanCount != 2 {
			t.Errorf("expected 2 spans and an error with %q, actual %d and %v", expected, spanCount, err)
		}
	}
}

func TestTruncatedRequestYieldsOnlyWholeResources(t *testing.T) {
	spans := otlptest.GenerateHTTPSpans(1, 4)
	whole, truncated := otlptest.NewRequest("first", spans[:2]...), otlptest.NewRequest("second", spans[2:]...)
	for length := 1; length < len(truncated); length++ {
		var actual [][]byte
		err := otlp.ScanRequest(slices.Concat(whole, truncated[:length]), func(_ *otlp.Source, _ model.TraceID, span []byte) {
			actual = append(actual, span)
		})
		if !errors.Is(err, otlp.ErrMalformedRequest) || !slices.EqualFunc(spans[:2], actual, bytes.Equal) {
			t.Fatalf("length %d: expected 2 spans, actual %d and error %v", length, len(actual), err)
		}
	}
}

func TestSourceMustNotContainSpans(t *testing.T) {
	source := otlptest.NewSource("service")
	source.Scope = otlptest.Marshal(&tracepb.ScopeSpans{Spans: []*tracepb.Span{otlptest.NewSpan(2, "foreign")}})
	if otlp.ValidateSource(source) == nil {
		t.Error("expected an error")
	}
}

func TestRepairUTF8(t *testing.T) {
	span := otlptest.Marshal(otlptest.NewSpan(1, "name", otlptest.NewAttribute("key", "a##b")))
	actual, err := otlp.RepairUTF8(otlptest.NewRequest("service", bytes.Replace(span, []byte("##"), []byte("\xff\xfe"), 1)))
	expected := otlptest.NewRequest("service", otlptest.Marshal(otlptest.NewSpan(1, "name", otlptest.NewAttribute("key", "a\uFFFDb"))))
	if err != nil || !bytes.Equal(expected, actual) {
		t.Errorf("expected %q, actual %q and error %v", expected, actual, err)
	}
}

func BenchmarkReadSpan(b *testing.B) {
	spans := otlptest.GenerateHTTPSpans(1, 1024)
	var fields otlp.SpanFields
	for name, read := range map[string]func([]byte) error{
		"scan":      func(span []byte) error { return otlp.ScanSpan(span, &fields) },
		"validate":  func(span []byte) error { return otlp.ValidateSpan(span, &fields) },
		"unmarshal": func(span []byte) error { return proto.Unmarshal(span, new(tracepb.Span)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.SetBytes(int64(len(spans[0])))
			for index := 0; b.Loop(); index++ {
				if err := read(spans[index%len(spans)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestHashContentIgnoresOnlyTheEncoding(t *testing.T) {
	hashSpans := func(request []byte) (hashes []uint64) {
		require.NoError(t, otlp.ScanRequest(request, func(source *otlp.Source, _ model.TraceID, span []byte) {
			hashes = append(hashes, otlp.HashContent(source, span))
		}))
		return hashes
	}
	var similarSpans [][]byte
	for _, value := range []any{"", 0, false, 0.0, []byte{}, []any{}, []any{0}, []any{1, 2}, []any{2, 1}, "1", 1, true} {
		similarSpans = append(similarSpans, otlptest.Marshal(otlptest.NewSpan(1, "name", otlptest.NewAttribute("key", value))))
	}
	similar := append(otlptest.NewRequest("first", similarSpans...), otlptest.NewRequest("second", similarSpans...)...)
	for _, request := range append(readSamples(t), similar) {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
		require.NoError(t, err)
		reencoded, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
		require.NoError(t, err)
		expected := hashSpans(request)
		require.Equal(t, expected, hashSpans(reencoded))
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(expected))), len(expected))
	}
}
