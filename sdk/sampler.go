package sdk

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

// readSampler returns the sampler that OTEL_TRACES_SAMPLER names. It returns nil for the default,
// parentbased_always_on, and with an error. The stock SDK does not export its reader of that variable.
func readSampler() (sampler sdktrace.Sampler, err error) {
	name := strings.ToLower(strings.TrimSpace(os.Getenv("OTEL_TRACES_SAMPLER")))
	if name == "" || name == "parentbased_always_on" {
		return nil, nil
	}
	rootName, isParentBased := strings.CutPrefix(name, "parentbased_")
	switch rootName {
	case "always_on":
		sampler = sdktrace.AlwaysSample()
	case "always_off":
		sampler = sdktrace.NeverSample()
	case "traceidratio":
		argument := cmp.Or(strings.TrimSpace(os.Getenv("OTEL_TRACES_SAMPLER_ARG")), "1")
		ratio, err := strconv.ParseFloat(argument, 64)
		if isValid := err == nil && ratio >= 0 && ratio <= 1; !isValid {
			return nil, fmt.Errorf("OTEL_TRACES_SAMPLER_ARG=%q is not a number from 0 to 1", argument)
		}
		sampler = sdktrace.TraceIDRatioBased(ratio)
	default:
		return nil, fmt.Errorf("OTEL_TRACES_SAMPLER=%q is not always_on, always_off or traceidratio, with or without the prefix parentbased_", name)
	}
	if isParentBased {
		sampler = sdktrace.ParentBased(sampler)
	}
	return sampler, nil
}

// applySampler sets the sampled flag and the trace state of visit, whose first span has this name and these options.
func (p *Provider) applySampler(parent context.Context, visit *sharedVisit, name string, options []trace.SpanStartOption) {
	config := trace.NewSpanStartConfig(options...)
	result := p.config.sampler.ShouldSample(sdktrace.SamplingParameters{
		ParentContext: parent, TraceID: trace.TraceID(visit.traceID), Name: name, Kind: config.SpanKind(), Attributes: config.Attributes(), Links: config.Links(),
	})
	visit.traceFlags = visit.traceFlags.WithSampled(result.Decision == sdktrace.RecordAndSample)
	visit.traceState = removeBreadcrumb(result.Tracestate)
}
