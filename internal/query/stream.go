package query

import (
	"container/heap"
	"context"
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
)

// streamItem is a candidate or, if load is set, a part. No candidate of a part precedes its cursor or equals it.
type streamItem struct {
	cursor          model.Cursor
	maxSpanDuration time.Duration
	load            func(context.Context) ([]spanindex.Part, []spanindex.Candidate, error)
}

type itemHeap []streamItem

func (h itemHeap) Len() int           { return len(h) }
func (h itemHeap) Less(i, j int) bool { return compareItems(h[i], h[j]) < 0 }
func (h itemHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *itemHeap) Push(item any)     { *h = append(*h, item.(streamItem)) }

func (h *itemHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// compareItems puts a candidate before a part with the same cursor.
func compareItems(a, b streamItem) int {
	order := a.cursor.Compare(b.cursor)
	switch {
	case order != 0 || (a.load == nil) == (b.load == nil):
		return order
	case a.load == nil:
		return -1
	}
	return 1
}

// getCursorBefore returns the last valid cursor before the traces that were accepted at acceptedAt.
func getCursorBefore(acceptedAt int64) model.Cursor {
	return model.Cursor{AcceptedAtUnixMicro: min(acceptedAt, math.MaxInt64-1) + 1, TraceID: model.TraceID{15: 1}}
}

// candidateStream yields the candidates of a shard from the newest on, each trace once. It loads a part only when its turn comes.
type candidateStream struct {
	shard     Shard
	selection spanindex.Selection
	memory    *memoryAccount
	// maxItemCount bounds items, which grows where the times of many parts overlap, as after a restore.
	maxItemCount int
	items        itemHeap
	// position says that every candidate up to that cursor has been yielded.
	position model.Cursor
	// limit is the last cursor that items is complete for. Nil means all. Once position is there, the parts are listed again.
	limit *model.Cursor
}

// newCandidateStream starts after the cursor after, which may be nil.
func newCandidateStream(shard Shard, selection spanindex.Selection, after *model.Cursor, memory *memoryAccount) *candidateStream {
	const maxItemCount = 128 << 10
	s := &candidateStream{shard: shard, selection: selection, memory: memory, maxItemCount: maxItemCount, position: getCursorBefore(math.MaxInt64)}
	if after != nil {
		s.position = *after
	}
	s.limit = new(s.position)
	return s
}

func (s *candidateStream) isFinished() bool { return len(s.items) == 0 && s.limit == nil }

// readCandidates returns up to maxCount candidates. It leaves out those for which isSkipped holds. After the deadline it returns as
// soon as position has advanced.
func (s *candidateStream) readCandidates(
	ctx context.Context, maxCount int, deadline time.Time, isSkipped func(maxSpanDuration time.Duration) bool,
) (candidates []spanindex.Candidate, err error) {
	start := s.position
	for len(candidates) < maxCount && !s.isFinished() {
		if len(s.items) == 0 {
			if err := s.listParts(ctx); err != nil {
				return nil, err
			}
			continue
		}
		next := s.items[0]
		if next.load == nil {
			s.position = next.cursor
			if candidate := s.popTrace(); !isSkipped(candidate.MaxSpanDuration) {
				candidates = append(candidates, candidate)
			}
			continue
		}
		if next.cursor.Compare(s.position) > 0 {
			s.position = next.cursor
		}
		if s.position != start && time.Now().After(deadline) {
			break
		}
		heap.Pop(&s.items)
		parts, loaded, err := next.load(ctx)
		if err != nil {
			return nil, err
		}
		s.addItems(parts, loaded)
		if err := s.memory.growTo(ctx, len(s.items)*bytesPerCandidate); err != nil {
			return nil, err
		}
	}
	return candidates, nil
}

// popTrace joins the candidates of the next trace. The parts that may have one precede it, so all of them are in items.
func (s *candidateStream) popTrace() spanindex.Candidate {
	cursor := s.items[0].cursor
	joined := spanindex.Candidate{TraceID: cursor.TraceID, AcceptedAtUnixMicro: cursor.AcceptedAtUnixMicro}
	for len(s.items) > 0 && s.items[0].cursor == cursor && s.items[0].load == nil {
		joined.MaxSpanDuration = max(joined.MaxSpanDuration, s.items[0].maxSpanDuration)
		heap.Pop(&s.items)
	}
	return joined
}

func (s *candidateStream) listParts(ctx context.Context) error {
	s.position = *s.limit
	s.limit = nil
	accepted := &s.selection.Bounds.Accepted
	accepted.Max = min(accepted.Max, s.position.AcceptedAtUnixMicro)
	selection := s.selection
	parts, err := s.shard.ListParts(ctx, &selection)
	s.addItems(parts, nil)
	return err
}

func (s *candidateStream) addItems(parts []spanindex.Part, candidates []spanindex.Candidate) {
	addItem := func(item streamItem) {
		if s.limit == nil || item.cursor.Compare(*s.limit) <= 0 {
			s.items = append(s.items, item)
			heap.Fix(&s.items, len(s.items)-1)
		}
	}
	for _, part := range parts {
		addItem(streamItem{cursor: getCursorBefore(part.MaxAcceptedAt), load: part.Load})
	}
	for _, candidate := range candidates {
		if cursor := getCursor(candidate); cursor.Compare(s.position) > 0 {
			addItem(streamItem{cursor: cursor, maxSpanDuration: candidate.MaxSpanDuration})
		}
	}
	if len(s.items) > s.maxItemCount {
		s.dropLaterItems()
	}
}

// dropLaterItems keeps about the first half of the items. It keeps all parts that are due, so the stream always advances.
func (s *candidateStream) dropLaterItems() {
	slices.SortFunc(s.items, compareItems) // A sorted slice is a heap.
	limit := s.items[len(s.items)/2].cursor
	if limit.Compare(s.position) > 0 {
		s.limit = &limit
		s.items = slices.DeleteFunc(s.items, func(item streamItem) bool { return item.cursor.Compare(limit) > 0 })
	}
}

func getCursor(candidate spanindex.Candidate) model.Cursor {
	return model.Cursor{AcceptedAtUnixMicro: candidate.AcceptedAtUnixMicro, TraceID: candidate.TraceID}
}
