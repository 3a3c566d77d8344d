package collector

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	maxManifestsPerLookup = 256
	maxTracesPerLookup    = 16 // With their spans.
	// maxLoadedBytes is the memory from which the engine gets the spans of a trace one revision at a time.
	maxLoadedBytes = 16 << 20
	lookupTimeout  = 30 * time.Second
	// slowLookupTimeout applies to a trace whose own lookup has exceeded lookupTimeout.
	slowLookupTimeout = 30 * time.Minute
)

// loader reads stored revisions for the engine. A read that no trigger precedes is linearizable, because the engine
// releases the pins of a trace that the store does not know, and a deposed leader's store may be behind.
type loader struct {
	options  *Options
	inbox    *inbox
	withData bool
	// Tests replace these functions.
	waitForReadIndex func(context.Context) error
	lookUp           func(context.Context, []collect.Load) error

	chunkLength int
	timeout     time.Duration
	// slowLoader takes the traces that exceed timeout, so that their retries delay no other trace. It has none itself.
	slowLoader *loader

	wake     wait.Signal
	errorLog rate.Sometimes

	mutex  sync.Mutex
	queued []collect.Load
}

func newLoader(options *Options, events *inbox, withData bool) *loader {
	create := func(chunkLength int, timeout time.Duration, slowLoader *loader) *loader {
		l := &loader{
			options: options, inbox: events, withData: withData, chunkLength: chunkLength, timeout: timeout, slowLoader: slowLoader,
			wake: wait.NewSignal(), errorLog: rate.Sometimes{Interval: errorLogInterval},
		}
		l.waitForReadIndex, l.lookUp = options.Group.WaitForReadIndex, l.loadChunk
		return l
	}
	chunkLength := maxManifestsPerLookup
	if withData {
		chunkLength = maxTracesPerLookup
	}
	return create(chunkLength, lookupTimeout, create(1, slowLookupTimeout, nil))
}

func (l *loader) queueLoads(loads ...collect.Load) {
	l.mutex.Lock()
	l.queued = append(l.queued, loads...)
	l.mutex.Unlock()
	l.wake.Notify()
}

func (l *loader) run(ctx context.Context) {
	if l.slowLoader != nil {
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		goroutines.Go(func() { l.slowLoader.run(ctx) })
	}
	limiter := rate.NewLimiter(rate.Every(tickInterval), segmentBurst)
	for wait.ForChannel(ctx, l.wake) && limiter.Wait(ctx) == nil {
		l.mutex.Lock()
		loads := l.queued
		l.queued = nil
		l.mutex.Unlock()
		failed := loads
		needsReadIndex := slices.ContainsFunc(loads, func(load collect.Load) bool { return load.NeedsReadIndex })
		if !needsReadIndex || l.waitForReadIndex(ctx) == nil {
			failed = l.loadInChunks(ctx, loads, l.chunkLength)
		}
		if len(failed) > 0 && wait.Sleep(ctx, retryInterval) {
			l.queueLoads(failed...)
		}
	}
}

// loadInChunks repeats a failed chunk trace by trace, so that one unreadable trace holds up no other.
func (l *loader) loadInChunks(ctx context.Context, loads []collect.Load, chunkLength int) (failed []collect.Load) {
	for chunk := range slices.Chunk(loads, chunkLength) {
		lookupCtx, cancel := context.WithTimeout(ctx, l.timeout)
		err := l.lookUp(lookupCtx, chunk)
		isTimedOut := lookupCtx.Err() != nil
		cancel()
		switch {
		case err == nil || ctx.Err() != nil:
		case len(chunk) > 1:
			failed = append(failed, l.loadInChunks(ctx, chunk, 1)...)
		default:
			if isTimedOut && l.slowLoader != nil {
				l.slowLoader.queueLoads(chunk...)
			} else {
				failed = append(failed, chunk...)
			}
			l.errorLog.Do(func() {
				l.options.Logger.Warn("trace lookup failed; retrying", "trace_id", chunk[0].TraceID, "error", err)
			})
		}
	}
	return failed
}

func (l *loader) loadChunk(ctx context.Context, loads []collect.Load) error {
	ids := make([]model.TraceID, len(loads))
	for index, load := range loads {
		ids[index] = load.TraceID
	}
	var revisions [][]model.Revision
	var err error
	if l.withData {
		revisions, err = l.options.Store.LookupUpTo(ctx, ids, maxLoadedBytes)
	} else {
		revisions, err = l.options.Store.Lookup(ctx, ids, false)
	}
	if errors.Is(err, store.ErrLookupTooLarge) && len(loads) == 1 {
		return l.loadByRevision(ctx, loads[0])
	}
	if err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err // The term is over, so the result may include entries that the engine has not seen.
	}
	l.inbox.addAction(func(loop *eventLoop) {
		for index, load := range loads {
			loop.engine.HandleLoaded(loop.now, load, revisions[index])
		}
	})
	return nil
}

// loadByRevision waits for the event loop after each revision, so that it holds only one.
func (l *loader) loadByRevision(ctx context.Context, load collect.Load) error {
	revisions, err := l.options.Store.LookupLazily(ctx, load.TraceID)
	if err != nil {
		return err
	}
	for index, revision := range revisions {
		revision.Data = slices.Clone(revision.Data)
		for rank, data := range revision.Data {
			if data.LoadBlocks != nil {
				if revision.Data[rank].Blocks, err = data.LoadBlocks(); err != nil {
					return err
				}
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		scanned := make(chan struct{})
		l.inbox.addAction(func(loop *eventLoop) {
			loop.engine.HandleLoadedRevision(loop.now, load, revision, index == 0)
			close(scanned)
		})
		if !wait.ForChannel(ctx, scanned) {
			return ctx.Err()
		}
	}
	load.IsScanned = len(revisions) > 0
	if ctx.Err() == nil {
		l.inbox.addAction(func(loop *eventLoop) { loop.engine.HandleLoaded(loop.now, load, nil) })
	}
	return ctx.Err()
}
