package collector

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// A quiet shard writes each revision at once. A busy one submits a segment per interval, later if the store is slow, and
// earlier when it reaches maxSegmentBytes. A segment has a fixed cost, so a node submits one per ticksPerSegment ticks of its
// clock, however many shards it leads.
const (
	ticksPerSegment     = 4
	minSegmentInterval  = 40 * time.Millisecond
	maxSegmentInterval  = 160 * time.Millisecond
	segmentBurst        = 4
	maxSegmentBytes     = 4 << 20
	maxConcurrentWrites = 8
)

// openSegment is a segment from its first revision until its commit.
type openSegment struct {
	builder   segment.Builder
	byteCount int64
	traceIDs  []model.TraceID
	proposed  chan struct{}
	// openedAt is the time of its first revision.
	openedAt, submittedAt time.Time
}

// segmentWriter packs revisions into segments, makes them durable concurrently and proposes them in order. Each command
// may also have a collect.Commit, and one with no revision has only that. The event loop owns it.
type segmentWriter struct {
	options    *Options
	inbox      *inbox
	goroutines *sync.WaitGroup
	limiter    *rate.Limiter
	errorLog   rate.Sometimes

	current        *openSegment
	submitted      []*openSegment // In sequence order.
	submittedBytes int64
	sequence       uint64
	fastestCommit  time.Duration // Of a segment with revisions, or zero.
	unused         sync.Pool
}

func newSegmentWriter(options *Options, inbox *inbox, goroutines *sync.WaitGroup) *segmentWriter {
	return &segmentWriter{
		options:    options,
		inbox:      inbox,
		goroutines: goroutines,
		limiter:    rate.NewLimiter(rate.Every(minSegmentInterval), segmentBurst),
		errorLog:   rate.Sometimes{Interval: errorLogInterval},
		current:    &openSegment{},
		unused:     sync.Pool{New: func() any { return &openSegment{} }},
	}
}

func (w *segmentWriter) countBytes() int64 { return w.submittedBytes + int64(w.current.builder.Size()) }

func (w *segmentWriter) addRevision(ctx context.Context, revision *model.Revision) {
	const samplingInterval = 64
	id := revision.Header.TraceID
	if len(w.current.traceIDs) == 0 {
		w.current.openedAt = time.Now()
	}
	if revision.Header.Revision == 1 && id[len(id)-1]%samplingInterval == 0 {
		w.options.Metrics.stages.observe(stageFirstRevision, time.Since(time.UnixMicro(revision.Header.AcceptedAtUnixMicro)))
	}
	w.current.builder.Add(revision)
	w.current.traceIDs = append(w.current.traceIDs, id)
	if w.current.builder.Size() >= maxSegmentBytes {
		w.submitSegment(ctx, collect.Commit{})
	}
}

// getDelay returns admission.Backlog.StoreDelay.
func (w *segmentWriter) getDelay() time.Duration {
	if len(w.submitted) == 0 {
		return 0
	}
	return time.Since(w.submitted[0].submittedAt) - w.fastestCommit
}

func (w *segmentWriter) hasCapacity() bool { return len(w.submitted) < maxConcurrentWrites }

// takeTurn reports whether the next command may be submitted. One with no revision does not delay the next segment.
func (w *segmentWriter) takeTurn() bool {
	if len(w.current.traceIDs) == 0 {
		return w.limiter.Tokens() >= 1
	}
	return w.limiter.Allow()
}

func (w *segmentWriter) submitSegment(ctx context.Context, commit collect.Commit) {
	interval := time.Duration(w.options.LeaderCount.Load()) * ticksPerSegment * w.options.Clock.GetTick()
	w.limiter.SetLimit(rate.Every(min(max(interval, minSegmentInterval), maxSegmentInterval)))
	hasRevisions := len(w.current.traceIDs) > 0
	if hasRevisions {
		w.sequence++
	}
	submitted, sequence := w.current, w.sequence
	proposed := make(chan struct{})
	submitted.byteCount, submitted.proposed, submitted.submittedAt = int64(submitted.builder.Size()), proposed, time.Now()
	mayWrite, mayPropose := w.getProposedSignal(maxConcurrentWrites), w.getProposedSignal(1)
	w.current, w.submitted = w.unused.Get().(*openSegment), append(w.submitted, submitted)
	w.submittedBytes += submitted.byteCount
	w.goroutines.Go(func() {
		if mayWrite != nil && !wait.ForChannel(ctx, mayWrite) {
			return
		}
		command := &shard.Command{Completions: commit.Completions, Markers: commit.Markers, Coverage: commit.Coverage}
		if hasRevisions {
			command.StoreCommand = w.writeUntilDurable(ctx, sequence, submitted)
		}
		if ctx.Err() != nil || mayPropose != nil && !wait.ForChannel(ctx, mayPropose) {
			return
		}
		w.options.proposer.queueCommand(command, func(uint64) {
			w.inbox.addApplied(func(loop *eventLoop) { loop.finishSegment(submitted) })
		})
		close(proposed)
	})
}

// getProposedSignal returns the channel of the segment that was submitted distance segments ago, or nil if that segment
// is committed.
func (w *segmentWriter) getProposedSignal(distance int) <-chan struct{} {
	if len(w.submitted) < distance {
		return nil
	}
	return w.submitted[len(w.submitted)-distance].proposed
}

// writeUntilDurable returns the command that commits the segment, or nil if ctx ends first.
func (w *segmentWriter) writeUntilDurable(ctx context.Context, sequence uint64, submitted *openSegment) []byte {
	for {
		storeCommand, err := w.options.Store.Write(ctx, w.options.Term, sequence, &submitted.builder)
		if err == nil {
			return storeCommand
		}
		if !wait.Sleep(ctx, retryInterval) {
			return nil
		}
		w.errorLog.Do(func() { w.options.Logger.Warn("segment write failed; retrying", "sequence", sequence, "error", err) })
	}
}

// removeCommitted removes a segment that has been committed. The caller passes it to recycle.
func (w *segmentWriter) removeCommitted(committed *openSegment) {
	w.submitted = slices.DeleteFunc(w.submitted, func(other *openSegment) bool { return other == committed })
	w.submittedBytes -= committed.byteCount
	if len(committed.traceIDs) > 0 {
		elapsed := time.Since(committed.submittedAt)
		w.fastestCommit = min(cmp.Or(w.fastestCommit, elapsed), elapsed)
		w.options.Metrics.stages.observe(stageSegmentOpen, committed.submittedAt.Sub(committed.openedAt))
		w.options.Metrics.stages.observe(stageSegmentCommit, elapsed)
	}
}

func (w *segmentWriter) recycle(committed *openSegment) {
	committed.builder.Reset()
	committed.traceIDs = committed.traceIDs[:0]
	w.unused.Put(committed)
}
