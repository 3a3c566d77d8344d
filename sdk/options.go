package sdk

import (
	"cmp"
	"os"
	"runtime"
	"strings"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"

	"github.com/dalmora-pay/retrace/internal/shmqueue"
)

const defaultBacklogBytes = 64 << 20

type config struct {
	isDisabled           bool
	socketPath           string
	serviceName          string
	resource             *resource.Resource
	limits               sdktrace.SpanLimits
	sampler              sdktrace.Sampler // Nil for parentbased_always_on.
	concurrency          int
	backlogBytes         int64
	externalDestinations []string
	onError              func(error)
}

func newConfig(options []Option) config {
	c := config{
		isDisabled:   strings.EqualFold(strings.TrimSpace(os.Getenv("OTEL_SDK_DISABLED")), "true"),
		socketPath:   cmp.Or(os.Getenv("RETRACE_SOCKET"), shmqueue.DefaultSocketPath),
		resource:     resource.Default(),
		limits:       sdktrace.NewSpanLimits(),
		concurrency:  4 * runtime.GOMAXPROCS(0),
		backlogBytes: defaultBacklogBytes,
		onError:      otel.Handle,
	}
	for _, option := range options {
		option(&c)
	}
	if c.sampler == nil {
		var err error
		if c.sampler, err = readSampler(); err != nil {
			c.onError(err)
		}
	}
	c.limits.AttributeValueDepthLimit = cmp.Or(c.limits.AttributeValueDepthLimit, sdktrace.DefaultAttributeValueDepthLimit)
	return c
}

// Option configures a Provider.
type Option func(*config)

// WithSocketPath sets the agent's Unix socket. The default is $RETRACE_SOCKET, or else /run/retrace/agent.sock.
func WithSocketPath(path string) Option { return func(c *config) { c.socketPath = path } }

// WithServiceName sets the service.name attribute of the resource.
func WithServiceName(name string) Option { return func(c *config) { c.serviceName = name } }

// WithResource replaces the default resource. As in the OpenTelemetry SDK, it is merged over the attributes of
// OTEL_RESOURCE_ATTRIBUTES and OTEL_SERVICE_NAME.
func WithResource(r *resource.Resource) Option { return func(c *config) { c.resource = r } }

// WithSpanLimits replaces the limits of sdktrace.NewSpanLimits, which reads the OTEL_*_LIMIT variables. The values
// mean the same as in sdktrace.WithRawSpanLimits.
func WithSpanLimits(limits sdktrace.SpanLimits) Option { return func(c *config) { c.limits = limits } }

// WithSampler replaces the sampler of OTEL_TRACES_SAMPLER. Every span is recorded: the sampler decides only the sampled
// flag that callees receive, once for each visit.
func WithSampler(sampler sdktrace.Sampler) Option { return func(c *config) { c.sampler = sampler } }

// WithConcurrency sets the maximum count of independently locked subqueues in the queue. The default is four times
// GOMAXPROCS, up to 32. With a single writing goroutine, 1 is fastest.
func WithConcurrency(subqueueCount int) Option {
	return func(c *config) { c.concurrency = subqueueCount }
}

// WithBacklogBytes bounds the heap memory for records that wait while the queue is full or the agent has not yet
// started. Further records are dropped and counted. The default is 64 MiB, allocated only while in use.
func WithBacklogBytes(byteCount int64) Option { return func(c *config) { c.backlogBytes = byteCount } }

// WithExternalDestinations declares servers that report to no Retrace agent, in addition to the cluster setting
// external_destinations.
// A pattern has the syntax of path.Match, such as "*.example.com", and is matched against "host" and "host:port".
func WithExternalDestinations(patterns ...string) Option {
	return func(c *config) { c.externalDestinations = append(c.externalDestinations, patterns...) }
}

// WithErrorHandler sets the function that receives background errors, such as a lost connection. It must not block.
// The default is otel.Handle.
func WithErrorHandler(handler func(error)) Option { return func(c *config) { c.onError = handler } }
