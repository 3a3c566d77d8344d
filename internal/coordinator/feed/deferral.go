package feed

import (
	"slices"
	"sort"
	"time"

	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// A host's history matters when it pins a trace. For a deferred trace that is long before the revision, and the history may have moved
// past its period in between.

const (
	historyBoundStep = time.Second
	// maxHistoryBoundCount covers half an hour. An older key takes the bound of a later one.
	maxHistoryBoundCount = 1800
	// maxHeldOverwrites bounds the overwrites that are kept for deferred traces.
	maxHeldOverwrites = 1 << 18
)

// historyBound says that each host had history from start on when it answered a key that entered the feed after fedAfter.
type historyBound struct{ fedAfter, start time.Duration }

// historyBounds rises in both fields, and each element holds until the next.
type historyBounds []historyBound

// addReport records the start of the history of a host that had answered the feed up to acknowledgedAt.
func (b *historyBounds) addReport(acknowledgedAt, start time.Duration) {
	added := historyBound{max(acknowledgedAt, 0).Truncate(historyBoundStep), start}
	if b.findStart(added.fedAfter) >= start {
		return
	}
	first := sort.Search(len(*b), func(index int) bool { return (*b)[index].fedAfter >= added.fedAfter })
	end := first + sort.Search(len(*b)-first, func(index int) bool { return (*b)[first+index].start > start })
	if *b = slices.Replace(*b, first, end, added); len(*b) > maxHistoryBoundCount {
		*b = (*b)[1:]
		(*b)[0].fedAfter = 0
	}
}

func (b historyBounds) findStart(fedAt time.Duration) time.Duration {
	if index := sort.Search(len(b), func(index int) bool { return b[index].fedAfter > fedAt }); index > 0 {
		return b[index-1].start
	}
	return never
}

// HasAnswersToDeferral reports whether a trace was deferred, and the tracker has kept what the hosts answered to its deferred key. An
// election or a discarded key loses that.
func (t *Tracker) HasAnswersToDeferral(facts *manifest.Facts) bool {
	return facts.DeferredAt > t.firstDeferralAt
}

// HadHistoryAtDeferral reports whether every host that has answered the deferred key of a trace had the history of its period then.
func (t *Tracker) HadHistoryAtDeferral(facts *manifest.Facts) bool {
	return t.HasAnswersToDeferral(facts) && max(t.historyBounds.findStart(facts.DeferredAt), t.history.knownSince) < facts.Start
}

// HoldOverwrites says whether some trace is deferred, for which ListOverwrites must not forget.
func (t *Tracker) HoldOverwrites(isHeld bool) { t.overwritten.isHeld = isHeld }
