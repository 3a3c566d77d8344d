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
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// RedactFunc returns a span and its source as they may be stored. The results must stay valid until the next call,
// and the returned source must depend only on source.
type RedactFunc func(source *otlp.Source, span []byte) (*otlp.Source, []byte)

// Clock is the current time. The owner of a Table advances it.
type Clock struct {
	Now       summary.Time
	UnixMicro int64
}

// InputInfo describes the input of the host.
type InputInfo interface {
	// GetStockExportWait returns the time for which a stock SDK may hold a span that has ended.
	GetStockExportWait() time.Duration
	// HasReceivedPluginSpans reports whether counted spans may have been sent twice.
	HasReceivedPluginSpans() bool
	// GetShardTime returns model.Report.ShardTime.
	GetShardTime(id model.TraceID) time.Duration
	// MayBeTriggered is true for each trace that the host watches, and for some others.
	MayBeTriggered(id model.TraceID) bool
	// HasRecentKey reports whether the feed is known to have had the trace's key.
	HasRecentKey(id model.TraceID) bool
	// IsDeferred reports whether it is known to have had that key only with the class model.KeyDeferred.
	IsDeferred(id model.TraceID) bool
	// RecordBufferLoss records that records of unknown traces and of any age are lost.
	RecordBufferLoss()
}

// Options holds the dependencies of a Table.
type Options struct {
	Ring  *ring.Ring
	Arena *arena.Arena
	Clock *Clock
	// The fields from OverflowRoot to Stalls are in mapped memory. The total length of Roots and ExtraRoots limits the number of pins.
	OverflowRoot  *uint32
	NeedsRingScan *uint32
	Arrivals      []model.TraceID
	Roots         []uint32
	ExtraRoots    []uint32
	LastPinID     *uint64
	Stalls        *summary.StallLog
	Input         InputInfo
	Redact        RedactFunc // May be nil.
	// KeepsSpans, if not nil, reports whether Redact now returns every span unchanged.
	KeepsSpans func() bool
	// GetRedactionHash, if not nil, returns a nonzero value that changes with the results of Redact, also across restarts.
	GetRedactionHash func() uint64
	// CanRedact, if not nil, suspends all copying of spans into pins while it returns false.
	CanRedact func() bool
	// PrepareToCopy is called before a span or a block of that size is copied to the heap.
	PrepareToCopy func(byteCount int)
	Logger        *slog.Logger
}

// Table holds the pins of one host.
type Table struct {
	Options
	slotTable
	queue []uint32 // Slots that may be stale or unreported.

	arrivals         arrivalTable
	overflow         []arena.Reference // Batches of arrivals, oldest first.
	scan             ringScan
	wait             waitState
	hasIndexedKeys   bool
	deferredTraces   map[model.TraceID]struct{}
	unrequested      map[model.TraceID]summary.Time // See trackUnrequested.
	provisionalBytes int
	provisionalCount int
	dismissedCount   int // Of slots with slotDismissed.
	nextSweepAt      summary.Time
	noDeadlineBefore summary.Time // Until then sweepDeadlines would find no slot that is due and not queued.
	// refreshedAtBytes is Ring.GetWrittenBytes when all stale pins were last refreshed.
	refreshedAtBytes uint64
	// suspensionDeadline is the end of suspensionTimeout, or zero if no suspended pin has delayed eviction.
	suspensionDeadline summary.Time
	recopyCursors      map[uint64]summary.Summary // By pin ID. See recopySpans.

	current transaction
	report  model.Report
}

// NewTable returns a table with no pins.
func NewTable(options Options) *Table {
	t := &Table{Options: options, slotTable: newSlotTable(), deferredTraces: map[model.TraceID]struct{}{}}
	t.arrivals.buckets = new([arrivalBucketCount]arrivalLink)
	t.recopyCursors = map[uint64]summary.Summary{}
	t.resetTransaction()
	return t
}

func (t *Table) resetTransaction() {
	t.current = transaction{
		arena: t.Arena, clock: t.Clock, stalls: t.Stalls, input: t.Input, redact: t.Redact, keepsSpans: t.KeepsSpans, prepareToCopy: t.PrepareToCopy,
		extractor: extractor{indexedKeys: t.current.extractor.indexedKeys, key: t.current.extractor.key},
	}
}

// Recover verifies and adopts the pins of an earlier process. Each firm pin sends a reminder soon. mayBeRestored says that
// the spill file may be newer than the buffer.
func (t *Table) Recover(mayBeRestored bool) error {
	t.recoverArrivals()
	slotCount := uint32(t.getMaxSlotCount())
	for slotCount > 1 && *t.getRoot(slotCount - 1) == 0 {
		slotCount--
	}
	damagedBlocks := map[uint32][]storedBlock{}
	for range slotCount - 1 {
		index := t.appendSlot()
		if *t.getRoot(index) == 0 {
			t.freeSlot(index)
			continue
		}
		switch damaged, err := t.claimPin(arena.Reference(*t.getRoot(index)), mayBeRestored); {
		case errors.Is(err, arena.ErrSpillDamaged):
			t.recordUnknownPinLoss()
			mapped.Commit(t.getRoot(index), 0)
			t.freeSlot(index)
			continue
		case err != nil:
			return fmt.Errorf("recover pin in slot %d: %w", index, err)
		case len(damaged) > 0:
			damagedBlocks[index] = damaged
		}
		t.adoptPin(index)
	}
	t.recoverOverflow()
	loss := model.ReportPinCapacity
	if mayBeRestored {
		loss = model.ReportOverwritten // It proves no loss. A release after the copy may have freed the blocks.
	}
	for index, damaged := range damagedBlocks { // Nothing may be written before all strings are claimed.
		if t.loadPin(index) {
			t.removeDamagedBlocks(index, damaged, loss)
		}
	}
	return nil
}

