package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// OverwriteRetention is the least time for which the tracker keeps an Overwrite.
const OverwriteRetention = time.Minute

// Overwrite says that a host has discarded unstored records of a trace, the last of which arrived no later than Time.
type Overwrite struct {
	Host *Host
	Time time.Duration
}

// overwrittenSet holds two generations of overwrites.
type overwrittenSet struct {
	current, previous map[model.FeedKey][]Overwrite
	rotatedAt         time.Duration
}

func (s *overwrittenSet) discardExpired(now time.Duration) {
	if now-s.rotatedAt >= OverwriteRetention {
		*s = overwrittenSet{previous: s.current, rotatedAt: now}
	}
}

// RecordOverwritten adds an Overwrite.
func (t *Tracker) RecordOverwritten(key model.FeedKey, host *Host, lastRecordAt time.Duration) {
	s := &t.overwritten
	if s.current == nil {
		s.current = map[model.FeedKey][]Overwrite{}
	}
	overwrites := s.current[key]
	if index := slices.IndexFunc(overwrites, func(overwrite Overwrite) bool { return overwrite.Host == host }); index >= 0 {
		overwrites[index].Time = max(overwrites[index].Time, lastRecordAt)
	} else {
		s.current[key] = append(overwrites, Overwrite{host, lastRecordAt})
	}
}

// ListOverwrites returns the overwrites of a trace from start on.
func (t *Tracker) ListOverwrites(id model.TraceID, start time.Duration) []Overwrite {
	s := &t.overwritten
	if len(s.current)+len(s.previous) == 0 {
		return nil
	}
	overwrites := slices.Concat(s.current[id.FeedKey()], s.previous[id.FeedKey()])
	return slices.DeleteFunc(overwrites, func(overwrite Overwrite) bool { return overwrite.Time < start })
}
