package pin

import (
	"encoding/binary"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// stateHeader is the fixed part of a pin's state. It is stored as it is laid out in memory. Fields that have no
// comment are those of model.Report.
type stateHeader struct {
	traceID            model.TraceID
	pinID              uint64
	triggerIndex       uint64
	summaryID          summary.Time
	cursor             summary.Summary // The ring's summary when the pin last read it.
	earliestActivityAt summary.Time    // The origin of Report.TraceAge.
	overwrittenAt      summary.Time    // The origin of Report.OverwrittenAge.
	pinnedAtUnixMicro  int64
	interval           otlp.Interval
	version            uint32
	seenSpanCount      uint32
	exactSpanCount     uint32 // The part of seenSpanCount that came from the Go library.
	evictedSpanCount   uint32
	spanBytes          uint32
	releasedOffset     uint32
	endOffset          uint32
	flags              model.ReportFlags
	firm               bool
	// isMatchOnly says that only a key of the trigger feed has made the pin firm, so the match may be false.
	isMatchOnly bool
}

// storedBlock is one block of a pin's stream.
type storedBlock struct {
	reference arena.Reference
	sizeBytes uint32
}

// state is the decoded form of everything about one pin that survives a restart.
type state struct {
	stateHeader
	blocks      []storedBlock // From releasedOffset to endOffset.
	breadcrumbs summary.Breadcrumbs
	terms       model.Terms
	hints       []model.HostKey
	spanHashes  []uint64 // Of the latest OTLP spans, to recognize a resent batch.
	isWaiting   bool     // It is stored with redactionHash at the end, which earlier releases lack.
	// redactionHash is the Options.GetRedactionHash under which the blocks were written. It is zero unless the pin is or was just waiting.
	redactionHash uint64
	// outdatedBlockCount is the number of blocks, from the first, that precede that redaction. It is stored last, unless it is zero.
	outdatedBlockCount uint32

	termHashes      map[uint64]struct{} // Of the first hashedTermBytes of terms. It is not stored, and nil for a short list.
	hashedTermBytes int
}

func (s *state) reset() {
	s.stateHeader, s.termHashes = stateHeader{}, nil
	s.blocks, s.terms, s.hints, s.spanHashes = s.blocks[:0], s.terms[:0], s.hints[:0], s.spanHashes[:0]
	s.breadcrumbs.Reset()
	s.isWaiting, s.redactionHash, s.outdatedBlockCount = false, 0, 0
}

func (s *state) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, mapped.ViewBytes(&s.stateHeader)...), uint64(len(s.blocks)))
	for _, stored := range s.blocks {
		dst = binary.AppendUvarint(binary.LittleEndian.AppendUint32(dst, uint32(stored.reference)), uint64(stored.sizeBytes))
	}
	dst = appendWords(appendWords(codec.AppendBytes(dst, s.terms), s.hints), s.spanHashes)
	lengthOffset := len(dst)
	dst = s.breadcrumbs.AppendTo(append(dst, 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(dst[lengthOffset:], uint32(len(dst)-lengthOffset-4))
	if s.isWaiting || s.redactionHash != 0 {
		dst = binary.LittleEndian.AppendUint64(codec.AppendBool(dst, s.isWaiting), s.redactionHash)
	}
	if s.outdatedBlockCount > 0 {
		dst = binary.AppendUvarint(dst, uint64(s.outdatedBlockCount))
	}
	return dst
}

// decode replaces s with a copy of the encoded state.
func (s *state) decode(encoded []byte) error {
	reader := codec.NewReader(encoded)
	copy(mapped.ViewBytes(&s.stateHeader), reader.ReadRaw(int(unsafe.Sizeof(s.stateHeader))))
	s.blocks, s.termHashes = s.blocks[:0], nil
	for range reader.ReadCount(5) {
		s.blocks = append(s.blocks, storedBlock{arena.Reference(reader.ReadFixed32()), reader.ReadUvarint32()})
	}
	s.terms = append(s.terms[:0], reader.ReadBytes()...)
	s.hints, s.spanHashes = readWords(s.hints[:0], &reader), readWords(s.spanHashes[:0], &reader)
	s.breadcrumbs.Load(reader.ReadRaw(int(reader.ReadFixed32())))
	if s.isWaiting, s.redactionHash = false, 0; reader.HasMore() {
		s.isWaiting, s.redactionHash = reader.ReadBool(), reader.ReadFixed64()
	}
	if s.outdatedBlockCount = 0; reader.HasMore() {
		s.outdatedBlockCount = reader.ReadUvarint32()
	}
	return reader.Finish()
}

func appendWords[Word ~uint64](dst []byte, words []Word) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(words)))
	for _, word := range words {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(word))
	}
	return dst
}

func readWords[Word ~uint64](dst []Word, reader *codec.Reader) []Word {
	for range reader.ReadCount(8) {
		dst = append(dst, Word(reader.ReadFixed64()))
	}
	return dst
}
