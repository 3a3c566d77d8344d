// Package buffer is an agent's memory: the ring, the trace summaries and the pins, within one budget and in one mapped
// file, so that they survive a crash or an upgrade of the agent. See docs/formats/buffer.md.
//
// A Buffer is not safe for concurrent use. It starts goroutines only for I/O in Options.SpillDirectory.
package buffer

import (
	"errors"
	"log/slog"
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/agent/fingerprint"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/pin"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const maintenanceInterval = 5 * time.Second

// Compression selects when the ring compresses spans. The zero value is the default.
type Compression = ring.Compression

// Options configures a Buffer.
type Options struct {
	// Directory holds the buffer file. It should be on tmpfs.
	Directory string
	// SpillDirectory holds the file for firm pins that do not fit in memory. It should be on disk.
	SpillDirectory string
	// SizeBytes is the agent's whole budget. The Buffer leaves GetQueueBudget(SizeBytes) of it to producer queues.
	SizeBytes int64
	// SpillBytes limits the spill file. Zero disables spilling.
	SpillBytes  int64
	Compression Compression
	// WaitForRelease, if not nil, makes Open a takeover, in which no port of the host closes. Open maps the files that the
	// previous process still uses, and calls it to make that process close them.
	WaitForRelease func() error
	// Redact, if not nil, rewrites each span as it is pinned.
	Redact pin.RedactFunc
	// KeepsSpans, if not nil, reports whether Redact now returns every span unchanged.
	KeepsSpans func() bool
	// GetRedactionHash, if not nil, returns a nonzero value that changes with the results of Redact, also across restarts.
	GetRedactionHash func() uint64
	// CanRedact, if not nil, suspends all copying of spans into pins while it returns false.
	CanRedact func() bool
	// PrepareToCopy, if not nil, is called before a pin copies that many bytes to the heap.
	PrepareToCopy func(byteCount int)
	// GetInputLag, if not nil, returns the age of the oldest input that waits for the agent.
	GetInputLag func() time.Duration
	Logger      *slog.Logger
}

// Buffer holds the spans, summaries and pins of one host.
type Buffer struct {
	options   Options
	file      *mapped.File
	spillFile *mapped.File
	header    *header
	useFile   *mapped.File
	lastUse   *useRecord
	ring      *ring.Ring
	arena     *arena.Arena
	pins      *pin.Table

	hadPredecessor bool // An earlier agent has run on this host, even if its buffer is lost.

	trailer     *trailer
	overwritten *fingerprint.OverwrittenSet
	triggers    *fingerprint.TriggerSet

	feed              feedState
	keyFile           *mapped.File // Nil if the key cache is on the heap.
	exportWait        time.Duration
	exporterIdleAt    summary.Time // When GetRoles last found that an export wait had lapsed.
	clock             pin.Clock
	stall             stallState
	unrequested       unrequestedFile
	deferredRefusals  map[model.TraceID]struct{}
	openedAt          time.Time
	openedAtClock     summary.Time
	nextMaintenanceAt summary.Time
	fingerprints      []model.Fingerprint
	losses            []model.LossInterval
}

// Close unmaps the buffer and leaves its content for the next Open.
func (b *Buffer) Close() error {
	if b.file.Data != nil {
		b.pins.CopyPostponedPins()
		b.arena.WaitForDisk(model.UnlimitedAge)
		b.flushUnrequested()
		b.saveKeyCache()
		b.SetTime(time.Now())
		mapped.Commit(&b.header.isClosed, 1)
	}
	return b.closeFiles()
}

func (b *Buffer) closeFiles() (err error) {
	if b.keyFile != nil {
		err = b.keyFile.Close()
	}
	return errors.Join(err, b.useFile.Close(), b.spillFile.Close(), b.file.Close())
}

// Incarnation returns a random number that changes whenever the content of the buffer is lost.
func (b *Buffer) Incarnation() uint64 { return b.header.incarnation }

// SetTime sets the time for the calls that follow. Call it before each batch of calls.
func (b *Buffer) SetTime(now time.Time) {
	b.clock = pin.Clock{Now: max(b.clock.Now, b.openedAtClock.Add(now.Sub(b.openedAt))), UnixMicro: now.UnixMicro()}
	b.header.usedAt, b.header.usedAtUnixMicro = b.clock.Now, max(b.header.usedAtUnixMicro, b.clock.UnixMicro)
	mapped.Commit(&b.lastUse.usedAt, uint64(b.clock.Now))
}

// PrefetchForIngest prepares the CPU cache for records of these traces. It is optional, and pays for a batch of
// about 4 to 500 traces.
func (b *Buffer) PrefetchForIngest(ids []model.TraceID) {
	b.prefetchTraces(ids)
	b.triggers.Prefetch(b.ring.GetPrefetchMisses())
	b.feed.keyCache.Prefetch(b.ring.GetPrefetchMisses())
}

func (b *Buffer) prefetchTraces(ids []model.TraceID) {
	b.fingerprints = b.fingerprints[:0]
	for index := range ids {
		if index == 0 || ids[index] != ids[index-1] {
			b.fingerprints = append(b.fingerprints, ids[index].Fingerprint())
		}
	}
	b.pins.PrefetchBuckets(b.fingerprints)
	b.ring.Prefetch(b.fingerprints)
	b.pins.PrefetchSlots(b.fingerprints)
}

// PrefetchForPins is like PrefetchForIngest, for calls of Pin, Release and PinProvisional.
func (b *Buffer) PrefetchForPins(ids []model.TraceID) {
	b.prefetchTraces(ids)
	b.ring.PrefetchWholeTraces(b.pins.PrefetchPins(b.fingerprints))
}

// PrefetchForOutcomes is like PrefetchForIngest, for calls of ResolveProvisional. Most of those only find that the pin is firm or released.
func (b *Buffer) PrefetchForOutcomes(fingerprints []model.Fingerprint) {
	b.pins.PrefetchBuckets(fingerprints)
	b.pins.PrefetchSlots(fingerprints)
}

// CanHold reports whether a span is small enough for the buffer. It may be called concurrently with any method.
func (b *Buffer) CanHold(source *otlp.Source, span []byte) bool { return b.ring.CanHold(source, span) }

// IsFull reports whether further input must wait for EvictAhead, or else overwrite the oldest records.
func (b *Buffer) IsFull() bool { return b.ring.IsFull() || b.pins.IsRefreshOverdue() }

// NeedsEviction reports whether EvictAhead is due. It precedes IsFull.
func (b *Buffer) NeedsEviction() bool { return b.ring.NeedsEviction() || b.pins.IsRefreshOverdue() }

// EvictAhead frees space for further input. It evicts nothing and returns false while a pin needs the oldest records.
func (b *Buffer) EvictAhead() bool {
	isReady := b.pins.PrepareForEviction()
	if isReady {
		b.ring.EvictAhead()
		b.recordDeferredRefusals()
	}
	return isReady
}

// AddSpan copies a valid span into the buffer. A span that is too large for the buffer has the effect of MarkDropped.
func (b *Buffer) AddSpan(source *otlp.Source, id model.TraceID, span []byte, kind model.InputKind) {
	b.addSpan(source, id, span, 0, kind)
}

// AddScannedSpan is AddSpan with the result of the span's validation, which saves a later scan.
func (b *Buffer) AddScannedSpan(source *otlp.Source, span []byte, fields *otlp.SpanFields, kind model.InputKind) {
	b.addSpan(source, fields.TraceID, span, ring.FindSpanLayout(span, fields), kind)
}

func (b *Buffer) addSpan(source *otlp.Source, id model.TraceID, span []byte, layout ring.SpanLayout, kind model.InputKind) {
	b.trailer.input.recordSpan(b.clock.Now, kind)
	b.handleRecord(id, b.ring.AddSpan(b.clock.Now, id, source, span, layout, kind))
}

// AddEvent records an exact breadcrumb.
func (b *Buffer) AddEvent(event *model.Event) {
	if event.Kind != model.EventCall {
		b.trailer.input.recordVisit(b.clock.Now, event.Visit.Flags)
	}
	b.handleRecord(event.TraceID, b.ring.AddEvent(b.clock.Now, event))
}

// MarkDropped records that the agent rejected a span of the trace.
func (b *Buffer) MarkDropped(id model.TraceID) {
	b.handleRecord(id, b.ring.AddRejection(b.clock.Now, id))
}

func (b *Buffer) handleRecord(id model.TraceID, added ring.LateRecord) {
	b.trailer.input.lastRecordAt = b.clock.Now
	if added.IsFirst {
		if b.feed.keyCache.AddTrace(id.FeedKey()); !added.IsLate {
			b.watchNewTrace(id)
		}
	}
	b.pins.HandleRecord(id, added)
}

// PinProvisional pins a trace whose trigger is not yet accepted. It returns false if provisional pins are at their
// cap. Otherwise the caller must call ResolveProvisional once.
func (b *Buffer) PinProvisional(id model.TraceID) bool { return b.pins.PinForTrigger(id) }

// ResolveProvisional applies the outcome of the trigger for which PinProvisional returned true.
func (b *Buffer) ResolveProvisional(id model.TraceID, outcome model.Outcome) {
	b.pins.ResolveProvisional(id, outcome)
}

// Pin answers a leader's request. The report is valid until the next call of any method.
func (b *Buffer) Pin(request *model.PinRequest) *model.Report { return b.pins.Pin(request) }

// Release frees what a committed revision holds.
func (b *Buffer) Release(release *model.Release) { b.pins.Release(release) }

// FlushReports passes the updates and reminders that are due to send, and performs periodic work. A report is valid
// until send returns. send must not use the Buffer.
func (b *Buffer) FlushReports(send func(*model.Report)) {
	b.recordDeferredRefusals()
	b.pins.FlushReports(send)
	b.updateUnrequested()
	if b.clock.Now >= b.nextMaintenanceAt {
		b.nextMaintenanceAt = b.clock.Now.Add(maintenanceInterval)
		b.ring.ReleaseScratch()
		b.pins.ReleaseScratch()
		if err := b.arena.MaintainSpillFile(); err != nil {
			b.options.Logger.Warn("pin spill file is not writable", "error", err)
		}
	}
}

// SetIndexedAttributes sets the attribute keys that yield search terms for spans that are pinned from now on.
func (b *Buffer) SetIndexedAttributes(keys []string) { b.pins.SetIndexedAttributes(keys) }

// StartDrain makes waiting pins ask their leaders to collect them.
func (b *Buffer) StartDrain() { b.pins.StartDrain() }

// GetWaitingPinCount returns the number of pins whose trigger is deferred.
func (b *Buffer) GetWaitingPinCount() int { return b.pins.GetWaitingCount() }

// GetUnansweredCount returns the number of traces, besides the pins that GetStatus counts, that a leader may still need.
func (b *Buffer) GetUnansweredCount() int {
	return b.pins.GetUnansweredCount() + len(b.deferredRefusals)
}

// GetStatus returns the content of a heartbeat.
func (b *Buffer) GetStatus() model.HostStatus {
	status := model.HostStatus{Wrapped: b.ring.HasWrapped()}
	if start := b.ring.GetHistoryStart(); start != 0 {
		status.SpanHistory = start.GetAge(b.clock.Now)
	}
	b.pins.FillStatus(&status)
	return status
}

// ListServices returns the volume and the history of each service, by descending rate.
func (b *Buffer) ListServices() []model.ServiceUsage { return b.ring.ListServices(b.clock.Now) }

// ForEachSpan visits the trace's spans that the ring still holds, without redaction. The arguments of visit are valid
// until it returns, and it must not use the Buffer.
func (b *Buffer) ForEachSpan(id model.TraceID, visit func(source *otlp.Source, span []byte)) {
	b.ring.ReadTrace(id, summary.Summary{}, math.MaxInt, spanVisitor(visit))
}

// HoldsSpans reports whether the ring still holds a span of the trace.
func (b *Buffer) HoldsSpans(id model.TraceID) (found bool) {
	b.ForEachSpan(id, func(*otlp.Source, []byte) { found = true })
	return found
}

// spanVisitor is a ring.Visitor that ignores breadcrumbs.
type spanVisitor func(source *otlp.Source, span []byte)

func (spanVisitor) VisitBreadcrumbs([]byte) {}

func (visit spanVisitor) VisitSpan(span *ring.Span) { visit(&span.Source, span.Data) }
