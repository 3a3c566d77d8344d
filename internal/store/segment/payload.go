package segment

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

const (
	// minPayloadBytes is the span data from which a revision may use a stripe. Below it, the saved copies are not worth
	// a remote read.
	minPayloadBytes = 4 << 10
	// A payload that compression shrinks by less than 1/minGainDivisor exempts the next compressionSampleInterval.
	minGainDivisor            = 10
	compressionSampleInterval = 31
)

// CountPayloadBytes estimates the size of the result of AppendPayloads before compression.
func (b *Builder) CountPayloadBytes() (count int) {
	for index := range b.records {
		if dataBytes := b.records[index].dataBytes; dataBytes >= minPayloadBytes {
			count += dataBytes
		}
	}
	return count
}

// AppendPayloads appends to dst, which must be empty, the data of a stripe: one frame with the span data of each
// revision that has enough.
func (b *Builder) AppendPayloads(dst []byte, compress bool) []byte {
	var inputBytes, outputBytes int // Of the payloads that were given to the compressor.
	for index := range b.records {
		r, start := &b.records[index], len(dst)
		if r.payload = (catalog.Extent{}); r.dataBytes < minPayloadBytes {
			continue
		}
		dst = append(startFrame(dst), b.descriptions[r.descriptionStart:][:len(model.TraceID{})]...)
		dst = appendHostData(dst, b.hostData[r.hostDataStart:], r.hostDataCount)
		isAttempted := compress && b.skippedPayloadCount == 0
		dst, b.skippedPayloadCount = b.finishFrame(dst, start, isAttempted), max(0, b.skippedPayloadCount-1)
		r.payload = catalog.Extent{Start: int64(start), End: int64(len(dst))}
		if isAttempted {
			if inputBytes, outputBytes = inputBytes+r.dataBytes, outputBytes+len(dst)-start; inputBytes-outputBytes < inputBytes/minGainDivisor {
				b.skippedPayloadCount = compressionSampleInterval
			}
		}
	}
	return dst
}
