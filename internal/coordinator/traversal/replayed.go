package traversal

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
)

// A host that was cut off answers a replay of the feed, possibly after its traces have finished without it. For a trace that it
// has overwritten it knows only the key, so the caller searches the store for the IDs. The same holds for the renewal of a reserved key.

// Overwrites lists the names of the hosts that have overwritten records of the trace with each key.
type Overwrites map[model.FeedKey][]string

func (e *Engine) recordReplayedOverwrites(host *feed.Host, ack *model.FeedAck) {
	if ack.IsReplay && e.tracker.HasAbsence(host) {
		e.outdatedCount++
	}
	overwrittenTraces := ack.Overwritten
	if !ack.IsReplay && host.IsAwaited() {
		overwrittenTraces = nil
		for _, overwritten := range ack.Overwritten {
			if e.tracker.MayHaveMissed(host, overwritten) {
				overwrittenTraces = append(overwrittenTraces, overwritten)
			}
		}
	}
	if len(overwrittenTraces) == 0 {
		return
	}
	if e.replayedOverwrites == nil {
		e.replayedOverwrites = Overwrites{}
	}
	for _, overwritten := range overwrittenTraces {
		if names := e.replayedOverwrites[overwritten.FeedKey()]; !slices.Contains(names, host.Name) {
			e.replayedOverwrites[overwritten.FeedKey()] = append(names, host.Name)
		}
	}
	e.outdatedCount++
}

// TakeOverwrites returns and forgets the overwrites that finished traces may lack. The caller invokes it after an increase of
// GetRecheckVersion, and passes each stored trace with one of the keys to RecheckOverwritten.
func (e *Engine) TakeOverwrites() (taken Overwrites) {
	taken, e.replayedOverwrites = e.replayedOverwrites, nil
	return taken
}

// RecheckOverwritten makes a stored trace await the answers of the hosts that have overwritten a trace with its key.
func (e *Engine) RecheckOverwritten(id model.TraceID, overwrites Overwrites) {
	for _, name := range overwrites[id.FeedKey()] {
		e.effects.Reopen(id, name)
	}
}
