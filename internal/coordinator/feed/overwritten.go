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
	current, previous map[model.FeedKey][]*Host
	rotatedAt         time.Duration
}

func (s *overwrittenSet) discardExpired(now time.Duration) {
	if now-s.rotatedAt >= OverwriteRetention {
		*s = overwrittenSet{previous: s.current, rotatedAt: now}
	}
}

// RecordOverwritten says that host has discarded unstored records of the trace with this key.
func (t *Tracker) RecordOverwritten(key model.FeedKey, host *Host) {
	s := &t.overwritten
	if s.current == nil {
		s.current = map[model.FeedKey][]*Host{}
	}
	if !slices.Contains(s.current[key], host) {
		s.current[key] = append(s.current[key], host)
	}
}

// ListOverwrites returns the hosts that have overwritten records of a trace, however old those were.
func (t *Tracker) ListOverwrites(id model.TraceID) []*Host {
	s := &t.overwritten
	if len(s.current)+len(s.previous) == 0 {
		return nil
	}
	return slices.Concat(s.current[id.FeedKey()], s.previous[id.FeedKey()])
}
