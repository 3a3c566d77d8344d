package assembly

import (
	"context"
	"fmt"

	"github.com/dalmora-pay/retrace/client"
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
	revisionIndex int
	hostIndex     int // In client.Trace.Hosts.
	blocks        []byte
	loadBlocks    func() ([]byte, error) // model.HostData.LoadBlocks.
}

// GetProtobufSize returns the sum of the lengths that ForEachChunk yields.
func (a *Assembler) GetProtobufSize() int { return a.protobufBytes }

// CountSpans returns how many spans of the last described trace are from its first revisionCount revisions. ForEachChunk
// yields those first.
func (a *Assembler) CountSpans(revisionCount int) (count int) {
	for _, spanCount := range a.spanCounts[:revisionCount] {
		count += spanCount
	}
	return count
}

// ForEachChunk calls visit with the spans of the last described trace, as OTLP TracesData messages of about 128 KiB.
// Their concatenation is a TracesData message too. protobuf is valid until visit returns.
func (a *Assembler) ForEachChunk(ctx context.Context, visit func(protobuf []byte) error) error {
	if a.protobufBytes > len(a.protobuf) {
		return a.buildChunks(ctx, func(*part, []byte) {}, visit)
	}
	startOffset := 0
	for _, endOffset := range a.chunkEndOffsets {
		if err := visit(a.protobuf[startOffset:endOffset]); err != nil {
			return err
		}
		startOffset = endOffset
	}
	return nil
}

// measureSpans counts the spans that are not known to be duplicates, lists their IDs, and caches up to maxBytes of them.
func (a *Assembler) measureSpans(ctx context.Context, maxBytes int) error {
	a.spanIDs, a.protobuf, a.chunkEndOffsets, a.protobufBytes = a.spanIDs[:0], a.protobuf[:0], a.chunkEndOffsets[:0], 0
	a.spanHosts = make([]client.SpanRun, 0, len(a.hosts))
	for index := range a.hosts {
		a.hosts[index].SpanCount = 0
	}
	runHostIndex := -1
	clear(a.spanCounts)
	countSpan := func(origin *part, span []byte) {
		hostIndex := origin.hostIndex
		if hostIndex != runHostIndex {
			a.spanHosts, runHostIndex = append(a.spanHosts, client.SpanRun{Host: a.hosts[hostIndex].Host}), hostIndex
		}
		a.spanHosts[len(a.spanHosts)-1].SpanCount++
		a.hosts[hostIndex].SpanCount++
		a.spanCounts[origin.revisionIndex]++
		a.spanIDs = append(a.spanIDs, a.scanSpanID(span))
		a.interval = a.interval.Union(a.fields.GetInterval())
	}
	return a.buildChunks(ctx, countSpan, func(chunk []byte) error {
		if a.protobufBytes += len(chunk); a.protobufBytes <= maxBytes {
			a.protobuf, a.chunkEndOffsets = append(a.protobuf, chunk...), append(a.chunkEndOffsets, a.protobufBytes)
		}
		return nil
	})
}

// buildChunks decodes the spans that are not known to be duplicates.
func (a *Assembler) buildChunks(ctx context.Context, visitSpan func(origin *part, span []byte), visitChunk func(chunk []byte) error) error {
	duplicates := a.duplicateIndexes
	flushChunk := func() error {
		a.chunk = a.builder.AppendRequest(a.chunk[:0])
		a.builder.Reset()
		return visitChunk(a.chunk)
	}
	a.builder.Reset()
	err := a.forEachStoredSpan(ctx, func(spanIndex int, origin *part, source *otlp.Source, span []byte) error {
		if len(duplicates) > 0 && duplicates[0] == spanIndex {
			duplicates = duplicates[1:]
			return nil
		}
		visitSpan(origin, span)
		if a.builder.Add(source, span); a.builder.Size() >= chunkBytes {
			return flushChunk()
		}
		return nil
	})
	if err != nil || a.builder.Count() == 0 {
		return err
	}
	return flushChunk()
}

// forEachStoredSpan numbers the spans from 0, including duplicates. It wraps ErrDamaged unless visit, ctx or a read ended it.
func (a *Assembler) forEachStoredSpan(ctx context.Context, visit func(spanIndex int, origin *part, source *otlp.Source, span []byte) error) error {
	var spanIndex int
	var stopErr error
	for index := range a.parts {
		part, blocks := &a.parts[index], a.parts[index].blocks
		if part.loadBlocks != nil {
			if blocks, stopErr = part.loadBlocks(); stopErr != nil {
				return stopErr
			}
		}
		err := a.decoder.ForEachSpan(blocks, func(source *otlp.Source, span []byte) error {
			if stopErr = ctx.Err(); stopErr == nil {
				stopErr = visit(spanIndex, part, source, span)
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
