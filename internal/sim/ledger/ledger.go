// Package ledger records the answer to each trigger of a run and its delay, in two bytes per request.
package ledger

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Answer is what a service learned about its trigger.
type Answer uint8

// Unanswered also covers a trigger that was never submitted, or whose machine's ledger has not been merged.
const (
	Unanswered Answer = iota
	Accepted          // With stored: true.
	Overloaded
	StorageFull
	Unavailable
	AcceptedUnstored
)

// String returns the name that the report uses.
func (answer Answer) String() string {
	return [...]string{"unanswered", "accepted", "overloaded", "storage_full", "unavailable", "accepted_unstored"}[answer]
}

// IsAccepted reports whether the trigger is durable, whether or not the spans are.
func (answer Answer) IsAccepted() bool { return answer == Accepted || answer == AcceptedUnstored }

// entry has an Answer in its low answerBits, and above them the index in delayBounds of its delay.
type entry uint16

const answerBits = 3

func (e entry) getAnswer() Answer { return Answer(e % (1 << answerBits)) }

// delayBounds rises from 0.25 ms to 5 minutes in steps of 2.2%. The last bound exceeds the length of any run.
var delayBounds = func() (bounds [650]time.Duration) {
	for index := range bounds {
		bounds[index] = time.Duration(float64(time.Millisecond/4) * math.Exp2(float64(index)/32))
	}
	bounds[len(bounds)-1] = math.MaxInt64 / 2
	return bounds
}()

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
	firstSources []atomic.Uint32 // Two entries in each.
	mutex        sync.RWMutex
	otherSources map[Key]entry
}

// New returns a ledger for the request indexes below requestCount.
func New(requestCount int) *Ledger {
	return &Ledger{requestCount: requestCount, firstSources: make([]atomic.Uint32, requestCount/2+1), otherSources: map[Key]entry{}}
}

// RecordAnswer must be called at most once for each key. delay starts at the scheduled time of the trigger.
func (l *Ledger) RecordAnswer(key Key, answer Answer, delay time.Duration) {
	boundIndex, _ := slices.BinarySearch(delayBounds[:], delay)
	l.setEntry(key, entry(boundIndex<<answerBits)|entry(answer))
}

func (l *Ledger) setEntry(key Key, value entry) {
	if key.isFirstSource() {
		l.firstSources[key/2].Or(uint32(value) << (key % 2 * 16))
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.otherSources[key] = value
}

// GetAnswer returns the recorded answer, or Unanswered.
func (l *Ledger) GetAnswer(key Key) Answer { return l.getEntry(key).getAnswer() }

// GetDelay returns an upper bound of the delay of a recorded answer.
func (l *Ledger) GetDelay(key Key) time.Duration { return delayBounds[l.getEntry(key)>>answerBits] }

func (l *Ledger) getEntry(key Key) entry {
	if key.isFirstSource() {
		return entry(l.firstSources[key/2].Load() >> (key % 2 * 16))
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.otherSources[key]
}
