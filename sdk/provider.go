// Package sdk is Retrace's Go library: an OpenTelemetry TracerProvider and propagator that write every span, with
// exact breadcrumbs, into a shared-memory queue of the local agent, and the calls that trigger a trace.
//
// Recording never waits for the agent. While the agent is slow or down, records stay in the queue and then in a
// bounded backlog; after that they are dropped and counted, and an affected trace is stored as incomplete.
//
// Packages retracehttp and retracegrpc describe calls to the library. Other transports use TrackCall, or Visit if they
// encode their own spans.
package sdk

import (
	"context"
	"reflect"
	"sync"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/sdk/resource"
	"go.opentelemetry.io/otel/trace/embedded"

	"github.com/dalmora-pay/retrace/internal/shmqueue"
)

const (
	serviceNameKey = attribute.Key("service.name")
	flushTimeout   = 10 * time.Second
)

// Provider is a process's connection to its agent, and a trace.TracerProvider. It is safe for concurrent use.
type Provider struct {
	embedded.TracerProvider
	config       config
	client       *shmqueue.Client
	propagator   *propagator
	defaultScope shmqueue.Scope
	tracers      sync.Map // From instrumentation.Scope to func() *tracer.
	builders     sync.Pool

	attributeOptionType reflect.Type
}

// NewProvider returns at once. It connects to the agent in the background, and again whenever the agent restarts.
// With OTEL_SDK_DISABLED=true it never connects and records nothing, and its propagator only passes contexts on.
func NewProvider(options ...Option) *Provider {
	p := &Provider{config: newConfig(options), attributeOptionType: findAttributeOptionType()}
	if p.propagator = newPropagator(p); p.config.isDisabled {
		p.client = shmqueue.NewClosedClient()
		return p
	}
	p.builders.New = func() any { return &spanBuilder{limits: &p.config.limits} }
	merged, err := resource.Merge(resource.Environment(), p.config.resource)
	if err == nil && p.config.serviceName != "" {
		merged, err = resource.Merge(merged, resource.NewSchemaless(serviceNameKey.String(p.config.serviceName)))
	}
	if err != nil {
		p.config.onError(err)
	}
	serviceName, _ := merged.Set().Value(serviceNameKey)
	p.client = shmqueue.NewClient(shmqueue.ClientOptions{
		SocketPath:      p.config.socketPath,
		Service:         serviceName.AsString(),
		Resource:        encodeResource(merged),
		SubqueueCount:   p.config.concurrency,
		MaxBacklogBytes: p.config.backlogBytes,
		OnError:         p.config.onError,
	})
	p.defaultScope = p.client.RegisterScope(nil)
	return p
}

// SetGlobal installs the provider and its propagator as OpenTelemetry's global ones.
func (p *Provider) SetGlobal() {
	otel.SetTextMapPropagator(p.Propagator())
	otel.SetTracerProvider(p)
}

// GetHost returns the key of this host, which a response carries to the caller. It is zero until the first connection.
func (p *Provider) GetHost() HostKey { return p.client.GetHost() }

// WaitUntilConnected returns nil once the provider is connected to the agent, or is disabled. Recording does not require it.
func (p *Provider) WaitUntilConnected(ctx context.Context) error {
	if p.config.isDisabled {
		return nil
	}
	return p.client.WaitUntilConnected(ctx)
}

// Stats describes a Provider.
type Stats struct {
	Connected bool
	// DroppedRecordCount counts the spans and breadcrumbs that were over 4 MiB or found the queue and the backlog full.
	DroppedRecordCount uint64
}

// GetStats returns the current state.
func (p *Provider) GetStats() Stats {
	return Stats{Connected: p.client.IsConnected(), DroppedRecordCount: p.client.GetDroppedCount()}
}

// ForceFlush waits until every ended span is in shared memory, where it outlives the process. That is already the
// case unless there is a backlog. It waits until ctx ends, or for 10 s if ctx has no deadline.
func (p *Provider) ForceFlush(ctx context.Context) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, flushTimeout)
		defer cancel()
	}
	return p.client.Flush(ctx)
}

// Shutdown waits for the backlog and for pending triggers until ctx ends, at most 10 s, and then stops the provider's
// goroutines. Later spans are dropped.
func (p *Provider) Shutdown(ctx context.Context) error { return p.client.Close(ctx) }
