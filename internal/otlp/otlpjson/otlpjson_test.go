package otlpjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

const mixedDocument = `{"resourceSpans": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}]},
 "scopeSpans": [{"spans": [
  {"traceId": "000000000000000000000000000000AB", "spanId": "00000000000000CD", "unknownField": 1},
  {"traceId": "0000000000000002", "spanId": "0000000000000001"},
  {"traceId": "00000000000000000000000000000003", "spanId": "not hexadecimal!"},
  {"traceId": "00000000000000000000000000000004", "spanId": "0000000000000001", "startTimeUnixNano": []}]}]}]}`

const fullDocument = `{"other": [{"a": "]\""}, 1e3], "resource_spans": [{"scopeSpans": [{"schemaUrl": "s", "spans": [{
 "trace_id": "0102030405060708090a0b0c0d0e0f10", "spanId": "0102030405060708", "parentSpanId": "", "traceState": "a=b", "flags": 257,
 "n\u0061me": "\"\\\/\b\f\n\r\t\u00e9\ud83d\ude00", "kind": "SPAN_KIND_CLIENT", "startTimeUnixNano": "18446744073709551615", "endTimeUnixNano": 2,
 "attributes": [{"key": "empty", "value": {"stringValue": ""}}, {"key": "false", "value": {"boolValue": false}}, {"key": "none", "value": {}},
  {"key": "list", "value": {"arrayValue": {"values": [{"intValue": "-1"}, {"intValue": 0}, {"doubleValue": -1.5e3}, {"doubleValue": "Infinity"},
   {"boolValue": true}, {"bytesValue": "AP8="}, {"kvlistValue": {"values": [{"key": "k", "value": {"stringValue": "v"}}]}}]}}}],
 "droppedAttributesCount": 1, "droppedEventsCount": "2", "droppedLinksCount": 3, "status": {"code": "STATUS_CODE_ERROR", "message": "m"},
 "events": [{"timeUnixNano": "3", "name": "e", "attributes": [{"key": "k"}], "droppedAttributesCount": 4}, {"attributes": null}],
 "links": [{"traceId": "1102030405060708090a0b0c0d0e0f10", "spanId": "1102030405060708", "traceState": "c=d", "attributes": [{"key": "k"}],
  "droppedAttributesCount": 5, "flags": 1}]}],
 "scope": {"name": "n", "version": "v", "attributes": [{"key": "k"}], "droppedAttributesCount": 6}}], "schemaUrl": "r",
 "resource": {"attributes": [{"key": "k"}], "droppedAttributesCount": 7,
  "entityRefs": [{"schemaUrl": "e", "type": "t", "idKeys": ["a", ""], "descriptionKeys": ["b"]}]}}]}`

func generateDocument(t testing.TB) []byte {
	document, err := ConvertToJSON(otlptest.NewRequest("checkout", otlptest.GenerateHTTPSpans(1, 512)...))
	if err != nil {
		t.Fatal(err)
	}
	return document
}

func TestConversionMatchesOfficialDecoder(t *testing.T) {
	sample, err := os.ReadFile("../../../testdata/otlp-samples/node-client.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, document := range [][]byte{sample, []byte(fullDocument), generateDocument(t)} {
		traces, decodeErr := new(ptrace.JSONUnmarshaler).UnmarshalTraces(document)
		if decodeErr != nil {
			t.Fatal(decodeErr)
		}
		expected, encodeErr := new(ptrace.JSONMarshaler).MarshalTraces(traces)
		request, convertErr := ConvertInPlace(document, 1<<20, func(_ model.TraceID, cause error) { t.Error(cause) })
		actual, err := ConvertToJSON(request)
		if err = errors.Join(encodeErr, convertErr, err); err != nil || !bytes.Equal(expected, actual) {
			t.Errorf("expected %.2000s, actual %.2000s and error %v", expected, actual, err)
		}
	}
}

func TestMalformedSourceOrSyntaxRejectsConvertedSpans(t *testing.T) {
	for _, ending := range []string{`}]}]`, `}]}]} x`, `, "scope": {"name": 1}}]}]}`, `}], "schemaUrl": []}]}`} {
		rejected := map[model.TraceID]bool{}
		request, err := ConvertInPlace([]byte(strings.TrimSuffix(mixedDocument, "}]}]}")+ending), 1<<20, func(id model.TraceID, _ error) { rejected[id] = true })
		if err == nil || len(request) > 0 || len(rejected) != 4 {
			t.Errorf("ending %s: expected an error and 4 rejected traces, actual %v and %v", ending, err, rejected)
		}
	}
}

func BenchmarkConvertInPlace(b *testing.B) {
	document := generateDocument(b)
	buffer := bytes.Clone(document)
	b.SetBytes(int64(len(document)))
	b.ReportAllocs()
	for b.Loop() {
		copy(buffer, document)
		if _, err := ConvertInPlace(buffer, 1<<20, nil); err != nil {
			b.Fatal(err)
		}
	}
}

func TestConvertInPlace(t *testing.T) {
	var accepted, rejected []model.TraceID
	request, err := ConvertInPlace([]byte(mixedDocument), 1<<20, func(id model.TraceID, _ error) { rejected = append(rejected, id) })
	if err != nil {
		t.Fatal(err)
	}
	err = otlp.ScanRequest(request, func(source *otlp.Source, id model.TraceID, _ []byte) {
		if string(otlp.GetServiceName(source)) == "shop" {
			accepted = append(accepted, id)
		}
	})
	if expected := []model.TraceID{otlptest.NewTraceID(0xab), otlptest.NewTraceID(2)}; err != nil || !slices.Equal(expected, accepted) {
		t.Errorf("expected accepted %v, actual %v and error %v", expected, accepted, err)
	}
	if expected := []model.TraceID{otlptest.NewTraceID(3), otlptest.NewTraceID(4)}; !slices.Equal(expected, rejected) {
		t.Errorf("expected rejected %v, actual %v", expected, rejected)
	}
}

func TestMalformedDocumentIsAnError(t *testing.T) {
	for _, document := range []string{"", "[]", "{} {}", `{"resourceSpans": 1}`, mixedDocument[:200], strings.Repeat(`{"a":`, 1e5)} {
		if _, err := ConvertInPlace([]byte(document), 1<<20, func(model.TraceID, error) {}); err == nil {
			t.Errorf("expected an error for %.40q", document)
		}
	}
}

// FuzzConvertInPlace checks that whatever ingest accepts as JSON can be served as JSON.
func FuzzConvertInPlace(f *testing.F) {
	f.Add([]byte(mixedDocument))
	f.Add([]byte(fullDocument))
	f.Add([]byte(strings.Replace(mixedDocument, "shop", "sh\xffop", 1)))
	f.Fuzz(func(t *testing.T, document []byte) {
		request, _ := ConvertInPlace(bytes.Clone(document), 1<<20, func(model.TraceID, error) {})
		var accepted otlp.Builder
		err := otlp.ScanRequest(request, func(source *otlp.Source, _ model.TraceID, span []byte) { accepted.Add(source, span) })
		if errors.Is(err, otlp.ErrMalformedRequest) {
			t.Fatal(err)
		}
		if actual, err := ConvertToJSON(accepted.AppendRequest(nil)); err != nil || !json.Valid(actual) || !utf8.Valid(actual) {
			t.Fatalf("invalid output %q: %v", actual, err)
		}
	})
}
