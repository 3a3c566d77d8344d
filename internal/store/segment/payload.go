package segment

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

// minPayloadBytes is the span data from which a revision may use a stripe. Below it, the saved copies are not worth a
// remote read.
const minPayloadBytes = 4 << 10

// payloadOverheadBytes bounds the framing of one payload, with its trace ID.
const payloadOverheadBytes = 32

// isCompressible reports whether the agents left most of a record's span data uncompressed, or it has little.
func (b *Builder) isCompressible(r *record) bool {
	if r.dataBytes < minPayloadBytes {
		return true
	}
	uncompressedBytes := 0
	for _, data := range b.hostData[r.hostDataStart:][:r.hostDataCount] {
		uncompressedBytes += block.CountUncompressedBytes(data.Blocks)
	}
	return 2*uncompressedBytes > r.dataBytes
}

// CountPayloadBytes estimates the size of the result of EncodePayloads before compression.
func (b *Builder) CountPayloadBytes() (count int) {
	for index := range b.records {
		if dataBytes := b.records[index].dataBytes; dataBytes >= minPayloadBytes {
			count += dataBytes
		}
	}
	return count
}

// EncodePayloads returns the data of a stripe: one frame with the span data of each revision that has enough. The caller
// may pass the result to bufferpool.Bytes.
func (b *Builder) EncodePayloads(compress bool) []byte {
	dst := bufferpool.Bytes.Get(b.CountPayloadBytes() + len(b.records)*payloadOverheadBytes)
	var encoder frameEncoder
	defer encoder.releaseScratch()
	for index := range b.records {
		r, start := &b.records[index], len(dst)
		if r.payload = (catalog.Extent{}); r.dataBytes < minPayloadBytes {
			continue
		}
		dst = append(startFrame(dst), b.descriptions[r.descriptionStart:][:len(model.TraceID{})]...)
		dst = appendHostData(dst, b.hostData[r.hostDataStart:], r.hostDataCount)
		dst = encoder.finishFrame(dst, start, compress && b.isCompressible(r))
		r.payload = catalog.Extent{Start: int64(start), End: int64(len(dst))}
	}
	return dst
}
