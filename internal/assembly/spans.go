package assembly

import (
	"context"
	"fmt"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	// chunkBytes is the size from which a chunk takes no further span.
	chunkBytes = 128 << 10
	// maxCachedBytes is the size up to which Describe keeps a trace's chunks, so that its blocks are decoded once.
	maxCachedBytes = 1 << 20
)

// part is the blocks of one host in one revision.
type part struct {
	hostIndex int // In client.Trace.Hosts.
	blocks    []byte
}

type cachedChunk struct{ hostIndex, endOffset int }

// GetProtobufSize returns the sum of the lengths that ForEachChunk yields.
func (a *Assembler) GetProtobufSize() int { return a.protobufBytes }

// ForEachChunk calls visit with the spans of the last described trace, as OTLP TracesData messages of about 128 KiB that
// each come from one host. Their concatenation is a TracesData message too. protobuf is valid until visit returns.
func (a *Assembler) ForEachChunk(ctx context.Context, visit func(host string, protobuf []byte) error) error {
	if a.protobufBytes > len(a.protobuf) {
		return a.buildChunks(ctx, func(int, []byte) {}, func(hostIndex int, chunk []byte) error { return visit(a.hosts[hostIndex].Host, chunk) })
	}
	startOffset := 0
	for _, chunk := range a.cachedChunks {
		if err := visit(a.hosts[chunk.hostIndex].Host, a.protobuf[startOffset:chunk.endOffset]); err != nil {
			return err
		}
		startOffset = chunk.endOffset
	}
	return nil
}

// measureSpans counts the spans that are not known to be duplicates, lists their IDs, and caches up to maxBytes of them.
func (a *Assembler) measureSpans(ctx context.Context, maxBytes int) error {
	a.spanIDs, a.protobuf, a.cachedChunks, a.protobufBytes = a.spanIDs[:0], a.protobuf[:0], a.cachedChunks[:0], 0
	for index := range a.hosts {
		a.hosts[index].SpanCount = 0
	}
	countSpan := func(hostIndex int, span []byte) {
		a.hosts[hostIndex].SpanCount++
		a.spanIDs = append(a.spanIDs, a.scanSpanID(span))
		a.interval = a.interval.Union(a.fields.GetInterval())
	}
	return a.buildChunks(ctx, countSpan, func(hostIndex int, chunk []byte) error {
		if a.protobufBytes += len(chunk); a.protobufBytes <= maxBytes {
			a.protobuf, a.cachedChunks = append(a.protobuf, chunk...), append(a.cachedChunks, cachedChunk{hostIndex, a.protobufBytes})
		}
		return nil
	})
}

// buildChunks decodes the spans that are not known to be duplicates.
func (a *Assembler) buildChunks(ctx context.Context, visitSpan func(hostIndex int, span []byte), visitChunk func(hostIndex int, chunk []byte) error) error {
	chunkHostIndex, duplicates := 0, a.duplicateIndexes
	flushChunk := func() error {
		if a.builder.Count() == 0 {
			return nil
		}
		a.chunk = a.builder.AppendRequest(a.chunk[:0])
		a.builder.Reset()
		return visitChunk(chunkHostIndex, a.chunk)
	}
	a.builder.Reset()
	err := a.forEachStoredSpan(ctx, func(spanIndex, hostIndex int, source *otlp.Source, span []byte) (err error) {
		if len(duplicates) > 0 && duplicates[0] == spanIndex {
			duplicates = duplicates[1:]
			return nil
		}
		if hostIndex != chunkHostIndex || a.builder.Size() >= chunkBytes {
			err = flushChunk()
		}
		chunkHostIndex = hostIndex
		a.builder.Add(source, span)
		visitSpan(hostIndex, span)
		return err
	})
	if err != nil {
		return err
	}
	return flushChunk()
}

// forEachStoredSpan numbers the spans from 0, including duplicates. It wraps ErrDamaged unless visit or ctx ended it.
func (a *Assembler) forEachStoredSpan(ctx context.Context, visit func(spanIndex, hostIndex int, source *otlp.Source, span []byte) error) error {
	var spanIndex int
	var stopErr error
	for _, part := range a.parts {
		err := a.decoder.ForEachSpan(part.blocks, func(source *otlp.Source, span []byte) error {
			if stopErr = ctx.Err(); stopErr == nil {
				stopErr = visit(spanIndex, part.hostIndex, source, span)
			}
			spanIndex++
			return stopErr
		})
		if stopErr != nil {
			return stopErr
		}
		if err != nil {
			return fmt.Errorf("%w: spans of host %s: %w", ErrDamaged, a.hosts[part.hostIndex].Host, err)
		}
	}
	return nil
}
