package segment

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/encoding/compression"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// StreamBufferBytes is the memory of ReadPageWithoutData. No longer frame is compressed.
const StreamBufferBytes = compression.MaxBytes + 64

// checksumWriter computes the checksum of the bytes that are written to it.
type checksumWriter struct{ sum uint32 }

func (w *checksumWriter) Write(data []byte) (int, error) {
	w.sum = checksum.ComputeWithSeed(w.sum, data)
	return len(data), nil
}

// DataRange locates the blocks of one model.HostData in an uncompressed frame.
type DataRange struct {
	HostIndex uint32
	Extent    catalog.Extent // Relative to the frame.
	checksum  uint32
}

// Verify checks that blocks are the bytes that the range had in the verified frame.
func (r DataRange) Verify(blocks []byte) error {
	if checksum.Compute(blocks) != r.checksum {
		return fmt.Errorf("%w: checksum mismatch in %d bytes of span data", checksum.ErrCorrupt, len(blocks))
	}
	return nil
}

// ReadPageWithoutData is DecodePage for an uncompressed frame of length bytes. It skips the blocks of the span data.
func ReadPageWithoutData(input io.Reader, length int64) (Page, error) {
	frame, _, err := scanFrame(input, length, skipDescription)
	if err != nil {
		return Page{}, err
	}
	return DecodePage(frame)
}

func skipDescription(reader *codec.Reader) (prefix []byte) {
	var revision model.Revision
	readDescription(reader, &revision)
	return appendDescription(nil, &revision)
}

func skipTraceID(reader *codec.Reader) (prefix []byte) {
	id := reader.ReadTraceID()
	return id[:]
}

// LocateData verifies the uncompressed frame with the span data of page, which is its payload if it has one. It returns the ranges
// of each revision, in commit order.
func (page *Page) LocateData(input io.Reader, length int64) (rangesByRevision [][]DataRange, err error) {
	skipPrefix := skipDescription
	if page.HasPayload() {
		skipPrefix = skipTraceID
	}
	frame, ranges, err := scanFrame(input, length, skipPrefix)
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(frame[1:], page.Header.TraceID[:]) {
		return nil, fmt.Errorf("%w: frame of %d bytes does not hold trace %s", checksum.ErrCorrupt, length, page.Header.TraceID)
	}
	for _, count := range page.earlierDataCounts {
		if int(count) > len(ranges) {
			return nil, fmt.Errorf("%w: frame has %d further ranges of span data, expected at least %d", checksum.ErrCorrupt, len(ranges), count)
		}
		rangesByRevision, ranges = append(rangesByRevision, ranges[:count]), ranges[count:]
	}
	return append(rangesByRevision, ranges), nil
}

// scanFrame verifies an uncompressed frame, and returns it without its blocks. skipPrefix returns the bytes before the span data.
func scanFrame(input io.Reader, length int64, skipPrefix func(*codec.Reader) []byte) (frame []byte, ranges []DataRange, err error) {
	var computed checksumWriter
	unread := &io.LimitedReader{R: input, N: length - checksum.Size}
	content := bufio.NewReaderSize(io.TeeReader(unread, &computed), StreamBufferBytes)
	prefix, err := content.Peek(int(min(length-checksum.Size, StreamBufferBytes)))
	if err != nil {
		return nil, nil, err
	}
	reader := codec.NewReader(prefix)
	encoding := reader.ReadUint8()
	if frame = append(startFrame(nil), skipPrefix(&reader)...); encoding != encodingPlain || !reader.HasMore() {
		return nil, nil, fmt.Errorf("frame of %d bytes has no uncompressed description in its first %d", length, len(prefix))
	}
	_, _ = content.Discard(len(frame)) // These bytes are buffered.
	count, err := binary.ReadUvarint(content)
	for frame = binary.AppendUvarint(frame, count); count > 0 && err == nil; count-- {
		hostIndex, indexErr := binary.ReadUvarint(content)
		blockBytes, lengthErr := binary.ReadUvarint(content)
		start := length - checksum.Size - unread.N - int64(content.Buffered())
		sum, readErr := discardWithChecksum(content, blockBytes)
		ranges = append(ranges, DataRange{uint32(hostIndex), catalog.Extent{Start: start, End: start + int64(blockBytes)}, sum})
		frame, err = append(binary.AppendUvarint(frame, hostIndex), 0), errors.Join(indexErr, lengthErr, readErr)
	}
	trailer, trailerErr := io.ReadAll(io.LimitReader(content, StreamBufferBytes))
	var stored uint32
	if err = errors.Join(err, trailerErr, binary.Read(input, binary.LittleEndian, &stored)); err != nil {
		return nil, nil, err
	}
	if stored != ^computed.sum {
		return nil, nil, fmt.Errorf("%w: checksum mismatch in a frame of %d bytes", checksum.ErrCorrupt, length)
	}
	return checksum.Append(slices.Concat(frame, trailer), 0), ranges, nil
}

