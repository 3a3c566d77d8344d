package coordinator

import (
	"bufio"
	"encoding/gob"
	"fmt"
	"io"

	"github.com/dalmora-pay/retrace/internal/model"
)

// lookupResponse has at least one trace, or one of its other fields is set. It implements peerrpc.Streamed.
type lookupResponse struct {
	Traces      []model.StoredTrace
	NeededBytes int64  // For the first trace.
	RefusedBy   string // A coordinator that lacks memory.
}

// lookupHeader is followed by the buffers themselves, because gob would copy them twice at each end.
type lookupHeader struct {
	Response      lookupResponse // Without the content of listBufferFields.
	BufferLengths []int
	BufferIndexes []int // Parallel to listBufferFields. Fields may share a buffer.
}

func (r *lookupResponse) listBufferFields() (fields []*[]byte) {
	for _, trace := range r.Traces {
		for revisionIndex := range trace.Revisions {
			revision := &trace.Revisions[revisionIndex]
			fields = append(fields, &revision.Shared)
			for index := range revision.Data {
				fields = append(fields, &revision.Data[index].Blocks)
			}
		}
	}
	return fields
}

// EncodeStream leaves the response without its span data.
func (r *lookupResponse) EncodeStream(output io.Writer) error {
	type bufferKey struct {
		start  *byte
		length int
	}
	header, buffers, indexByKey := lookupHeader{Response: *r}, [][]byte(nil), map[bufferKey]int{}
	for _, field := range r.listBufferFields() {
		var key bufferKey
		if len(*field) > 0 {
			key = bufferKey{&(*field)[0], len(*field)}
		}
		index, found := indexByKey[key]
		if !found {
			index, indexByKey[key] = len(buffers), len(buffers)
			buffers, header.BufferLengths = append(buffers, *field), append(header.BufferLengths, key.length)
		}
		header.BufferIndexes, *field = append(header.BufferIndexes, index), nil
	}
	err := gob.NewEncoder(output).Encode(header)
	for index := 0; err == nil && index < len(buffers); index++ {
		_, err = output.Write(buffers[index])
	}
	return err
}

func (r *lookupResponse) DecodeStream(input *bufio.Reader) error {
	var header lookupHeader
	if err := gob.NewDecoder(input).Decode(&header); err != nil {
		return err
	}
	buffers := make([][]byte, len(header.BufferLengths))
	for index, length := range header.BufferLengths {
		buffers[index] = make([]byte, length)
		if _, err := io.ReadFull(input, buffers[index]); err != nil {
			return err
		}
	}
	fields := header.Response.listBufferFields()
	if len(fields) != len(header.BufferIndexes) {
		return fmt.Errorf("response has %d buffer indexes, expected %d", len(header.BufferIndexes), len(fields))
	}
	for index, field := range fields {
		*field = buffers[header.BufferIndexes[index]]
	}
	*r = header.Response
	return nil
}
