package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
)

const (
	// indexStallTimeout is how long any reader waits for an index that fails at one position.
	indexStallTimeout = 3 * time.Second
	// maxIndexLag is how long the index may take to reach a catalog before other replicas get the reads. It normally takes milliseconds.
	maxIndexLag = time.Second
	// minRebuildPackCount separates a rebuild from a short stall, which must move no leadership. A storm fills a pack in about 3 s.
	minRebuildPackCount = 8
)

var (
	// ErrIndexWrite marks the failure to write an index file.
	ErrIndexWrite = errors.New("storage operation failed")
	// ErrIndexRebuild says that an index advances, but lacks many packs.
	ErrIndexRebuild = errors.New("is being rebuilt")
)

type failoverKey struct{}

// WithFailover returns a context for reads that another replica can serve. They fail where others would wait for the repair of the index.
func WithFailover(ctx context.Context) context.Context {
	return context.WithValue(ctx, failoverKey{}, true)
}

func canFailOver(ctx context.Context) bool { return ctx.Value(failoverKey{}) != nil }

// indexFailure describes consecutive failures to index one position.
type indexFailure struct {
	position  int64
	startTime time.Time
	cause     error
}

// continueFailure returns the successor of previous after an attempt at position, which is nil after a success.
func continueFailure(previous *indexFailure, position int64, cause error) *indexFailure {
	if cause == nil {
		return nil
	}
	if previous != nil && previous.position == position {
		return &indexFailure{position, previous.startTime, cause}
	}
	return &indexFailure{position, time.Now(), cause}
}

// recordIndexResult takes the result of an attempt to index position. Only the indexer's goroutine calls it.
func (s *Shard) recordIndexResult(position int64, err error) {
	s.indexer.failure.Store(continueFailure(s.indexer.failure.Load(), position, err))
	if err == nil || s.checkIndexProgress() != nil {
		s.indexer.advanced.notifyAll()
	}
}

// checkIndexProgress returns the cause of a failure that has lasted for indexStallTimeout.
func (s *Shard) checkIndexProgress() error { return s.checkFailure(s.indexer.failure.Load()) }

func (s *Shard) checkFailure(failure *indexFailure) error {
	if failure != nil && time.Since(failure.startTime) > indexStallTimeout {
		return s.describeFailure(failure)
	}
	return nil
}

func (s *Shard) describeFailure(failure *indexFailure) error {
	return fmt.Errorf("the index of shard %s does not advance: %w", s.label, failure.cause)
}

// CheckIndexLag returns an error while the index has been behind for maxIndexLag, so that another replica should get the reads.
func (s *Shard) CheckIndexLag() error {
	behindSince := s.indexer.behindSince.Load()
	if behindSince == nil || time.Since(*behindSince) < maxIndexLag {
		return nil
	}
	if failure := s.indexer.failure.Load(); failure != nil {
		return s.describeFailure(failure)
	}
	unindexedCount, totalCount := s.countUnindexedPacks()
	if unindexedCount < minRebuildPackCount {
		return fmt.Errorf("the index of shard %s has been behind its catalog for %s", s.label, time.Since(*behindSince).Round(time.Millisecond))
	}
	return fmt.Errorf("the index of shard %s %w: %d of %d packs remain", s.label, ErrIndexRebuild, unindexedCount, totalCount)
}

// countUnindexedPacks counts only sealed packs.
func (s *Shard) countUnindexedPacks() (unindexedCount, totalCount int) {
	state := s.getCatalog()
	position, _ := s.index.GetPositions()
	return len(state.Sealed) - state.CountSealedBefore(position), len(state.Sealed)
}

// CheckIndexes returns an error while an index is being rebuilt, or is stalled by a failed write or by damaged data. An outage of peers
// or of the bucket is no error.
func (node *Node) CheckIndexes() (failure error) {
	for _, shard := range node.listShards() {
		stallErr := errors.Join(shard.checkIndexProgress(), shard.checkFailure(shard.indexer.tableFailure.Load()))
		if errors.Is(stallErr, ErrIndexWrite) {
			return stallErr
		}
		if lagErr := shard.CheckIndexLag(); errors.Is(lagErr, ErrIndexRebuild) {
			failure = lagErr
		} else if failure == nil && errors.Is(stallErr, checksum.ErrCorrupt) {
			failure = stallErr
		}
	}
	return failure
}
