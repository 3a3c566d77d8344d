package segment

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/encoding/compression"
	"github.com/dalmora-pay/retrace/internal/model"
)

// StreamBufferBytes is the memory of ReadPageWithoutData. No longer frame is compressed.
const StreamBufferBytes = compression.MaxBytes + 64

// checksumWriter computes the checksum of the bytes that are written to it.
type checksumWriter struct{ sum uint32 }

func (w *checksumWriter) Write(data []byte) (int, error) {
	w.sum = checksum.ComputeWithSeed(w.sum, data)
	return len(data), nil
}

// ReadPageWithoutData is DecodePage for an uncompressed frame of length bytes. It skips the blocks of the span data.
func ReadPageWithoutData(input io.Reader, length int64) (Page, error) {
	var computed checksumWriter
	content := bufio.NewReaderSize(io.TeeReader(io.LimitReader(input, length-checksum.Size), &computed), StreamBufferBytes)
	prefix, err := content.Peek(int(min(length-checksum.Size, StreamBufferBytes)))
	if err != nil {
		return Page{}, err
	}
	var revision model.Revision
	reader := codec.NewReader(prefix)
	encoding := reader.ReadUint8()
	if readDescription(&reader, &revision); encoding != encodingPlain || !reader.HasMore() {
		return Page{}, fmt.Errorf("page of %d bytes has no uncompressed description in its first %d", length, len(prefix))
	}
	frame := appendDescription(startFrame(nil), &revision)
	_, _ = content.Discard(len(frame)) // These bytes are buffered.
	count, err := binary.ReadUvarint(content)
	for frame = binary.AppendUvarint(frame, count); count > 0 && err == nil; count-- {
		hostIndex, indexErr := binary.ReadUvarint(content)
		blockBytes, lengthErr := binary.ReadUvarint(content)
		_, err = content.Discard(int(blockBytes))
		frame, err = append(binary.AppendUvarint(frame, hostIndex), 0), errors.Join(indexErr, lengthErr, err)
	}
	trailer, trailerErr := io.ReadAll(io.LimitReader(content, StreamBufferBytes))
	var stored uint32
	if err = errors.Join(err, trailerErr, binary.Read(input, binary.LittleEndian, &stored)); err != nil {
		return Page{}, err
	}
	if stored != ^computed.sum {
		return Page{}, fmt.Errorf("%w: checksum mismatch in a page of %d bytes", checksum.ErrCorrupt, length)
	}
	return DecodePage(checksum.Append(slices.Concat(frame, trailer), 0))
}
