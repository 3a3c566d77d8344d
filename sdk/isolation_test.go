package sdk_test

// These tests check that the library harms neither its service nor the service's other telemetry.

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

func TestConcurrentExtractFromOneHeader(t *testing.T) {
	h := startHost(t, "host")
	for range 5000 {
		header := http.Header{"Traceparent": {remoteTraceParent}, "Tracestate": {"retrace=web-1,a=1"}}
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() { h.Propagator().Extract(t.Context(), propagation.HeaderCarrier(header)) })
		}
		group.Wait()
		require.Equal(t, "a=1", header.Get("Tracestate"))
	}
}

func TestEndedSpanReleasesItsParentContext(t *testing.T) {
	type payloadKey struct{}
	h, payload := startHost(t, "host"), new([4096]byte)
	reference := weak.Make(payload)
	span := trace.SpanFromContext(h.recordSpan(context.WithValue(t.Context(), payloadKey{}, payload)))
	runtime.GC()
	require.True(t, reference.Value() == nil, "the value of the parent context is still reachable")
	runtime.KeepAlive(span)
}

func TestForceFlushWithoutDeadlineEndsWhileAgentIsDown(t *testing.T) {
	t.Parallel()
	provider := sdk.NewProvider(sdk.WithSocketPath(filepath.Join(t.TempDir(), "s")), sdk.WithErrorHandler(func(error) {}))
	t.Cleanup(func() { _ = provider.Shutdown(t.Context()) })
	_, span := provider.Tracer("test").Start(t.Context(), "span")
	span.End()
	results := make(chan error, 1)
	go func() { results <- provider.ForceFlush(t.Context()) }()
	testutil.WaitUntil(t, "ForceFlush returns", func() bool { return len(results) > 0 })
	require.ErrorIs(t, <-results, context.DeadlineExceeded)
}

func TestBreadcrumbDisplacesNoMember(t *testing.T) {
	const memberLength = len("retrace=2:::,:m") + 16 + 16 + 32
	buildState := func(length int) string {
		return "a=" + strings.Repeat("x", 250) + ",b=" + strings.Repeat("x", length-255)
	}
	var members []string
	for index := range 32 {
		members = append(members, fmt.Sprintf("k%d=v", index))
	}
	h := startHost(t, "host")
	for state, hasRoom := range map[string]bool{
		buildState(512 - memberLength): true, buildState(513 - memberLength): false,
		strings.Join(members[:31], ","): true, strings.Join(members, ","): false,
	} {
		ctx := h.Propagator().Extract(t.Context(), propagation.MapCarrier{"traceparent": remoteTraceParent, "tracestate": state})
		added, keepsMembers := strings.CutSuffix(h.injectContext(h.recordSpan(ctx))["tracestate"], state)
		require.True(t, keepsMembers, state)
		require.Equal(t, hasRoom, added != "", state)
	}
}
