package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

var errPageRemoved = errors.New("the trace has expired, was deleted or has lost spans since the start of the read")

// LookupLazily is Lookup with data for one trace. A large trace has model.HostData.LoadBlocks, which uses ctx.
func (s *Shard) LookupLazily(ctx context.Context, id model.TraceID) (revisions []model.Revision, err error) {
	ids := []model.TraceID{id}
	if err := s.waitForHistoryChanges(ctx, ids); err != nil {
		return nil, err
	}
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		locations, err := s.index.FindPages(state, ids)
		if err != nil {
			return err
		}
		traces, err := s.readFirstTraces(ctx, state, ids, locations)
		if err == nil {
			revisions, err = traces[0].ListRevisions()
		}
		return err
	})
	return revisions, err
}

// readFirstTraces reads a prefix of ids that fits in exportLookupBytes, or else the first trace lazily.
func (s *Shard) readFirstTraces(ctx context.Context, state *catalog.Catalog, ids []model.TraceID, locations [][]index.Location) ([]pagereader.Trace, error) {
	for count := len(ids); count > 0; count /= 2 {
		traces, err := s.readTracesWithin(ctx, state, ids[:count], locations[:count], reserveUpTo(new(int64(exportLookupBytes))))
		if !errors.Is(err, ErrLookupTooLarge) {
			return traces, err
		}
	}
	traces, err := s.readPages(ctx, state, ids[:1], locations[:1], false)
	if err != nil {
		return nil, err
	}
	loader := &pageLoader{shard: s, id: ids[0]}
	return traces, loader.attachToTrace(ctx, &traces[0], locations[0])
}

// pageLoader holds the span data of one page of a trace at a time.
type pageLoader struct {
	shard    *Shard
	id       model.TraceID
	location index.Location
	loaded   pagereader.Trace // Empty, or the page at location.

	readAhead readAheadBuffer
}

// attachToTrace sets the Data of a trace that was read without it. It reads each page once, which settles its losses.
func (l *pageLoader) attachToTrace(ctx context.Context, trace *pagereader.Trace, locations []index.Location) error {
	for pageIndex, position := range trace.Positions {
		location := locations[slices.IndexFunc(locations, func(location index.Location) bool { return location.Position == position })]
		// If that fails, a read of the whole page finds another copy, or settles the loss.
		if trace.PayloadLosses[pageIndex] == history.NoLoss && l.attachByRange(ctx, &trace.Pages[pageIndex], location) {
			continue
		}
		loaded, err := l.loadRevisions(ctx, location)
		if err != nil {
			return err
		}
		delete(trace.PayloadLosses, pageIndex)
		for _, loss := range l.loaded.PayloadLosses {
			trace.AddPayloadLoss(pageIndex, loss)
		}
		for revisionIndex, revision := range listPageRevisions(&trace.Pages[pageIndex]) {
			for dataIndex, data := range loaded[revisionIndex].Data {
				revision.Data = append(revision.Data, model.HostData{HostIndex: data.HostIndex, LoadBlocks: func() ([]byte, error) {
					return l.loadBlocks(ctx, location, revisionIndex, dataIndex)
				}})
			}
		}
	}
	return nil
}

func (l *pageLoader) loadBlocks(ctx context.Context, location index.Location, revisionIndex, dataIndex int) ([]byte, error) {
	revisions, err := l.loadRevisions(ctx, location)
	if err != nil || dataIndex >= len(revisions[revisionIndex].Data) {
		return nil, fmt.Errorf("read trace %s: %w", l.id, cmp.Or(err, errPageRemoved))
	}
	return revisions[revisionIndex].Data[dataIndex].Blocks, nil
}

func (l *pageLoader) loadRevisions(ctx context.Context, location index.Location) ([]*model.Revision, error) {
	if len(l.loaded.Pages) == 0 || l.location != location {
		l.loaded, l.location = pagereader.Trace{}, location
		if err := l.shard.readIndexed(ctx, func(state *catalog.Catalog) error { return l.readPage(ctx, state) }); err != nil {
			return nil, err
		}
	}
	return listPageRevisions(&l.loaded.Pages[0]), nil
}

func (l *pageLoader) readPage(ctx context.Context, state *catalog.Catalog) error {
	if l.location.Position < state.StartPosition {
		return errPageRemoved
	}
	reader := pagereader.Reader{Packs: l.shard.backend.NewReader(), State: state, WithData: true}
	defer reader.Packs.Close()
	page, found, err := reader.ReadPage(ctx, l.id, l.location)
	if !found {
		return cmp.Or(err, errPageRemoved)
	}
	traces := []pagereader.Trace{{Pages: []segment.Page{page}}}
	traces[0].DropLostPayloads(state, true)
	if err := l.shard.readPayloads(ctx, state, traces, &lookupBudget{}); err != nil {
		return err
	}
	l.loaded = traces[0]
	return nil
}

func listPageRevisions(page *segment.Page) (revisions []*model.Revision) {
	for index := range page.Earlier {
		revisions = append(revisions, &page.Earlier[index])
	}
	return append(revisions, &page.Revision)
}
