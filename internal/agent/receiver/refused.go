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

// A refused request is searched for trace IDs in constant memory. If the search reaches its end, the refusal concerns only those
// traces. Otherwise the host records a loss interval too, which does not cover the late spans of finished traces.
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
// was read, and rest is the decompressed remainder. It reports whether those were all IDs. It returns readErr, or errTooLarge
// in place of errBusy if no retry can succeed.
func (receiver *Receiver) markRefusedTraces(ctx context.Context, sent payload, prefix []byte, rest io.Reader, readErr error) (isComplete bool, err error) {
	defer receiver.backlog.startWait(ctx)() // The loss is not recorded yet.
	var source io.Reader = bytes.NewReader(prefix)
	readsRest := (errors.Is(readErr, errTooLarge) || errors.Is(readErr, errBusy)) && receiver.searchSlots.TryAcquire(1)
	if readsRest {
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
		isComplete = searchJSON(counter, addID)
	} else {
		isComplete = searchProtobuf(counter, addID)
	}
	flushIDs()
	isComplete = isComplete && readsRest && sinkErr == nil
	if errors.Is(readErr, errBusy) {
		unreadBytes := int64(receiver.memory.maxRequestBytes) + 1 - (math.MaxInt64 - counter.N)
		if _, err := io.CopyN(io.Discard, source, max(unreadBytes, 0)); err == nil {
			return isComplete, receiver.memory.newTooLargeError()
		}
	}
	return isComplete, readErr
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
	isInSpanList          bool // The last value that started one level above a span is an array.
	spanCount             int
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
			f.enterValue(character)
		case character == '}' || character == ']':
			f.depth--
		}
		if f.depth > jsonSpanDepth {
			destination[index] = ' '
		}
	}
	return length, err
}

func (f *linkFilter) enterValue(bracket byte) {
	f.depth++
	if f.depth == jsonSpanDepth-1 {
		f.isInSpanList = bracket == '['
	} else if f.depth == jsonSpanDepth && f.isInSpanList {
		f.spanCount++
	}
}

// searchJSON visits the trace ID of each span, and reports whether source is a whole document in which every span has one.
func searchJSON(source io.Reader, visit func(model.TraceID)) (isComplete bool) {
	filter, idCount := &linkFilter{source: source}, 0
	input := bufio.NewReaderSize(filter, searchBufferBytes)
	for {
		text, err := input.Peek(input.Size())
		for id := range otlpjson.FindTraceIDs(text) {
			visit(id)
			idCount++
		}
		if err != nil {
			return err == io.EOF && filter.depth == 0 && idCount == filter.spanCount && idCount > 0
		}
		for range otlpjson.FindTraceIDs(text[len(text)-jsonOverlapBytes:]) {
			idCount-- // The next round counts it again.
		}
		_, _ = input.Discard(len(text) - jsonOverlapBytes) // These bytes are buffered.
	}
}

// searchProtobuf visits the trace ID of each span, and reports whether source is a whole, well-formed request.
func searchProtobuf(source io.Reader, visit func(model.TraceID)) (isComplete bool) {
	reader := fieldReader{input: bufio.NewReaderSize(source, searchBufferBytes)}
	for {
		if _, err := reader.input.Peek(1); err != nil {
			return err == io.EOF && !reader.hasOddID && reader.offset > 0
		}
		if reader.searchField(traceIDPath, visit) != nil {
			return false
		}
	}
}

// fieldReader reads protobuf fields from a stream. offset counts the consumed bytes.
type fieldReader struct {
	input    *bufio.Reader
	offset   uint64
	hasOddID bool // A trace ID had another length than 16 bytes.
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

// searchField consumes one field, and visits each trace ID at path.
func (r *fieldReader) searchField(path []protowire.Number, visit func(model.TraceID)) error {
	number, wireType, length, err := r.readHeader()
	if err != nil {
		return err
	}
	isOnPath, endOffset := number == path[0] && wireType == protowire.BytesType, r.offset+length
	if isOnPath && len(path) > 1 {
		for r.offset < endOffset && err == nil {
			err = r.searchField(path[1:], visit)
		}
		if err == nil && r.offset != endOffset {
			return errMalformedField
		}
		return err
	}
	r.offset = endOffset
	var id model.TraceID
	if !isOnPath || length != uint64(len(id)) {
		r.hasOddID = r.hasOddID || isOnPath
		_, err = r.input.Discard(int(length))
	} else if _, err = io.ReadFull(r.input, id[:]); err == nil {
		visit(id)
	}
	return err
}
