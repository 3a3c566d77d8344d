package otlpjson

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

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

func TestSampleRoundTrip(t *testing.T) {
	document, err := os.ReadFile("../../../testdata/otlp-samples/node-client.json")
	if err != nil {
		t.Fatal(err)
	}
	expected, err := ConvertToProtobuf(document)
	if err != nil || len(expected) == 0 {
		t.Fatalf("converted to %d bytes: %v", len(expected), err)
	}
	if document, err = ConvertToJSON(expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := ConvertToProtobuf(document); err != nil || !bytes.Equal(expected, actual) {
		t.Errorf("the round trip changed the request: %v", err)
	}
}

func TestConvertValidSpans(t *testing.T) {
	var accepted, rejected []model.TraceID
	request, err := ConvertValidSpans([]byte(mixedDocument), func(id model.TraceID, _ error) { rejected = append(rejected, id) })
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
		if _, err := ConvertValidSpans([]byte(document), func(model.TraceID, error) {}); err == nil {
			t.Errorf("expected an error for %.40q", document)
		}
	}
}

// FuzzConvertValidSpans checks that whatever ingest accepts as JSON can be served as JSON.
func FuzzConvertValidSpans(f *testing.F) {
	f.Add([]byte(mixedDocument))
	f.Add([]byte(strings.Replace(mixedDocument, "shop", "sh\xffop", 1)))
	f.Fuzz(func(t *testing.T, document []byte) {
		request, _ := ConvertValidSpans(document, func(model.TraceID, error) {})
		var accepted otlp.Builder
		_ = otlp.ScanRequest(request, func(source *otlp.Source, _ model.TraceID, span []byte) { accepted.Add(source, span) })
		if actual, err := ConvertToJSON(accepted.AppendRequest(nil)); err != nil || !json.Valid(actual) || !utf8.Valid(actual) {
			t.Fatalf("invalid output %q: %v", actual, err)
		}
	})
}
