package checker

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

const (
	targetBatchBytes = 4 << 20
	sizeSampleCount  = 200
	// maxContinuousDelay bounds how long a continuous check delays a request in order to fill a batch.
	maxContinuousDelay = time.Second
)

// sendBatches sends this machine's batches, each once it may be read, and closes batches.
func (c *Checker) sendBatches(ctx context.Context, shardCount int, batches chan<- []workload.Arrival) {
	drain := scenario.ToDuration(c.workload.Scenario.DrainS)
	var phases sync.WaitGroup
	for _, stream := range c.workload.GetPhaseStreams() {
		phases.Go(func() {
			batchIndex := 0
			for batch := range c.splitStream(stream, shardCount) {
				if ctx.Err() != nil || c.isContinuous && !c.clock.WaitUntil(ctx, batch[len(batch)-1].Start+drain) {
					return
				}
				if batchIndex%c.machine.Count == c.machine.Index {
					batches <- slices.Clone(batch)
				}
				batchIndex++
			}
		})
	}
	phases.Wait()
	close(batches)
}

// splitStream yields the same batches on every machine. A batch holds consecutive arrivals of one shard, whose traces
// are stored together, and is valid until the next one.
func (c *Checker) splitStream(stream *workload.Stream, shardCount int) iter.Seq[[]workload.Arrival] {
	batchSize, byShard := c.chooseBatchSize(stream), make([][]workload.Arrival, shardCount)
	flushInterval := c.endTime
	if c.isContinuous {
		flushInterval = maxContinuousDelay
	}
	return func(yield func([]workload.Arrival) bool) {
		flushShard := func(shard int) bool {
			batch := byShard[shard]
			byShard[shard] = batch[:0]
			return len(batch) == 0 || yield(batch)
		}
		for cursor := stream.NewCursor(); cursor.IsValid(); {
			for flushTime := cursor.Start + flushInterval; cursor.Start <= flushTime; cursor.Advance() {
				if !cursor.IsTriggered() {
					continue
				}
				shard := cursor.GetTraceID().Shard(len(byShard))
				if byShard[shard] = append(byShard[shard], cursor.Arrival); len(byShard[shard]) == batchSize && !flushShard(shard) {
					return
				}
			}
			for shard := range byShard {
				if !flushShard(shard) {
					return
				}
			}
		}
	}
}

func (c *Checker) chooseBatchSize(stream *workload.Stream) int {
	builder := c.workload.NewBuilder()
	requestCount, spanBytes := 0, 1
	for cursor := stream.NewCursor(); cursor.IsValid() && requestCount < sizeSampleCount; cursor.Advance() {
		requestCount++
		spanBytes += builder.BuildRequest(cursor.Arrival).EstimateSpanBytes()
	}
	return min(max(1, targetBatchBytes*requestCount/spanBytes), client.MaxBatchSize)
}
