package collector

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/wait"
)

const (
	maxTracesPerLookup = 256
	lookupTimeout      = 30 * time.Second
)

// loader reads stored revisions for the engine. Its reads are linearizable, because the engine releases the pins of
// a trace that the store does not know, and a deposed leader's store may be behind.
type loader struct {
	options  *Options
	inbox    *inbox
	wake     wait.Signal
	errorLog rate.Sometimes

	mutex  sync.Mutex
	queued []model.TraceID
}

func (l *loader) queueLoads(ids ...model.TraceID) {
	l.mutex.Lock()
	l.queued = append(l.queued, ids...)
	l.mutex.Unlock()
	l.wake.Notify()
}

func (l *loader) run(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Every(segmentInterval), segmentBurst)
	for wait.ForChannel(ctx, l.wake) && limiter.Wait(ctx) == nil {
		l.mutex.Lock()
		ids := l.queued
		l.queued = nil
		l.mutex.Unlock()
		failed := ids
		if l.options.Group.WaitForReadIndex(ctx) == nil {
			failed = l.loadInChunks(ctx, ids, maxTracesPerLookup)
		}
		if len(failed) > 0 && wait.Sleep(ctx, retryInterval) {
			l.queueLoads(failed...)
		}
	}
}

// loadInChunks repeats a failed chunk trace by trace, so that one unreadable trace holds up no other.
func (l *loader) loadInChunks(ctx context.Context, ids []model.TraceID, chunkLength int) (failed []model.TraceID) {
	for chunk := range slices.Chunk(ids, chunkLength) {
		switch err := l.loadChunk(ctx, chunk); {
		case err == nil || ctx.Err() != nil:
		case len(chunk) > 1:
			failed = append(failed, l.loadInChunks(ctx, chunk, 1)...)
		default:
			failed = append(failed, chunk...)
			l.errorLog.Do(func() { l.options.Logger.Warn("trace lookup failed; retrying", "trace_id", chunk[0], "error", err) })
		}
	}
	return failed
}

func (l *loader) loadChunk(ctx context.Context, ids []model.TraceID) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	revisions, err := l.options.Store.Lookup(ctx, ids, true)
	if err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err // The term is over, so the result may include entries that the engine has not seen.
	}
	l.inbox.addAction(func(loop *eventLoop) {
		loop.loadingCount -= len(ids)
		for i, id := range ids {
			loop.engine.HandleLoaded(loop.now, id, revisions[i])
		}
	})
	return nil
}
