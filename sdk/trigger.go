package sdk

import (
	"context"
	"fmt"

	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/internal/shmqueue"
)

// The errors of a trigger. Test for them with errors.Is.
var (
	// ErrOverloaded says that the trigger was refused and not recorded. A later retry may succeed.
	ErrOverloaded = shmqueue.ErrOverloaded
	// ErrLimited says that the name is above its rate in the cluster setting trigger_limits. It wraps ErrOverloaded.
	ErrLimited = shmqueue.ErrLimited
	// ErrMuted says that the cluster setting trigger_limits mutes the name. The trigger was not recorded; do not retry it.
	ErrMuted = shmqueue.ErrMuted
	// ErrStorageFull says that the trigger was refused for lack of disk space and not recorded.
	ErrStorageFull = shmqueue.ErrStorageFull
	// ErrUnavailable says that the trigger may or may not be recorded. A retry is safe.
	ErrUnavailable = shmqueue.ErrUnavailable
	// ErrInvalidTrigger says that there is no trace ID, that the name is not 1 to 128 bytes of UTF-8, or that the trace
	// was deleted in the last 24 hours.
	ErrInvalidTrigger = shmqueue.ErrInvalidTrigger
	// ErrClosed says that the trigger was submitted after Shutdown.
	ErrClosed = shmqueue.ErrClosed
	// ErrDisabled says that OTEL_SDK_DISABLED is true. It wraps ErrClosed.
	ErrDisabled = fmt.Errorf("%w: OTEL_SDK_DISABLED is true", ErrClosed)
)

// TriggerCallback receives the trace ID and the token of SubmitTrigger, and nil if the trigger was accepted.
type TriggerCallback = shmqueue.TriggerCallback

// TriggerResult describes a trigger that was accepted. Its field Stored says that the spans which the agents held are durable
// too. Otherwise they are pinned on their hosts, and are stored later.
type TriggerResult = shmqueue.TriggerResult

// TriggerResultCallback is a TriggerCallback that also receives the TriggerResult, which is zero with an error.
type TriggerResultCallback = shmqueue.TriggerResultCallback

// Trigger asks Retrace to store the trace of the span in ctx, and waits for the answer, at most 10 s. A nil error
// means that the trigger is durable. If ctx ends first, the trigger is still submitted, and the error wraps both
// ErrUnavailable and the context's error.
func (p *Provider) Trigger(ctx context.Context, name string) error {
	_, err := p.TriggerWithResult(ctx, name)
	return err
}

// TriggerWithResult is Trigger, and also returns whether the spans are stored already.
func (p *Provider) TriggerWithResult(ctx context.Context, name string) (TriggerResult, error) {
	var result TriggerResult
	done := make(chan error, 1)
	id := TraceID(trace.SpanContextFromContext(ctx).TraceID())
	p.SubmitTriggerWithResult(id, name, 0, func(_ TraceID, _ uint64, received TriggerResult, err error) {
		result = received
		done <- err
	})
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return TriggerResult{}, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}

// TriggerAsync is Trigger without the wait. It calls onResult as SubmitTrigger calls its callback.
// Cancelling ctx has no effect.
func (p *Provider) TriggerAsync(ctx context.Context, name string, onResult func(error)) {
	var callback TriggerCallback
	if onResult != nil {
		callback = func(_ TraceID, _ uint64, err error) { onResult(err) }
	}
	p.SubmitTrigger(TraceID(trace.SpanContextFromContext(ctx).TraceID()), name, 0, callback)
}

// SubmitTrigger triggers any trace, and neither blocks nor allocates. It calls callback exactly once, within 10 s:
// on a goroutine of the provider, or before it returns if the trigger fails locally. callback must not block. token is
// passed through, so that one callback can serve all triggers. If callback is nil, an error other than ErrDisabled
// goes to the provider's error handler.
func (p *Provider) SubmitTrigger(id TraceID, name string, token uint64, callback TriggerCallback) {
	if callback == nil {
		callback = func(id TraceID, _ uint64, err error) {
			if err != nil && !p.config.isDisabled {
				p.config.onError(fmt.Errorf("trigger %q for trace %s: %w", name, id, err))
			}
		}
	}
	p.submitTrigger(id, name, token, callback)
}

// SubmitTriggerWithResult is SubmitTrigger with a callback that also receives the TriggerResult.
func (p *Provider) SubmitTriggerWithResult(id TraceID, name string, token uint64, callback TriggerResultCallback) {
	if callback == nil {
		p.SubmitTrigger(id, name, token, nil)
		return
	}
	p.submitTrigger(id, name, token, callback)
}

func (p *Provider) submitTrigger(id TraceID, name string, token uint64, handler shmqueue.TriggerHandler) {
	if p.config.isDisabled {
		handler.HandleResult(id, token, TriggerResult{}, ErrDisabled)
		return
	}
	p.client.SubmitTriggerTo(id, name, token, handler)
}
