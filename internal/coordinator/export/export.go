// Package export sends finished traces to an OTLP destination.
//
// The leader of each shard reads the store from a position that Raft replicates, and advances it only after the
// destination has acknowledged. Delivery is therefore at least once: a failover repeats the requests after that position.
// There is no queue besides the store. A trace that the destination refuses enters a replicated list before the position
// passes it, and is sent again from there.
package export

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/pflag"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	pollInterval     = 250 * time.Millisecond
	failureLogPeriod = 10 * time.Second
	// limitBytesPerReadSlot of the memory limit allow one shard to read. It holds about 12 MiB, also while its requests wait.
	limitBytesPerReadSlot = 64 << 20
	minReadSlotCount      = 2
)

// Config configures the export. An empty Endpoint turns it off.
type Config struct {
	Endpoint string
	Headers  []string
	Budget   *budget.Budget // Limits the requests in flight. Nil is unlimited.
}

// RegisterFlags binds the fields to flags.
func (config *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&config.Endpoint, "export-endpoint", "", "OTLP destination of finished traces: an http, https, grpc or grpcs URL (default: no export)")
	flags.StringArrayVar(&config.Headers, "export-header", nil, "NAME=VALUE header for --export-endpoint; may be repeated")
}

// Source is the part of store.Shard that the export uses.
type Source interface {
	IsLeading() bool
	IsDeleted(id model.TraceID) bool
	GetExportPosition() int64
	CommitExportPosition(ctx context.Context, position int64) error
	GetCoverage() *coverage.Log
	ListFinished(ctx context.Context, position int64) ([]model.TraceID, catalog.Extent, error)
	ReadFinished(ctx context.Context, ids []model.TraceID, positions catalog.Extent, version time.Duration, visit func(store.FinishedTrace) error) error
	ReadStatus(ctx context.Context, id model.TraceID, endPosition int64) (*model.Revision, status.State, error)
	LookupSettled(ctx context.Context, id model.TraceID) ([]model.Revision, error)
	ListRefusals() catalog.Refusals
	ChangeRefusals(ctx context.Context, change catalog.RefusalChange) error
}

// Exporter holds what the shards of one coordinator share.
type Exporter struct {
	client    *otlpclient.Client // Nil if the export is off.
	logger    *slog.Logger
	budget    *budget.Budget
	buffers   sync.Pool // Of *[]byte.
	readSlots *semaphore.Weighted

	acceptedRequestCount atomic.Uint64 // Of requests with spans.
	// rateLimitedAt is when the destination last accepted a request that had got otlpclient.ErrExhausted, or nil.
	rateLimitedAt atomic.Pointer[time.Time]

	failureLog, refusalLog rate.Sometimes
	partialSuccessLog      otlpclient.PartialSuccessLog
	discards               discardTracker

	mutex       sync.Mutex
	shards      map[Source]*shardExport
	pausedUntil time.Time

	sentSpans, rejectedSpans, discardedSpans, failedRequests, invalidTraces prometheus.Counter
}

// shardExport is the export of one replica.
type shardExport struct {
	*Exporter
	source Source

	readStall, deliveryStall stallTracker

	refusalMutex sync.Mutex // Serializes changes of the refusals, and guards resendTimes and acceptances.
	resendTimes  map[catalog.Refusal]time.Time
	acceptances  map[catalog.Refusal][]acceptance // Has a key for each queued refusal that was resent.
}

// New validates config. It sends nothing.
func New(config Config, logger *slog.Logger, registry prometheus.Registerer) (*Exporter, error) {
	if config.Endpoint == "" {
		return &Exporter{shards: map[Source]*shardExport{}}, nil
	}
	client, err := otlpclient.New(config.Endpoint, config.Headers)
	if err != nil {
		return nil, fmt.Errorf("configure --export-endpoint: %w", err)
	}
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "retrace_export_" + name, Help: help})
	}
	readSlotCount := int64(math.MaxInt64)
	if config.Budget != nil {
		readSlotCount = max(config.Budget.GetUsage().LimitBytes/limitBytesPerReadSlot, minReadSlotCount)
	}
	e := &Exporter{
		readSlots: semaphore.NewWeighted(readSlotCount),
		client:    client, logger: logger, budget: config.Budget, shards: map[Source]*shardExport{},
		failureLog: rate.Sometimes{Interval: failureLogPeriod}, refusalLog: rate.Sometimes{Interval: failureLogPeriod},
		sentSpans:      newCounter("sent_spans_total", "Spans that the destination accepted."),
		rejectedSpans:  newCounter("rejected_spans_total", "Spans that the destination refused, or discarded in a partial success."),
		discardedSpans: newCounter("discarded_spans_total", "Spans that the destination discarded in a partial success. They are not sent again."),
		failedRequests: newCounter("failed_requests_total", "Requests that failed."),
		invalidTraces:  newCounter("invalid_traces_total", "Stored traces that could not be decoded for export."),
	}
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "retrace_export_refused_traces", Help: "Traces that the destination refused, in the shards that this coordinator leads.",
	}, func() float64 { return float64(e.GetStatus(time.Now()).RefusedCount) })
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "retrace_export_stalled_seconds", Help: "Longest time for which the export of a led shard has had failures and no progress.",
	}, func() float64 { return e.GetStatus(time.Now()).StalledFor.Seconds() })
	return e, nil
}

// StartShard exports from source whenever it leads. The returned function stops that and waits for it.
func (e *Exporter) StartShard(source Source) (stop func()) {
	s := &shardExport{Exporter: e, source: source, resendTimes: map[catalog.Refusal]time.Time{}}
	e.mutex.Lock()
	e.shards[source] = s
	e.mutex.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	if e.client != nil {
		goroutines.Go(func() { s.exportWhileLeading(ctx) })
	}
	return func() {
		cancel()
		goroutines.Wait()
		e.mutex.Lock()
		delete(e.shards, source)
		e.mutex.Unlock()
	}
}

func (s *shardExport) exportWhileLeading(ctx context.Context) {
	for wait.Sleep(ctx, pollInterval) {
		if !s.source.IsLeading() {
			s.readStall.Store(nil)
			s.deliveryStall.Store(nil)
			continue
		}
		if err := s.runPipeline(ctx); ctx.Err() == nil && s.source.IsLeading() {
			s.logFailure("export failed and will resume at the committed position", err)
		}
	}
}

func (e *Exporter) takeBuffer() []byte {
	if buffer, found := e.buffers.Get().(*[]byte); found {
		return (*buffer)[:0]
	}
	return nil
}

func (e *Exporter) logFailure(message string, err error) {
	e.failureLog.Do(func() { e.logger.Warn(message, "error", err) })
}

// Close releases the connections. All shards must be stopped first.
func (e *Exporter) Close() {
	if e.client != nil {
		e.client.Close()
	}
}
