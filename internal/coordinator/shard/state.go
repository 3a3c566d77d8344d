// Package shard is the replicated state of one shard: the pending triggers, the trigger feed and its coverage, beside the store's
// segment catalog (docs/formats/shard.md). It reads no clock and performs no I/O.
//
// Invariant: a trace is pending from its first submission until a completion names the index of its latest
// submission. The catalog change of that command is applied first, so a reader that finds a trace not pending and
// then reads the store sees the finishing revision.
//
// Shard time is a replicated monotonic clock. Each leader continues it from the last command that it applied, so the
// difference of two shard times never exceeds the real time between them, whatever the nodes' wall clocks show.
package shard

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// A map keeps its largest capacity, so one that had minShrinkCount pending traces is copied after that backlog.
const minShrinkCount = 2048

// Catalog is the store's part of the replicated state.
type Catalog interface {
	Apply(index, term uint64, command []byte)
	Snapshot() ([]byte, error)
	Restore(snapshot []byte) error
}

// PendingTrace is a trace with unfinished triggers.
type PendingTrace struct {
	TraceID      model.TraceID
	TriggerIndex uint64 // The Raft index of the latest submission.
	// TriggeredAt is the shard time of the latest named submission, or of the first submission if none has a name.
	TriggeredAt time.Duration
	Triggers    []model.Trigger
}

// pendingEntry shares its triggers slice with other entries, so the slice is never modified in place.
type pendingEntry struct {
	triggerIndex uint64
	triggeredAt  time.Duration
	triggers     []model.Trigger
}

// State is written by one goroutine, in log order, and read by any.
type State struct {
	catalog Catalog

	mutex     sync.RWMutex
	shardTime time.Duration
	pending   map[model.TraceID]pendingEntry
	feed      *feed.Log
	coverage  []byte
	keys      model.FeedKeys // Reused by Apply.
	peakCount int            // Of pending, since it was last copied.
}

// NewState returns the state before the first log entry.
func NewState(catalog Catalog) *State {
	return &State{catalog: catalog, pending: map[model.TraceID]pendingEntry{}, feed: new(feed.Log)}
}

// Apply applies the committed command at index.
func (s *State) Apply(index, term uint64, command *Command) {
	if len(command.StoreCommand) > 0 {
		s.catalog.Apply(index, term, command.StoreCommand)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shardTime = max(s.shardTime, command.Time); len(command.Coverage) > 0 {
		s.coverage = slices.Clone(command.Coverage)
	}
	var shared []model.Trigger
	s.keys = s.keys[:0]
	for _, submission := range command.Submissions {
		s.keys = s.keys.Append(submission.TraceID.FeedKey())
		if entry, found := s.pending[submission.TraceID]; found {
			if submission.Trigger.Name != "" {
				entry.triggeredAt = s.shardTime
			}
			s.pending[submission.TraceID] = pendingEntry{index, entry.triggeredAt, model.MergeTrigger(slices.Clip(entry.triggers), submission.Trigger)}
			continue
		}
		if shared == nil || shared[0] != submission.Trigger {
			shared = []model.Trigger{submission.Trigger}
		}
		s.pending[submission.TraceID] = pendingEntry{index, s.shardTime, shared}
	}
	if len(s.keys) > 0 {
		s.feed.Append(index, s.shardTime, s.keys)
	}
	s.peakCount = max(s.peakCount, len(s.pending))
	for _, completion := range command.Completions {
		if s.pending[completion.TraceID].triggerIndex <= completion.TriggerIndex {
			delete(s.pending, completion.TraceID)
		}
	}
	if s.peakCount >= minShrinkCount && len(s.pending) < s.peakCount/8 {
		s.pending, s.peakCount = maps.Collect(maps.All(s.pending)), 0
	}
}

// GetTime returns the shard time of the latest command.
func (s *State) GetTime() time.Duration {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.shardTime
}

// GetFeed returns the trigger feed, which Restore replaces.
func (s *State) GetFeed() *feed.Log {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.feed
}

// GetCoverage returns the last Command.Coverage, which the caller must not modify.
func (s *State) GetCoverage() []byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.coverage
}

// GetTriggers returns the unfinished triggers of a trace. The caller must not modify them.
func (s *State) GetTriggers(id model.TraceID) []model.Trigger {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clip(s.pending[id].triggers)
}

// CountPending returns the number of traces with unfinished triggers.
func (s *State) CountPending() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.pending)
}

// ListPending returns every pending trace, oldest submission first.
func (s *State) ListPending() []PendingTrace {
	s.mutex.RLock()
	traces := make([]PendingTrace, 0, len(s.pending))
	for id, entry := range s.pending {
		traces = append(traces, PendingTrace{id, entry.triggerIndex, entry.triggeredAt, entry.triggers})
	}
	s.mutex.RUnlock()
	slices.SortFunc(traces, func(a, b PendingTrace) int { return int(a.TriggerIndex - b.TriggerIndex) })
	return traces
}

// Snapshot encodes the catalog, the pending traces, the feed and the coverage.
func (s *State) Snapshot() ([]byte, error) {
	catalog, err := s.catalog.Snapshot()
	if err != nil {
		return nil, fmt.Errorf("snapshot segment catalog: %w", err)
	}
	traces := s.ListPending()
	dst := codec.AppendDuration([]byte{snapshotVersion}, s.GetTime())
	dst = binary.AppendUvarint(codec.AppendBytes(dst, catalog), uint64(len(traces)))
	var previous model.Trigger
	for _, trace := range traces {
		dst = binary.AppendUvarint(append(dst, trace.TraceID[:]...), trace.TriggerIndex)
		dst = binary.AppendUvarint(codec.AppendDuration(dst, trace.TriggeredAt), uint64(len(trace.Triggers)))
		for _, trigger := range trace.Triggers {
			dst = appendTrigger(dst, trigger, &previous)
		}
	}
	return codec.AppendBytes(s.GetFeed().AppendSnapshot(dst), s.GetCoverage()), nil
}

// Restore replaces the state with a result of Snapshot.
func (s *State) Restore(snapshot []byte) error {
	reader := codec.NewReader(snapshot)
	version, err := readVersion(&reader, snapshotVersion)
	if err != nil {
		return err
	}
	shardTime, catalog := reader.ReadDuration(), reader.ReadBytes()
	pending := map[model.TraceID]pendingEntry{}
	var previous model.Trigger
	for range reader.ReadCount(len(model.TraceID{})) {
		id, entry := reader.ReadTraceID(), pendingEntry{triggerIndex: reader.ReadUvarint(), triggeredAt: reader.ReadDuration()}
		for range reader.ReadCount(1) {
			entry.triggers = append(entry.triggers, readTrigger(&reader, &previous))
		}
		pending[id] = entry
	}
	log := new(feed.Log)
	if version >= 2 {
		log = feed.ReadLog(&reader)
	}
	var coverage []byte
	if version >= 3 {
		coverage = slices.Clone(reader.ReadBytes())
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode shard snapshot of %d bytes: %w", len(snapshot), err)
	}
	if err := s.catalog.Restore(catalog); err != nil {
		return fmt.Errorf("restore segment catalog: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shardTime, s.pending, s.feed, s.coverage = shardTime, pending, log, coverage
	return nil
}
