package spanindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// formatVersion must change with the layout and with the terms of a page. Files of another version are deleted and built again.
const formatVersion = 2

// extent is a range of a file's bytes that holds one section and its checksum.
type extent struct{ Start, End uint32 }

// coverage says which part of which log a file describes.
type coverage struct {
	// The file has a row for each page from position Start up to End that adds anything to its trace.
	Start, End int64
	// LastPack holds the byte before End. After a forced recovery, another pack may hold that position.
	LastPack catalog.PackID
	// ErasedBytes is the size of the erased pages in that range, which have no rows.
	ErasedBytes int64
}

// footer ends a file.
type footer struct {
	Coverage coverage
	// Level is 0 for a file from pages, and one more than that of its inputs for a merged one.
	Level     uint8
	Bounds    Bounds
	Chunks    extent
	Postings  postingsLayout
	Directory extent
	// Tokens lists the chunks of the token columns. The first CoreBytes of such a file are the same file without them.
	Tokens    extent
	CoreBytes uint32
	Version   uint8
}

var footerBytes = binary.Size(footer{}) + checksum.Size

func encodeFixed(value any) []byte {
	encoded, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		panic(err) // The type of value has no fixed size.
	}
	return encoded
}

func decodeFixed(encoded []byte, target any) error {
	if _, err := binary.Decode(encoded, binary.LittleEndian, target); err != nil {
		return fmt.Errorf("%w: section of %d bytes: %w", checksum.ErrCorrupt, len(encoded), err)
	}
	return nil
}

// sectionWriter writes sections. It keeps the first error.
type sectionWriter struct {
	output io.Writer
	offset int64
	err    error
}

// computeChecksum covers the offset, so a section is not valid at another one.
func computeChecksum(start uint32, content []byte) uint32 {
	return checksum.ComputeWithSeed(start, content)
}

func (w *sectionWriter) writeSection(content []byte) extent {
	start := uint32(w.offset)
	w.offset += int64(len(content) + checksum.Size)
	if w.offset > math.MaxUint32 && w.err == nil {
		w.err = fmt.Errorf("the index file has %d bytes, expected at most %d", w.offset, uint32(math.MaxUint32))
	}
	for _, data := range [][]byte{content, binary.LittleEndian.AppendUint32(nil, computeChecksum(start, content))} {
		if w.err == nil {
			_, w.err = w.output.Write(data)
		}
	}
	return extent{start, uint32(w.offset)}
}

// finish writes the footer, and returns the description of the file.
func (w *sectionWriter) finish(content footer) (*file, error) {
	content.Version = formatVersion
	w.writeSection(encodeFixed(&content))
	return &file{footer: content, size: w.offset}, w.err
}

// file is an immutable index file, on disk or in memory. It is safe for concurrent use.
type file struct {
	footer
	size    int64
	path    string // Empty if content is set.
	content []byte
	// unlinked serves the queries that still refer to a deleted file. The garbage collector closes it.
	unlinked  atomic.Pointer[os.File]
	isDamaged atomic.Bool
}

func (f *file) hasTokens() bool { return f.CoreBytes > 0 }

func (f *file) getCoreBytes() int64 { return cmp.Or(int64(f.CoreBytes), f.size) }

// loadFile reads the footer of the file at path.
func loadFile(path string) (*file, error) {
	status, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	loaded := &file{path: path, size: status.Size()}
	return loaded, loaded.read(func(reader *fileReader) error {
		content, err := reader.readSection(extent{uint32(loaded.size - int64(footerBytes)), uint32(loaded.size)})
		if err == nil {
			err = decodeFixed(content, &loaded.footer)
		}
		if err == nil && loaded.Version != formatVersion {
			return fmt.Errorf("the format version is %d, expected %d", loaded.Version, formatVersion)
		}
		return err
	})
}

// remove deletes the file from the disk.
func (f *file) remove() error {
	if opened, err := os.Open(f.path); err == nil {
		f.unlinked.Store(opened)
	}
	if err := os.Remove(f.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// fileReader reads one file on one goroutine.
type fileReader struct {
	file      *file
	source    io.ReaderAt
	opened    *os.File // Nil unless the reader has to close source.
	buffer    []byte
	bucket    bucketReader
	directory []directoryEntry
}

// openReader needs one descriptor for the time of a read, so a node with many files holds none.
func (f *file) openReader() (*fileReader, error) {
	if f.path == "" {
		return &fileReader{file: f, source: bytes.NewReader(f.content)}, nil
	}
	opened, err := os.Open(f.path)
	if err == nil {
		return &fileReader{file: f, source: opened, opened: opened}, nil
	}
	if unlinked := f.unlinked.Load(); unlinked != nil {
		return &fileReader{file: f, source: unlinked}, nil
	}
	return nil, err
}

func (r *fileReader) close() {
	if r.opened != nil {
		r.opened.Close()
	}
}

// read calls use with a reader. It sets isDamaged if the error shows that the file is.
func (f *file) read(use func(*fileReader) error) error {
	reader, err := f.openReader()
	if err == nil {
		err = use(reader)
		reader.close()
	}
	return f.checkDamage(err)
}

func (f *file) checkDamage(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, checksum.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		f.isDamaged.Store(true)
	}
	return fmt.Errorf("read span index file %q: %w", f.path, err)
}

// readSection returns verified bytes that are valid until its next call.
func (r *fileReader) readSection(section extent) ([]byte, error) {
	size := int64(section.End) - int64(section.Start)
	if size < checksum.Size || int64(section.End) > r.file.size {
		return nil, fmt.Errorf("%w: section from %d to %d in %d bytes", checksum.ErrCorrupt, section.Start, section.End, r.file.size)
	}
	if int64(cap(r.buffer)) < size {
		r.buffer = make([]byte, size)
	}
	if _, err := r.source.ReadAt(r.buffer[:size], int64(section.Start)); err != nil {
		return nil, err
	}
	content := r.buffer[:size-checksum.Size]
	if computeChecksum(section.Start, content) != binary.LittleEndian.Uint32(r.buffer[len(content):size]) {
		return nil, fmt.Errorf("%w: section from %d to %d", checksum.ErrCorrupt, section.Start, section.End)
	}
	return content, nil
}
