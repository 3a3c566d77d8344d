// Package shard is the replicated state of one shard: the pending triggers, the trigger feed and the coverage log, beside the store's
// segment catalog (docs/formats/shard.md). It reads no clock and performs no I/O.
//
// Invariant: a trace is pending from its first submission or marker until a completion names the index of its latest
// submission. The catalog change of that command is applied first, so a reader that finds a trace not pending and
// then reads the store sees the finishing revision.
//
// Shard time is a replicated monotonic clock. Each leader continues it from the last command that it applied, so the
// difference of two shard times never exceeds the real time between them, whatever the nodes' wall clocks show.
package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

// Catalog is the store's part of the replicated state.
type Catalog interface {
	Apply(index, term uint64, command []byte)
	Snapshot() ([]byte, error)
	Restore(snapshot []byte) error
	// GetStartPosition returns the position in the store's log below which every revision has expired.
	GetStartPosition() int64
	// GetEndPosition returns the position in the store's log that follows every committed revision.
	GetEndPosition() int64
}

// PendingTrace is a trace with unfinished triggers.
type PendingTrace struct {
	TraceID      model.TraceID
	TriggerIndex uint64 // The Raft index of the latest submission, or zero for a marker.
	// TriggeredAt is the shard time of the latest named submission or grant, or of the first submission if none has a name.
	TriggeredAt time.Duration
	Triggers    []model.Trigger
	// PendingSince is the shard time of the oldest unfinished submission. A completion of only some submissions
	// raises it to TriggeredAt.
	PendingSince time.Duration
	Deferral     Deferral
	// IsPromoted says that the trace was being collected when a further trigger was deferred.
	IsPromoted bool
}

// State is written by one goroutine, in log order, and read by any.
type State struct {
	catalog   Catalog
	shardTime atomic.Int64 // The event loop reads it on each tick, and must not wait for Apply.
	// stored holds the last positions of the catalog. Only the writer uses it.
	stored coverage.Range

	mutex              sync.RWMutex
	pending            *pendingSet
	feed               *feed.Log
	fleetRecord        []byte
	coverage           *coverage.Log
	keys, deferredKeys model.FeedKeys // Reused by Apply.
}

// NewState returns the state before the first log entry.
func NewState(catalog Catalog) *State {
	return &State{catalog: catalog, pending: newPendingSet(), feed: new(feed.Log), coverage: new(coverage.Log)}
}

// Apply applies the committed command at index.
func (s *State) Apply(index, term uint64, command *Command) {
	if len(command.StoreCommand) > 0 {
		s.catalog.Apply(index, term, command.StoreCommand)
		s.stored = coverage.Range{Start: s.catalog.GetStartPosition(), End: s.catalog.GetEndPosition()}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := max(s.GetTime(), command.Time)
	s.shardTime.Store(int64(now))
	if len(command.FleetRecord) > 0 {
		s.fleetRecord = slices.Clone(command.FleetRecord)
	}
	s.keys, s.deferredKeys = s.keys[:0], s.deferredKeys[:0]
	for rank := range command.Submissions {
		if next := &command.Submissions[rank]; next.Deferral == Deferred {
			s.deferredKeys = s.deferredKeys.Append(next.TraceID.FeedKey())
		} else {
			s.keys = s.keys.Append(next.TraceID.FeedKey())
		}
	}
	if len(command.Submissions) > 0 {
		s.feed.Append(index, now, s.keys)
		s.feed.AppendDeferred(index, now, s.deferredKeys)
	}
	s.pending.applySubmissions(command.Submissions, index, now, s.stored.End)
	s.pending.applyCompletions(command.Completions)
	s.pending.applyMarkers(command.Markers, now, s.stored.End)
	if command.Coverage != nil {
		s.coverage = s.coverage.Apply(now, s.stored, command.Coverage)
	}
}

// GetTime returns the shard time of the latest command.
func (s *State) GetTime() time.Duration { return time.Duration(s.shardTime.Load()) }

// GetFeed returns the trigger feed, which Restore replaces.
func (s *State) GetFeed() *feed.Log {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.feed
}

// GetFleetRecord returns the last Command.FleetRecord, which the caller must not modify.
func (s *State) GetFleetRecord() []byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.fleetRecord
}

// GetCoverage returns the current version of the coverage log.
func (s *State) GetCoverage() *coverage.Log {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.coverage
}

// GetTriggers returns the unfinished triggers of a trace.
func (s *State) GetTriggers(id model.TraceID) []model.Trigger { return s.GetTraceState(id).Triggers }

// GetTraceState returns what the status of a trace depends on, besides its last revision.
func (s *State) GetTraceState(id model.TraceID) status.State {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	state := status.State{Log: s.coverage}
	if index, found := s.pending.entries.findSlot(id, s.pending.entries.hashID(id)); found {
		entry := &s.pending.entries.slots[index]
		state.Triggers, state.PendingSince = s.pending.appendTriggers(nil, entry), entry.pendingSince
		state.IsDeferred = entry.deferral == Deferred
	}
	return state
}

// GetPending returns the zero value for a trace that is not pending.
func (s *State) GetPending(id model.TraceID) PendingTrace {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if index, found := s.pending.entries.findSlot(id, s.pending.entries.hashID(id)); found {
		return s.pending.describeEntry(&s.pending.entries.slots[index])
	}
	return PendingTrace{}
}

