package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

const (
	ingestHeader = "ingest\tMB/s\tcores\tRSS MB\thighest MB/s\tcores"

	senderCount          = 8
	batchesPerSender     = 8
	steadyBytesPerSecond = 50_000_000
)

// load sends batches to one destination and measures the processes that handle them.
type load struct {
	send          sendFunc
	processIDs    []int
	duration      time.Duration // Of the steady measurement.
	sentSpanCount atomic.Int64
}

// usage is one process's cost in one period of load.
type usage struct {
	megabytesPerSecond float64 // Of spans in protobuf form, whatever the encoding on the wire.
	cores              float64
	residentMegabytes  int
}

func formatIngestRow(name string, steady, saturated usage) string {
	return fmt.Sprintf("%s\t%.1f\t%.3f\t%d\t%.0f\t%.1f",
		name, steady.megabytesPerSecond, steady.cores, steady.residentMegabytes, saturated.megabytesPerSecond, saturated.cores)
}

// measureSteady measures the cost of steadyBytesPerSecond.
func (l *load) measureSteady(ctx context.Context, warmup time.Duration) ([]usage, error) {
	return l.measureUsage(ctx, steadyBytesPerSecond, warmup, l.duration)
}

// measureSaturated sends without a pause.
func (l *load) measureSaturated(ctx context.Context, warmup time.Duration) ([]usage, error) {
	return l.measureUsage(ctx, rate.Inf, warmup, l.duration/2)
}

func (l *load) measureUsage(ctx context.Context, bytesPerSecond rate.Limit, warmup, duration time.Duration) ([]usage, error) {
	const burstBytes = 2 << 20
	limiter := rate.NewLimiter(bytesPerSecond, burstBytes)
	var sentBytes atomic.Int64
	var stopped atomic.Bool // Cancelling a request would make its delivery unknown.
	group, ctx := errgroup.WithContext(ctx)
	for range senderCount {
		group.Go(func() error { return l.sendBatches(ctx, limiter, &sentBytes, &stopped) })
	}
	usages := make([]usage, len(l.processIDs))
	group.Go(func() error {
		defer stopped.Store(true)
		before, err := l.readStatsAfter(ctx, warmup)
		if err != nil {
			return err
		}
		start, startBytes := time.Now(), sentBytes.Load()
		after, err := l.readStatsAfter(ctx, duration)
		seconds, megabytes := time.Since(start).Seconds(), float64(sentBytes.Load()-startBytes)/1e6
		for index, stat := range after {
			usages[index] = usage{megabytes / seconds, (stat.CPUTime() - before[index].CPUTime()) / seconds, stat.ResidentMemory() / 1e6}
		}
		return err
	})
	return usages, group.Wait()
}

func (l *load) readStatsAfter(ctx context.Context, delay time.Duration) ([]procfs.ProcStat, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(delay):
	}
	stats := make([]procfs.ProcStat, len(l.processIDs))
	for index, processID := range l.processIDs {
		process, err := procfs.NewProc(processID)
		if err != nil {
			return nil, err
		}
		if stats[index], err = process.Stat(); err != nil {
			return nil, err
		}
	}
	return stats, nil
}

func (l *load) sendBatches(ctx context.Context, limiter *rate.Limiter, sentBytes *atomic.Int64, stopped *atomic.Bool) (err error) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	var batches [batchesPerSender]*batch
	for index := range batches {
		if batches[index], err = generateBatch(random); err != nil {
			return err
		}
	}
	for index := 0; !stopped.Load(); index++ {
		b := batches[index%batchesPerSender]
		b.replaceTraceIDs(random)
		if err := limiter.WaitN(ctx, b.spanBytes); err != nil {
			return err
		}
		if err := l.send(ctx, b); err != nil {
			return err
		}
		sentBytes.Add(int64(b.spanBytes))
		l.sentSpanCount.Add(int64(len(b.spans)))
	}
	return nil
}
