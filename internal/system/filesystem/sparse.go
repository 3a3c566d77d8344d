package filesystem

import (
	"bytes"
	"io"
	"os"
)

const sparseBlockBytes = 4096

// WriteSparse gives an empty file this content. Blocks of zeros become holes, which take no disk space.
func WriteSparse(file *os.File, content []byte) error {
	if err := writeNonzeroBlocks(file, content); err != nil {
		return err
	}
	return file.Truncate(int64(len(content)))
}

// CopySparse is WriteSparse for content of which it holds only windowBytes.
func CopySparse(file *os.File, content *io.SectionReader) error {
	const windowBytes = 256 * sparseBlockBytes
	buffer := make([]byte, min(content.Size(), windowBytes))
	for offset := int64(0); offset < content.Size(); offset += windowBytes {
		window := buffer[:min(content.Size()-offset, windowBytes)]
		if count, err := content.ReadAt(window, offset); count < len(window) {
			return err
		}
		if err := writeNonzeroBlocks(io.NewOffsetWriter(file, offset), window); err != nil {
			return err
		}
	}
	return file.Truncate(content.Size())
}

func writeNonzeroBlocks(file io.WriterAt, content []byte) error {
	var zeros [sparseBlockBytes]byte
	for start, offset := 0, 0; start < len(content); offset += sparseBlockBytes {
		end := min(offset, len(content))
		block := content[end:min(offset+sparseBlockBytes, len(content))]
		if !bytes.Equal(block, zeros[:len(block)]) {
			continue
		}
		if _, err := file.WriteAt(content[start:end], int64(start)); err != nil {
			return err
		}
		start = end + len(block)
	}
	return nil
}
