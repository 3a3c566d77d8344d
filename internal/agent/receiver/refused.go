package receiver

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpjson"
)

// The host's loss interval covers only the traces whose period it overlaps. A refused request may also have a late span of a
// finished trace, so it is searched for trace IDs in constant memory.
const (
	// searchTimeout keeps the refusal quick. With admissionTimeout it is below the default timeout of exporters.
	searchTimeout = 1500 * time.Millisecond
	// Beyond maxSearchCount concurrent searches, only the part of a request that was read before its refusal is searched.
	maxSearchCount    = 4
	searchBufferBytes = 16 << 10
	// jsonOverlapBytes exceeds the length of a member traceId, which may cross the end of the buffer.
	jsonOverlapBytes = 256
	refusedBatchSize = 128
	// jsonSpanDepth counts the objects and arrays around the members of a span.
	jsonSpanDepth = 7
)

// traceIDPath has the numbers of the fields resource_spans, scope_spans, spans and trace_id.
var traceIDPath = []protowire.Number{1, 2, 2, 1}

var errMalformedField = errors.New("malformed protobuf field")

// markRefusedTraces passes the trace IDs of a request whose read has failed with readErr to the sink. prefix is the part that
// was read, and rest is the decompressed remainder. It returns readErr, or errTooLarge in place of errBusy if no retry can succeed.
func (receiver *Receiver) markRefusedTraces(ctx context.Context, sent payload, prefix []byte, rest io.Reader, readErr error) error {
	defer receiver.backlog.startWait(ctx)() // The loss is not recorded yet.
	var source io.Reader = bytes.NewReader(prefix)
	if (errors.Is(readErr, errTooLarge) || errors.Is(readErr, errBusy)) && receiver.searchSlots.TryAcquire(1) {
		defer receiver.searchSlots.Release(1)
		deadline := time.Now().Add(receiver.searchTimeout)
		if source = io.MultiReader(source, deadlineReader{rest, deadline}); sent.setReadDeadline != nil {
			sent.setReadDeadline(deadline)
		}
	}
	var ids []model.TraceID
	var sinkErr error
	flushIDs := func() {
		if len(ids) > 0 && sinkErr == nil {
			sinkErr = receiver.sink.MarkRefused(ids)
		}
		ids = ids[:0]
	}
	addID := func(id model.TraceID) {
		if id == (model.TraceID{}) || slices.Contains(ids, id) {
			return
		}
		if ids = append(ids, id); len(ids) == refusedBatchSize {
			flushIDs()
		}
	}
	counter := &io.LimitedReader{R: source, N: math.MaxInt64}
	if sent.isJSON {
		searchJSON(bufio.NewReaderSize(&linkFilter{source: counter}, searchBufferBytes), addID)
	} else {
		input := bufio.NewReaderSize(counter, searchBufferBytes)
		_ = (&fieldReader{input: input}).searchMessage(math.MaxInt64, traceIDPath, addID) // Every search ends with an error.
	}
	flushIDs()
	if errors.Is(readErr, errBusy) {
		unreadBytes := int64(receiver.memory.maxRequestBytes) + 1 - (math.MaxInt64 - counter.N)
		if _, err := io.CopyN(io.Discard, source, max(unreadBytes, 0)); err == nil {
			return receiver.memory.newTooLargeError()
		}
	}
	return readErr
}

// deadlineReader fails the reads that start after its deadline.
type deadlineReader struct {
	source   io.Reader
	deadline time.Time
}

func (r deadlineReader) Read(destination []byte) (int, error) {
	if time.Now().After(r.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return r.source.Read(destination)
}

// linkFilter replaces the JSON text that is nested in the members of a span with spaces, because a link also has a traceId.
type linkFilter struct {
	source                io.Reader
	depth                 int
	isInString, isEscaped bool
}

func (f *linkFilter) Read(destination []byte) (int, error) {
	length, err := f.source.Read(destination)
	for index, character := range destination[:length] {
		switch {
		case f.isEscaped:
			f.isEscaped = false
		case character == '"':
			f.isInString = !f.isInString
		case f.isInString:
			f.isEscaped = character == '\\'
		case character == '{' || character == '[':
			f.depth++
		case character == '}' || character == ']':
			f.depth--
		}
		if f.depth > jsonSpanDepth {
			destination[index] = ' '
		}
	}
	return length, err
}

func searchJSON(input *bufio.Reader, visit func(model.TraceID)) {
	for {
		text, err := input.Peek(input.Size())
		for id := range otlpjson.FindTraceIDs(text) {
			visit(id)
		}
		if err != nil {
			return
		}
		_, _ = input.Discard(len(text) - jsonOverlapBytes) // These bytes are buffered.
	}
}

// fieldReader reads protobuf fields from a stream. offset counts the consumed bytes.
type fieldReader struct {
	input  *bufio.Reader
	offset uint64
}

// ReadByte implements io.ByteReader.
func (r *fieldReader) ReadByte() (byte, error) {
	r.offset++
	return r.input.ReadByte()
}

// readHeader consumes a field up to its content, and returns the length of that. A varint has no content.
func (r *fieldReader) readHeader() (number protowire.Number, wireType protowire.Type, length uint64, err error) {
	tag, err := binary.ReadUvarint(r)
	if err != nil {
		return 0, 0, 0, err
	}
	switch number, wireType = protowire.DecodeTag(tag); wireType {
	case protowire.VarintType:
		_, err = binary.ReadUvarint(r)
	case protowire.Fixed32Type:
		length = 4
	case protowire.Fixed64Type:
		length = 8
	case protowire.BytesType:
		length, err = binary.ReadUvarint(r)
	default:
		err = errMalformedField
	}
	if err == nil && (!number.IsValid() || length > math.MaxInt32) {
		err = errMalformedField
	}
	return number, wireType, length, err
}

// searchMessage consumes the message that ends at endOffset, and visits each trace ID at path.
func (r *fieldReader) searchMessage(endOffset uint64, path []protowire.Number, visit func(model.TraceID)) error {
	for r.offset < endOffset {
		number, wireType, length, err := r.readHeader()
		if err != nil {
			return err
		}
		var id model.TraceID
		switch isOnPath := number == path[0] && wireType == protowire.BytesType; {
		case isOnPath && len(path) > 1:
			err, length = r.searchMessage(r.offset+length, path[1:], visit), 0
		case isOnPath && length == uint64(len(id)):
			if _, err = io.ReadFull(r.input, id[:]); err == nil {
				visit(id)
			}
		default:
			_, err = r.input.Discard(int(length))
		}
		if r.offset += length; err != nil {
			return err
		}
	}
	return nil
}
