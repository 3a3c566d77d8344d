package client

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func buildBatch() (traces []*Trace, ids []TraceID, encoded []byte) {
	at := time.UnixMicro(1_800_000_000_000_001).UTC()
	traces = []*Trace{nil, {
		TraceID: TraceID{2}, Status: StatusIncomplete, Evidence: "exact", Revision: 300, Broadcast: true, FinishedAt: at.Add(time.Second),
		Triggers: []Trigger{{Name: "slow", Host: "a", AcceptedAt: at}},
		Hosts:    []Host{{"a", 2, at.Add(time.Millisecond)}, {"b", 1000, at}},
		Missing: []Missing{
			{Host: "c", Reason: "evicted", Confirmed: true, Detail: "1 of 2 spans overwritten"},
			{Host: "a", Reason: ReasonCallUnresolved, SpanID: "0000000000000001", Destination: "api.partner.example"},
			{Host: "d", Reason: "unreachable", Unverified: true},
		},
		WatchedUntil: at.Add(time.Minute), FirstFinishedAt: at, Gap: GapConfirmed, GrantedAt: at,
		Warnings: []Warning{{Kind: "span_id_reused", Host: "d", SpanID: "01"}},
		Protobuf: []byte("spans"),
	}}
	return traces, []TraceID{{1}, {2}}, encodeBatch(traces)
}

func encodeBatch(traces []*Trace) []byte {
	encoded := []byte{BatchFormatVersion}
	for _, trace := range traces {
		encoded = AppendBatchRecord(encoded, BatchFormatVersion, trace)
	}
	return encoded
}

func TestBatchOfVersion2LacksTheLaterFields(t *testing.T) {
	traces, ids, _ := buildBatch()
	actual, err := decodeBatch(bytes.NewReader(AppendBatchRecord([]byte{2}, 2, traces[1])), ids[1:])
	traces[1].Gap, traces[1].GrantedAt, traces[1].Missing[2].Unverified = "", time.Time{}, false
	if err != nil || !reflect.DeepEqual(actual, traces[1:]) {
		t.Fatalf("decoded %+v, %v; expected %+v", actual, err, traces[1:])
	}
}

func TestBatchRoundTripAndTruncation(t *testing.T) {
	expected, ids, encoded := buildBatch()
	if actual, err := decodeBatch(bytes.NewReader(encoded), ids); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoded %+v, %v; expected %+v", actual, err, expected)
	}
	for length := range encoded {
		if _, err := decodeBatch(bytes.NewReader(encoded[:length]), ids); err == nil {
			t.Fatalf("a response cut to %d of %d bytes was accepted", length, len(encoded))
		}
	}
}

func FuzzDecodeBatch(f *testing.F) {
	_, ids, encoded := buildBatch()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, content []byte) {
		if expected, err := decodeBatch(bytes.NewReader(content), ids); err == nil {
			if actual, err := decodeBatch(bytes.NewReader(encodeBatch(expected)), ids); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("round trip gave %+v, %v; expected %+v", actual, err, expected)
			}
		}
	})
}

func TestWaitForTraceContinuesThroughUnavailability(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			writer.WriteHeader(http.StatusServiceUnavailable)
		case 2:
			_, _ = io.WriteString(writer, `{"status": "collecting"}`)
		case 3:
			_, _ = io.WriteString(writer, `{"status": "complete"}`)
		default:
			http.Error(writer, "text from a proxy", http.StatusBadGateway)
		}
	}))
	defer server.Close()
	client := New(server.URL, "")
	if trace, err := client.WaitForTrace(t.Context(), TraceID{1}); err != nil || trace.Status != StatusComplete {
		t.Fatalf("got %+v, %v; expected a complete trace", trace, err)
	}
	if _, err := client.WaitForTrace(t.Context(), TraceID{1}); !HasStatus(err, http.StatusBadGateway) || !strings.Contains(err.Error(), "text from a proxy") {
		t.Fatalf("error is %v, expected status 502 with the body", err)
	}
}

func TestGetStatusRejectsAnAgent(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"host": "web-1"}`)
	}))
	defer server.Close()
	if _, err := New(server.URL, "").GetStatus(t.Context()); err == nil || !strings.Contains(err.Error(), "agent of host web-1") {
		t.Fatalf("error is %v, expected one that names the agent", err)
	}
}
