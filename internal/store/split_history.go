package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/system/durable"
)

// Releases up to f6c4e16 could start a stored trace again at revision 1. No index row then describes the whole trace, and each
// history expires with its own pack. A leader replaces such a trace by one page.
const (
	checkedPackFileName = "histories-checked"
	// historyCheckPauseFactor bounds the share of time that a leader spends on the check.
	historyCheckPauseFactor = 10
	maxHistoryCheckPause    = time.Second
	historyPollInterval     = time.Minute
	historyRetryDelay       = 10 * time.Second
	historyCheckTimeout     = 30 * time.Second
)

var errTracePending = errors.New("the trace is being collected")

// historyChecker records how far the log is known to have no split history.
type historyChecker struct {
	mutex sync.Mutex
	// checkedPack is the last pack of the checked prefix. attemptedPack is also past the packs whose check has failed.
	checkedPack, attemptedPack catalog.PackID

	// Only mergeSplitHistories uses these.
	savedPack        catalog.PackID
	nextPollAt       time.Time
	nextCheckAt      time.Time
	nextRepetitionAt time.Time
}

func (c *historyChecker) getPacks() (checkedPack, attemptedPack catalog.PackID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkedPack, c.attemptedPack
}

func (c *historyChecker) advancePacks(id catalog.PackID, isChecked bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isChecked && id.Compare(c.checkedPack) > 0 {
		c.checkedPack = id
	}
	if id.Compare(c.attemptedPack) > 0 {
		c.attemptedPack = id
	}
}

// loadCheckedPack ignores an unreadable file, which only repeats the check.
func (s *Shard) loadCheckedPack() {
	text, _ := os.ReadFile(filepath.Join(s.directory, checkedPackFileName))
	s.historyChecker.savedPack, _ = catalog.ParsePackID(string(text))
	s.historyChecker.advancePacks(s.historyChecker.savedPack, true)
}

func (s *Shard) serveCheckedPack(context.Context, struct{}) (catalog.PackID, error) {
	checkedPack, _ := s.historyChecker.getPacks()
	return checkedPack, nil
}

// limitExpiryForSplitHistories lowers startPosition to the first pack of a term before term whose check was not attempted.
func (s *Shard) limitExpiryForSplitHistories(state *catalog.Catalog, term uint64, startPosition int64) int64 {
	_, attemptedPack := s.historyChecker.getPacks()
	if unchecked := state.ListPacksAfter(attemptedPack); len(unchecked) > 0 && unchecked[0].ID.Term < term {
		return min(startPosition, unchecked[0].Position)
	}
	return startPosition
}

// mergeSplitHistories continues the check on a leader. A follower learns its progress, so that a new leader does not repeat it.
func (s *Shard) mergeSplitHistories() (err error) {
	checker, term := &s.historyChecker, s.group.GetLeadingTerm()
	checkedPack, _ := checker.getPacks()
	switch now := time.Now(); {
	case s.getCatalog().LatestID.Compare(checkedPack) <= 0:
	case term != 0 && !now.Before(checker.nextCheckAt):
		err = s.checkNextPacks(term)
		checker.nextCheckAt = time.Now().Add(min(historyCheckPauseFactor*time.Since(now), maxHistoryCheckPause))
	case term == 0 && !now.Before(checker.nextPollAt):
		checker.nextPollAt = now.Add(historyPollInterval)
		for _, id := range peer.QueryAll[catalog.PackID](s.ctx, peer.PollTimeout, s.peers, s.peers.ListPeers(), "/checked-pack", struct{}{}) {
			checker.advancePacks(id, true)
		}
	}
	if checkedPack, _ = checker.getPacks(); checkedPack == checker.savedPack {
		return err
	}
	checker.savedPack = checkedPack
	return errors.Join(err, durable.WriteFile(filepath.Join(s.directory, checkedPackFileName), []byte(checkedPack.String())))
}

// checkNextPacks checks packs for about one maintenance interval. The packs of term need no check, because this release wrote them.
func (s *Shard) checkNextPacks(term uint64) error {
	checker, state, startTime := &s.historyChecker, s.getCatalog(), time.Now()
	checkedPack, attemptedPack := checker.getPacks()
	packs := state.ListPacksAfter(attemptedPack)
	isContiguous := len(state.ListPacksAfter(checkedPack)) == len(packs)
	if !isContiguous && (len(packs) == 0 || packs[0].ID.Term >= term) && !startTime.Before(checker.nextRepetitionAt) {
		packs, isContiguous = state.ListPacksAfter(checkedPack), true
	}
	for _, pack := range packs {
		if pack.ID.Term > term || time.Since(startTime) > s.node.maintenanceInterval {
			break
		}
		if pack.ID.Term < term {
			if err := s.mergeHistoriesOfPack(term, pack); err != nil {
				// A failure must not stop the expiry, which may be what removes the damage.
				if s.group.GetLeadingTerm() == term {
					checker.advancePacks(pack.ID, false)
				}
				checker.nextRepetitionAt = time.Now().Add(historyRetryDelay)
				return fmt.Errorf("merge the histories of the traces in pack %s: %w", pack.ID, err)
			}
		}
		checker.advancePacks(pack.ID, isContiguous)
	}
	return nil
}

// mergeHistoriesOfPack continues after a trace that fails.
func (s *Shard) mergeHistoriesOfPack(term uint64, pack catalog.Pack) (failure error) {
	ctx, cancel := context.WithTimeout(s.ctx, referenceScanTimeout)
	defer cancel()
	var ids []model.TraceID
	failure = s.readIndexed(ctx, func(state *catalog.Catalog) (err error) {
		if ids = nil; !state.IsGarbage(pack.ID) {
			ids, err = s.listSplitCandidates(ctx, state, pack)
		}
		return err
	})
	for _, id := range ids {
		if err := s.mergeIfSplit(term, id); err != nil {
			failure = fmt.Errorf("trace %s: %w", id, err)
		}
		if s.group.GetLeadingTerm() != term || s.ctx.Err() != nil {
			return errNotLeading
		}
	}
	return failure
}

