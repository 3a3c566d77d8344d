package spanindex

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// Candidate is a page whose trace may match. A trace can have several.
type Candidate struct {
	TraceID             model.TraceID
	AcceptedAtUnixMicro int64
	// MaxSpanDuration bounds the spans that the query selects in this page.
	MaxSpanDuration time.Duration
}

// Part is a part of the log whose candidates are loaded on demand, so a query that needs only the newest traces reads no others.
// The parts of one query must be loaded one at a time.
type Part struct {
	// MaxAcceptedAt bounds the candidates of the part and of the smaller parts in it.
	MaxAcceptedAt int64
	// Load returns the content: smaller parts, or the candidates of at most one pack.
	Load func(ctx context.Context) ([]Part, []Candidate, error)
}

// partLister creates the parts of one query.
type partLister struct {
	*Index
	selection *Selection
	state     *catalog.Catalog
	// lookedUp has the terms that the last file was asked for, which the next ones will be too.
	lookedUp []term
}

// ListParts returns parts that hold the candidates among all pages that were committed before the call.
func (x *Index) ListParts(ctx context.Context, selection *Selection) ([]Part, error) {
	files, err := x.listFiles(ctx)
	if err != nil {
		return nil, err
	}
	lister := partLister{Index: x, selection: selection, state: x.options.Log.GetCatalog()} // After the files, so that it has their pages.
	files = trimDiverged(files, lister.state)
	var parts []Part
	selected := slices.DeleteFunc(slices.Clone(files), func(listed *file) bool { return !listed.Bounds.overlaps(selection.Bounds) })
	if len(selected) > 0 {
		slices.SortFunc(selected, func(a, b *file) int { return cmp.Compare(b.Bounds.Accepted.Max, a.Bounds.Accepted.Max) })
		parts = append(parts, lister.createFilesPart(selected, 1))
	}
	for _, hole := range listHoles(files, lister.state, lister.state.EndPosition) {
		parts = lister.appendPackParts(parts, hole)
	}
	return parts, nil
}

// appendPackParts appends parts in which every page is a candidate.
func (l *partLister) appendPackParts(parts []Part, positions catalog.Extent) []Part {
	forEachPack(l.state, positions, func(pack catalog.Pack) {
		if l.selection.Bounds.Accepted.Overlaps(getAcceptedRange(pack)) {
			position := max(pack.Position, positions.Start)
			parts = append(parts, Part{pack.MaxAcceptedAt, func(ctx context.Context) ([]Part, []Candidate, error) {
				candidates, err := l.listPackCandidates(ctx, position, positions.End)
				return nil, candidates, err
			}})
		}
	})
	return parts
}

// listPackCandidates returns the pages from start up to end that are in the pack of start.
func (l *partLister) listPackCandidates(ctx context.Context, start, end int64) ([]Candidate, error) {
	pack, _ := l.state.FindPackAt(start)
	rows, err := l.listRowsIn(ctx, pack, catalog.Extent{Start: start, End: end})
	candidates := make([]Candidate, 0, len(rows))
	for _, listed := range rows {
		if l.selection.Bounds.Accepted.Contains(listed.AcceptedAtUnixMicro) {
			candidates = append(candidates, Candidate{listed.TraceID, listed.AcceptedAtUnixMicro, model.MaxTraceDuration})
		}
	}
	return candidates, err
}

// replaceIfDamaged returns the packs of source in place of an error that shows it to be damaged.
func (l *partLister) replaceIfDamaged(source *file, err error) ([]Part, error) {
	if err == nil || !source.isDamaged.Load() {
		return nil, err
	}
	l.maintenance.hasDamage.Store(true)
	return l.appendPackParts(nil, catalog.Extent{Start: source.Coverage.Start, End: source.Coverage.End}), nil
}

// createFilesPart takes files that are sorted from the newest on. The part consists of the chunks of the first file with a
// candidate, and a part for the remaining files. Most files have none for a rare value, and a task for each would double their cost.
// The first readyCount files need no prefetch.
func (l *partLister) createFilesPart(files []*file, readyCount int) Part {
	return Part{files[0].Bounds.Accepted.Max, func(ctx context.Context) (parts []Part, _ []Candidate, err error) {
		remaining := files
		if readyCount == 0 {
			readyCount = min(len(files), filesPerTask)
			l.prefetchPostings(files[:readyCount])
		}
		err = l.options.Budget.RunQueryTask(ctx, func() (err error) {
			for startTime := time.Now(); readyCount > 0 && len(parts) == 0 && err == nil; {
				if parts, err = l.listChunkParts(remaining[0]); err != nil {
					parts, err = l.replaceIfDamaged(remaining[0], err)
				}
				remaining = remaining[1:]
				readyCount--
				if time.Since(startTime) > stepDuration {
					break
				}
			}
			return err
		})
		if len(remaining) > 0 {
			parts = append(parts, l.createFilesPart(remaining, readyCount))
		}
		return parts, nil, err
	}}
}