// discardWithChecksum skips byteCount bytes, and returns their checksum.
func discardWithChecksum(input *bufio.Reader, byteCount uint64) (sum uint32, err error) {
	for byteCount > 0 {
		if _, err := input.Peek(1); err != nil {
			return 0, err
		}
		data, _ := input.Peek(int(min(byteCount, uint64(input.Buffered()))))
		sum, byteCount = checksum.ComputeWithSeed(sum, data), byteCount-uint64(len(data))
		_, _ = input.Discard(len(data))
	}
	return sum, nil
}

// bodyVerifier reads the bytes that follow header, up to the end of its segment.
type bodyVerifier func(header *Header, body *bufio.Reader) (isValid bool, err error)

func hasValidBody(header *Header, body *bufio.Reader) (bool, error) {
	sum, err := discardWithChecksum(body, uint64(header.Length-HeaderBytes))
	return sum == header.bodyChecksum, err
}

func hasValidFooter(header *Header, body *bufio.Reader) (bool, error) {
	if _, err := body.Discard(int(header.Length - HeaderBytes - header.FooterLength)); err != nil {
		return false, err
	}
	var footer bytes.Buffer
	if _, err := io.CopyN(&footer, body, header.FooterLength); err != nil {
		return false, err
	}
	_, err := table.Decode(footer.Bytes())
	return err == nil, nil
}

// ScanValidExtents is FindValidExtents for bytes of which it holds only scanBufferBytes. With an error, it returns the segments before it.
func ScanValidExtents(data *io.SectionReader, start Location) (catalog.ExtentSet, error) {
	return scanExtents(data, start, hasValidBody)
}

// scanExtents returns the segments in data that have a valid header and pass verify.
func scanExtents(data *io.SectionReader, start Location, verify bodyVerifier) (valid catalog.ExtentSet, err error) {
	const scanBufferBytes = 1 << 20
	input, offset := bufio.NewReaderSize(nil, int(min(data.Size()+HeaderBytes, scanBufferBytes))), int64(0)
	seekTo := func(target int64) {
		input.Reset(io.NewSectionReader(data, target-start.Offset, MaxBytes))
		offset = target
	}
	for seekTo(start.Offset); ; {
		if _, err := input.Peek(HeaderBytes); errors.Is(err, io.EOF) {
			return valid, nil
		} else if err != nil {
			return valid, err
		}
		buffered, _ := input.Peek(input.Buffered())
		distance := bytes.Index(buffered, []byte(magic))
		if distance < 0 {
			distance = len(buffered) - len(magic) + 1
		}
		var header Header
		if distance == 0 {
			if header, err = DecodeHeader(buffered); err != nil || !header.IsAt(Location{start.LogID, start.Pack, offset}) {
				distance = len(magic)
			}
		}
		if distance > 0 {
			_, _ = input.Discard(distance) // These bytes are buffered.
			offset += int64(distance)
			continue
		}
		_, _ = input.Discard(HeaderBytes)
		switch isValid, err := verify(&header, input); {
		case err == nil && isValid:
			valid, offset = valid.Add(header.GetExtent()), offset+header.Length
		case err == nil || errors.Is(err, io.EOF):
			seekTo(offset + int64(len(magic)))
		default:
			return valid, err
		}
	}
}
