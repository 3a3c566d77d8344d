// Package pin copies triggered traces out of the ring and holds them until a coordinator has stored them. It is the
// host side of the protocol in package model (PinRequest, Report, Release).
//
// A pin consists of blocks of spans and one state record that lists them, all immutable strings in the arena. A table
// of roots in mapped memory refers to the state records. A change writes a new state record, commits its root and
// then frees what it replaced, so a crash leaves either the old pin or the new one.
//
// New records always go to the ring. A pin of their trace is only marked stale, and later reads the ring from its
// cursor, in the same way as when it was created. That happens before each report, before the ring can evict the
// records, and after a restart. What else is on the Go heap (credit, timers) is restored by a reminder.
//
// A Table is not safe for concurrent use.
package pin

import (
	"fmt"
	"math"
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/prefetch"
)

// RedactFunc returns a span and its source as they may be stored. The results must stay valid until the next call,
// and the returned source must depend only on source.
type RedactFunc func(source *otlp.Source, span []byte) (*otlp.Source, []byte)

// Clock is the current time. The owner of a Table advances it.
type Clock struct {
	Now       summary.Time
	UnixMicro int64
}

// Options holds the dependencies of a Table.
type Options struct {
	Ring  *ring.Ring
	Arena *arena.Arena
	Clock *Clock
	// Roots and LastPinID are in mapped memory. The length of Roots limits the number of pins.
	Roots     []uint32
	LastPinID *uint64
	Redact    RedactFunc // May be nil.
}

// slot is the volatile part of a pin. Slot i belongs to Roots[i]. Slot 0 stands in for a pin that has no root.
type slot struct {
	traceID model.TraceID
	// deadline is the time of the next reminder of a firm pin, or the expiry of a provisional one. It is zero if the
	// slot is free.
	deadline summary.Time
	// nextRefreshAt limits how often FlushReports rewrites a large state record.
	nextRefreshAt summary.Time
	next          uint32 // The next slot in the hash chain or in the free list, or zero.
	sentOffset    uint32
	credit        uint32
	triggerCount  uint16 // Of a provisional pin: its triggers that were not refused.
	firm          bool
	requested     bool // A leader expects updates.
	reminded      bool // The last report was a reminder.
	stale         bool // The ring has records that the pin has not read.
	partial       bool // The last read of the ring stopped at maxReadBytes.
	unanswered    bool // The next report with data is the answer to a request.
	fetch         bool // That request had PinRequest.Fetch.
	unreported    bool // A report is due.
	queued        bool // The slot is in Table.queue. This outlives the pin.
}

// Table holds the pins of one host.
type Table struct {
	Options
	slots     []slot
	buckets   []uint32 // Heads of hash chains by fingerprint. The length is a power of two.
	firstFree uint32
	pinCount  int
	queue     []uint32 // Slots that may be stale or unreported.

	deferredTraces   map[model.TraceID]struct{}
	provisionalBytes int
	provisionalCount int
	nextSweepAt      summary.Time
	// refreshedAtBytes is Ring.GetWrittenBytes when no pin was stale.
	refreshedAtBytes uint64

	current transaction
	report  model.Report
}

// NewTable returns a table with no pins.
func NewTable(options Options) *Table {
	t := &Table{Options: options, slots: make([]slot, 1), buckets: make([]uint32, 1024), deferredTraces: map[model.TraceID]struct{}{}}
	t.current.arena, t.current.clock, t.current.redact = options.Arena, options.Clock, options.Redact
	return t
}

// Recover verifies and adopts the pins of an earlier process. Each firm pin sends a reminder soon.
func (t *Table) Recover() error {
	slotCount := len(t.Roots)
	for slotCount > 1 && t.Roots[slotCount-1] == 0 {
		slotCount--
	}
	t.slots = make([]slot, slotCount)
	for index := uint32(slotCount - 1); index > 0; index-- {
		if t.Roots[index] == 0 {
			t.slots[index].next, t.firstFree = t.firstFree, index
			continue
		}
		if err := t.current.claim(arena.Reference(t.Roots[index])); err != nil {
			return fmt.Errorf("recover pin in slot %d: %w", index, err)
		}
		t.slots[index] = slot{traceID: t.current.traceID, firm: t.current.firm, deadline: t.Clock.Now}
		if !t.current.firm {
			// The outcome of its triggers is unknown.
			t.slots[index].triggerCount, t.slots[index].deadline = 1, t.Clock.Now.Add(provisionalTimeout)
			t.chargeProvisional(0, t.current.chargedBytes)
		}
		t.linkSlot(index)
		t.markStale(index)
	}
	return nil
}

func (t *Table) getBucket(fingerprint model.Fingerprint) *uint32 {
	return &t.buckets[int(fingerprint)&(len(t.buckets)-1)]
}