// adoptPin builds the slot at index from the current pin, which an earlier process has committed.
func (t *Table) adoptPin(index uint32) {
	x := &t.current
	t.linkSlot(index, x.traceID, t.Clock.getTimeAfter(0))
	pinned := t.getSlot(index)
	pinned.setFlags(slotFirm, x.firm)
	pinned.setFlags(slotOverwritten, x.flags&model.ReportOverwritten != 0)
	switch {
	case x.isWaiting:
		age := time.Duration(t.Clock.UnixMicro-x.pinnedAtUnixMicro) * time.Microsecond
		t.startWaiting(index, min(max(maxWaitDuration-age, 0), maxWaitDuration))
		if latest := t.Ring.GetSummary(x.traceID); latest == x.cursor || latest.ID == 0 && x.cursor.ID != 0 {
			return // The ring has nothing to add.
		}
	case x.firm:
		pinned.flags |= slotReminded
		if x.triggerIndex == 0 || x.isMatchOnly {
			t.trackUnrequested(x.traceID, 0)
		}
	default: // The outcome of its triggers is unknown.
		pinned.triggerCount = 1
		pinned.deadline = t.Clock.getTimeAfter(provisionalTimeout)
		t.chargeProvisional(0, x.chargedBytes)
		t.setDismissed(pinned, x.isMatchOnly)
		if x.flags&flagRetained != 0 {
			t.markRetained(pinned)
		}
	}
	t.enqueueSlot(index, slotStale|slotPartial) // Its unread records may be of any age.
}

// getRoot returns the word that refers to the state record of the pin at index.
func (t *Table) getRoot(index uint32) *uint32 {
	if int(index) < len(t.Roots) {
		return &t.Roots[index]
	}
	return &t.ExtraRoots[int(index)-len(t.Roots)]
}

func (t *Table) getMaxSlotCount() int { return len(t.Roots) + len(t.ExtraRoots) }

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
	if t.pinCount == 0 {
		return
	}
	for _, fingerprint := range fingerprints {
		prefetch.LoadValue(t.getSlot(*t.getBucket(fingerprint)))
	}
}

// PrefetchPins follows PrefetchSlots and loads the state of each pin. It overwrites fingerprints with those that have no
// state, and returns them.
func (t *Table) PrefetchPins(fingerprints []model.Fingerprint) []model.Fingerprint {
	for _, fingerprint := range fingerprints {
		prefetch.LoadValue(t.getRoot(*t.getBucket(fingerprint)))
	}
	return slices.DeleteFunc(fingerprints, func(fingerprint model.Fingerprint) bool {
		for index := *t.getBucket(fingerprint); index != 0; index = t.getSlot(index).next {
			if pinned := t.getSlot(index); pinned.traceID.Fingerprint() == fingerprint {
				t.Arena.Prefetch(arena.Reference(*t.getRoot(index)))
				return !pinned.hasAny(slotPostponed)
			}
		}
		return false
	})
}

// SetIndexedAttributes sets the attribute keys that yield search terms for spans that are pinned from now on. The first call
// also applies to those that were pinned before it.
func (t *Table) SetIndexedAttributes(keys []string) {
	t.current.extractor.setIndexedKeys(keys)
	t.hasIndexedKeys = true
}

// SetBreadcrumbKey sets the key that decrypts the hosts in the tracestate of stock spans.
func (t *Table) SetBreadcrumbKey(key *breadcrumb.Key) { t.current.extractor.key = key }

// ReleaseScratch drops the heap buffers that grow with the largest pin or report, and most unused slots.
func (t *Table) ReleaseScratch() {
	t.resetTransaction()
	t.report = model.Report{}
	t.queue = append([]uint32(nil), t.queue...)
	t.shrinkIfSparse()
	t.shrinkArrivals()
	if t.pinCount == 0 && len(t.overflow) == 0 {
		t.Arena.FreeAll()
		clear(t.recopyCursors)
	}
}

// FillStatus sets the fields of status that describe pins. PinCount omits the provisional pins of arrivals, because false
// matches keep creating those for minutes after a storm, and dismissed pins, which last as long as the ring's history.
func (t *Table) FillStatus(status *model.HostStatus) {
	status.PinCount = uint64(t.pinCount - min(t.arrivals.pinnedCount+t.dismissedCount, t.provisionalCount))
	status.WaitingPinCount = uint64(t.waitingCount)
	status.PinCapacityBytes = uint64(t.Arena.GetCapacityBytes())
	if t.pinCount > t.provisionalCount {
		status.PinnedBytes = uint64(t.getFirmBytes())
		status.PinPressure = t.getPressure()
	}
}

func (t *Table) getFirmBytes() int { return t.Arena.GetUsedBytes() - t.provisionalBytes }

// getPressure returns model.HostStatus.PinPressure.
func (t *Table) getPressure() float64 {
	// An admitted trace may need any number of bytes but only one slot, so slots need less reserve.
	slotShare := float64(t.pinCount-t.provisionalCount) / float64(t.getMaxSlotCount()-1)
	if t.Arena.GetDiskState() != arena.DiskWorking {
		// Only the memory takes new pins, however many wait on the disk. So a short stall refuses nothing.
		return max(float64(t.Arena.GetUsedMemoryBytes()-t.provisionalBytes)/float64(t.Arena.GetMemoryBytes()), slotShare*slotShare)
	}
	return max(float64(t.getFirmBytes())/float64(t.Arena.GetCapacityBytes()), slotShare*slotShare)
}
