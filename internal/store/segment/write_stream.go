package segment

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// Stream is EncodePages, without compression, for pages that have model.HostData.LoadBlocks. It holds the blocks of one model.HostData at a time.
type Stream struct {
	Header
	pages  []Page
	footer []byte
}

// countingWriter computes the length and the checksum of the bytes that are written to it.
type countingWriter struct {
	checksumWriter
	byteCount int
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount += len(data)
	return w.checksumWriter.Write(data)
}

// NewStream loads all blocks once, because the header has their checksum. pages must not be empty, and must have no Payload or SharedFrame.
func NewStream(pages []Page) (*Stream, error) {
	var body countingWriter
	var footer table.Builder
	footer.Grow(len(pages))
	for index := range pages {
		start := body.byteCount
		if err := pages[index].writeFrame(&body); err != nil {
			return nil, err
		}
		footer.Add(&pages[index].Header, HeaderBytes+start, body.byteCount-start)
	}
	stream := &Stream{pages: pages, footer: footer.AppendTo(nil)}
	_, _ = body.Write(stream.footer)
	stream.Header = Header{Length: int64(HeaderBytes + body.byteCount), FooterLength: int64(len(stream.footer)), bodyChecksum: body.sum}
	return stream, nil
}

// WriteSegment writes the Length bytes of the segment.
func (s *Stream) WriteSegment(output io.Writer) error {
	header := make([]byte, HeaderBytes)
	s.encode(header)
	_, err := output.Write(header)
	for index := 0; index < len(s.pages) && err == nil; index++ {
		err = s.pages[index].writeFrame(output)
	}
	if err == nil {
		_, err = output.Write(s.footer)
	}
	return err
}

func (page *Page) writeFrame(output io.Writer) error {
	var frame checksumWriter
	content := io.MultiWriter(output, &frame)
	var queue []model.HostData
	for index := range page.Earlier {
		queue = append(queue, page.Earlier[index].Data...)
	}
	queue = slices.Concat(queue, page.Data)
	_, err := content.Write(binary.AppendUvarint(appendDescription(startFrame(nil), &page.Revision), uint64(len(queue))))
	for index := 0; index < len(queue) && err == nil; index++ {
		err = writeHostData(content, queue[index])
	}
	if err == nil {
		_, err = content.Write(page.appendTrailer(nil))
	}
	if err == nil {
		_, err = output.Write(binary.LittleEndian.AppendUint32(make([]byte, 0, checksum.Size), ^frame.sum))
	}
	return err
}

func writeHostData(output io.Writer, data model.HostData) (err error) {
	if data.LoadBlocks != nil {
		if data.Blocks, err = data.LoadBlocks(); err != nil {
			return err
		}
	}
	if _, err = output.Write(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(data.HostIndex)), uint64(len(data.Blocks)))); err == nil {
		_, err = output.Write(data.Blocks)
	}
	return err
}
