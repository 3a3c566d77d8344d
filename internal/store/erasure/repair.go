package erasure

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

const (
	maxRepairRoundTime = 10 * time.Second
	// One command commits a batch of repairs. Its limits bound the work that an election discards.
	maxRepairBatchCount = 256
	maxRepairBatchBytes = 512 << 20
)

// repair is the work on one closed blob.
type repair struct {
	blob catalog.Blob
	kept []string // See selectKeptFragments.
	// needsRebuild is false if only the files of an uncommitted rebuild must become garbage.
	needsRebuild bool
}

// runRepairs starts batches for at most maxRepairRoundTime.
func (s *Shard) runRepairs(ctx context.Context, taken *inventory, repairs []repair) (repairedCount int, firstFailure error) {
	// A random order keeps blobs that cannot be repaired from using up every round.
	rand.Shuffle(len(repairs), func(a, b int) { repairs[a], repairs[b] = repairs[b], repairs[a] })
	for startTime := time.Now(); len(repairs) > 0 && time.Since(startTime) < maxRepairRoundTime && ctx.Err() == nil && s.GetLeadingTerm() != 0; {
		batchCount := 0
		for batchBytes := int64(0); batchCount < min(len(repairs), maxRepairBatchCount) && batchBytes < maxRepairBatchBytes; batchCount++ {
			batchBytes += getDataBytes(&repairs[batchCount].blob)
		}
		rebuilt, err := s.prepareRepairs(ctx, taken, repairs[:batchCount])
		firstFailure = cmp.Or(firstFailure, err)
		repairs = repairs[batchCount:]
		if err := s.commitBlobs(ctx, rebuilt...); err != nil {
			return repairedCount, cmp.Or(firstFailure, err)
		}
		repairedCount += len(rebuilt)
	}
	return repairedCount, firstFailure
}

// prepareRepairs returns the new description of each blob whose files it has written. Cluster.rebuilds limits the memory.
func (s *Shard) prepareRepairs(ctx context.Context, taken *inventory, repairs []repair) (rebuilt []catalog.Blob, firstFailure error) {
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(smallBlobsPerRebuild)
	for _, next := range repairs {
		workers.Go(func() error {
			blob, err := s.prepareRepair(ctx, taken, next)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				rebuilt = append(rebuilt, blob)
			}
			return err
		})
	}
	firstFailure = workers.Wait()
	return rebuilt, firstFailure
}

// prepareRepair waits for absent nodes rather than add parity, which would take more space until the blob expires.
func (s *Shard) prepareRepair(ctx context.Context, taken *inventory, next repair) (catalog.Blob, error) {
	blob, placement := next.blob, taken.placement
	if !next.needsRebuild {
		blob.Generation++
		return blob, nil
	}
	_, writable := s.cluster.listWritable()
	nodes := placement.completeLayout(next.kept, blob.DataCount, writable)
	if nodes == nil || len(nodes) > len(placement.completeLayout(next.kept, blob.DataCount, placement.ring)) {
		return blob, fmt.Errorf("repair blob %s: only %d of %d coordinators can take fragments", blob.ID, len(writable), len(placement.ring))
	}
	return s.rebuildBlob(ctx, blob, taken.selectSources(blob), nodes, next.kept, nil)
}
