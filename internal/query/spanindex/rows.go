package spanindex

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// rowsPerChunk makes a chunk about 12 KB, which a match has to decode.
const rowsPerChunk = 512

// Range is an inclusive range of times in Unix microseconds, or of rows.
type Range struct{ Min, Max int64 }

// AllTimes includes every time.
var AllTimes = Range{math.MinInt64, math.MaxInt64}

// emptyRange overlaps only AllTimes.
var emptyRange = Range{math.MaxInt64, math.MinInt64}

// Contains reports whether the range includes a time.
func (r Range) Contains(unixMicro int64) bool { return r.Min <= unixMicro && unixMicro <= r.Max }

// Overlaps reports whether two ranges share a time.
func (r Range) Overlaps(other Range) bool { return r.Min <= other.Max && other.Min <= r.Max }

func (r Range) join(other Range) Range { return Range{min(r.Min, other.Min), max(r.Max, other.Max)} }

// Bounds has the two times by which queries select traces.
type Bounds struct {
	Accepted  Range // The acceptance of a trace's first trigger.
	SpanStart Range
}

var noBounds = Bounds{emptyRange, emptyRange}

func (b Bounds) overlaps(other Bounds) bool {
	return b.Accepted.Overlaps(other.Accepted) && b.SpanStart.Overlaps(other.SpanStart)
}

func (b Bounds) join(other Bounds) Bounds {
	return Bounds{b.Accepted.join(other.Accepted), b.SpanStart.join(other.SpanStart)}
}

// row describes one page.
type row struct {
	traceID    model.TraceID
	position   int64
	acceptedAt int64
	// spanStart covers the start of each span of the trace so far.
	spanStart Range
}

func (r *row) getBounds() Bounds { return Bounds{Range{r.acceptedAt, r.acceptedAt}, r.spanStart} }

// chunk locates up to rowsPerChunk consecutive rows.
type chunk struct {
	Bounds Bounds
	Extent extent
}

// rowWriter writes the rows of a file.
type rowWriter struct {
	output   *sectionWriter
	count    int
	previous row
	content  []byte
	chunks   []chunk
}

func (w *rowWriter) addRow(added row) {
	if w.count%rowsPerChunk == 0 {
		w.finishChunk()
		w.chunks = append(w.chunks, chunk{Bounds: noBounds})
	}
	last := &w.chunks[len(w.chunks)-1]
	last.Bounds = last.Bounds.join(added.getBounds())
	w.content = append(w.content, added.traceID[:]...)
	for _, difference := range [...]int64{
		added.position - w.previous.position, added.acceptedAt - w.previous.acceptedAt,
		added.spanStart.Min - added.acceptedAt, added.spanStart.Max - added.spanStart.Min,
	} {
		w.content = binary.AppendVarint(w.content, difference)
	}
	w.previous = added
	w.count++
}

func (w *rowWriter) finishChunk() {
	if len(w.content) > 0 {
		w.chunks[len(w.chunks)-1].Extent = w.output.writeSection(w.content)
	}
	w.content = w.content[:0]
	w.previous = row{}
}

// finish returns the section that lists the chunks, and the bounds of all rows.
func (w *rowWriter) finish() (extent, Bounds) {
	w.finishChunk()
	bounds := noBounds
	for _, listed := range w.chunks {
		bounds = bounds.join(listed.Bounds)
	}
	return w.output.writeSection(encodeFixed(w.chunks)), bounds
}

func (r *fileReader) readChunks() ([]chunk, error) {
	content, err := r.readSection(r.file.Chunks)
	if err != nil {
		return nil, err
	}
	chunks := make([]chunk, (r.file.Postings.RowCount+rowsPerChunk-1)/rowsPerChunk)
	return chunks, decodeFixed(content, chunks)
}

// forEachRow calls visit with the rows of the chunk at chunkIndex, and their numbers in the file.
func (r *fileReader) forEachRow(chunks []chunk, chunkIndex int, visit func(number int, decoded row)) error {
	content, err := r.readSection(chunks[chunkIndex].Extent)
	if err != nil {
		return err
	}
	reader := codec.NewReader(content)
	readDifference := func() int64 {
		zigzag := reader.ReadUvarint()
		return int64(zigzag>>1) ^ -int64(zigzag&1)
	}
	var decoded row
	for number := chunkIndex * rowsPerChunk; number < min((chunkIndex+1)*rowsPerChunk, int(r.file.Postings.RowCount)); number++ {
		decoded.traceID = reader.ReadTraceID()
		decoded.position += readDifference()
		decoded.acceptedAt += readDifference()
		decoded.spanStart.Min = decoded.acceptedAt + readDifference()
		decoded.spanStart.Max = decoded.spanStart.Min + readDifference()
		visit(number, decoded)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: chunk %d: %w", checksum.ErrCorrupt, chunkIndex, err)
	}
	return nil
}
