package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// A chunk ends with the segment that reaches one of these limits.
const (
	maxChunkBytes        = 8 << 20
	maxChunkSegmentCount = 512
)

// wholeSegmentDivisor divides --memory-limit into the size of a segment, or of a payload, above which a backup streams the large pages.
const wholeSegmentDivisor = 64

// BackupPack describes the committed part of one pack to a backup.
type BackupPack struct {
	ID       catalog.PackID
	Position int64
	Length   int64
	Size     int64 // Includes the span data in blobs.
	// Version changes if a deletion, or the loss of a later segment, makes an earlier copy of the pack obsolete.
	Version int64
	// LossVersion changes if a forced recovery gives up data that an earlier copy of the pack may have.
	LossVersion int64
}

// BackupLog describes a shard to a backup.
type BackupLog struct {
	StartPosition int64        // Everything below it has expired.
	Packs         []BackupPack // In commit order.
}

// BackupRange selects whole segments of a pack.
type BackupRange struct {
	Pack   catalog.PackID
	Extent catalog.Extent
}

// BackupChunk holds the revisions of a prefix of a BackupRange.
type BackupChunk struct {
	// Segment has no location and needs no blob. It is empty if no revision remains.
	Segment []byte
	// End is the offset after the prefix. It is zero if the pack has expired.
	End int64
	// StreamBytes is zero, or the length of a segment with a large page. WriteStream then replaces Segment, and uses the context of the read.
	StreamBytes int64
	WriteStream func(io.Writer) error
	// StreamAddress is the cluster address of the node that has read the chunk. WriteStream does not reach another node.
	StreamAddress string
}

// WriteResponse sends End as a little-endian u64, and the segment. After an error the body is short, which the client detects.
func (chunk *BackupChunk) WriteResponse(writer http.ResponseWriter) {
	prefix := binary.LittleEndian.AppendUint64(nil, uint64(chunk.End))
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.FormatInt(int64(len(prefix)+len(chunk.Segment))+chunk.StreamBytes, 10))
	_, _ = writer.Write(prefix)
	if chunk.StreamBytes > 0 {
		_ = chunk.WriteStream(writer)
	} else {
		_, _ = writer.Write(chunk.Segment)
	}
}

// ListBackupPacks describes all packs.
func (s *Shard) ListBackupPacks(ctx context.Context) (log BackupLog, err error) {
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		deletedPages, err := s.findDeletedPages(state, state.Tombstones)
		log = BackupLog{StartPosition: state.StartPosition}
		damagedBlobs := slices.DeleteFunc(state.ListBlobs(), func(blob catalog.Blob) bool { return !blob.IsLossAccepted && len(blob.Lost) == 0 })
		var laterLostBytes int64
		for _, pack := range state.ListPacks() {
			laterLostBytes += pack.GetLostExtents().CountBytes()
		}
		for _, pack := range state.ListPacks() {
			laterLostBytes -= pack.GetLostExtents().CountBytes()
			deletedBytes := pack.Erased.CountBytes()
			for _, page := range deletedPages[pack.ID] {
				deletedBytes += int64(page.location.Length)
			}
			version := deletedBytes + laterLostBytes + getPlaceholderVersion(state, pack)
			version += s.GetCoverage().GetVersion(coverage.Range{Start: pack.Position, End: pack.GetEndPosition()}, status.MaxGapWait)
			log.Packs = append(log.Packs, BackupPack{pack.ID, pack.Position, pack.Length, pack.GetSize(), version, getLossVersion(pack, damagedBlobs)})
		}
		return err
	})
	return log, err
}

// getLossVersion sums the lost bytes of the pack and of the blobs that its pages may refer to. A loss whose size the repair
// has yet to determine counts as one byte.
func getLossVersion(pack catalog.Pack, damagedBlobs []catalog.Blob) int64 {
	version := pack.GetLostExtents().CountBytes()
	for _, blob := range damagedBlobs {
		if blob.ID.Term == pack.ID.Term && blob.EndPosition > pack.Position {
			if version += blob.Lost.CountBytes(); blob.IsLossAccepted {
				version++
			}
		}
	}
	return version
}

// ReadBackupChunk leaves out deleted traces, and marks those that lost data as a read does.
func (s *Shard) ReadBackupChunk(ctx context.Context, selected BackupRange) (BackupChunk, error) {
	return s.readBackupChunk(ctx, selected, math.MaxInt64)
}

// StreamBackupChunk is ReadBackupChunk for a caller that handles BackupChunk.StreamBytes.
func (s *Shard) StreamBackupChunk(ctx context.Context, selected BackupRange) (BackupChunk, error) {
	return s.readBackupChunk(ctx, selected, max(segment.StreamBufferBytes, s.node.config.MemoryLimitBytes/wholeSegmentDivisor))
}