// findSlot returns the index of the trace's slot, or zero.
func (t *Table) findSlot(id model.TraceID) uint32 {
	if t.pinCount == 0 {
		return 0
	}
	index := *t.getBucket(id.Fingerprint())
	for index != 0 && t.slots[index].traceID != id {
		index = t.slots[index].next
	}
	return index
}

// allocateSlot returns the index of a new slot for the trace, or zero if all roots are in use.
func (t *Table) allocateSlot(id model.TraceID) uint32 {
	index := t.firstFree
	switch {
	case index != 0:
		t.firstFree = t.slots[index].next
	case len(t.slots) < len(t.Roots):
		index, t.slots = uint32(len(t.slots)), append(t.slots, slot{})
	default:
		return 0
	}
	t.slots[index] = slot{traceID: id, deadline: math.MaxUint64, queued: t.slots[index].queued}
	t.linkSlot(index)
	return index
}

// linkSlot adds a slot to the hash table. The table stays sparse, because each ingested record looks up its trace.
func (t *Table) linkSlot(index uint32) {
	if t.pinCount++; t.pinCount > len(t.buckets)/2 {
		chains := t.buckets
		t.buckets = make([]uint32, 2*len(chains))
		for _, moved := range chains {
			for moved != 0 {
				next := t.slots[moved].next
				t.pushSlot(moved)
				moved = next
			}
		}
	}
	t.pushSlot(index)
}

func (t *Table) pushSlot(index uint32) {
	head := t.getBucket(t.slots[index].traceID.Fingerprint())
	t.slots[index].next, *head = *head, index
}

func (t *Table) freeSlot(index uint32) {
	link := t.getBucket(t.slots[index].traceID.Fingerprint())
	for *link != index {
		link = &t.slots[*link].next
	}
	*link = t.slots[index].next
	t.slots[index], t.firstFree = slot{next: t.firstFree, queued: t.slots[index].queued}, index
	t.pinCount--
}

// PrefetchBuckets starts to load the hash buckets of these fingerprints into the CPU cache.
func (t *Table) PrefetchBuckets(fingerprints []model.Fingerprint) {
	if t.pinCount == 0 {
		return
	}
	for _, fingerprint := range fingerprints {
		prefetch.LoadValue(t.getBucket(fingerprint))
	}
}

// PrefetchSlots loads the first slot in each of those buckets.
func (t *Table) PrefetchSlots(fingerprints []model.Fingerprint) {
	for _, fingerprint := range fingerprints {
		prefetch.LoadValue(&t.slots[*t.getBucket(fingerprint)])
	}
}

// PrefetchPins is PrefetchSlots, and also loads the state of each pin.
func (t *Table) PrefetchPins(fingerprints []model.Fingerprint) {
	t.PrefetchSlots(fingerprints)
	for _, fingerprint := range fingerprints {
		prefetch.LoadValue(&t.Roots[*t.getBucket(fingerprint)])
	}
	for _, fingerprint := range fingerprints {
		t.Arena.Prefetch(arena.Reference(t.Roots[*t.getBucket(fingerprint)]))
	}
}

// AppendMatches appends each trace with this fingerprint that has a non-empty pin and is not in dst[start:].
func (t *Table) AppendMatches(dst []model.TraceID, start int, fingerprint model.Fingerprint) []model.TraceID {
	for index := *t.getBucket(fingerprint); index != 0; index = t.slots[index].next {
		if id := t.slots[index].traceID; id.Fingerprint() == fingerprint && !slices.Contains(dst[start:], id) {
			if t.loadPin(index); t.current.summaryID != 0 {
				dst = append(dst, id)
			}
		}
	}
	return dst
}

// SetIndexedAttributes sets the attribute keys that yield search terms for spans that are pinned from now on.
func (t *Table) SetIndexedAttributes(keys []string) { t.current.extractor.setIndexedKeys(keys) }

// ReleaseScratch drops the heap buffers that grow with the largest span, pin or report.
func (t *Table) ReleaseScratch() {
	t.current = transaction{arena: t.Arena, clock: t.Clock, redact: t.Redact, extractor: extractor{indexedKeys: t.current.extractor.indexedKeys}}
	t.report = model.Report{}
}

// FillStatus sets the fields of status that describe pins.
func (t *Table) FillStatus(status *model.HostStatus) {
	status.PinCount = uint64(t.pinCount)
	status.PinCapacityBytes = uint64(t.Arena.GetCapacityBytes())
	if firmCount := t.pinCount - t.provisionalCount; firmCount > 0 {
		status.PinnedBytes = uint64(t.Arena.GetUsedBytes() - t.provisionalBytes)
		// An admitted trace may need any number of bytes but only one slot, so slots need less reserve.
		slotShare := float64(firmCount) / float64(len(t.Roots)-1)
		status.PinPressure = max(float64(status.PinnedBytes)/float64(status.PinCapacityBytes), slotShare*slotShare)
	}
}