// CountDeferred returns the number of pending traces that are deferred.
func (s *State) CountDeferred() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.pending.deferredCount
}

// Backlog describes the pending traces that are or were deferred.
type Backlog struct {
	// GrantedCount is the number of those that have their grant.
	GrantedCount int
	// Start and End are the lowest and the highest PendingTrace.PendingSince.
	Start, End time.Duration
}

// DescribeBacklog reads every pending trace.
func (s *State) DescribeBacklog() (backlog Backlog) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	backlog.Start = s.GetTime()
	for entry := range s.pending.entries.iterateEntries() {
		if entry.deferral != NotDeferred {
			backlog.GrantedCount += 1 - countDeferred(entry.deferral)
			backlog.Start, backlog.End = min(backlog.Start, entry.pendingSince), max(backlog.End, entry.pendingSince)
		}
	}
	return backlog
}

// RetainPending forgets the pending traces that isOwned rejects. Only the writer calls it.
func (s *State) RetainPending(isOwned func(model.TraceID) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var removed []Completion
	for entry := range s.pending.entries.iterateEntries() {
		if !isOwned(entry.id) {
			s.pending.deferredCount -= countDeferred(entry.deferral)
			entry.deferral, removed = NotDeferred, append(removed, Completion{entry.id, entry.triggerIndex})
		}
	}
	s.pending.applyCompletions(removed)
}

// CountPending returns the number of traces with unfinished triggers.
func (s *State) CountPending() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.pending.entries.count
}

// ListPending returns every pending trace, oldest submission first.
func (s *State) ListPending() []PendingTrace {
	s.mutex.RLock()
	traces := make([]PendingTrace, 0, s.pending.entries.count)
	for entry := range s.pending.entries.iterateEntries() {
		traces = append(traces, s.pending.describeEntry(entry))
	}
	s.mutex.RUnlock()
	slices.SortFunc(traces, func(a, b PendingTrace) int {
		return cmp.Or(cmp.Compare(a.TriggerIndex, b.TriggerIndex), bytes.Compare(a.TraceID[:], b.TraceID[:]))
	})
	return traces
}

// historyBatchSize is the usual length of a batch of IteratePendingHistories.
const historyBatchSize = 4096

// IteratePendingHistories yields, once, each trace that is pending throughout the iteration. A batch is valid until the next one.
// No lock is held during yield, so neither the memory nor the delay of Apply grows with the count of pending traces.
func (s *State) IteratePendingHistories(yield func([]model.PendingHistory) bool) {
	s.mutex.RLock()
	// The set that Restore replaces stays valid, and the hashes of its successor differ.
	entries, batchCount := &s.pending.entries, uint64(s.pending.entries.count/historyBatchSize+1)
	s.mutex.RUnlock()
	var batch []model.PendingHistory
	for rank := range batchCount {
		s.mutex.RLock()
		batch = batch[:0]
		for entry := range entries.iterateRange(uint32(rank<<32/batchCount), uint32((rank+1)<<32/batchCount-1)) {
			batch = append(batch, model.PendingHistory{TraceID: entry.id, FinishedBefore: entry.finishedBefore})
		}
		s.mutex.RUnlock()
		if !yield(batch) {
			return
		}
	}
}

// Snapshot encodes the catalog, the pending traces, the feed and the coverage.
func (s *State) Snapshot() ([]byte, error) {
	catalog, err := s.catalog.Snapshot()
	if err != nil {
		return nil, fmt.Errorf("snapshot segment catalog: %w", err)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	const typicalPendingBytes = 96 // With its share of the feed.
	dst := make([]byte, 0, len(catalog)+len(s.fleetRecord)+typicalPendingBytes*s.pending.entries.count)
	dst = codec.AppendBytes(codec.AppendDuration(append(dst, snapshotVersion), s.GetTime()), catalog)
	dst = s.pending.appendSnapshot(dst)
	dst = codec.AppendBytes(s.feed.AppendSnapshot(dst), s.fleetRecord)
	return codec.AppendBytes(dst, s.coverage.Encode()), nil
}

// Restore replaces the state with a result of Snapshot.
func (s *State) Restore(snapshot []byte) error {
	reader := codec.NewReader(snapshot)
	version, err := readVersion(&reader, snapshotVersion)
	if err != nil {
		return err
	}
	shardTime, catalog := reader.ReadDuration(), reader.ReadBytes()
	pending := readPendingSet(&reader, version >= 4)
	log := new(feed.Log)
	if version >= 2 {
		log = feed.ReadLog(&reader, version >= 4)
	}
	var fleetRecord, encodedCoverage []byte
	if version >= 3 {
		fleetRecord = slices.Clone(reader.ReadBytes())
	}
	if version >= 4 {
		encodedCoverage = reader.ReadBytes()
	}
	coverageLog, err := coverage.DecodeLog(encodedCoverage)
	if err := cmp.Or(reader.Finish(), err); err != nil {
		return fmt.Errorf("decode shard snapshot of %d bytes: %w", len(snapshot), err)
	}
	if err := s.catalog.Restore(catalog); err != nil {
		return fmt.Errorf("restore segment catalog: %w", err)
	}
	s.stored = coverage.Range{Start: s.catalog.GetStartPosition(), End: s.catalog.GetEndPosition()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shardTime.Store(int64(shardTime))
	s.pending, s.feed, s.fleetRecord, s.coverage = pending, log, fleetRecord, coverageLog
	return nil
}
