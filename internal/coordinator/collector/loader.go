package collector

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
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
)

// loader reads stored revisions for the engine. Its reads are linearizable, because the engine releases the pins of
// a trace that the store does not know, and a deposed leader's store may be behind.
type loader struct {
	options  *Options
	inbox    *inbox
	withData bool
	wake     wait.Signal
	errorLog rate.Sometimes

	mutex  sync.Mutex
	queued []traversal.Load
}

func newLoader(options *Options, events *inbox, withData bool) *loader {
	return &loader{options: options, inbox: events, withData: withData, wake: wait.NewSignal(), errorLog: rate.Sometimes{Interval: errorLogInterval}}
}

func (l *loader) queueLoads(loads ...traversal.Load) {
	l.mutex.Lock()
	l.queued = append(l.queued, loads...)
	l.mutex.Unlock()
	l.wake.Notify()
}

func (l *loader) run(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Every(minSegmentInterval), segmentBurst)
	chunkLength := maxManifestsPerLookup
	if l.withData {
		chunkLength = maxTracesPerLookup
	}
	for wait.ForChannel(ctx, l.wake) && limiter.Wait(ctx) == nil {
		l.mutex.Lock()
		loads := l.queued
		l.queued = nil
		l.mutex.Unlock()
		failed := loads
		if l.options.Group.WaitForReadIndex(ctx) == nil {
			failed = l.loadInChunks(ctx, loads, chunkLength)
		}
		if len(failed) > 0 && wait.Sleep(ctx, retryInterval) {
			l.queueLoads(failed...)
		}
	}
}

// loadInChunks repeats a failed chunk trace by trace, so that one unreadable trace holds up no other.
func (l *loader) loadInChunks(ctx context.Context, loads []traversal.Load, chunkLength int) (failed []traversal.Load) {
	for chunk := range slices.Chunk(loads, chunkLength) {
		switch err := l.loadChunk(ctx, chunk); {
		case err == nil || ctx.Err() != nil:
		case len(chunk) > 1:
			failed = append(failed, l.loadInChunks(ctx, chunk, 1)...)
		default:
			failed = append(failed, chunk...)
			l.errorLog.Do(func() {
				l.options.Logger.Warn("trace lookup failed; retrying", "trace_id", chunk[0].TraceID, "error", err)
			})
		}
	}
	return failed
}

func (l *loader) loadChunk(ctx context.Context, loads []traversal.Load) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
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
func (l *loader) loadByRevision(ctx context.Context, load traversal.Load) error {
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
