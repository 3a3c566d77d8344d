package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"time"

	"github.com/dalmora-pay/retrace/internal/codec"
)

const (
	// MaxBatchSize is the limit on the IDs of one GetTraces call.
	MaxBatchSize = 1000
	// BatchFormatVersion is the first byte of a batch response (docs/formats/trace-batch.md).
	BatchFormatVersion = 1
)

// BatchRequest is the body of POST /api/v1/traces/batch.
type BatchRequest struct {
	TraceIDs []TraceID `json:"trace_ids"`
}

// GetTraces reads up to MaxBatchSize traces in one request, at a fraction of the cost of GetTrace.
// The result has one element per ID, which is nil if no trigger was accepted or retention expired it.
func (c *Client) GetTraces(ctx context.Context, ids []TraceID) ([]*Trace, error) {
	content, err := c.call(ctx, http.MethodPost, "/api/v1/traces/batch", BatchRequest{TraceIDs: ids})
	if err != nil {
		return nil, err
	}
	return decodeBatch(content, ids)
}

// AppendBatchRecord appends the record of one trace in a batch response. trace is nil if it was not found.
func AppendBatchRecord(dst []byte, trace *Trace) []byte {
	if dst = codec.AppendBool(dst, trace != nil); trace == nil {
		return dst
	}
	dst = appendStrings(dst, trace.Status, trace.Evidence)
	dst = codec.AppendBool(appendCount(dst, trace.Revision), trace.Broadcast)
	if trace.Status != StatusCollecting {
		dst = appendTime(dst, trace.FinishedAt)
	}
	dst = appendCount(dst, len(trace.Triggers))
	for _, trigger := range trace.Triggers {
		dst = appendTime(appendStrings(dst, trigger.Name, trigger.Host), trigger.AcceptedAt)
	}
	dst = appendCount(dst, len(trace.Hosts))
	for _, host := range trace.Hosts {
		dst = appendTime(appendCount(appendStrings(dst, host.Host), host.SpanCount), host.PinnedAt)
	}
	dst = appendCount(dst, len(trace.Missing))
	for _, missing := range trace.Missing {
		dst = codec.AppendBool(appendStrings(dst, missing.Host, missing.Reason, missing.Detail), missing.Confirmed)
	}
	dst = appendCount(dst, len(trace.Warnings))
	for _, warning := range trace.Warnings {
		dst = appendStrings(dst, warning.Kind, warning.Host, warning.SpanID)
	}
	return codec.AppendBytes(dst, trace.Protobuf)
}

func appendStrings(dst []byte, values ...string) []byte {
	for _, value := range values {
		dst = codec.AppendBytes(dst, value)
	}
	return dst
}

func appendCount(dst []byte, count int) []byte { return binary.AppendUvarint(dst, uint64(count)) }

func appendTime(dst []byte, value time.Time) []byte {
	return binary.LittleEndian.AppendUint64(dst, uint64(value.UnixMicro()))
}

// batchDecoder interns strings, because the traces of a batch repeat a few host and trigger names.
type batchDecoder struct {
	codec.Reader
	strings map[string]string
}

func decodeBatch(content []byte, ids []TraceID) ([]*Trace, error) {
	decoder := batchDecoder{Reader: codec.NewReader(content), strings: map[string]string{}}
	if version := decoder.ReadUint8(); version != BatchFormatVersion {
		return nil, fmt.Errorf("batch response has format version %d, expected %d", version, BatchFormatVersion)
	}
	traces := make([]*Trace, len(ids))
	for index, id := range ids {
		if decoder.ReadBool() {
			traces[index] = decoder.readTrace(id)
		}
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode batch response: %w", err)
	}
	return traces, nil
}

func (d *batchDecoder) readTrace(id TraceID) *Trace {
	trace := &Trace{TraceID: id, Status: d.readText(), Evidence: d.readText(), Revision: int(d.ReadUvarint32()), Broadcast: d.ReadBool()}
	if trace.Status != StatusCollecting {
		trace.FinishedAt = d.readTime()
	}
	trace.Triggers = readList(d, func() Trigger {
		return Trigger{Name: d.readText(), Host: d.readText(), AcceptedAt: d.readTime()}
	})
	trace.Hosts = readList(d, func() Host {
		return Host{Host: d.readText(), SpanCount: int(d.ReadUvarint32()), PinnedAt: d.readTime()}
	})
	trace.Missing = readList(d, func() Missing {
		return Missing{Host: d.readText(), Reason: d.readText(), Detail: d.readText(), Confirmed: d.ReadBool()}
	})
	trace.Warnings = readList(d, func() Warning {
		return Warning{Kind: d.readText(), Host: d.readText(), SpanID: d.readText()}
	})
	trace.Protobuf = d.ReadBytes()
	return trace
}

func readList[Element any](decoder *batchDecoder, readElement func() Element) []Element {
	const minElementBytes = 3
	list := make([]Element, decoder.ReadCount(minElementBytes))
	for index := range list {
		list[index] = readElement()
	}
	return list
}

func (d *batchDecoder) readText() string {
	raw := d.ReadBytes()
	text, found := d.strings[string(raw)]
	if !found {
		text = string(raw)
		d.strings[text] = text
	}
	return text
}

func (d *batchDecoder) readTime() time.Time { return time.UnixMicro(int64(d.ReadFixed64())).UTC() }