// readBackupChunk streams the large pages of a segment that exceeds maxWholeBytes, or has such a payload.
func (s *Shard) readBackupChunk(ctx context.Context, selected BackupRange, maxWholeBytes int64) (chunk BackupChunk, err error) {
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		pack, found := state.FindPack(selected.Pack)
		if chunk = (BackupChunk{}); state.IsGarbage(selected.Pack) {
			return nil
		}
		if !found || selected.Extent.Start < 0 || selected.Extent.Length() <= 0 || selected.Extent.End > pack.Length {
			return fmt.Errorf("the pack has %d bytes", pack.Length)
		}
		traces, end, err := s.readSegments(ctx, state, pack, selected.Extent, maxWholeBytes)
		if err == nil {
			traces, err = s.readLivePayloads(ctx, state, traces)
		}
		if err == nil {
			_, err = s.judgeHistories(ctx, traces, manifest.MaxTime, func(rank int) int64 { return traces[rank].FirstPosition + 1 })
		}
		if chunk.End = end; err == nil {
			err = chunk.setSegment(traces)
		}
		return err
	})
	if err != nil {
		return BackupChunk{}, fmt.Errorf("back up offsets %d to %d of pack %s in shard %s: %w", selected.Extent.Start, selected.Extent.End, selected.Pack, s.label, err)
	}
	return chunk, nil
}

// readLivePayloads completes the result of readSegments. An interrupted purge may have erased the payload of an expired trace and left
// its page, so after a failure it leaves out such pages.
func (s *Shard) readLivePayloads(ctx context.Context, state *catalog.Catalog, traces []pagereader.Trace) ([]pagereader.Trace, error) {
	failure := s.readBackupData(ctx, state, traces)
	var live []pagereader.Trace
	for _, trace := range traces {
		if page := &trace.Pages[0]; page.Header.Revision > 1 && len(page.Earlier) == 0 && (failure != nil || len(trace.PayloadLosses) > 0) {
			if position, err := s.findFirstLivePosition(ctx, page.Header.TraceID); err != nil {
				return nil, cmp.Or(failure, err)
			} else if position > trace.FirstPosition {
				continue
			}
		}
		live = append(live, trace)
	}
	if failure != nil && len(live) < len(traces) {
		failure = s.readBackupData(ctx, state, live)
	}
	return live, failure
}

// readSegments returns each live page of the first segments in extent as a trace of its own, and their end. The firstPosition
// of each is the last byte of its segment.
func (s *Shard) readSegments(
	ctx context.Context, state *catalog.Catalog, pack catalog.Pack, extent catalog.Extent, maxWholeBytes int64,
) (traces []pagereader.Trace, offset int64, err error) {
	reader := pagereader.Reader{Packs: s.backend.NewReader(), State: state}
	defer reader.Packs.Close()
	hasLoss := state.HasLoss()
	hasLargePayload := func(page segment.Page) bool { return page.Payload.Range.Length() > maxWholeBytes }
	var size int64
	offset = extent.Start
	for count := 0; offset < extent.End && size < maxChunkBytes && count < maxChunkSegmentCount; count++ {
		if absent, isAbsent := pack.FindAbsentSegments(offset); isAbsent {
			absent = catalog.Extent{Start: offset, End: min(absent.End, extent.End)}
			placeholders, err := s.listPlaceholders(ctx, &reader, pack, absent)
			if err != nil {
				return nil, 0, err
			}
			traces = append(traces, placeholders...)
			offset = absent.End
			continue
		}
		var pages []segment.Page
		header, err := s.indexer.ReadSegmentHeader(ctx, reader.Packs, pack.ID, offset)
		var isLarge bool
		if err == nil && header.Length > maxWholeBytes {
			err = s.indexer.ReadFooter(ctx, reader.Packs, pack.ID, offset, func(_ catalog.Extent, footer table.Decoded) {
				isLarge = slices.ContainsFunc(footer.ListRows(), func(row table.Row) bool { return row.PageLength > segment.StreamBufferBytes })
			})
		}
		if err == nil && !isLarge {
			err = reader.Packs.Read(ctx, pack.ID, offset, make([]byte, header.Length), func(data []byte) (err error) {
				// This copy may predate an erasure whose tombstone has expired.
				if err = segment.ErasePages(data, header.Location, pack.Erased); err == nil {
					pages, err = segment.DecodePages(data)
				}
				return err
			})
		}
		var largePages map[int]index.Location
		if err == nil && (isLarge || slices.ContainsFunc(pages, hasLargePayload)) {
			pages, largePages, err = s.readPagesSeparately(ctx, &reader, pack, offset)
		}
		for index := 0; index < len(pages) && err == nil; index++ {
			if id := pages[index].Header.TraceID; !state.IsHidden(id) && pages[index].Header.Revision != pagereader.DiscardedRevision {
				trace := pagereader.Trace{FirstPosition: pack.Position + offset + header.Length - 1, LargePage: largePages[index]}
				if hasLoss {
					trace.SegmentLoss, err = s.findLosses(ctx, &reader, id)
				}
				trace.Pages, size = pages[index:index+1], size+pages[index].Payload.Range.Length()
				trace.DropLostPayloads(state, true)
				traces = append(traces, trace)
			}
		}
		if err != nil {
			return nil, 0, err
		}
		offset, size = offset+header.Length, size+header.Length
	}
	return traces, offset, nil
}

