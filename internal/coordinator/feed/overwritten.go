package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// OverwriteRetention is the least time for which the tracker keeps an overwrite.
const OverwriteRetention = time.Minute

// overwrittenSet holds two generations of overwrites.
type overwrittenSet struct {
	current, previous map[uint64][]*Host
	rotatedAt         time.Duration
	isHeld            bool
}

func (t *Tracker) discardExpiredOverwrites(now time.Duration) {
	s := &t.overwritten
	if now-s.rotatedAt < OverwriteRetention || s.isHeld && len(s.current) < maxHeldOverwrites {
		return
	}
	if s.isHeld { // A host reports an overwrite again at the grant, for as long as it has the history.
		t.firstDeferralAt = now
	}
	*s = overwrittenSet{previous: s.current, rotatedAt: now, isHeld: s.isHeld}
}

// RecordOverwritten says that host has discarded unstored records of the trace with this model.TraceID.Hash.
func (t *Tracker) RecordOverwritten(hash uint64, host *Host) {
	s := &t.overwritten
	if s.current == nil {
		s.current = map[uint64][]*Host{}
	}
	if !slices.Contains(s.current[hash], host) {
		s.current[hash] = append(s.current[hash], host)
	}
}

// recordOverwrites also logs those of traces that may have a revision without them: the host has answered late, or has only now
// been sent the key again.
func (t *Tracker) recordOverwrites(host *Host, ack *model.FeedAck) {
	if len(ack.Overwritten) == 0 {
		return
	}
	proof := t.getProof(host)
	isLate := ack.IsReplay || proof.AcknowledgedAt < t.journal.written.AcknowledgedAt
	var hashes []uint64
	for _, overwritten := range ack.Overwritten {
		t.RecordOverwritten(overwritten.Hash, host)
		if isLate || t.mayHaveMissed(host, overwritten) {
			hashes = append(hashes, overwritten.Hash)
		}
	}
	since := t.summary.refreshedAt - model.LateWindow
	if ack.IsReplay { // The feed keeps a key for longer than the late window.
		since = min(since, max(proof.AcknowledgedAt, t.options.Log.getLastDiscarded().time))
	}
	t.journal.addOverwrites(host.Name, since, hashes)
}

// ListOverwrites returns the hosts that have overwritten records of a trace, however old those were.
func (t *Tracker) ListOverwrites(id model.TraceID) []*Host {
	s := &t.overwritten
	if len(s.current)+len(s.previous) == 0 {
		return nil
	}
	return slices.Concat(s.current[id.Hash()], s.previous[id.Hash()])
}
