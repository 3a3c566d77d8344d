package query

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

const (
	// workersPerShard lets one shard's reads from other nodes overlap with its evaluation.
	workersPerShard = 4
	// A batch has about spansPerBatch spans, which take a few milliseconds, and at most maxBatchSize traces.
	spansPerBatch = 4096
	maxBatchSize  = 256
)

// Engine runs the queries of one node. It is safe for concurrent use.
//
// All queries share a few turns, each of which reads and evaluates one batch of traces. Turns are granted in order of arrival, and a
// query waits for a fixed number at a time, so concurrent queries advance equally. The evaluation also needs a processor of the
// readers' share, which leaves the others to collection.
type Engine struct {
	budget *budget.Budget
	turns  chan struct{}
}

// NewEngine returns an Engine that works within limits, which may be nil.
func NewEngine(limits *budget.Budget) *Engine {
	// That is twice the readers' share of the processors, because a turn also waits for reads.
	return &Engine{budget: limits, turns: make(chan struct{}, max(2, runtime.NumCPU()/2))}
}

// scan is one query on one shard.
type scan struct {
	engine *Engine
	shard  Shard
	plan   *plan
	// shouldStop reports whether the candidates from next on are left unread.
	shouldStop func(next spanindex.Candidate) bool
	// isNeeded, unless it is nil, can rule out a trace by its header, before its spans are read.
	isNeeded func(*model.TraceHeader) bool
	// visit receives each trace that matches.
	visit func(*scannedTrace) error
	// visitsAll makes it receive the traces in which the first query selects nothing too.
	visitsAll bool

	// countBytes, unless it is nil, returns the size of what visit has collected.
	countBytes func() int
	memory     memoryAccount

	// mutex serializes the functions above, and guards the fields below.
	mutex      sync.Mutex
	candidates []spanindex.Candidate // Those that no worker has taken.
	batchSize  int
}

// readPrefix reads candidates until shouldStop, and returns how many. It has finished all of those.
func (s *scan) readPrefix(ctx context.Context, candidates []spanindex.Candidate) (count int, err error) {
	s.candidates = candidates
	s.batchSize = max(s.batchSize, 1)
	workers, ctx := errgroup.WithContext(ctx)
	for range min(workersPerShard, len(candidates)) {
		workers.Go(func() error {
			scanner := newTraceScanner(s.plan)
			defer scanner.release()
			for {
				if hasRead, err := s.runTurn(ctx, scanner); !hasRead || err != nil {
					return err
				}
				if err := s.reserveCollectedBytes(ctx); err != nil {
					return err
				}
			}
		})
	}
	err = workers.Wait()
	return len(candidates) - len(s.candidates), err
}

func (s *scan) reserveCollectedBytes(ctx context.Context) error {
	if s.countBytes == nil {
		return nil
	}
	s.mutex.Lock()
	byteCount := s.countBytes()
	s.mutex.Unlock()
	return s.memory.growTo(ctx, byteCount)
}

// takeBatch returns up to maxCount of the next candidates, and consumes them. With 0 it only reports hasMore.
func (s *scan) takeBatch(maxCount int) (batch []spanindex.Candidate, hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.candidates) == 0 || s.shouldStop(s.candidates[0]) {
		return nil, false
	}
	batch = s.candidates[:min(len(s.candidates), s.batchSize, maxCount)]
	s.candidates = s.candidates[len(batch):]
	return batch, true
}

func (s *scan) runTurn(ctx context.Context, scanner *traceScanner) (hasRead bool, err error) {
	if _, hasMore := s.takeBatch(0); !hasMore {
		return false, nil
	}
	select {
	case s.engine.turns <- struct{}{}:
		defer func() { <-s.engine.turns }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	batch, hasMore := s.takeBatch(maxBatchSize)
	if !hasMore {
		return false, nil
	}
	release, err := reserveMemory(ctx, s.engine.budget, store.SearchReadBytes)
	if err != nil {
		return false, err
	}
	defer release()
	takenCount, spanCount := len(batch), 0
	if s.isNeeded != nil || s.plan.hasTraceConditions() {
		if batch, err = s.selectByHeader(ctx, scanner, batch); err != nil {
			return false, err
		}
	}
	err = s.forEachTrace(ctx, batch, true, func(candidate spanindex.Candidate, stored model.StoredTrace) error {
		spanCount += int(getHeader(stored).SpanCount)
		trace, err := scanner.scanTrace(ctx, candidate, stored, s.visitsAll)
		if trace == nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.visit(trace)
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batchSize = max(1, min(2*takenCount, takenCount*spansPerBatch/max(spanCount, 1)))
	return true, err
}

func getHeader(stored model.StoredTrace) *model.TraceHeader {
	return &stored.Revisions[len(stored.Revisions)-1].Header
}

// selectByHeader returns the candidates that satisfy the conditions that need no span.
func (s *scan) selectByHeader(ctx context.Context, scanner *traceScanner, batch []spanindex.Candidate) (selected []spanindex.Candidate, err error) {
	err = s.forEachTrace(ctx, batch, false, func(candidate spanindex.Candidate, stored model.StoredTrace) error {
		if s.isNeeded != nil {
			s.mutex.Lock()
			isNeeded := s.isNeeded(getHeader(stored))
			s.mutex.Unlock()
			if !isNeeded {
				return nil
			}
		}
		mayMatch, err := scanner.checkWithoutSpans(ctx, candidate, stored)
		if mayMatch {
			selected = append(selected, candidate)
		}
		return err
	})
	return selected, err
}

// forEachTrace calls evaluate, within the readers' share of the processors, with each trace of batch that has a revision.
func (s *scan) forEachTrace(
	ctx context.Context, batch []spanindex.Candidate, withData bool, evaluate func(spanindex.Candidate, model.StoredTrace) error,
) error {
	ids := make([]model.TraceID, len(batch))
	for index, candidate := range batch {
		ids[index] = candidate.TraceID
	}
	for len(batch) > 0 {
		traces, err := s.shard.ReadTraces(ctx, ids, s.plan.traces.EndPositions, withData)
		if err != nil {
			return err
		}
		limits := s.engine.budget
		if isLoadedLazily(traces[0]) { // A task must not wait for the network.
			limits = nil
		}
		err = limits.RunQueryTask(ctx, func() (err error) {
			for index := 0; index < len(traces) && err == nil; index++ {
				if len(traces[index].Revisions) > 0 {
					err = evaluate(batch[index], traces[index])
				}
			}
			return err
		})
		if err != nil {
			return err
		}
		batch = batch[len(traces):]
		ids = ids[len(traces):]
	}
	return nil
}

func isLoadedLazily(stored model.StoredTrace) bool {
	for _, revision := range stored.Revisions {
		if len(revision.Data) > 0 && revision.Data[0].LoadBlocks != nil {
			return true
		}
	}
	return false
}

// forEachShard calls read for the shards concurrently, and cancels the others when one fails.
func forEachShard(ctx context.Context, shardCount int, read func(ctx context.Context, shard int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for shard := range shardCount {
		group.Go(func() error { return read(ctx, shard) })
	}
	return group.Wait()
}
