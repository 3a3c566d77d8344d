// Package ledger records the answer to each trigger of a run, in one byte per request.
package ledger

import (
	"sync"
	"sync/atomic"
)

// Answer is what a service learned about its trigger.
type Answer uint8

// Unanswered also covers a trigger that was never submitted, or whose machine's ledger has not been merged.
const (
	Unanswered Answer = iota
	Accepted
	Overloaded
	StorageFull
	Unavailable
)

// String returns the name that the report uses.
func (answer Answer) String() string {
	return [...]string{"unanswered", "accepted", "overloaded", "storage_full", "unavailable"}[answer]
}

// Key identifies one source of one triggered request.
type Key uint64

const requestIndexBits = 44

// NewKey returns the key of a source.
func NewKey(requestIndex, sourceIndex int) Key {
	return Key(sourceIndex<<requestIndexBits | requestIndex)
}

func (key Key) isFirstSource() bool { return key>>requestIndexBits == 0 }

func (key Key) getRequestIndex() int { return int(key % (1 << requestIndexBits)) }

// Ledger is safe for concurrent use.
type Ledger struct {
	requestCount int
	firstSources []atomic.Uint32 // Four answers in each.
	mutex        sync.RWMutex
	otherSources map[Key]Answer
}

// New returns a ledger for the request indexes below requestCount.
func New(requestCount int) *Ledger {
	return &Ledger{requestCount: requestCount, firstSources: make([]atomic.Uint32, requestCount/4+1), otherSources: map[Key]Answer{}}
}

// RecordAnswer must not be called with two different answers for one key.
func (l *Ledger) RecordAnswer(key Key, answer Answer) {
	if key.isFirstSource() {
		l.firstSources[key/4].Or(uint32(answer) << (key % 4 * 8))
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.otherSources[key] = answer
}

// GetAnswer returns the recorded answer, or Unanswered.
func (l *Ledger) GetAnswer(key Key) Answer {
	if key.isFirstSource() {
		return Answer(l.firstSources[key/4].Load() >> (key % 4 * 8))
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.otherSources[key]
}
