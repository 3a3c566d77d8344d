// Package allocation gives each segment of a leader its location in a pack.
//
// Segments are encoded and written concurrently, but a pack has no holes, and its segments commit in the order of their offsets.
//
// Invariant: within a term, locations are consecutive and follow the order of the sequences. An import takes the next location,
// and no later segment gets one before that import has been proposed.
package allocation

import (
	"context"
	"fmt"
	"sync"

	"github.com/dalmora-pay/retrace/internal/system/wait"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	// maxPackRevisionCount bounds the part of the index that is in memory.
	maxPackRevisionCount = 1 << 16
	// ImportSequence is the sequence of a segment that the store commits itself, between any two of the caller's.
	ImportSequence = 0
)

// Allocator assigns consecutive locations to a leader's segments, in sequence order.
type Allocator struct {
	logID     uint64
	packBytes int64
	advanced  wait.Notifier

	mutex   sync.Mutex
	current State
}

// NewAllocator returns an Allocator that starts a new pack after packBytes, which include the stripes.
func NewAllocator(logID uint64, packBytes int64) *Allocator {
	return &Allocator{logID: logID, packBytes: packBytes}
}

// State is reset at the start of each term.
type State struct {
	StartedSequence uint64 // The highest of any Write.
	LastSequence    uint64 // The highest with a location.
	End             PackEnd
	size            int64 // Of the pack with its stripes.
	revisionCount   int
	isPackOpen      bool
	// isImporting suspends assignments from that of an import until its proposal, which must follow the commit of
	// ImportPredecessor.
	isImporting       bool
	ImportPredecessor PackEnd
}

// PackEnd is the end of the latest segment that has a location.
type PackEnd struct {
	Pack   catalog.PackID
	Offset int64
}

// IsCommitted reports whether no commit up to end can follow state.
func (end PackEnd) IsCommitted(state *catalog.Catalog) bool {
	return end.Offset == 0 || state.IsFinal(end.Pack) || state.Open.ID == end.Pack && state.Open.Length >= end.Offset
}

// updateState starts term if it is new, calls update under the mutex, and returns the resulting state.
func (a *Allocator) updateState(term uint64, update func()) State {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if term > a.current.End.Pack.Term {
		a.current = State{End: PackEnd{Pack: catalog.PackID{Term: term}}}
	}
	if term == a.current.End.Pack.Term {
		update()
	}
	return a.current
}

// GetState starts term if it is new.
func (a *Allocator) GetState(term uint64) State { return a.updateState(term, func() {}) }

// StartSequence records the start of a write.
func (a *Allocator) StartSequence(term, sequence uint64) {
	a.updateState(term, func() { a.current.StartedSequence = max(a.current.StartedSequence, sequence) })
}

// FinishImport follows the proposal of an import.
func (a *Allocator) FinishImport(term uint64) {
	a.updateState(term, func() { a.current.isImporting = false })
	a.advanced.NotifyAll()
}

// WaitForPredecessors returns once each lower sequence has a location, or term is over.
func (a *Allocator) WaitForPredecessors(ctx context.Context, term, sequence uint64) error {
	for {
		advanced := a.advanced.GetChannel()
		if state := a.GetState(term); state.End.Pack.Term != term || sequence <= state.LastSequence+1 {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// AssignLocation waits for the turn of sequence, and sets the location of encoded. It keeps one from the same term.
func (a *Allocator) AssignLocation(ctx context.Context, term, sequence uint64, encoded *segment.Segment) error {
	if encoded.Length > segment.MaxBytes {
		return fmt.Errorf("segment has %d bytes, expected at most %d", encoded.Length, segment.MaxBytes)
	}
	for {
		advanced := a.advanced.GetChannel()
		state := a.updateState(term, func() {
			isRetry := encoded.Pack.Term == term
			if !isRetry && !a.current.isImporting && (sequence == ImportSequence || sequence == a.current.LastSequence+1) {
				a.assignLocked(sequence, encoded)
			}
		})
		switch {
		case term < state.End.Pack.Term:
			return fmt.Errorf("term %d has begun", state.End.Pack.Term)
		case encoded.Pack.Term == term:
			a.advanced.NotifyAll()
			return nil
		case sequence != ImportSequence && sequence <= state.LastSequence:
			return fmt.Errorf("new segment has sequence %d, expected more than %d", sequence, state.LastSequence)
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("wait for the write of the previous sequence: %w", ctx.Err())
		}
	}
}

func (a *Allocator) assignLocked(sequence uint64, encoded *segment.Segment) {
	if sequence == ImportSequence {
		a.current.isImporting, a.current.ImportPredecessor = true, a.current.End
	} else {
		a.current.LastSequence = sequence
	}
	size := encoded.Length + encoded.Commit.GetStripeBytes()
	if !a.current.isPackOpen || a.current.size+size > a.packBytes || a.current.revisionCount >= maxPackRevisionCount {
		a.current.End.Pack.Number++
		a.current.End.Offset, a.current.size, a.current.revisionCount, a.current.isPackOpen = 0, 0, 0, true
	}
	encoded.SetLocation(segment.Location{LogID: a.logID, Pack: a.current.End.Pack, Offset: a.current.End.Offset})
	a.current.End.Offset += encoded.Length
	a.current.size += size
	a.current.revisionCount += encoded.RevisionCount
}

// ClosePack stops assigning locations in pack, and reports whether no commit to it can follow.
func (a *Allocator) ClosePack(term uint64, pack catalog.Pack) bool {
	state := a.updateState(term, func() { a.current.isPackOpen = a.current.isPackOpen && a.current.End.Pack != pack.ID })
	return state.End == PackEnd{pack.ID, pack.Length} || pack.ID.Term < term
}
