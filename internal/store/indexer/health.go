package indexer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
)

const (
	// stallTimeout is how long any reader waits for an index that fails at one position.
	stallTimeout = 3 * time.Second
	// maxLag is how long the index may take to reach a catalog before other replicas get the reads. It normally takes milliseconds.
	maxLag = time.Second
	// minRebuildPackCount separates a rebuild from a short stall, which must move no leadership. A storm fills a pack in about 3 x.
	minRebuildPackCount = 8
)

var (
	// ErrWrite marks the failure to write an index file.
	ErrWrite = errors.New("storage operation failed")
	// ErrRebuild says that an index advances, but lacks many packs.
	ErrRebuild = errors.New("is being rebuilt")
)

type failoverKey struct{}

// WithFailover returns a context for reads that another replica can serve. They fail where others would wait for the repair of the index.
func WithFailover(ctx context.Context) context.Context {
	return context.WithValue(ctx, failoverKey{}, true)
}

func canFailOver(ctx context.Context) bool { return ctx.Value(failoverKey{}) != nil }

// Failure describes consecutive failures to index one position.
type Failure struct {
	Position  int64
	StartTime time.Time
	Cause     error
}

// continueFailure returns the successor of previous after an attempt at position, which is nil after a success.
func continueFailure(previous *Failure, now time.Time, position int64, cause error) *Failure {
	if cause == nil {
		return nil
	}
	if previous != nil && previous.Position == position {
		return &Failure{position, previous.StartTime, cause}
	}
	return &Failure{position, now, cause}
}

// RecordResult takes the result of an attempt to index position. Only the indexer's goroutine calls it.
func (x *Indexer) RecordResult(now time.Time, position int64, err error) {
	x.failure.Store(continueFailure(x.failure.Load(), now, position, err))
	if err == nil || x.CheckProgress() != nil {
		x.advanced.NotifyAll()
	}
}

// CheckProgress returns the cause of a failure that has lasted for stallTimeout.
func (x *Indexer) CheckProgress() error { return x.checkFailure(x.failure.Load()) }

func (x *Indexer) checkFailure(failure *Failure) error {
	if failure != nil && time.Since(failure.StartTime) > stallTimeout {
		return x.describeFailure(failure)
	}
	return nil
}

func (x *Indexer) describeFailure(failure *Failure) error {
	return fmt.Errorf("the index of shard %d does not advance: %w", x.Shard, failure.Cause)
}

// CheckLag returns an error while the index has been behind for maxLag, so that another replica should get the reads.
func (x *Indexer) CheckLag() error {
	behindSince := x.behindSince.Load()
	if behindSince == nil || time.Since(*behindSince) < maxLag {
		return nil
	}
	if failure := x.failure.Load(); failure != nil {
		return x.describeFailure(failure)
	}
	unindexedCount, totalCount := x.countUnindexedPacks()
	if unindexedCount < minRebuildPackCount {
		return fmt.Errorf("the index of shard %d has been behind its catalog for %s", x.Shard, time.Since(*behindSince).Round(time.Millisecond))
	}
	return fmt.Errorf("the index of shard %d %w: %d of %d packs remain", x.Shard, ErrRebuild, unindexedCount, totalCount)
}

// countUnindexedPacks counts only sealed packs.
func (x *Indexer) countUnindexedPacks() (unindexedCount, totalCount int) {
	state := x.GetCatalog()
	position, _ := x.Index.GetPositions()
	return len(state.Sealed) - state.CountSealedBefore(position), len(state.Sealed)
}

// CheckReady returns an error while the index is being rebuilt, or is stalled by a failed write or by damaged data. An outage of peers
// or of the bucket is no error.
func (x *Indexer) CheckReady() error {
	stallErr := errors.Join(x.CheckProgress(), x.checkFailure(x.tableFailure.Load()))
	if errors.Is(stallErr, ErrWrite) || errors.Is(stallErr, checksum.ErrCorrupt) {
		return stallErr
	}
	if lagErr := x.CheckLag(); errors.Is(lagErr, ErrRebuild) {
		return lagErr
	}
	return nil
}

// GetFailure returns nil unless the last attempt to index a position has failed.
func (x *Indexer) GetFailure() *Failure { return x.failure.Load() }
