// Package export sends finished traces to an OTLP destination.
//
// The leader of each shard reads the store from a position that Raft replicates, and advances it only after the
// destination has acknowledged. Delivery is therefore at least once: a failover repeats at most one batch. There is
// no queue besides the store, so an outage costs no memory.
package export

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/pflag"
	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/wait"
)

const (
	pollInterval     = 250 * time.Millisecond
	failureLogPeriod = 10 * time.Second
)

// Config configures the export. An empty Endpoint turns it off.
type Config struct {
	Endpoint string
	Headers  []string
}

// RegisterFlags binds the fields to flags.
func (config *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&config.Endpoint, "export-endpoint", "", "OTLP destination of finished traces: an http, https, grpc or grpcs URL (default: no export)")
	flags.StringArrayVar(&config.Headers, "export-header", nil, "NAME=VALUE header for --export-endpoint; may be repeated")
}

// Source is the part of store.Shard that the export uses.
type Source interface {
	IsLeading() bool
	ExportBatch(ctx context.Context, sink store.ExportSink) (hasMore bool, err error)
}

// Exporter holds what the shards of one coordinator share.
type Exporter struct {
	client     *otlpclient.Client // Nil if the export is off.
	logger     *slog.Logger
	failureLog rate.Sometimes

	sentSpans, rejectedSpans, failedRequests, invalidTraces prometheus.Counter
}

// New validates config. It sends nothing.
func New(config Config, logger *slog.Logger, registry prometheus.Registerer) (*Exporter, error) {
	if config.Endpoint == "" {
		return &Exporter{}, nil
	}
	client, err := otlpclient.New(config.Endpoint, config.Headers)
	if err != nil {
		return nil, fmt.Errorf("configure --export-endpoint: %w", err)
	}
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "retrace_export_" + name, Help: help})
	}
	return &Exporter{
		client: client, logger: logger, failureLog: rate.Sometimes{Interval: failureLogPeriod},
		sentSpans:      newCounter("sent_spans_total", "Spans that the destination accepted."),
		rejectedSpans:  newCounter("rejected_spans_total", "Spans that the destination permanently refused."),
		failedRequests: newCounter("failed_requests_total", "Requests that failed and were retried."),
		invalidTraces:  newCounter("invalid_traces_total", "Stored traces that could not be decoded for export."),
	}, nil
}

// StartShard exports from source whenever it leads. The returned function stops that and waits for it.
func (e *Exporter) StartShard(source Source) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	if e.client != nil {
		goroutines.Go(func() { e.exportShard(ctx, source) })
	}
	return func() {
		cancel()
		goroutines.Wait()
	}
}

func (e *Exporter) exportShard(ctx context.Context, source Source) {
	for wait.Sleep(ctx, pollInterval) {
		sink := &traceSink{sender: sender{e, source}}
		for hasMore := true; hasMore && source.IsLeading() && ctx.Err() == nil; {
			var err error
			if hasMore, err = source.ExportBatch(ctx, sink); err != nil && ctx.Err() == nil {
				e.logFailure("export batch failed and will be repeated", err)
				break
			}
		}
	}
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
