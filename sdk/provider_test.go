package sdk_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	"go.uber.org/goleak"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/sdk"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func connectProvider(t testing.TB, agent *queuetest.Agent, options ...sdk.Option) *sdk.Provider {
	provider := sdk.NewProvider(append(options, sdk.WithSocketPath(agent.Options.SocketPath))...)
	t.Cleanup(func() { _ = provider.Shutdown(t.Context()) })
	require.NoError(t, provider.WaitUntilConnected(t.Context()))
	return provider
}

// messageCall is what injecting a span of another kind than client records.
var messageCall = model.Call{Flags: model.CallMessage}

// host is a provider with its own agent.
type host struct {
	*sdk.Provider
	agent  *queuetest.Agent
	tracer trace.Tracer
}

func startHost(t testing.TB, name string, options ...sdk.Option) host {
	agent := queuetest.NewAgent(t, name).Start()
	provider := connectProvider(t, agent, append(options, sdk.WithConcurrency(1))...) // One subqueue orders all traces.
	return host{Provider: provider, agent: agent, tracer: provider.Tracer("test")}
}

func (h host) injectContext(ctx context.Context) propagation.MapCarrier {
	carrier := propagation.MapCarrier{}
	h.Propagator().Inject(ctx, carrier)
	return carrier
}

func (h host) recordSpan(ctx context.Context, options ...trace.SpanStartOption) context.Context {
	ctx, span := h.tracer.Start(ctx, "span", options...)
	span.End()
	return ctx
}

// checkCalls compares all but the call IDs, and returns the calls.
func (h host) checkCalls(t *testing.T, expected ...model.Call) []model.Call {
	t.Helper()
	actual := h.agent.WaitForVisits().GetCalls()
	if !slices.EqualFunc(expected, actual, func(a, b model.Call) bool { return a.Callee == b.Callee && a.Flags == b.Flags }) {
		t.Fatalf("expected calls %+v, actual %+v", expected, actual)
	}
	return actual
}

// checkVisits treats consecutive equal visits as one.
func (h host) checkVisits(t *testing.T, expected ...model.Visit) {
	t.Helper()
	var actual []model.Visit
	for _, event := range h.agent.WaitForVisits().FilterEvents(model.EventVisitStart) {
		actual = append(actual, event.Visit)
	}
	if actual = slices.Compact(actual); !slices.Equal(expected, actual) {
		t.Fatalf("expected visits %+v, actual %+v", expected, actual)
	}
}

func TestVisitEndsWithItsLastSpan(t *testing.T) {
	h := startHost(t, "host")
	ctx, root := h.tracer.Start(t.Context(), "root")
	_, child := h.tracer.Start(ctx, "child")
	root.End()
	if actual := h.agent.Drain().FilterEvents(model.EventVisitEnd); len(actual) > 0 {
		t.Fatalf("visit ended with an open span: %+v", actual)
	}
	child.End()
	h.checkVisits(t, model.Visit{Flags: model.VisitRoot})

	h.recordSpan(ctx)
	h.injectContext(ctx)
	h.checkVisits(t, model.Visit{Flags: model.VisitRoot}, model.Visit{Flags: model.VisitContinuation})
	h.checkCalls(t, messageCall)
}

func TestParentWithOnlyATraceIDIsARemoteParent(t *testing.T) {
	h := startHost(t, "host")
	h.recordSpan(trace.ContextWithSpanContext(t.Context(), trace.SpanContext{}.WithTraceID(trace.TraceID{1})))
	h.checkVisits(t, model.Visit{Flags: model.VisitRemoteParent})
}

func TestCountsMatchWhenSpansRaceWithVisitEnd(t *testing.T) {
	const traceCount, goroutineCount = 100, 32
	h := startHost(t, "host")
	var group sync.WaitGroup
	for range traceCount {
		ctx, root := h.tracer.Start(t.Context(), "root")
		for index := range goroutineCount {
			group.Go(func() {
				root.SetAttributes(attribute.Int("index", index))
				h.injectContext(h.recordSpan(ctx))
				root.End()
			})
		}
	}
	group.Wait()
	h.agent.WaitForSpans(traceCount * (goroutineCount + 1))
	require.NoError(t, h.ForceFlush(t.Context()))
	h.checkCalls(t, slices.Repeat([]model.Call{messageCall}, traceCount*goroutineCount)...)
}