// readPagesSeparately returns the pages of the segment at offset. Those in largePages, by their index, lack their span data.
func (s *Shard) readPagesSeparately(
	ctx context.Context, reader *pagereader.Reader, pack catalog.Pack, offset int64,
) (pages []segment.Page, largePages map[int]index.Location, err error) {
	var rows []table.Row
	if err := s.indexer.ReadFooter(ctx, reader.Packs, pack.ID, offset, func(_ catalog.Extent, footer table.Decoded) { rows = footer.ListRows() }); err != nil {
		return nil, nil, err
	}
	largePages, pageReader := make(map[int]index.Location), pagereader.Reader{Packs: reader.Packs, State: reader.State}
	for _, row := range rows {
		location := index.Location{Position: pack.Position + offset + int64(row.PageOffset), Length: row.PageLength}
		pageReader.WithData = location.Length <= segment.StreamBufferBytes
		page, found, err := pageReader.ReadPage(ctx, row.TraceID, location)
		if pageReader.Buffer = nil; err != nil {
			return nil, nil, err
		} else if !found { // It is erased.
			continue
		}
		if !pageReader.WithData || page.Payload.Range.Length() > segment.StreamBufferBytes {
			largePages[len(pages)] = location
		}
		pages = append(pages, page)
	}
	return pages, largePages, nil
}

// readBackupData is readPayloads for the result of readSegments, whose large pages get model.HostData.LoadBlocks. It may be repeated after an error.
func (s *Shard) readBackupData(ctx context.Context, state *catalog.Catalog, traces []pagereader.Trace) error {
	for rank := range traces {
		trace := &traces[rank]
		if trace.LargePage.Length == 0 || trace.Positions != nil {
			continue
		}
		attached := pagereader.Trace{Pages: slices.Clone(trace.Pages), Positions: []int64{trace.LargePage.Position}, PayloadLosses: trace.PayloadLosses}
		loader := &pageLoader{shard: s, id: trace.Pages[0].Header.TraceID}
		if err := loader.attachToTrace(ctx, &attached, []index.Location{trace.LargePage}); err != nil {
			return err
		}
		trace.Pages[0], trace.Positions, trace.PayloadLosses = attached.Pages[0], attached.Positions, attached.PayloadLosses
		trace.Pages[0].Payload = segment.Pointer{} // The loader keeps it in attached.
	}
	return s.readPayloads(ctx, state, traces, &lookupBudget{})
}

// findLosses reports whether a lost segment may have held another page of the trace.
func (s *Shard) findLosses(ctx context.Context, reader *pagereader.Reader, id model.TraceID) (history.Loss, error) {
	locations, err := s.index.FindPages(reader.State, []model.TraceID{id})
	if err != nil {
		return history.NoLoss, err
	}
	trace, err := reader.ReadTrace(ctx, id, locations[0])
	return trace.SegmentLoss, err
}

func (chunk *BackupChunk) setSegment(traces []pagereader.Trace) error {
	pages := make([]segment.Page, len(traces))
	for index := range traces {
		revisions, err := traces[index].ListStoredRevisions()
		if err != nil {
			return err
		}
		pages[index] = segment.Page{Revision: revisions[len(revisions)-1], Earlier: revisions[:len(revisions)-1]}
	}
	if !slices.ContainsFunc(traces, func(trace pagereader.Trace) bool { return trace.LargePage.Length > 0 }) {
		chunk.Segment = segment.EncodePages(pages, true)
		return nil
	}
	stream, err := segment.NewStream(pages)
	if err == nil {
		chunk.StreamBytes, chunk.WriteStream = stream.Length, stream.WriteSegment
	}
	return err
}