// listSplitCandidates returns the traces of pack that have rows with different acceptance times, a page in another pack,
// or a page with copies of several histories.
func (s *Shard) listSplitCandidates(ctx context.Context, state *catalog.Catalog, pack catalog.Pack) (candidates []model.TraceID, err error) {
	const lookupBatchSize = 1024
	rows, err := s.listPackRows(state, pack)
	if err != nil {
		return nil, err
	}
	var ids []model.TraceID
	acceptanceTimes, hasSeveralTimes := make(map[model.TraceID]int64), make(map[model.TraceID]bool)
	for _, row := range rows {
		if acceptedAt, isListed := acceptanceTimes[row.TraceID]; !isListed {
			acceptanceTimes[row.TraceID], ids = row.AcceptedAtUnixMicro, append(ids, row.TraceID)
		} else if acceptedAt != row.AcceptedAtUnixMicro {
			hasSeveralTimes[row.TraceID] = true
		}
	}
	isOutside := func(page index.Location) bool {
		return page.Position < pack.Position || page.Position >= pack.GetEndPosition()
	}
	// Only the page shows that it holds copies whose originals have expired. Such a trace was accepted before the oldest pack was sealed.
	oldestPack, _ := state.FindPackAt(state.StartPosition)
	for batch := range slices.Chunk(ids, lookupBatchSize) {
		locations, err := s.index.FindPages(state, batch)
		if err != nil {
			return nil, err
		}
		var oldIDs []model.TraceID
		var oldLocations [][]index.Location
		for rank, id := range batch {
			if hasSeveralTimes[id] || slices.ContainsFunc(locations[rank], isOutside) {
				candidates = append(candidates, id)
			} else if acceptanceTimes[id] <= oldestPack.WrittenAtUnixMicro {
				oldIDs, oldLocations = append(oldIDs, id), append(oldLocations, locations[rank])
			}
		}
		candidates = append(candidates, s.selectSplitTraces(ctx, state, oldIDs, oldLocations)...)
	}
	return candidates, nil
}

// selectSplitTraces returns those of ids that are split or cannot be read. It holds one trace for each concurrent read.
func (s *Shard) selectSplitTraces(ctx context.Context, state *catalog.Catalog, ids []model.TraceID, locations [][]index.Location) (selected []model.TraceID) {
	stride := max(1, s.backend.GetReadConcurrency())
	for start := 0; start < len(ids); start += stride {
		end := min(start+stride, len(ids))
		traces, readErr := s.readPages(ctx, state, ids[start:end], locations[start:end], false)
		for rank := range traces {
			if isSplit, err := traces[rank].IsSplit(); isSplit || err != nil || readErr != nil {
				selected = append(selected, ids[start+rank])
			}
		}
	}
	return selected
}

// mergeIfSplit commits a page with all revisions of a split trace, and a last one that combines them.
func (s *Shard) mergeIfSplit(term uint64, id model.TraceID) error {
	ctx, cancel := context.WithTimeout(s.ctx, historyCheckTimeout)
	defer cancel()
	ids := []model.TraceID{id}
	traces, _, err := s.readCurrentTraces(ctx, ids, nil)
	if err != nil {
		return err
	}
	if isSplit, err := traces[0].IsSplit(); !isSplit || err != nil {
		return err
	}
	if s.capacity.disk.IsLow() {
		return errors.New("free disk space is below --min-free-disk")
	}
	s.importMutex.Lock()
	defer s.importMutex.Unlock()
	s.historyGuard.setImportedIDs(ids)
	defer s.historyGuard.setImportedIDs(nil)
	if len(s.node.coordinator.GetTraceState(s.number, id).Triggers) > 0 {
		return errTracePending
	}
	if err := s.waitForExpiry(ctx, ids); err != nil {
		return err
	}
	var budget carryBudget
	defer budget.releasePermit()
	trace, state, err := s.readForCopy(ctx, id, traces[0].GetReplacingPosition(), &budget)
	switch {
	case errors.Is(err, ErrLookupTooLarge):
		return s.appendMergedHead(ctx, term, id)
	case err != nil:
		return err
	case trace.AwaitsRepair(state):
		return errors.New("a blob with its spans is being repaired")
	}
	stored, err := trace.ListStoredRevisions()
	if err != nil || len(stored) == 0 {
		return err
	}
	merged, err := history.Merge(ctx, nil, stored)
	if err != nil {
		return err
	}
	var builder segment.Builder
	builder.AddPage(newReplacingPage(merged, len(stored)))
	return s.commitImport(term, &builder, catalog.PackID{})
}

// appendMergedHead is mergeIfSplit for a trace that is too large to copy. It commits only the last revision, and retains the first pack.
func (s *Shard) appendMergedHead(ctx context.Context, term uint64, id model.TraceID) error {
	traces, state, err := s.readCurrentTraces(ctx, []model.TraceID{id}, nil)
	if err != nil || len(traces[0].Pages) == 0 {
		return err
	}
	revisions, err := traces[0].ListRevisions()
	if err != nil {
		return err
	}
	head := revisions[len(revisions)-1]
	head.Header.Revision++
	history.MarkInheritedLoss(&head)
	var builder segment.Builder
	builder.Add(&head)
	firstPack, _ := state.FindPackAt(traces[0].FirstPosition)
	return s.commitImport(term, &builder, firstPack.ID)
}
