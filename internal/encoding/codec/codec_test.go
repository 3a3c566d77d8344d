package codec

import (
	"encoding/binary"
	"errors"
	"math"
	"testing"
)

func TestReaderRejectsMalformedInput(t *testing.T) {
	cases := map[string]struct {
		input []byte
		read  func(*Reader)
	}{
		"truncated integer":       {[]byte{1, 2, 3}, func(r *Reader) { r.ReadFixed32() }},
		"truncated varint":        {[]byte{0x80}, func(r *Reader) { r.ReadUvarint() }},
		"varint above 32 bits":    {binary.AppendUvarint(nil, math.MaxUint32+1), func(r *Reader) { r.ReadUvarint32() }},
		"length past the end":     {[]byte{2, 'a'}, func(r *Reader) { r.ReadBytes() }},
		"count past the end":      {[]byte{2, 0, 0, 0}, func(r *Reader) { r.ReadRaw(r.ReadCount(2) + 1) }},
		"trailing byte":           {[]byte{1, 2}, func(r *Reader) { r.ReadUint8() }},
		"valid read after a fail": {[]byte{1}, func(r *Reader) { r.ReadFixed64(); r.ReadUint8() }},
	}
	for name, testCase := range cases {
		reader := NewReader(testCase.input)
		testCase.read(&reader)
		if err := reader.Finish(); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrMalformed)
		}
	}
}

func TestReadBytesDoesNotExposeFollowingInput(t *testing.T) {
	reader := NewReader(AppendBytes(AppendBytes(nil, "first"), "second"))
	first := append(reader.ReadBytes(), "overwrite"[:3]...)
	if second := reader.ReadString(); string(first) != "firstove" || second != "second" || reader.Finish() != nil {
		t.Errorf("read %q and %q with error %v", first, second, reader.Finish())
	}
}