// prefetchPostings brings the buckets of lookedUp into the page cache. A week's index is not in memory, and a task would wait for the
// disk twice in each file, one read at a time.
func (l *partLister) prefetchPostings(files []*file) {
	const filesPerReader = 4
	terms := l.lookedUp
	if len(terms) == 0 {
		return
	}
	var readers sync.WaitGroup
	for batch := range slices.Chunk(files, filesPerReader) {
		readers.Go(func() {
			for _, source := range batch {
				_ = source.read(func(reader *fileReader) (err error) { // The lookup itself reports an error.
					for index := 0; index < len(terms) && err == nil; index++ {
						_, err = reader.readBucket(source.Postings.getBucket(terms[index]))
					}
					return err
				})
			}
		})
	}
	readers.Wait()
}

// listChunkParts returns a part for each chunk of source that has a selected row.
func (l *partLister) listChunkParts(source *file) (parts []Part, err error) {
	err = source.read(func(reader *fileReader) error {
		rows := newSelector(reader)
		selected := rows.selectRows(l.selection)
		l.lookedUp = slices.Collect(maps.Keys(rows.cache))
		if selected.scope != scopeAll && len(selected.rows) == 0 {
			return rows.err
		}
		var durations []time.Duration
		if l.selection.NeedsDurations {
			durations = rows.listMaxDurations(l.selection.Queries[0])
		}
		if rows.err != nil {
			return rows.err
		}
		if len(rows.tokenChunks) == 0 {
			rows = nil // Its caches are not needed any more.
		}
		chunks, err := reader.readChunks()
		for index, listed := range chunks {
			if !listed.Bounds.overlaps(l.selection.Bounds) || selected.findRowsInChunk(index) == emptyRange {
				continue
			}
			parts = append(parts, l.createChunkPart(source, listed, func(reader *fileReader) ([]Candidate, error) {
				refined, err := l.applyTokens(rows, reader, selected, index)
				if err != nil || refined.findRowsInChunk(index) == emptyRange {
					return nil, err
				}
				return l.listChunkCandidates(reader, chunks, index, refined, durations)
			}))
		}
		return err
	})
	return parts, err
}

// applyTokens evaluates the selection again with the tokens of one chunk, unless rows is nil. That reads far more than the postings, so
// it waits until the query needs the chunk.
func (l *partLister) applyTokens(rows *selector, reader *fileReader, selected match, chunkIndex int) (match, error) {
	if rows == nil {
		return selected, nil
	}
	reader.buffer = rows.reader.buffer
	rows.reader = reader
	rows.tokenRows = selected.findRowsInChunk(chunkIndex)
	refined := rows.selectRows(l.selection)
	return refined, rows.err
}

func (l *partLister) createChunkPart(source *file, listed chunk, listCandidates func(*fileReader) ([]Candidate, error)) Part {
	return Part{listed.Bounds.Accepted.Max, func(ctx context.Context) (parts []Part, candidates []Candidate, err error) {
		err = l.options.Budget.RunQueryTask(ctx, func() error {
			return source.read(func(reader *fileReader) (err error) {
				candidates, err = listCandidates(reader)
				return err
			})
		})
		if err != nil {
			parts, err = l.replaceIfDamaged(source, err)
			return parts, nil, err
		}
		return nil, candidates, nil
	}}
}

// findRowsInChunk returns the range of the chunk's rows that match, or emptyRange.
func (m match) findRowsInChunk(index int) Range {
	found := emptyRange
	for word := index * rowsPerChunk / 64; word < (index+1)*rowsPerChunk/64; word++ {
		if m.scope == scopeAll || word < len(m.rows) && m.rows[word] != 0 {
			found = found.join(Range{int64(64 * word), int64(64*word + 63)})
		}
	}
	return found
}

// listChunkCandidates takes the result of selector.listMaxDurations, which may be nil.
func (l *partLister) listChunkCandidates(reader *fileReader, chunks []chunk, index int, selected match, durations []time.Duration) (candidates []Candidate, err error) {
	err = reader.forEachRow(chunks, index, func(number int, listed row) {
		isSelected := selected.scope == scopeAll || selected.rows.has(number)
		if !isSelected || listed.position < l.state.StartPosition || !listed.getBounds().overlaps(l.selection.Bounds) {
			return
		}
		candidate := Candidate{listed.traceID, listed.acceptedAt, model.MaxTraceDuration}
		if durations != nil {
			candidate.MaxSpanDuration = durations[number]
		}
		candidates = append(candidates, candidate)
	})
	return candidates, err
}