func TestBreadcrumbRequiresMatchingParentSpan(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	ctx := caller.recordSpan(t.Context())
	carrier := caller.injectContext(ctx)
	callee.recordSpan(callee.Propagator().Extract(t.Context(), maps.Clone(carrier)))
	// An intermediary on a stock SDK replaces the span ID and forwards tracestate.
	carrier["traceparent"] = strings.Replace(carrier["traceparent"], trace.SpanContextFromContext(ctx).SpanID().String(), "00f067aa0ba902b7", 1)
	callee.recordSpan(callee.Propagator().Extract(t.Context(), carrier))
	call := caller.checkCalls(t, messageCall)[0]
	callee.checkVisits(t, model.Visit{CallID: call.ID, Caller: caller.GetHost(), Flags: model.VisitMessage},
		model.Visit{ParentSpanID: remoteSpanID, Flags: model.VisitRemoteParent})
}

func TestUnsampledRequestIsRecordedAndStaysUnsampled(t *testing.T) {
	h := startHost(t, "host")
	inbound := propagation.MapCarrier{"traceparent": "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-00", "tracestate": "retrace=web-1,vendor=1", "baggage": "tenant=7"}
	outbound := h.injectContext(h.recordSpan(h.Propagator().Extract(t.Context(), inbound)))
	h.agent.WaitForSpans(1)
	if !strings.HasSuffix(outbound["traceparent"], "-00") || !strings.HasSuffix(outbound["tracestate"], ":m,vendor=1") ||
		strings.Contains(outbound["tracestate"], "web-1") || outbound["baggage"] != "tenant=7" {
		t.Fatalf("unexpected outbound headers %v", outbound)
	}
}

func TestConsumerInAnotherTraceMatchesCall(t *testing.T) {
	producer, linking, restarting := startHost(t, "producer"), startHost(t, "linking"), startHost(t, "restarting")
	message := producer.Propagator().Extract(t.Context(), producer.injectContext(producer.recordSpan(t.Context())))
	linking.recordSpan(t.Context(), trace.WithLinks(trace.LinkFromContext(message)))
	restarting.recordSpan(message, trace.WithNewRoot())
	matched := model.Visit{CallID: producer.checkCalls(t, messageCall)[0].ID, Caller: producer.GetHost(), Flags: model.VisitMessage}
	linking.checkVisits(t, model.Visit{Flags: model.VisitRoot}, matched)
	restarting.checkVisits(t, matched, model.Visit{Flags: model.VisitRoot})
}

func TestClientSpanWithoutInjectionIsACallUnlessToADatabase(t *testing.T) {
	h := startHost(t, "host")
	h.recordSpan(t.Context(), trace.WithSpanKind(trace.SpanKindClient), trace.WithAttributes(attribute.String("db.system.name", "postgresql")))
	h.checkCalls(t)
	h.recordSpan(t.Context(), trace.WithSpanKind(trace.SpanKindClient))
	h.checkCalls(t, model.Call{})
}

func TestContextKeepsValuesAndCancellation(t *testing.T) {
	type key struct{}
	expectedCause := errors.New("client disconnected")
	parent, cancelParent := context.WithCancelCause(context.WithValue(t.Context(), key{}, 7))
	ctx, span := startHost(t, "host").tracer.Start(parent, "span")
	child, cancelChild := context.WithCancel(ctx)
	defer cancelChild()
	cancelParent(expectedCause)
	if !errors.Is(context.Cause(child), expectedCause) || child.Value(key{}) != 7 || trace.SpanFromContext(child) != span {
		t.Fatalf("context %v has cause %v and value %v", child, context.Cause(child), child.Value(key{}))
	}
}

func TestTrigger(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	received := make(chan model.TriggerRequest, 2)
	agent.Options.OnTriggers = func(producer *shmqueue.Producer, requests []model.TriggerRequest) {
		if received <- requests[0]; requests[0].Name != "unanswered" {
			queuetest.AnswerTriggers(model.OutcomeAccepted)(producer, requests)
		}
	}
	provider := connectProvider(t, agent.Start(), sdk.WithServiceName("checkout"))
	if err := provider.Trigger(t.Context(), "slow"); !errors.Is(err, sdk.ErrInvalidTrigger) {
		t.Fatalf("expected ErrInvalidTrigger without a span, actual %v", err)
	}
	ctx, span := provider.Tracer("test").Start(t.Context(), "span")
	require.NoError(t, provider.Trigger(ctx, "slow"))
	actual := <-received
	require.NotZero(t, actual.ID)
	require.Equal(t, model.TriggerRequest{ID: actual.ID, TraceID: sdk.TraceID(span.SpanContext().TraceID()), Name: "slow", Service: "checkout"}, actual)
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	if err := provider.Trigger(ctx, "unanswered"); !errors.Is(err, sdk.ErrUnavailable) || !errors.Is(err, context.Canceled) {
		t.Fatalf("expected ErrUnavailable and context.Canceled, actual %v", err)
	}
	<-received // A cancelled request is still triggered.
}
