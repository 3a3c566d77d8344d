package service

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"go.opentelemetry.io/otel/sdk/resource"

	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/sdk"
)

// Local is a Process inside the calling program. In every ingest mode it submits triggers through the Go library.
type Local struct {
	Recorder
	provider *sdk.Provider
	exporter *exporter // Nil with the queue.
	observer Observer
}

// NewLocal returns at once, and connects in the background.
func NewLocal(options Options, observer Observer, logger *slog.Logger) (*Local, error) {
	local := &Local{observer: observer}
	if !options.Ingest.UsesQueue() {
		var err error
		if local.exporter, err = newExporter(options, observer, logger); err != nil {
			return nil, err
		}
	}
	local.provider = sdk.NewProvider(sdk.WithSocketPath(options.SocketPath), sdk.WithResource(resource.Empty()),
		sdk.WithServiceName(options.Name), sdk.WithConcurrency(1),
		sdk.WithErrorHandler(func(err error) { logger.Debug("library error", "error", err) }))
	switch options.Ingest {
	case scenario.IngestOTLP:
		local.Recorder = &stockRecorder{exporter: local.exporter}
	case scenario.IngestPlugin:
		local.Recorder = newPluginRecorder(local.exporter, options.ClusterID)
	default:
		local.Recorder = &queueRecorder{provider: local.provider, observer: observer, latestTick: options.FirstTick - options.Tick}
	}
	return local, nil
}

// WaitUntilConnected implements Process.
func (l *Local) WaitUntilConnected(ctx context.Context) error {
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
	_ = l.provider.Shutdown(ctx) // The checker finds the records and triggers that the agent did not take.
	return nil
}
