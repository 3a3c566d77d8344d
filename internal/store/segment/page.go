package segment

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/checksum"
	"github.com/dalmora-pay/retrace/internal/codec"
	"github.com/dalmora-pay/retrace/internal/compression"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/prefetch"
)

// A page is an encoding byte, the record of one revision in that encoding, and a checksum.
const (
	encodingPlain = 0
	encodingMinLZ = 1
)

// appendPage compresses each revision by itself: what its hosts repeat is most of the gain, and a lookup decodes no
// other trace. See journal/stored-bytes.md.
func appendPage(dst, record []byte, compress bool) []byte {
	start := len(dst)
	if compress {
		var isCompressed bool
		if dst, isCompressed = compression.Append(append(dst, encodingMinLZ), record); isCompressed {
			return checksum.Append(dst, start)
		}
	}
	return checksum.Append(append(append(dst[:start], encodingPlain), record...), start)
}

// extractRecord returns the record of a page, in new memory.
func extractRecord(page []byte) ([]byte, error) {
	payload, err := checksum.Verify(page)
	if err != nil || len(payload) == 0 {
		return nil, err
	}
	encoding, body := payload[0], payload[1:]
	if encoding == encodingPlain {
		return slices.Clone(body), nil
	}
	if encoding == encodingMinLZ {
		if record, err := compression.Decode(nil, body); err == nil {
			return record, nil
		}
	}
	return nil, fmt.Errorf("%w: body is not valid for encoding %d", checksum.ErrCorrupt, encoding)
}

// appendRecordStart appends all of a record except the elements of revision.Data.
func appendRecordStart(dst []byte, revision *model.Revision) []byte {
	header := &revision.Header
	dst = binary.AppendUvarint(append(dst, header.TraceID[:]...), uint64(header.Revision))
	dst = codec.AppendBool(append(dst, byte(header.Status)), header.ConfirmedLoss)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(header.AcceptedAtUnixMicro))
	dst = binary.LittleEndian.AppendUint64(dst, header.StartUnixNano)
	dst = binary.AppendUvarint(dst, header.EndUnixNano-header.StartUnixNano)
	dst = binary.AppendUvarint(dst, uint64(header.SpanCount))
	dst = binary.AppendUvarint(dst, uint64(header.HostCount))
	dst = codec.AppendBytes(codec.AppendBytes(dst, header.Terms), revision.Manifest)
	return binary.AppendUvarint(dst, uint64(len(revision.Data)))
}

// appendHostData appends the first count elements of queue. They have left the CPU cache since they were received, so it
// prefetches later ones.
func appendHostData(dst []byte, queue []model.HostData, count int) []byte {
	const prefetchDistance, maxPrefetchBytes = 4, 2048
	for index, data := range queue[:count] {
		if index+prefetchDistance < len(queue) {
			blocks := queue[index+prefetchDistance].Blocks
			prefetch.LoadSlice(blocks[:min(len(blocks), maxPrefetchBytes)])
		}
		dst = codec.AppendBytes(binary.AppendUvarint(dst, uint64(data.HostIndex)), data.Blocks)
	}
	return dst
}

func readTraceHeader(reader *codec.Reader, header *model.TraceHeader) {
	header.TraceID = reader.ReadTraceID()
	header.Revision = reader.ReadUvarint32()
	header.Status = model.Status(reader.ReadUint8())
	header.ConfirmedLoss = reader.ReadBool()
	header.AcceptedAtUnixMicro = int64(reader.ReadFixed64())
	header.StartUnixNano = reader.ReadFixed64()
	header.EndUnixNano = header.StartUnixNano + reader.ReadUvarint()
	header.SpanCount = reader.ReadUvarint32()
	header.HostCount = reader.ReadUvarint32()
	header.Terms = reader.ReadBytes()
}

func readRecord(reader *codec.Reader) model.Revision {
	var revision model.Revision
	readTraceHeader(reader, &revision.Header)
	revision.Manifest = reader.ReadBytes()
	const minHostDataBytes = 2
	if count := reader.ReadCount(minHostDataBytes); count > 0 {
		revision.Data = make([]model.HostData, count)
	}
	for index := range revision.Data {
		revision.Data[index] = model.HostData{HostIndex: reader.ReadUvarint32(), Blocks: reader.ReadBytes()}
	}
	return revision
}

// DecodePage verifies a page and returns its revision, which does not alias page.
func DecodePage(page []byte) (model.Revision, error) {
	record, err := extractRecord(page)
	if err != nil {
		return model.Revision{}, fmt.Errorf("decode page: %w", err)
	}
	reader := codec.NewReader(record)
	revision := readRecord(&reader)
	if err := reader.Finish(); err != nil {
		return model.Revision{}, fmt.Errorf("%w: page of %d bytes: %w", checksum.ErrCorrupt, len(page), err)
	}
	return revision, nil
}
