package spanindex

import (
	"context"
	"slices"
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
}

// ListParts returns parts that hold the candidates among all pages that were committed before the call.
func (x *Index) ListParts(ctx context.Context, selection *Selection) ([]Part, error) {
	files, err := x.listFiles(ctx)
	if err != nil {
		return nil, err
	}
	lister := partLister{x, selection, x.options.Log.GetCatalog()} // After the files, so that it has their pages.
	files = trimDiverged(files, lister.state)
	parts := make([]Part, 0, len(files))
	for _, listed := range files {
		if listed.Bounds.overlaps(selection.Bounds) {
			parts = append(parts, lister.createFilePart(listed))
		}
	}
	for _, hole := range listHoles(files, lister.state, lister.state.EndPosition) {
		parts = lister.appendPackParts(parts, hole)
	}
	return parts, nil
}

// appendPackParts appends parts in which every page is a candidate.
func (l *partLister) appendPackParts(parts []Part, positions catalog.Extent) []Part {
	forEachPack(l.state, positions, func(pack catalog.Pack) {
		if l.selection.Bounds.Accepted.Overlaps(Range{pack.MinAcceptedAt, pack.MaxAcceptedAt}) {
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

// createPart returns a part that reads source. If that is damaged, the part consists of the file's packs.
func (l *partLister) createPart(source *file, maxAcceptedAt int64, load func(*fileReader) ([]Part, []Candidate, error)) Part {
	return Part{maxAcceptedAt, func(ctx context.Context) (parts []Part, candidates []Candidate, err error) {
		err = l.options.Budget.RunTask(ctx, func() error {
			return source.read(func(reader *fileReader) (err error) {
				parts, candidates, err = load(reader)
				return err
			})
		})
		if err != nil && source.isDamaged.Load() {
			l.maintenance.hasDamage.Store(true)
			return l.appendPackParts(nil, catalog.Extent{Start: source.Coverage.Start, End: source.Coverage.End}), nil, nil
		}
		return parts, candidates, err
	}}
}

func (l *partLister) createFilePart(source *file) Part {
	return l.createPart(source, source.Bounds.Accepted.Max, func(reader *fileReader) (parts []Part, _ []Candidate, err error) {
		rows := selector{reader: reader, cache: make(map[term]rowSet)}
		selected := rows.selectRows(l.selection)
		if selected.scope != scopeAll && len(selected.rows) == 0 {
			return nil, nil, rows.err
		}
		var durations []time.Duration
		if l.selection.NeedsDurations {
			durations = rows.listMaxDurations(l.selection.Queries[0])
		}
		if rows.err != nil {
			return nil, nil, rows.err
		}
		chunks, err := reader.readChunks()
		for index, listed := range chunks {
			if selected.hasRowInChunk(index) && listed.Bounds.overlaps(l.selection.Bounds) {
				parts = append(parts, l.createPart(source, listed.Bounds.Accepted.Max, func(reader *fileReader) ([]Part, []Candidate, error) {
					candidates, err := l.listChunkCandidates(reader, chunks, index, selected, durations)
					return nil, candidates, err
				}))
			}
		}
		return parts, nil, err
	})
}

func (m match) hasRowInChunk(index int) bool {
	const wordsPerChunk = rowsPerChunk / 64
	words := m.rows[min(index*wordsPerChunk, len(m.rows)):min((index+1)*wordsPerChunk, len(m.rows))]
	return m.scope == scopeAll || slices.ContainsFunc(words, func(word uint64) bool { return word != 0 })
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
