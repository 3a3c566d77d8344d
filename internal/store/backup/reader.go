package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	revisionmanifest "github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// readFile calls visit for each segment. It returns the first error of the file as damage, and that of visit as err.
func readFile(path string, size int64, visit func(offset int64, data []byte, pages []segment.Page) error) (damage, err error) {
	input, err := os.Open(path)
	if err != nil {
		return err, nil
	}
	defer input.Close()
	for offset := int64(0); offset < size && err == nil; {
		data, pages, readErr := segment.ReadSegment(input)
		if errors.Is(readErr, io.EOF) {
			readErr = io.ErrUnexpectedEOF
		}
		if readErr != nil {
			return fmt.Errorf("read offset %d of %s: %w", offset, path, readErr), nil
		}
		offset, err = offset+int64(len(data)), visit(offset, data, pages)
	}
	return nil, err
}

// shardReader reads the files of one shard twice: to count the pages of each trace, and to return whole traces.
type shardReader struct {
	directory string
	files     []file
	progress  *Progress
	// validBytes is the length of each file up to its first damage.
	validBytes []int64
	// The indexes of the first and the last damaged file. Without damage, the first exceeds the last.
	firstDamagedIndex, lastDamagedIndex int
	unreadPageCounts                    map[uint64]int32 // By the hash of the trace ID.
}

// pageLocation locates a page in shardReader.files.
type pageLocation struct {
	fileIndex int
	extent    catalog.Extent
}

// partialTrace holds the pages of a trace whose last page has not been read.
type partialTrace struct {
	locations     []pageLocation
	highestNumber uint32
	lacksRevision bool // A damaged file may have held the predecessor of one of its pages.
}

func newShardReader(directory string, files []file, progress *Progress) *shardReader {
	return &shardReader{directory, files, progress, make([]int64, len(files)), len(files), -1, make(map[uint64]int32)}
}

func (r *shardReader) getPath(fileIndex int) string {
	return filepath.Join(r.directory, r.files[fileIndex].getName())
}

// countPages verifies every file, and returns the errors of the damaged ones as damage.
func (r *shardReader) countPages(ctx context.Context) (damage, err error) {
	for index := 0; index < len(r.files) && err == nil; index++ {
		var fileDamage error
		fileDamage, err = verifyFile(r.getPath(index), r.files[index].Bytes, func(data []byte, pages []segment.Page) error {
			for rank := range pages {
				r.unreadPageCounts[pages[rank].Header.TraceID.Hash()]++
			}
			r.validBytes[index] += int64(len(data))
			r.progress.DoneBytes.Add(int64(len(data) / 2))
			return ctx.Err()
		})
		if fileDamage != nil {
			damage, r.firstDamagedIndex, r.lastDamagedIndex = errors.Join(damage, fileDamage), min(r.firstDamagedIndex, index), index
		}
	}
	return damage, err
}

// forEachTrace calls visit with the history of each trace, whose last revision is finished. It follows countPages.
func (r *shardReader) forEachTrace(ctx context.Context, visit func(revisions []model.Revision, isUnfinished bool) error) (err error) {
	partialTraces := make(map[model.TraceID]partialTrace)
	for index := 0; index < len(r.files) && err == nil; index++ {
		if r.validBytes[index] == 0 {
			continue
		}
		err = errors.Join(readFile(r.getPath(index), r.validBytes[index], func(offset int64, data []byte, pages []segment.Page) error {
			extents, err := segment.ListPageExtents(data, offset)
			for rank := 0; rank < len(extents) && err == nil; rank++ {
				id := pages[rank].Header.TraceID
				trace := partialTraces[id]
				isAdded := r.addPage(&trace, &pages[rank], pageLocation{index, extents[rank]})
				if r.unreadPageCounts[id.Hash()]--; r.unreadPageCounts[id.Hash()] > 0 {
					partialTraces[id] = trace
					continue
				}
				if delete(partialTraces, id); isAdded {
					err = r.visitTrace(&trace, &pages[rank], visit)
				} else if len(trace.locations) > 0 {
					err = r.visitTrace(&trace, nil, visit)
				}
			}
			r.progress.DoneBytes.Add(int64(len(data) - len(data)/2))
			return errors.Join(err, ctx.Err())
		}))
	}
	for _, trace := range partialTraces { // Those whose ID has the hash of a later trace.
		if err == nil && len(trace.locations) > 0 {
			err = r.visitTrace(&trace, nil, visit)
		}
	}
	return err
}

// addPage skips a page whose predecessor has expired.
func (r *shardReader) addPage(trace *partialTrace, page *segment.Page, location pageLocation) (isAdded bool) {
	switch {
	case len(page.Earlier) > 0:
		trace.locations, trace.lacksRevision = nil, false
	case page.Header.Revision <= trace.highestNumber+1 || history.HasLostSegment(&page.Revision):
	case location.fileIndex > r.firstDamagedIndex:
		trace.lacksRevision = true
	default:
		return false
	}
	trace.locations, trace.highestNumber = append(trace.locations, location), max(trace.highestNumber, page.Header.Revision)
	return true
}

// visitTrace reads the pages of trace. lastPage is nil, or saves reading the last one.
func (r *shardReader) visitTrace(trace *partialTrace, lastPage *segment.Page, visit func([]model.Revision, bool) error) (err error) {
	var revisions []model.Revision
	for index, location := range trace.locations {
		page := lastPage
		if page == nil || index < len(trace.locations)-1 {
			if page, err = r.readPage(location); err != nil {
				return fmt.Errorf("read offset %d of %s: %w", location.extent.Start, r.getPath(location.fileIndex), err)
			}
		}
		revisions = append(append(revisions, page.Earlier...), page.Revision)
	}
	history.RemoveObsoletePartMarks(revisions)
	last := &revisions[len(revisions)-1]
	if trace.lacksRevision || trace.locations[0].fileIndex <= r.lastDamagedIndex {
		err = history.MarkStorageLoss(last, history.PossibleLoss, revisionmanifest.CauseDamagedBackup)
	}
	isUnfinished := last.Header.Status == model.StatusCollecting
	if isUnfinished && err == nil {
		revisions, err = history.AppendUnfinishedMarker(revisions)
	}
	if err != nil {
		return err
	}
	return visit(revisions, isUnfinished)
}

func (r *shardReader) readPage(location pageLocation) (*segment.Page, error) {
	input, err := os.Open(r.getPath(location.fileIndex))
	if err != nil {
		return nil, err
	}
	defer input.Close()
	page, err := segment.ReadPageAt(input, location.extent)
	return &page, err
}
