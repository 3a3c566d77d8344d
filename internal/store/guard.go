package store

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/dalmora-pay/retrace/internal/system/wait"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
)

// historyGuard keeps an import or an expiry from changing a history between the leader's Lookup and its next revision.
//
// The leader looks a trace up after its trigger is pending, and the trigger stays pending until the last revision. A change
// first registers here, and then leaves out the pending traces. A Lookup waits for a registered change of its traces.
type historyGuard struct {
	released wait.Notifier

	mutex            sync.Mutex
	importedIDs      map[model.TraceID]bool // Immutable.
	expiringPosition int64
}

func (g *historyGuard) setImportedIDs(ids []model.TraceID) {
	isImported := make(map[model.TraceID]bool, len(ids))
	for _, id := range ids {
		isImported[id] = true
	}
	g.mutex.Lock()
	g.importedIDs = isImported
	g.mutex.Unlock()
	g.released.NotifyAll()
}

func (g *historyGuard) listImportedIDs() []model.TraceID {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Collect(maps.Keys(g.importedIDs))
}

func (g *historyGuard) setExpiringPosition(position int64) {
	g.mutex.Lock()
	g.expiringPosition = position
	g.mutex.Unlock()
	g.released.NotifyAll()
}

// waitForHistoryChanges returns once no registered change concerns any of ids.
func (s *Shard) waitForHistoryChanges(ctx context.Context, ids []model.TraceID) error {
	return s.waitForGuard(ctx, ids, true)
}

// waitForExpiry is waitForHistoryChanges for the import that has registered ids. Later expiries leave those out.
func (s *Shard) waitForExpiry(ctx context.Context, ids []model.TraceID) error {
	return s.waitForGuard(ctx, ids, false)
}

func (s *Shard) waitForGuard(ctx context.Context, ids []model.TraceID, waitsForImport bool) (err error) {
	for guard := &s.historyGuard; ; {
		released := guard.released.GetChannel()
		guard.mutex.Lock()
		isImported, expiringPosition := guard.importedIDs, guard.expiringPosition
		guard.mutex.Unlock()
		isChanging := waitsForImport && slices.ContainsFunc(ids, func(id model.TraceID) bool { return isImported[id] })
		if !isChanging && expiringPosition > 0 {
			err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
				locations, err := s.index.FindPages(state, ids)
				isChanging = slices.ContainsFunc(locations, func(pages []index.Location) bool { return len(pages) > 0 && pages[0].Position < expiringPosition })
				return err
			})
		}
		if err != nil || !isChanging {
			return err
		}
		select {
		case <-released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
