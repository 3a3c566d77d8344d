package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// Import stores and commits pages from a backup, in their order. It skips a revision that the shard already has, or
// that is older than the shard's trace with its ID, so it is idempotent. It returns the number of new traces, and
// fails unless this node leads.
func (s *Shard) Import(ctx context.Context, pages []segment.Page) (addedCount int, err error) {
	if len(pages) == 0 {
		return 0, nil
	}
	s.importMutex.Lock()
	defer s.importMutex.Unlock()
	term := s.group.GetLeadingTerm()
	if term == 0 {
		return 0, errNotLeading
	}
	if !s.HasCapacity() {
		return 0, errors.Join(fmt.Errorf("shard %s has no space: see --min-free-disk and --max-shard-size", s.label), s.CheckBackend())
	}
	ids := make([]model.TraceID, len(pages))
	for index := range pages {
		ids[index] = pages[index].Header.TraceID
	}
	stored, err := s.Lookup(ctx, ids, false)
	if err != nil {
		return 0, err
	}
	var builder segment.Builder
	isAdded := make(map[model.TraceID]bool)
	for index, id := range ids {
		page := &pages[index]
		if s.IsDeleted(id) || slices.ContainsFunc(stored[index], func(revision model.Revision) bool { return supersedes(&revision, &page.Revision) }) {
			continue
		}
		if builder.AddPage(page); len(stored[index]) == 0 && (page.Header.Revision == 1 || len(page.Earlier) > 0) {
			isAdded[id] = true
		}
	}
	if builder.Count() == 0 {
		return 0, nil
	}
	if err := s.commitImport(term, &builder); err != nil {
		return 0, err
	}
	return len(isAdded), nil
}

func supersedes(stored, imported *model.Revision) bool {
	a, b := &stored.Header, &imported.Header
	return a.AcceptedAtUnixMicro > b.AcceptedAtUnixMicro ||
		a.AcceptedAtUnixMicro == b.AcceptedAtUnixMicro && a.Revision == b.Revision && slices.Equal(stored.Manifest, imported.Manifest)
}

// commitImport ignores the caller's context: once a segment has a location, no later one can commit without it.
func (s *Shard) commitImport(term uint64, builder *segment.Builder) error {
	var command []byte
	err := s.waitInTerm(s.ctx, term, func() bool {
		if command == nil {
			command, _ = s.Write(s.ctx, term, importSequence, builder) // A metric counts the failures.
		}
		return command != nil && s.allocator.getState(term).importPredecessor.isCommitted(s.getCatalog())
	})
	if err == nil {
		err = s.group.ProposeInTerm(term, command)
	}
	if err != nil {
		return err
	}
	s.allocator.finishImport(term)
	end := packEnd{builder.GetEncoded().Pack, builder.GetEncoded().GetExtent().End}
	// In a later term the pack may be sealed without the segment.
	return s.waitInTerm(s.ctx, term, func() bool { return end.isCommitted(s.getCatalog()) && s.group.GetLeadingTerm() == term })
}
