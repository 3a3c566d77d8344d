package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
)

// indexStallTimeout is how long readers wait for an index that fails at one position, before another replica is asked.
const indexStallTimeout = 3 * time.Second

// ErrIndexWrite marks the failure to write an index file.
var ErrIndexWrite = errors.New("storage operation failed")

// indexFailure describes consecutive failures to index one position.
type indexFailure struct {
	position  int64
	startTime time.Time
	cause     error
}

// recordIndexResult takes the result of an attempt to index position. Only the indexer's goroutine calls it.
func (s *Shard) recordIndexResult(position int64, err error) {
	var failure *indexFailure
	if err != nil {
		failure = &indexFailure{position, time.Now(), err}
		if previous := s.indexer.failure.Load(); previous != nil && previous.position == position {
			failure.startTime = previous.startTime
		}
	}
	s.indexer.failure.Store(failure)
	if err == nil || s.checkIndexProgress() != nil {
		s.indexer.advanced.notifyAll()
	}
}

// checkIndexProgress returns the cause of a failure that has lasted for indexStallTimeout.
func (s *Shard) checkIndexProgress() error {
	if failure := s.indexer.failure.Load(); failure != nil && time.Since(failure.startTime) > indexStallTimeout {
		return fmt.Errorf("the index of shard %s does not advance: %w", s.label, failure.cause)
	}
	return nil
}

// CheckIndexes returns an error while an index is stalled by a failed write or by damaged data. An outage of peers or of the bucket is no error.
func (node *Node) CheckIndexes() (failures error) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	for _, shard := range node.shards {
		if err := shard.checkIndexProgress(); errors.Is(err, ErrIndexWrite) {
			return err
		} else if errors.Is(err, checksum.ErrCorrupt) {
			failures = err
		}
	}
	return failures
}
