package plugins

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// takeVisitRecords waits for the end of a root visit.
func takeVisitRecords(t *testing.T, agent *mockAgent) exports {
	return agent.takeExports(t, func(e exports) bool {
		ends := e.filterRecords("E")
		return len(ends) > 0 && strings.Contains(ends[len(ends)-1], " root ")
	})
}

// countExpectedCallees returns the count of distinct call IDs that no empty visit of the caller matches.
func countExpectedCallees(records exports) int {
	callIDs, ends := map[string]bool{}, strings.Join(records.filterRecords("E"), "\n")
	for _, record := range records.filterRecords("C") {
		if callID := strings.Fields(record)[2]; !strings.Contains(ends, callID) {
			callIDs[callID] = true
		}
	}
	return len(callIDs)
}

// injectTwice injects the span outer, and then inner, or outer again if inner is nil. It returns the count of expected callees.
func injectTwice(t *testing.T, driver *driver, agent *mockAgent, outer command, inner *command, sharesCarrier bool) int {
	outer.Op, outer.Span = "start", "outer"
	driver.runCommand(t, outer)
	second := command{Op: "inject", Span: "outer"}
	if carrier := driver.runCommand(t, second); sharesCarrier {
		second.Headers = carrier
	}
	if inner != nil {
		second.Span = "inner"
		driver.runCommand(t, command{Op: "start", Span: "inner", Parent: "outer", Kind: inner.Kind, Scope: inner.Scope})
	}
	if driver.runCommand(t, second); inner != nil {
		driver.runCommand(t, command{Op: "end", Span: "inner"})
	}
	driver.runCommand(t, command{Op: "end", Span: "outer"})
	return countExpectedCallees(takeVisitRecords(t, agent))
}

func startDriverWithToken(t *testing.T, l loader) (*driver, *mockAgent) {
	agent := startMockAgent(t)
	driver := l.startDriver(t, agent)
	driver.waitForToken(t, agent)
	return driver, agent
}

func TestFailoverWithOneCarrierExpectsEachCallee(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		driver, agent := startDriverWithToken(t, l)
		for _, kind := range []int{kindClient, kindProducer} {
			require.Equal(t, 2, injectTwice(t, driver, agent, command{Kind: kind}, nil, true), "kind %d", kind)
		}
	})
}

func TestJavaInstrumentationThatInjectsTwiceExpectsOneCallee(t *testing.T) {
	runForLoaders(t, []loader{javaAgentLoader, javaSDKLoader}, func(t *testing.T, l loader) {
		driver, agent := startDriverWithToken(t, l)
		for scope, kind := range map[string]int{"io.opentelemetry.java-http-client": kindClient, "io.opentelemetry.rabbitmq-2.7": kindProducer} {
			require.Equal(t, 1, injectTwice(t, driver, agent, command{Kind: kind, Scope: scope}, nil, true), scope)
			require.Equal(t, 2, injectTwice(t, driver, agent, command{Kind: kind, Scope: scope}, nil, false), scope)
		}
	})
}

func TestOnlyTheLayersOfPikaShareTheCallOfAMessage(t *testing.T) {
	t.Parallel()
	driver, agent := startDriverWithToken(t, pythonLoader)
	pika, own := command{Kind: kindProducer, Scope: "opentelemetry.instrumentation.pika.pika_instrumentor"}, command{Kind: kindProducer}
	require.Equal(t, 1, injectTwice(t, driver, agent, pika, &pika, true))
	require.Equal(t, 2, injectTwice(t, driver, agent, pika, &pika, false))
	require.Equal(t, 2, injectTwice(t, driver, agent, own, &pika, true))
	require.Equal(t, 2, injectTwice(t, driver, agent, pika, &own, true))
	require.Equal(t, 2, injectTwice(t, driver, agent, own, &own, true))
}

// The service may have sent the headers of its own injection before it passed them to the client.
func TestClientSpanDoesNotHideTheCallOfAServerSpan(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		driver, agent := startDriverWithToken(t, l)
		require.Equal(t, 2, injectTwice(t, driver, agent, command{Kind: kindServer}, &command{Kind: kindClient}, true))
	})
}

func TestInjectionBeforeAnInstrumentedClientExpectsOneCallee(t *testing.T) {
	outer := command{Kind: kindServer}
	if isControl := testutil.StartKnownIssue(t); isControl {
		outer.Kind = kindClient
	}
	driver, agent := startDriverWithToken(t, pythonLoader)
	require.Equal(t, 1, injectTwice(t, driver, agent, outer, &command{Kind: kindClient}, true), testutil.KnownIssue)
}

// countAcknowledgements ends one consumer span with messageCount links, and returns the count of empty visits.
func countAcknowledgements(t *testing.T, l loader, messageCount int) int {
	driver, agent := startDriverWithToken(t, l)
	var links []command
	for index := range messageCount {
		links = append(links, command{Headers: map[string]string{"traceparent": fmt.Sprintf("00-%032x-00f067aa0ba902b7-01", index+1)}})
	}
	driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindConsumer, Links: links})
	driver.runCommand(t, command{Op: "end", Span: "a"})
	return len(takeVisitRecords(t, agent).filterRecords("E")) - 1
}

func TestConsumerAcknowledgesLinksAboveTheLimit(t *testing.T) {
	runForLoaders(t, []loader{pythonLoader, nodeLoader}, func(t *testing.T, l loader) {
		require.Equal(t, 150, countAcknowledgements(t, l, 150))
	})
}

func TestJavaConsumerAcknowledgesLinksAboveTheLimit(t *testing.T) {
	messageCount := 150
	if isControl := testutil.StartKnownIssue(t); isControl {
		messageCount = 128
	}
	require.Equal(t, messageCount, countAcknowledgements(t, javaAgentLoader, messageCount), testutil.KnownIssue)
}

// No OTLP exporter can encode that link, so the span is dropped, and its visit counts it.
func TestNodeLinkWithAStringAsTraceStateDoesNotThrow(t *testing.T) {
	t.Parallel()
	agent := startMockAgent(t)
	nodeLoader.startDriver(t, agent, "OTEL_TRACES_EXPORTER=none").runCommand(t, command{Op: "link_with_text_state"})
	require.Regexp(t, "^E .* root 1 1 0$", agent.takeRecords(t, 2).records[1])
}
