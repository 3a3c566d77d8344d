package peerrpc

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"io"
	"reflect"
)

const listBufferBytes = 64 << 10

// encodeResponse writes a slice as a gob stream of its length and then each element, and any other value as JSON.
// A slice may hold gigabytes of span data, so neither end buffers its whole encoding.
func encodeResponse(output io.Writer, response any) error {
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
