package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
)

func encodeTestTable(rowCount int) []byte {
	var builder Builder
	for row := range rowCount {
		terms := model.AppendTerm(nil, model.TermService, fmt.Sprint(row%3))
		terms = model.AppendTerm(append(terms, terms...), model.TermAttribute, fmt.Sprint(row))
		builder.Add(&model.TraceHeader{TraceID: model.TraceID{byte(row)}, Status: model.StatusComplete, Terms: terms}, row, 1)
	}
	return builder.AppendTo(nil)
}

// matchMerged merges two copies of source, the second at offset 1000, and returns the rows that match.
func matchMerged(t *testing.T, source Decoded, query model.Query) []Row {
	t.Helper()
	var builder Builder
	builder.Merge(source, 0)
	builder.Merge(source, 1000)
	reader, err := NewBytesReader(builder.AppendTo(nil))
	if err != nil {
		t.Fatal(err)
	}
	rows, err := reader.Match(&query)
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestMergeRebasesRowsAndPostings(t *testing.T) {
	source, err := Decode(encodeTestTable(192))
	if err != nil {
		t.Fatal(err)
	}
	terms := model.AppendTerm(model.AppendTerm(nil, model.TermService, "2"), model.TermAttribute, "191")
	if actual := matchMerged(t, source, model.Query{Terms: terms}); len(actual) != 2 || actual[0].PageOffset != 191 || actual[1].PageOffset != 1191 {
		t.Errorf("rows are %v, expected page offsets 191 and 1191", actual)
	}
}

func TestEveryDamagedOrMissingByteIsDetected(t *testing.T) {
	encoded := encodeTestTable(20)
	for offset := range encoded {
		_, truncatedErr := Decode(encoded[:offset])
		encoded[offset] ^= 4
		if _, err := Decode(encoded); !errors.Is(err, checksum.ErrCorrupt) || !errors.Is(truncatedErr, checksum.ErrCorrupt) {
			t.Fatalf("at offset %d damage gives %v and truncation gives %v, expected ErrCorrupt", offset, err, truncatedErr)
		}
		encoded[offset] ^= 4
	}
}

// FuzzDecode also frames its inputs as sections with valid checksums, so that they reach the parsers behind those.
func FuzzDecode(f *testing.F) {
	source, _ := Decode(encodeTestTable(4))
	f.Add(source.sections[0], source.sections[1], source.sections[2], source.sections[3])
	f.Add(encodeTestTable(20), []byte{}, []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, keys, filters, names, bucket []byte) {
		_, _ = Decode(keys)
		directory, body := []byte{formatVersion, 1}, []byte(nil)
		for _, section := range [][]byte{keys, filters, names, bucket} {
			body = checksum.Append(append(body, section...), len(body))
			directory = binary.LittleEndian.AppendUint32(directory, uint32(getDirectorySize(4)+len(body)))
		}
		decoded, err := Decode(append(checksum.Append(directory, 0), body...))
		if err != nil {
			return
		}
		matchMerged(t, decoded, model.Query{Terms: names, Status: model.StatusComplete})
		if actual, expected := len(matchMerged(t, decoded, model.Query{})), 2*(len(keys)/keyBytes); actual != expected {
			t.Errorf("merged table has %d rows, expected %d", actual, expected)
		}
	})
}
