package segment

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// Pointer locates a payload: the span data of one page, in a stripe.
type Pointer struct {
	Stripe catalog.Stripe
	// Range is relative to the concatenated data pieces of the stripe.
	Range catalog.Extent
}

// Page is one revision, and optionally copies of those before it.
type Page struct {
	model.Revision
	// Earlier is empty, or holds all earlier revisions, so that the trace outlives their pages.
	Earlier []model.Revision
	// Payload is zero unless the span data is in a stripe. Data is then nil until AttachPayload.
	Payload Pointer
	// SharedFrame is empty unless Shared is in a frame of its own. It is relative to the page, so it is negative.
	SharedFrame catalog.Extent

	earlierDataCounts []uint32
}

// HasPayload reports whether the page's span data is in a stripe.
func (page *Page) HasPayload() bool { return page.Payload.Range.End > 0 }

// appendDescription appends the header and the manifest of a revision.
func appendDescription(dst []byte, revision *model.Revision) []byte {
	header := &revision.Header
	dst = binary.AppendUvarint(append(dst, header.TraceID[:]...), uint64(header.Revision))
	dst = codec.AppendBool(append(dst, byte(header.Status)), header.ConfirmedLoss)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(header.AcceptedAtUnixMicro))
	dst = binary.LittleEndian.AppendUint64(dst, header.StartUnixNano)
	dst = binary.AppendUvarint(dst, header.EndUnixNano-header.StartUnixNano)
	dst = binary.AppendUvarint(dst, uint64(header.SpanCount))
	dst = binary.AppendUvarint(dst, uint64(header.HostCount))
	return codec.AppendBytes(codec.AppendBytes(dst, header.Terms), revision.Manifest)
}

func readDescription(reader *codec.Reader, revision *model.Revision) {
	header := &revision.Header
	header.TraceID = reader.ReadTraceID()
	header.Revision = reader.ReadUvarint32()
	header.Status = model.Status(reader.ReadUint8())
	header.ConfirmedLoss = reader.ReadBool()
	header.AcceptedAtUnixMicro = int64(reader.ReadFixed64())
	header.StartUnixNano = reader.ReadFixed64()
	header.EndUnixNano = header.StartUnixNano + reader.ReadUvarint()
	header.SpanCount = reader.ReadUvarint32()
	header.HostCount = reader.ReadUvarint32()
	header.Terms, revision.Manifest = reader.ReadBytes(), reader.ReadBytes()
}

// appendHostData appends the first count elements of queue. They have left the CPU cache since they were received, so it
// prefetches later ones.
func appendHostData(dst []byte, queue []model.HostData, count int) []byte {
	const prefetchDistance, maxPrefetchBytes = 4, 2048
	dst = binary.AppendUvarint(dst, uint64(count))
	for index, data := range queue[:count] {
		if index+prefetchDistance < len(queue) {
			blocks := queue[index+prefetchDistance].Blocks
			prefetch.LoadSlice(blocks[:min(len(blocks), maxPrefetchBytes)])
		}
		dst = codec.AppendBytes(binary.AppendUvarint(dst, uint64(data.HostIndex)), data.Blocks)
	}
	return dst
}

func readHostData(reader *codec.Reader) (data []model.HostData) {
	const minHostDataBytes = 2
	if count := reader.ReadCount(minHostDataBytes); count > 0 {
		data = make([]model.HostData, count)
	}
	for index := range data {
		data[index] = model.HostData{HostIndex: reader.ReadUvarint32(), Blocks: reader.ReadBytes()}
	}
	return data
}

// readShared returns nil for an empty value.
func readShared(reader *codec.Reader) []byte {
	if shared := reader.ReadBytes(); len(shared) > 0 {
		return shared
	}
	return nil
}

// appendTrailer appends nothing if the page has only the fields of format version 1.
func (page *Page) appendTrailer(dst []byte) []byte {
	if len(page.Earlier) == 0 && len(page.Shared) == 0 && page.SharedFrame.Length() == 0 && !page.HasPayload() {
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(len(page.Earlier)))
	for index := range page.Earlier {
		earlier := &page.Earlier[index]
		dst = binary.AppendUvarint(codec.AppendBytes(appendDescription(dst, earlier), earlier.Shared), uint64(len(earlier.Data)))
	}
	dst = codec.AppendBytes(dst, page.Shared)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(-page.SharedFrame.Start)), uint64(page.SharedFrame.Length()))
	if page.HasPayload() {
		dst = catalog.AppendStripe(dst, page.Payload.Stripe)
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(page.Payload.Range.Start)), uint64(page.Payload.Range.Length()))
	}
	return dst
}

func (page *Page) readTrailer(reader *codec.Reader) {
	for range reader.ReadCount(len(model.TraceID{})) {
		var earlier model.Revision
		readDescription(reader, &earlier)
		earlier.Shared = readShared(reader)
		page.Earlier, page.earlierDataCounts = append(page.Earlier, earlier), append(page.earlierDataCounts, reader.ReadUvarint32())
	}
	page.Shared, page.SharedFrame.Start = readShared(reader), -int64(reader.ReadUvarint32())
	if page.SharedFrame.End = page.SharedFrame.Start + int64(reader.ReadUvarint32()); page.SharedFrame.End > 0 {
		reader.Fail()
	}
	if reader.HasMore() {
		page.Payload.Stripe, page.Payload.Range.Start = catalog.ReadStripe(reader), int64(reader.ReadUvarint32())
		page.Payload.Range.End = page.Payload.Range.Start + int64(reader.ReadUvarint32())
	}
}

// distributeData gives each revision of the page its part of data.
func (page *Page) distributeData(reader *codec.Reader, data []model.HostData) {
	for index, count := range page.earlierDataCounts {
		if int(count) > len(data) {
			reader.Fail()
		} else if count > 0 {
			page.Earlier[index].Data, data = slices.Clip(data[:count]), data[count:]
		}
	}
	if len(data) > 0 {
		page.Data = data
	}
}

// DecodePage verifies and decodes a page. The result may alias frame.
func DecodePage(frame []byte) (page Page, err error) {
	record, err := DecodeFrame(frame)
	if err != nil {
		return Page{}, fmt.Errorf("decode page: %w", err)
	}
	reader := codec.NewReader(record)
	readDescription(&reader, &page.Revision)
	data := readHostData(&reader)
	if reader.HasMore() {
		page.readTrailer(&reader)
	}
	if !page.HasPayload() {
		page.distributeData(&reader, data)
	}
	if err := reader.Finish(); err != nil {
		return Page{}, fmt.Errorf("%w: page of %d bytes: %w", checksum.ErrCorrupt, len(frame), err)
	}
	return page, nil
}

// AttachPayload verifies the bytes at page.Payload and sets the Data of the page's revisions, which may alias frame.
func (page *Page) AttachPayload(frame []byte) error {
	record, err := DecodeFrame(frame)
	if err != nil {
		return fmt.Errorf("decode payload: %w", err)
	}
	reader := codec.NewReader(record)
	if id := model.TraceID(reader.ReadTraceID()); id != page.Header.TraceID {
		return fmt.Errorf("%w: payload holds trace %s, expected %s", checksum.ErrCorrupt, id, page.Header.TraceID)
	}
	page.distributeData(&reader, readHostData(&reader))
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: payload of %d bytes: %w", checksum.ErrCorrupt, len(frame), err)
	}
	return nil
}
