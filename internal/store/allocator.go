package store

import (
	"context"
	"fmt"
	"sync"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	// maxPackRevisionCount bounds the part of the index that is in memory.
	maxPackRevisionCount = 1 << 16
	// importSequence is the sequence of a segment that the store commits itself, between any two of the caller's.
	importSequence = 0
)

// allocator assigns consecutive locations to a leader's segments, in sequence order.
type allocator struct {
	logID     uint64
	packBytes int64
	advanced  notifier

	mutex sync.Mutex
	allocatorState
}

// allocatorState is reset at the start of each term.
type allocatorState struct {
	startedSequence uint64 // The highest of any Write.
	lastSequence    uint64 // The highest with a location.
	end             packEnd
	size            int64 // Of the pack with its stripes.
	revisionCount   int
	isPackOpen      bool
	// isImporting suspends assignments from that of an import until its proposal, which must follow the commit of
	// importPredecessor.
	isImporting       bool
	importPredecessor packEnd
}

// packEnd is the end of the latest segment that has a location.
type packEnd struct {
	pack   catalog.PackID
	offset int64
}

func (end packEnd) isCommitted(state *catalog.Catalog) bool {
	return end.offset == 0 || state.IsFinal(end.pack) || state.Open.ID == end.pack && state.Open.Length >= end.offset
}

// updateState starts term if it is new, calls update under the mutex, and returns the resulting state.
func (a *allocator) updateState(term uint64, update func()) allocatorState {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if term > a.end.pack.Term {
		a.allocatorState = allocatorState{end: packEnd{pack: catalog.PackID{Term: term}}}
	}
	if term == a.end.pack.Term {
		update()
	}
	return a.allocatorState
}

func (a *allocator) getState(term uint64) allocatorState { return a.updateState(term, func() {}) }

func (a *allocator) startSequence(term, sequence uint64) {
	a.updateState(term, func() { a.startedSequence = max(a.startedSequence, sequence) })
}

func (a *allocator) finishImport(term uint64) {
	a.updateState(term, func() { a.isImporting = false })
	a.advanced.notifyAll()
}

// waitForPredecessors returns once each lower sequence has a location, or term is over.
func (a *allocator) waitForPredecessors(ctx context.Context, term, sequence uint64) error {
	for {
		advanced := a.advanced.getChannel()
		if state := a.getState(term); state.end.pack.Term != term || sequence <= state.lastSequence+1 {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (a *allocator) assignLocation(ctx context.Context, term, sequence uint64, encoded *segment.Segment) error {
	if encoded.Length > segment.MaxBytes {
		return fmt.Errorf("segment has %d bytes, expected at most %d", encoded.Length, segment.MaxBytes)
	}
	for {
		advanced := a.advanced.getChannel()
		state := a.updateState(term, func() {
			isRetry := encoded.Pack.Term == term
			if !isRetry && !a.isImporting && (sequence == importSequence || sequence == a.lastSequence+1) {
				a.assignLocked(sequence, encoded)
			}
		})
		switch {
		case term < state.end.pack.Term:
			return fmt.Errorf("term %d has begun", state.end.pack.Term)
		case encoded.Pack.Term == term:
			a.advanced.notifyAll()
			return nil
		case sequence != importSequence && sequence <= state.lastSequence:
			return fmt.Errorf("new segment has sequence %d, expected more than %d", sequence, state.lastSequence)
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("wait for the write of the previous sequence: %w", ctx.Err())
		}
	}
}

func (a *allocator) assignLocked(sequence uint64, encoded *segment.Segment) {
	if sequence == importSequence {
		a.isImporting, a.importPredecessor = true, a.end
	} else {
		a.lastSequence = sequence
	}
	size := encoded.Length + encoded.Commit.GetStripeBytes()
	if !a.isPackOpen || a.size+size > a.packBytes || a.revisionCount >= maxPackRevisionCount {
		a.end.pack.Number++
		a.end.offset, a.size, a.revisionCount, a.isPackOpen = 0, 0, 0, true
	}
	encoded.SetLocation(segment.Location{LogID: a.logID, Pack: a.end.pack, Offset: a.end.offset})
	a.end.offset += encoded.Length
	a.size += size
	a.revisionCount += encoded.RevisionCount
}

// closePack stops assigning locations in pack, and reports whether no commit to it can follow.
func (a *allocator) closePack(term uint64, pack catalog.Pack) bool {
	state := a.updateState(term, func() { a.isPackOpen = a.isPackOpen && a.end.pack != pack.ID })
	return state.end == packEnd{pack.ID, pack.Length} || pack.ID.Term < term
}
