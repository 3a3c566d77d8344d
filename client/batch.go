package client

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// MaxBatchSize is the limit on the IDs of one GetTraces call.
	MaxBatchSize = 1000
	// BatchFormatVersion is the newest format of a batch response (docs/formats/trace-batch.md), whose first byte is its version.
	BatchFormatVersion = 3
	// DefaultBatchFormatVersion answers a request that names no version.
	DefaultBatchFormatVersion = 2
)

// The kinds of records.
const (
	recordNotFound = iota
	recordTrace
	recordError
)

const (
	recordHeaderBytes = 5
	maxRecordBytes    = 4 * model.MaxTraceBytes
	batchBufferBytes  = 32 << 10
)

// BatchRequest is the body of POST /api/v1/traces/batch.
type BatchRequest struct {
	TraceIDs []TraceID `json:"trace_ids"`
	// FormatVersion is the newest version that the caller can decode.
	FormatVersion int `json:"format_version,omitempty"`
}

// GetTraces reads up to MaxBatchSize traces in one request, at a fraction of the cost of GetTrace.
// The result has one element per ID, which is nil if no trigger was accepted or retention expired it.
func (c *Client) GetTraces(ctx context.Context, ids []TraceID) ([]*Trace, error) {
	return c.readBatch(ctx, "/api/v1/traces/batch", ids)
}

// GetTracesWithoutPromotion is GetTraces that does not hasten the collection of a deferred trace, or wait for it.
func (c *Client) GetTracesWithoutPromotion(ctx context.Context, ids []TraceID) ([]*Trace, error) {
	return c.readBatch(ctx, "/api/v1/traces/batch?promote=false", ids)
}

func (c *Client) readBatch(ctx context.Context, path string, ids []TraceID) ([]*Trace, error) {
	response, err := c.sendRequest(ctx, http.MethodPost, path, BatchRequest{TraceIDs: ids, FormatVersion: BatchFormatVersion})
	if err != nil {
		return nil, err
	}
	defer response.Close()
	return decodeBatch(response, ids)
}

// AppendBatchRecord appends the record of one trace in a batch response. trace is nil if it was not found.
func AppendBatchRecord(dst []byte, version byte, trace *Trace) []byte {
	if trace == nil {
		return appendRecordHeader(dst, recordNotFound, 0)
	}
	return append(AppendBatchRecordStart(dst, version, trace, len(trace.Protobuf)), trace.Protobuf...)
}

// AppendBatchRecordStart appends all of a trace's record except its spans, which must follow with protobufBytes bytes.
func AppendBatchRecordStart(dst []byte, version byte, trace *Trace, protobufBytes int) []byte {
	start := len(dst)
	dst = appendTrace(appendRecordHeader(dst, recordTrace, 0), trace)
	if version > DefaultBatchFormatVersion {
		dst = appendVersion3Fields(dst, trace)
	}
	dst = appendCount(dst, protobufBytes)
	binary.LittleEndian.PutUint32(dst[start+1:], uint32(len(dst)-start-recordHeaderBytes+protobufBytes))
	return dst
}

// AppendBatchError appends the record that ends a batch response which failed after it had started.
func AppendBatchError(dst []byte, failure *Error) []byte {
	content := appendStrings(appendCount(nil, failure.StatusCode), failure.Code, failure.Message)
	return append(appendRecordHeader(dst, recordError, len(content)), content...)
}

func appendRecordHeader(dst []byte, kind byte, length int) []byte {
	return binary.LittleEndian.AppendUint32(append(dst, kind), uint32(length))
}

func appendTrace(dst []byte, trace *Trace) []byte {
	dst = appendStrings(dst, trace.Status, trace.Evidence)
	dst = codec.AppendBool(appendCount(dst, trace.Revision), trace.Broadcast)
	for _, optional := range []time.Time{trace.FinishedAt, trace.FirstFinishedAt, trace.WatchedUntil} {
		dst = appendOptionalTime(dst, optional)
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
		dst = codec.AppendBool(appendStrings(dst, missing.Host, missing.Reason, missing.Detail, missing.SpanID, missing.Destination), missing.Confirmed)
	}
	dst = appendCount(dst, len(trace.Warnings))
	for _, warning := range trace.Warnings {
		dst = appendStrings(dst, warning.Kind, warning.Host, warning.SpanID)
	}
	return dst
}

