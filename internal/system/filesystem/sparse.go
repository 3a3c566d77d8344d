package filesystem

import (
	"bytes"
	"os"
)

const sparseBlockBytes = 4096

// WriteSparse gives an empty file this content. Blocks of zeros become holes, which take no disk space.
func WriteSparse(file *os.File, content []byte) error {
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
	return file.Truncate(int64(len(content)))
}
