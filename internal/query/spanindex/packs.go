package spanindex

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// filesPerTask take a few milliseconds to look up.
const filesPerTask = 64

// EverySpan is the query whose candidates are all traces.
var EverySpan, _ = traceql.Parse("{}")

// SelectPacks removes from packs those that have no page of a trace with the trigger names and services of terms. The index has those
// in the page that added them, and a search of the headers needs the trace's last. So it selects by the acceptance time, which they share.
func (x *Index) SelectPacks(ctx context.Context, packs []catalog.Pack, terms model.Terms) ([]catalog.Pack, error) {
	if len(listTermLookups(terms)) == 0 || len(packs) == 0 {
		return packs, nil
	}
	selection := &Selection{Queries: []*traceql.Query{EverySpan}, Terms: terms, Bounds: Bounds{emptyRange, AllTimes}}
	for _, pack := range packs {
		selection.Bounds.Accepted = selection.Bounds.Accepted.join(getAcceptedRange(pack))
	}
	times, err := x.listCandidateTimes(ctx, selection)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(times, func(a, b Range) int { return cmp.Compare(a.Min, b.Min) })
	for index := 1; index < len(times); index++ { // Max then ascends too.
		times[index].Max = max(times[index].Max, times[index-1].Max)
	}
	return slices.DeleteFunc(packs, func(pack catalog.Pack) bool {
		index := sort.Search(len(times), func(index int) bool { return times[index].Max >= pack.MinAcceptedAt })
		return index == len(times) || times[index].Min > pack.MaxAcceptedAt
	}), nil
}

func getAcceptedRange(pack catalog.Pack) Range { return Range{pack.MinAcceptedAt, pack.MaxAcceptedAt} }

// listCandidateTimes returns ranges that have the acceptance time of each candidate.
func (x *Index) listCandidateTimes(ctx context.Context, selection *Selection) (times []Range, err error) {
	files, err := x.listFiles(ctx)
	if err != nil {
		return nil, err
	}
	state := x.options.Log.GetCatalog()
	files = trimDiverged(files, state)
	for _, hole := range listHoles(files, state, state.EndPosition) {
		forEachPack(state, hole, func(pack catalog.Pack) { times = append(times, getAcceptedRange(pack)) })
	}
	for batch := range slices.Chunk(files, filesPerTask) {
		err := x.options.Budget.RunQueryTask(ctx, func() error {
			for _, source := range batch {
				if source.Bounds.overlaps(selection.Bounds) {
					times = append(times, x.listChunkTimes(source, selection)...)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return times, nil
}

// listChunkTimes returns the whole range of a file that it cannot read.
func (x *Index) listChunkTimes(source *file, selection *Selection) (times []Range) {
	err := source.read(func(reader *fileReader) error {
		rows := newSelector(reader)
		selected := rows.selectRows(selection)
		if len(selected.rows) == 0 || rows.err != nil {
			return rows.err
		}
		chunks, err := reader.readChunks()
		for index, listed := range chunks {
			if selected.findRowsInChunk(index) != emptyRange {
				times = append(times, listed.Bounds.Accepted)
			}
		}
		return err
	})
	if err != nil {
		x.maintenance.hasDamage.Store(true)
		return []Range{source.Bounds.Accepted}
	}
	return times
}
