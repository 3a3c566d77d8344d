package collector

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/wait"
)

// A quiet shard writes each revision at once. A busy one seals a segment per segmentInterval, later if the store is
// slow, and earlier when it reaches maxSegmentBytes.
const (
	segmentInterval     = 40 * time.Millisecond
	segmentBurst        = 4
	maxSegmentBytes     = 4 << 20
	maxConcurrentWrites = 4
)

// openSegment is a segment from its first revision until its commit.
type openSegment struct {
	builder     segment.Builder
	sequence    uint64
	byteCount   int64
	dataCount   int // Revisions with span data.
	traceIDs    []model.TraceID
	completions []shard.Completion
	proposed    chan struct{}
}

// segmentWriter packs revisions into segments, makes them durable concurrently and proposes them in order.
// The traversal goroutine owns it.
type segmentWriter struct {
	options    *Options
	goroutines *sync.WaitGroup
	limiter    *rate.Limiter
	errorLog   rate.Sometimes

	current     *openSegment
	sealed      []*openSegment // In sequence order.
	sealedBytes int64
	sequence    uint64
	unused      sync.Pool
}

func newSegmentWriter(options *Options, goroutines *sync.WaitGroup) *segmentWriter {
	return &segmentWriter{
		options:    options,
		goroutines: goroutines,
		limiter:    rate.NewLimiter(rate.Every(segmentInterval), segmentBurst),
		errorLog:   rate.Sometimes{Interval: errorLogInterval},
		current:    &openSegment{},
		unused:     sync.Pool{New: func() any { return &openSegment{} }},
	}
}

func (w *segmentWriter) countBytes() int64 { return w.sealedBytes + int64(w.current.builder.Size()) }

func (w *segmentWriter) addRevision(ctx context.Context, revision *model.Revision, triggerIndex uint64) {
	id := revision.Header.TraceID
	w.current.builder.Add(revision)
	w.current.dataCount += min(len(revision.Data), 1)
	w.current.traceIDs = append(w.current.traceIDs, id)
	if revision.Header.Status != model.StatusCollecting {
		w.current.completions = append(w.current.completions, shard.Completion{TraceID: id, TriggerIndex: triggerIndex})
	}
	if w.current.builder.Size() >= maxSegmentBytes {
		w.sealSegment(ctx)
	}
}

func (w *segmentWriter) sealIfDue(ctx context.Context) {
	if len(w.current.traceIDs) > 0 && len(w.sealed) < maxConcurrentWrites && w.limiter.Allow() {
		w.sealSegment(ctx)
	}
}

func (w *segmentWriter) sealSegment(ctx context.Context) {
	w.sequence++
	sealed, sequence := w.current, w.sequence
	proposed := make(chan struct{})
	sealed.sequence, sealed.byteCount, sealed.proposed = sequence, int64(sealed.builder.Size()), proposed
	mayWrite, mayPropose := w.getProposedSignal(maxConcurrentWrites), w.getProposedSignal(1)
	w.current, w.sealed = w.unused.Get().(*openSegment), append(w.sealed, sealed)
	w.sealedBytes += sealed.byteCount
	w.goroutines.Go(func() {
		if mayWrite != nil && !wait.ForChannel(ctx, mayWrite) {
			return
		}
		storeCommand, written := w.writeUntilDurable(ctx, sequence, sealed)
		if !written || mayPropose != nil && !wait.ForChannel(ctx, mayPropose) {
			return
		}
		if w.options.proposeCommand(&shard.Command{Sequence: sequence, StoreCommand: storeCommand, Completions: sealed.completions}) {
			close(proposed)
		}
	})
}

// getProposedSignal returns the channel of the segment that was sealed distance segments ago, or nil if that segment
// is committed.
func (w *segmentWriter) getProposedSignal(distance int) <-chan struct{} {
	if len(w.sealed) < distance {
		return nil
	}
	return w.sealed[len(w.sealed)-distance].proposed
}

func (w *segmentWriter) writeUntilDurable(ctx context.Context, sequence uint64, sealed *openSegment) ([]byte, bool) {
	for {
		storeCommand, err := w.options.Store.Write(ctx, w.options.Term, sequence, &sealed.builder)
		if err == nil {
			return storeCommand, true
		}
		if !wait.Sleep(ctx, retryInterval) {
			return nil, false
		}
		w.errorLog.Do(func() { w.options.Logger.Warn("segment write failed; retrying", "sequence", sequence, "error", err) })
	}
}

// takeCommitted removes the segment that has just been committed. The caller passes it to recycle.
func (w *segmentWriter) takeCommitted(sequence uint64) *openSegment {
	committed := w.sealed[0]
	w.options.checkSequence(sequence, committed.sequence)
	w.sealed[0], w.sealed = nil, w.sealed[1:]
	w.sealedBytes -= committed.byteCount
	return committed
}

func (w *segmentWriter) recycle(committed *openSegment) {
	committed.builder.Reset()
	committed.traceIDs, committed.completions, committed.dataCount = committed.traceIDs[:0], committed.completions[:0], 0
	w.unused.Put(committed)
}
