// Command go runs the commands of driver_test.go with the Go library, as the fourth client of the queue.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"strconv"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/sdk"
)

// backlogBytesPerSpan converts RETRACE_MAX_QUEUE_SIZE, which counts spans in the plug-ins.
const backlogBytesPerSpan = 16 << 10

type command struct {
	Op, Span, Scope, Parent, Name string
	Kind                          trace.SpanKind
	Headers                       propagation.MapCarrier
	Attributes                    map[string]string
	TraceID                       string `json:"trace_id"`
	Count                         int
}

type driver struct {
	provider *sdk.Provider
	contexts map[string]context.Context // By the name of their span.
}

func main() {
	var options []sdk.Option
	if spanCount, err := strconv.Atoi(os.Getenv("RETRACE_MAX_QUEUE_SIZE")); err == nil {
		options = append(options, sdk.WithBacklogBytes(int64(spanCount)*backlogBytesPerSpan))
	}
	d := driver{sdk.NewProvider(options...), map[string]context.Context{"": context.Background()}}
	for input, output := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout); ; {
		var c command
		err := input.Decode(&c)
		if errors.Is(err, io.EOF) {
			break
		}
		if err := errors.Join(err, output.Encode(d.runCommand(c))); err != nil {
			log.Fatal(err)
		}
	}
	if err := d.provider.Shutdown(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func (d driver) runCommand(c command) map[string]string {
	switch c.Op {
	case "start":
		ctx, span := d.startSpan(d.getParent(c), c.Span, c.Kind, c)
		d.contexts[c.Span] = ctx
		return map[string]string{"trace_id": span.SpanContext().TraceID().String(), "span_id": span.SpanContext().SpanID().String()}
	case "end":
		trace.SpanFromContext(d.contexts[c.Span]).End()
	case "serve":
		for range c.Count {
			d.serveRequest(c)
		}
	case "trigger":
		return d.submitTrigger(c)
	default:
		log.Fatalf("op=%q is unknown", c.Op)
	}
	return map[string]string{}
}

func (d driver) getParent(c command) context.Context {
	return d.provider.Propagator().Extract(d.contexts[c.Parent], c.Headers)
}

func (d driver) startSpan(parent context.Context, name string, kind trace.SpanKind, c command) (context.Context, trace.Span) {
	ctx, span := d.provider.Tracer(cmp.Or(c.Scope, "driver")).Start(parent, name, trace.WithSpanKind(kind))
	for key, value := range c.Attributes {
		span.SetAttributes(attribute.String(key, value))
	}
	return ctx, span
}

func (d driver) serveRequest(c command) {
	ctx, server := d.startSpan(d.getParent(c), "server", trace.SpanKindServer, c)
	defer server.End()
	ctx, internal := d.startSpan(ctx, "internal", trace.SpanKindInternal, command{})
	defer internal.End()
	ctx, client := d.startSpan(ctx, "client", trace.SpanKindClient, c)
	defer client.End()
	d.provider.Propagator().Inject(ctx, propagation.MapCarrier{})
}

func (d driver) submitTrigger(c command) map[string]string {
	ctx := d.contexts[c.Span]
	if c.TraceID != "" {
		id, _ := trace.TraceIDFromHex(c.TraceID) // The library refuses the zero ID.
		ctx = trace.ContextWithSpanContext(ctx, trace.SpanContext{}.WithTraceID(id))
	}
	result, err := d.provider.TriggerWithResult(ctx, c.Name)
	return map[string]string{"code": getCode(err), "stored": strconv.FormatBool(result.Stored)}
}

// getCode returns the code that a plug-in gives for the same result.
func getCode(err error) string {
	switch {
	case err == nil:
		return "accepted"
	case errors.Is(err, sdk.ErrLimited):
		return "limited"
	case errors.Is(err, sdk.ErrOverloaded):
		return "overloaded"
	case errors.Is(err, sdk.ErrMuted):
		return "muted"
	case errors.Is(err, sdk.ErrStorageFull):
		return "storage_full"
	case errors.Is(err, sdk.ErrInvalidTrigger):
		return "invalid"
	default:
		return "unavailable"
	}
}
