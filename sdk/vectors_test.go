package sdk_test

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/sdk"
)

type vectorStep struct {
	Op, Span, Parent, Address string
	Kind                      trace.SpanKind
	Headers, Expected         propagation.MapCarrier
	Link                      struct{ Headers propagation.MapCarrier }
	Overwrites                bool
}

// runSteps returns a function that replaces placeholders. One that no step has bound becomes unboundID.
func runSteps(t *testing.T, provider *sdk.Provider, steps []vectorStep) (expand func(string) string) {
	const unboundID = "ffffffffffffffff"
	contexts, values, carrier := map[string]context.Context{"": t.Context()}, map[string]string{}, propagation.MapCarrier{}
	expand = func(text string) string {
		return os.Expand(text, func(name string) string { return cmp.Or(values[name], unboundID) })
	}
	for _, step := range steps {
		switch span := trace.SpanFromContext(contexts[step.Span]); step.Op {
		case "start":
			link := trace.LinkFromContext(provider.Propagator().Extract(t.Context(), step.Link.Headers))
			parent := provider.Propagator().Extract(contexts[step.Parent], step.Headers)
			contexts[step.Span], span = provider.Tracer("test").Start(parent, step.Span, trace.WithSpanKind(step.Kind), trace.WithLinks(link))
			values["trace"], values[step.Span] = span.SpanContext().TraceID().String(), span.SpanContext().SpanID().String()
		case "inject":
			if span.SetAttributes(attribute.String("server.address", step.Address)); !step.Overwrites {
				clear(carrier)
			}
			provider.Propagator().Inject(contexts[step.Span], carrier)
			if fields := strings.Split(step.Expected["tracestate"], ":"); len(fields) > 2 && values[fields[2][1:]] == "" {
				values[fields[2][1:]] = strings.Split(carrier["tracestate"], ":")[2]
			}
			for name, expected := range step.Expected {
				require.Equal(t, expand(expected), carrier[name])
			}
		default:
			span.End()
		}
	}
	return expand
}

func decodeRecords(t *testing.T, key *breadcrumb.Key, records string) (events []model.Event) {
	span := otlptest.NewSpan(1, "", otlptest.NewAttribute("retrace.records", "H 1 0000000000000001 1\n"+records))
	scope := &tracepb.ScopeSpans{Scope: &commonpb.InstrumentationScope{Name: "retrace.visits"}, Spans: []*tracepb.Span{span}}
	marker, _, err := counted.FindMarker(otlptest.Marshal(&tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{{ScopeSpans: []*tracepb.ScopeSpans{scope}}}}))
	require.NoError(t, err)
	for _, record := range slices.AppendSeq(slices.Collect(marker.RecordsBeforeSpans(key)), marker.RecordsAfterSpans(key)) {
		events = append(events, record.Event)
	}
	return events
}

// The library must give the agent the same events as the records of the SDK plug-ins do.
func TestSharedVectors(t *testing.T) {
	var vectors struct {
		ClusterID         string         `json:"cluster_id"`
		ExternalAddresses *regexp.Regexp `json:"external_addresses"`
		Host              string
		Scenarios         []struct {
			Name    string
			Steps   []vectorStep
			Records []string
		}
	}
	document, err := os.ReadFile("../internal/otlp/counted/testdata/vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(document, &vectors))
	key := breadcrumb.NewKey(vectors.ClusterID)
	for _, scenario := range vectors.Scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			agent := queuetest.NewAgent(t, vectors.Host).Start()
			agent.Server.SetPropagation(breadcrumb.Propagation{Key: key, ExternalAddresses: vectors.ExternalAddresses})
			expand := runSteps(t, connectProvider(t, agent), scenario.Steps)
			expected, actual := decodeRecords(t, key, expand(strings.Join(scenario.Records, "\n"))), agent.WaitForVisits().Events
			require.ElementsMatch(t, normalizeEvents(expected), normalizeEvents(actual))
		})
	}
}

// normalizeEvents removes random IDs, the starts that the ends repeat, and the mark of an external call, which the agent
// adds for a plug-in.
func normalizeEvents(events []model.Event) (normalized []model.Event) {
	for _, event := range events {
		if event.Kind != model.EventVisitStart {
			event.VisitID, event.Call.ID = 0, 0
			event.Call.Flags &^= model.CallNoCallee
			normalized = append(normalized, event)
		}
	}
	return normalized
}
