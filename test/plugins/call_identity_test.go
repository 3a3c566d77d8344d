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

// buildMessageLinks returns links that the driver extracts from headers.
func buildMessageLinks(messageCount int) (links []command) {
	for index := range messageCount {
		links = append(links, command{Headers: map[string]string{"traceparent": fmt.Sprintf("00-%032x-00f067aa0ba902b7-01", index+1)}})
	}
	return links
}

// countAcknowledgements ends one consumer span with links, and returns the count of distinct traces with an empty visit.
func countAcknowledgements(t *testing.T, driver *driver, agent *mockAgent, links []command) int {
	driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindConsumer, Links: links})
	driver.runCommand(t, command{Op: "end", Span: "a"})
	traceIDs := map[string]bool{}
	for _, record := range takeVisitRecords(t, agent).filterRecords("E") {
		traceIDs[strings.Fields(record)[1]] = true
	}
	return len(traceIDs) - 1
}

func TestConsumerAcknowledgesLinksAboveTheLimit(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		driver, agent := startDriverWithToken(t, l)
		require.Equal(t, 150, countAcknowledgements(t, driver, agent, buildMessageLinks(150)))
	})
}

func TestJavaConsumerAcknowledgesAnUnextractedLinkAboveTheLimit(t *testing.T) {
	linkCount := 150
	if isControl := testutil.StartKnownIssue(t); isControl {
		linkCount = 128
	}
	driver, agent := startDriverWithToken(t, javaAgentLoader)
	driver.runCommand(t, command{Op: "start", Span: "local", Kind: kindProducer})
	links := append(buildMessageLinks(linkCount-1), command{Parent: "local"})
	require.Equal(t, linkCount, countAcknowledgements(t, driver, agent, links), testutil.KnownIssue)
}

// The driver extracts the parent before the links, so the counts agree although one link is not extracted.
func TestJavaConsumerAcknowledgesNoContextThatIsNotItsLink(t *testing.T) {
	t.Parallel()
	driver, agent := startDriverWithToken(t, javaAgentLoader)
	driver.runCommand(t, command{Op: "start", Span: "local", Kind: kindProducer})
	links := append(buildMessageLinks(149), command{Parent: "local"})
	driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindConsumer, Headers: buildInboundHeaders(""), Links: links})
	driver.runCommand(t, command{Op: "end", Span: "a"})
	actual := agent.takeExports(t, func(e exports) bool { return len(e.filterRecords("E "+inboundTraceID)) > 0 })
	require.Len(t, actual.filterRecords("E"), 128+1, "the kept links and the span's own visit")
}

// No OTLP exporter can encode that link, so the span is dropped, and its visit counts it.
func TestNodeLinkWithAStringAsTraceStateDoesNotThrow(t *testing.T) {
	t.Parallel()
	agent := startMockAgent(t)
	nodeLoader.startDriver(t, agent, "OTEL_TRACES_EXPORTER=none").runCommand(t, command{Op: "link_with_text_state"})
	require.Regexp(t, "^E .* root 1 1 0$", agent.takeRecords(t, 2).records[1])
}