func appendVersion3Fields(dst []byte, trace *Trace) []byte {
	dst = appendOptionalTime(codec.AppendBool(appendStrings(dst, trace.Gap), trace.Deferred), trace.GrantedAt)
	for _, missing := range trace.Missing {
		dst = codec.AppendBool(dst, missing.Unverified)
	}
	return dst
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

func appendOptionalTime(dst []byte, value time.Time) []byte {
	if dst = codec.AppendBool(dst, !value.IsZero()); value.IsZero() {
		return dst
	}
	return appendTime(dst, value)
}

// batchDecoder interns strings, because the traces of a batch repeat a few host and trigger names.
type batchDecoder struct {
	codec.Reader
	version byte
	strings map[string]string
}

func decodeBatch(response io.Reader, ids []TraceID) ([]*Trace, error) {
	input := bufio.NewReaderSize(response, batchBufferBytes)
	version, err := input.ReadByte()
	if err == nil && (version < DefaultBatchFormatVersion || version > BatchFormatVersion) {
		err = fmt.Errorf("format version is %d, expected %d to %d", version, DefaultBatchFormatVersion, BatchFormatVersion)
	}
	decoder, traces := batchDecoder{version: version, strings: map[string]string{}}, make([]*Trace, len(ids))
	for index := 0; err == nil && index < len(ids); index++ {
		traces[index], err = decoder.readRecord(input, ids[index])
	}
	if err != nil {
		return nil, fmt.Errorf("read batch response: %w", err)
	}
	if _, err := input.ReadByte(); err == nil { // Reading to the end also keeps the connection reusable.
		return nil, fmt.Errorf("batch response has more than %d records", len(ids))
	}
	return traces, nil
}

// readRecord reads a record into new memory, which the trace's Protobuf aliases.
func (d *batchDecoder) readRecord(input io.Reader, id TraceID) (trace *Trace, err error) {
	var header [recordHeaderBytes]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return nil, err
	}
	kind, length := header[0], binary.LittleEndian.Uint32(header[1:])
	if kind > recordError || length > maxRecordBytes {
		return nil, fmt.Errorf("record has kind %d and %d bytes, expected at most %d and %d", kind, length, recordError, maxRecordBytes)
	}
	content := make([]byte, length)
	if _, err := io.ReadFull(input, content); err != nil {
		return nil, err
	}
	switch d.Reader = codec.NewReader(content); kind {
	case recordError:
		return nil, &Error{StatusCode: int(d.ReadUvarint32()), Code: d.ReadString(), Message: d.ReadString()}
	case recordTrace:
		trace = d.readTrace(id)
	}
	return trace, d.Finish()
}

func (d *batchDecoder) readTrace(id TraceID) *Trace {
	trace := &Trace{TraceID: id, Status: d.readText(), Evidence: d.readText(), Revision: int(d.ReadUvarint32()), Broadcast: d.ReadBool()}
	trace.FinishedAt, trace.FirstFinishedAt, trace.WatchedUntil = d.readOptionalTime(), d.readOptionalTime(), d.readOptionalTime()
	trace.Triggers = readList(d, func() Trigger {
		return Trigger{Name: d.readText(), Host: d.readText(), AcceptedAt: d.readTime()}
	})
	trace.TriggersTruncated = model.MayOmitTriggers(len(trace.Triggers))
	trace.Hosts = readList(d, func() Host {
		return Host{Host: d.readText(), SpanCount: int(d.ReadUvarint32()), PinnedAt: d.readTime()}
	})
	trace.Missing = readList(d, func() Missing {
		return Missing{
			Host: d.readText(), Reason: d.readText(), Detail: d.readText(), SpanID: d.readText(), Destination: d.readText(), Confirmed: d.ReadBool(),
		}
	})
	trace.Warnings = readList(d, func() Warning {
		return Warning{Kind: d.readText(), Host: d.readText(), SpanID: d.readText()}
	})
	if d.version > DefaultBatchFormatVersion {
		trace.Gap, trace.Deferred, trace.GrantedAt = d.readText(), d.ReadBool(), d.readOptionalTime()
		for index := range trace.Missing {
			trace.Missing[index].Unverified = d.ReadBool()
		}
	}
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

func (d *batchDecoder) readOptionalTime() time.Time {
	if !d.ReadBool() {
		return time.Time{}
	}
	return d.readTime()
}
