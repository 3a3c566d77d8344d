package service

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"go.opentelemetry.io/otel/sdk/resource"

	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/service/namedqueue"
	"github.com/dalmora-pay/retrace/sdk"
)

// firstConnectionTimeout is far above the time of a handshake, and below the lateness that a run tolerates.
const firstConnectionTimeout = 50 * time.Millisecond

// Local is a Process inside the calling program. In every ingest mode it submits triggers through the Go library.
type Local struct {
	Recorder
	provider *sdk.Provider
	exporter *exporter          // Nil with the queue.
	queue    *namedqueue.Client // Nil except for a plug-in with a queue.
	observer Observer
}

// NewLocal connects in the background, and returns within firstConnectionTimeout.
func NewLocal(options Options, observer Observer, logger *slog.Logger) (*Local, error) {
	local := &Local{observer: observer}
	if !options.Ingest.UsesQueue() {
		var err error
		if local.exporter, err = newExporter(options, observer, logger); err != nil {
			return nil, err
		}
	}
	if options.Ingest == scenario.IngestQueuePlugin {
		local.queue = namedqueue.NewClient(options.SocketPath, options.Name, encodeResource(options.Name), logger)
		// The first queue of a host is the largest, and that of the library takes no record.
		ctx, cancel := context.WithTimeout(context.Background(), firstConnectionTimeout)
		defer cancel()
		_ = local.queue.WaitUntilConnected(ctx)
	}
	tracker := backlogTracker{observer: observer, latestTick: options.FirstTick - options.Tick}
	local.provider = sdk.NewProvider(sdk.WithSocketPath(options.SocketPath), sdk.WithResource(resource.Empty()),
		sdk.WithServiceName(options.Name), sdk.WithConcurrency(1),
		sdk.WithErrorHandler(func(err error) { logger.Debug("library error", "error", err) }))
	switch options.Ingest {
	case scenario.IngestOTLP:
		local.Recorder = &stockRecorder{exporter: local.exporter}
	case scenario.IngestPlugin:
		local.Recorder = newPluginRecorder(local.exporter, options.ClusterID)
	case scenario.IngestQueuePlugin:
		local.Recorder = &namedQueueRecorder{backlogTracker: tracker, queue: local.queue, lines: counted.NewEncoder(breadcrumb.NewKey(options.ClusterID))}
	case scenario.IngestLibrary:
		local.Recorder = &libraryRecorder{backlogTracker: tracker, provider: local.provider}
	}
	return local, nil
}

// WaitUntilConnected implements Process.
func (l *Local) WaitUntilConnected(ctx context.Context) error {
	if l.queue != nil {
		if err := l.queue.WaitUntilConnected(ctx); err != nil {
			return err
		}
	}
	return l.provider.WaitUntilConnected(ctx)
}

// SubmitTriggers implements Process.
func (l *Local) SubmitTriggers(triggers []Trigger, firstTime time.Duration) {
	callback := func(_ sdk.TraceID, token uint64, result sdk.TriggerResult, err error) {
		l.observer.RecordAnswer(ledger.Key(token), classifyAnswer(result, err), firstTime)
	}
	for _, trigger := range triggers {
		l.provider.SubmitTriggerWithResult(trigger.TraceID, trigger.Name, uint64(trigger.Key), callback)
	}
}

func classifyAnswer(result sdk.TriggerResult, err error) ledger.Answer {
	switch {
	case err == nil && result.Stored:
		return ledger.Accepted
	case err == nil:
		return ledger.AcceptedUnstored
	case errors.Is(err, sdk.ErrOverloaded):
		return ledger.Overloaded
	case errors.Is(err, sdk.ErrStorageFull):
		return ledger.StorageFull
	default:
		return ledger.Unavailable
	}
}

// Stop implements Process.
func (l *Local) Stop(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if l.exporter != nil {
		if timeout > 0 {
			l.Recorder.(exportingRecorder).exportRemainder()
		}
		l.exporter.shutDown(ctx)
	}
	if l.queue != nil {
		l.queue.Close(ctx)
	}
	_ = l.provider.Shutdown(ctx) // The checker finds the records and triggers that the agent did not take.
	return nil
}
