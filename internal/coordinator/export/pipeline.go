package export

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// The limit on one shard's requests in flight rises by one with each success, and falls to the minimum on overload.
	minConcurrency = 2
	maxConcurrency = 16
	// maxUncommittedCount bounds the requests after an undelivered one, and so what a failover repeats. A shard
	// exceeds it to finish the segment that it reads, and release its read slot.
	maxUncommittedCount = 64
	minCommitInterval   = 100 * time.Millisecond
	readRetryDelay      = 2 * time.Second
)

var errNotLeading = errors.New("this replica does not lead the shard")

// checkpoint is one or more requests in flight. All spans before position are in them or in earlier requests.
type checkpoint struct {
	position int64
	refusals []chan catalog.Refusals // Each gets one value when its request is delivered.
}

// pipeline exports one shard for one period of leadership.
type pipeline struct {
	*shardExport
	checkpoints chan checkpoint
	// nextRefusals holds the requests that found checkpoints full, for the next checkpoint. Only readSegments uses it and hasReadSlot.
	nextRefusals   []chan catalog.Refusals
	hasReadSlot    bool
	requests       sync.WaitGroup
	inFlightCount  atomic.Int32
	successCount   atomic.Int64 // Since the last overload.
	requestEnded   wait.Signal
	postponedSlots *semaphore.Weighted

	deliveredPosition atomic.Int64
	positionAdvanced  wait.Signal
}

// runPipeline returns when the replica no longer leads, ctx ends or the store fails.
func (s *shardExport) runPipeline(ctx context.Context) error {
	p := &pipeline{
		shardExport: s, checkpoints: make(chan checkpoint, maxUncommittedCount),
		requestEnded: wait.NewSignal(), positionAdvanced: wait.NewSignal(), postponedSlots: semaphore.NewWeighted(maxPostponedTraceCount),
	}
	defer p.requests.Wait()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.readSegments(ctx) })
	group.Go(func() error { return p.collectCheckpoints(ctx) })
	group.Go(func() error { return p.commitPositions(ctx) })
	group.Go(func() error { return p.resendPeriodically(ctx) })
	group.Go(func() error {
		for s.source.IsLeading() {
			if !wait.Sleep(ctx, pollInterval) {
				return ctx.Err()
			}
		}
		return errNotLeading
	})
	return group.Wait()
}

func (p *pipeline) readSegments(ctx context.Context) error {
	reader := newLogReader(p.source)
	reader.encoder = traceEncoder{exporter: p.Exporter, submit: func(r request) error { return p.startRequest(ctx, r, reader.getCheckpoint()) }}
	for isFlushed := true; ctx.Err() == nil; {
		if len(p.checkpoints) >= maxUncommittedCount { // A full list of refusals can last, so wait without a read slot.
			wait.Sleep(ctx, pollInterval)
			continue
		}
		if err := p.readSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		p.hasReadSlot = true
		hasAdvanced, err := reader.readNext(ctx)
		p.hasReadSlot = false
		p.readSlots.Release(1)
		if isFlushed = isFlushed && !hasAdvanced; err == nil {
			p.readStall.Store(nil)
		}
		if err == nil && hasAdvanced {
			continue
		}
		// At the end of the log or after a failure, send what whole steps added. A failed step is repeated.
		if !isFlushed {
			if err := reader.encoder.flushRequest(); err != nil {
				return err
			}
		}
		if reader.encoder.pending, isFlushed = (request{}), true; err != nil && ctx.Err() == nil {
			p.readStall.recordFailure(err)
			p.logFailure("reading traces for export failed and will be repeated", err)
			wait.Sleep(ctx, readRetryDelay)
		}
		wait.Sleep(ctx, pollInterval)
	}
	return ctx.Err()
}

// startRequest waits until the limits allow another request, and delivers it in the background.
func (p *pipeline) startRequest(ctx context.Context, r request, position int64) error {
	for int64(p.inFlightCount.Load()) >= min(minConcurrency+p.successCount.Load(), maxConcurrency) {
		if !wait.ForChannel(ctx, p.requestEnded) {
			return ctx.Err()
		}
	}
	refusals := make(chan catalog.Refusals, 1)
	if p.nextRefusals = append(p.nextRefusals, refusals); !p.hasReadSlot || len(p.checkpoints) < cap(p.checkpoints) {
		select {
		case p.checkpoints <- checkpoint{position, p.nextRefusals}:
			p.nextRefusals = nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	release, err := p.budget.ReserveForExport(ctx, int64(cap(r.data)))
	if err != nil {
		return err
	}
	p.inFlightCount.Add(1)
	p.requests.Go(func() {
		defer release()
		d := delivery{
			shardExport: p.shardExport, postponedSlots: p.postponedSlots,
			onOverload: func() { p.successCount.Store(0) }, onFailure: p.deliveryStall.recordFailure,
		}
		err := d.deliverRequest(ctx, r)
		if d.hasAcceptedSpan && !d.hasFailed { // After a failure, the transport may still read the buffer.
			p.successCount.Add(1)
			p.buffers.Put(&r.data)
		}
		p.inFlightCount.Add(-1)
		p.requestEnded.Notify()
		if errors.Join(err, d.deliverPostponed(ctx)) == nil {
			refusals <- d.refusals
		}
	})
	return nil
}

// collectCheckpoints advances deliveredPosition over the delivered requests, in order.
func (p *pipeline) collectCheckpoints(ctx context.Context) error {
	for {
		var next checkpoint
		select {
		case next = <-p.checkpoints:
		case <-ctx.Done():
			return ctx.Err()
		}
		for _, delivered := range next.refusals {
			select {
			case refusals := <-delivered:
				if err := p.addRefusals(ctx, refusals); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
			p.deliveryStall.Store(nil)
		}
		p.deliveredPosition.Store(next.position)
		p.positionAdvanced.Notify()
	}
}

func (p *pipeline) commitPositions(ctx context.Context) error {
	for wait.ForChannel(ctx, p.positionAdvanced) {
		if err := p.source.CommitExportPosition(ctx, p.deliveredPosition.Load()); err != nil {
			return err
		}
		wait.Sleep(ctx, minCommitInterval)
	}
	return ctx.Err()
}
