package peerrpc

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"encoding/json"
	"io"
	"reflect"
)

const listBufferBytes = 16 << 10

// Streamed is implemented by a pointer to a response that has its own encoding.
type Streamed interface {
	EncodeStream(io.Writer) error
	DecodeStream(*bufio.Reader) error
}

// encodeResponse writes a slice as a gob stream of its length and then each element, so neither end buffers its whole
// encoding. It writes any other value that is not Streamed as JSON.
func encodeResponse[Response any](output io.Writer, response Response) error {
	if streamed, ok := any(&response).(Streamed); ok {
		buffered := bufio.NewWriterSize(output, listBufferBytes)
		return cmp.Or(streamed.EncodeStream(buffered), buffered.Flush())
	}
	list := reflect.ValueOf(response)
	if list.Kind() != reflect.Slice {
		return json.NewEncoder(output).Encode(response)
	}
	buffered := bufio.NewWriterSize(output, listBufferBytes)
	encoder := gob.NewEncoder(buffered)
	err := encoder.Encode(list.Len())
	for index := 0; err == nil && index < list.Len(); index++ {
		err = encoder.EncodeValue(list.Index(index))
	}
	if err != nil {
		return err
	}
	return buffered.Flush()
}

func decodeResponse[Response any](input io.Reader, response *Response) error {
	if streamed, ok := any(response).(Streamed); ok {
		return streamed.DecodeStream(bufio.NewReaderSize(input, listBufferBytes))
	}
	list := reflect.ValueOf(response).Elem()
	if list.Kind() != reflect.Slice {
		return json.NewDecoder(io.LimitReader(input, maxBodyBytes)).Decode(response)
	}
	decoder := gob.NewDecoder(input)
	var length int
	err := decoder.Decode(&length)
	for index := 0; err == nil && index < length; index++ {
		list.Grow(1)
		list.SetLen(index + 1)
		err = decoder.DecodeValue(list.Index(index))
	}
	return err
}
