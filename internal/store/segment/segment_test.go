package segment

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

func makeRevision(number byte) *model.Revision {
	return &model.Revision{
		Header: model.TraceHeader{TraceID: model.TraceID{number}, Revision: 1, Status: model.StatusIncomplete, ConfirmedLoss: true,
			AcceptedAtUnixMicro: 5, StartUnixNano: 9, EndUnixNano: 7, SpanCount: 3, HostCount: 2,
			Terms: model.AppendTerm(nil, model.TermService, "checkout")},
		Manifest: []byte("manifest"),
		Data:     []model.HostData{{HostIndex: 1, Blocks: bytes.Repeat([]byte(magic), int(number))}},
	}
}

func getTestLocation(offset int64) Location {
	return Location{LogID: 7, Pack: catalog.PackID{Term: 2, Number: 1}, Offset: offset}
}

// buildSegment compresses if number is even.
func buildSegment(builder *Builder, number byte, location Location) *Segment {
	builder.Reset()
	builder.Add(makeRevision(number))
	encoded := builder.Encode(number%2 == 0)
	encoded.SetLocation(location)
	return encoded
}

func getOnlyPage(encoded *Segment) []byte {
	return encoded.Bytes()[HeaderBytes : encoded.Length-encoded.FooterLength]
}

func TestPageRoundTrip(t *testing.T) {
	for _, number := range []byte{1, 200} {
		actual, err := DecodePage(getOnlyPage(buildSegment(new(Builder), number, getTestLocation(0))))
		if expected := *makeRevision(number); err != nil || !reflect.DeepEqual(actual.Revision, expected) {
			t.Errorf("page decodes to %+v with error %v, expected %+v", actual, err, expected)
		}
	}
}

func TestScanExcludesExactlyTheDamagedSegment(t *testing.T) {
	var pack []byte
	var extents []catalog.Extent
	for number := range byte(3) {
		encoded := buildSegment(new(Builder), number+1, getTestLocation(int64(len(pack))))
		pack, extents = append(pack, encoded.Bytes()...), append(extents, encoded.GetExtent())
	}
	for _, damaged := range extents {
		expected := catalog.ExtentSet{{End: int64(len(pack))}}.Subtract(catalog.ExtentSet{damaged})
		for offset := damaged.Start; offset < damaged.End; offset++ {
			pack[offset] ^= 1
			if actual := FindValidExtents(pack, getTestLocation(0)); !slices.Equal(actual, expected) {
				t.Fatalf("with offset %d damaged the valid extents are %v, expected %v", offset, actual, expected)
			}
			pack[offset] ^= 1
		}
	}
	otherLog := Location{LogID: 8, Pack: getTestLocation(0).Pack}
	for _, location := range []Location{getTestLocation(1), otherLog} {
		if actual := FindValidExtents(pack, location); len(actual) > 0 {
			t.Errorf("extents %v are valid at the wrong location %v", actual, location)
		}
	}
}

func TestBuilderReusesOnlyReleasedMemory(t *testing.T) {
	var builder Builder
	retained := buildSegment(&builder, 1, getTestLocation(0))
	retained.Retain()
	expected := slices.Clone(retained.Bytes())
	for number := range byte(4) {
		buildSegment(&builder, number+2, getTestLocation(0))
	}
	if !bytes.Equal(retained.Bytes(), expected) {
		t.Error("a later segment overwrote a retained one")
	}
	first := &buildSegment(&builder, 1, getTestLocation(0)).Bytes()[0]
	if second := &buildSegment(&builder, 1, getTestLocation(0)).Bytes()[0]; first != second {
		t.Error("the memory of an unreferenced segment was not reused")
	}
}

// The fuzz targets append a valid checksum, so that inputs reach the parser behind it.

func FuzzDecodePage(f *testing.F) {
	for _, number := range []byte{1, 200} {
		page := getOnlyPage(buildSegment(new(Builder), number, getTestLocation(0)))
		f.Add(page[:len(page)-checksum.Size])
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		expected, err := DecodePage(checksum.Append(slices.Clone(payload), 0))
		if err != nil {
			return
		}
		var builder Builder
		builder.Add(&expected.Revision)
		encoded := builder.Encode(true)
		encoded.SetLocation(getTestLocation(0))
		if actual, err := DecodePages(encoded.Bytes()); err != nil || !reflect.DeepEqual(actual[0].Revision, expected.Revision) {
			t.Errorf("page decodes to %+v with error %v, expected %+v", actual, err, expected)
		}
	})
}

func FuzzFindValidExtents(f *testing.F) {
	data := buildSegment(new(Builder), 1, getTestLocation(0)).Bytes()
	f.Add(data[:HeaderBytes-checksum.Size], data[HeaderBytes:])
	f.Fuzz(func(t *testing.T, header, body []byte) {
		pack := append(checksum.Append(slices.Clone(header), 0), body...)
		for _, extent := range FindValidExtents(pack, getTestLocation(0)) {
			if extent.Length() < HeaderBytes || extent.End > int64(len(pack)) {
				t.Errorf("extent %v is not a segment in %d bytes", extent, len(pack))
			}
		}
	})
}

func TestSmallSegmentDoesNotReuseTheBufferOfALargeSegment(t *testing.T) {
	const largeBytes = 1 << 20
	var builder Builder
	large := makeRevision(1)
	large.Data[0].Blocks = make([]byte, largeBytes)
	builder.Add(large)
	builder.Encode(false)
	if capacity := cap(buildSegment(&builder, 1, getTestLocation(0)).data); capacity >= largeBytes {
		t.Errorf("small segment has capacity %d, expected less than %d", capacity, largeBytes)
	}
}
