package plugins

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
)

// The own tracer takes the spans that no other processor uses. With a stock exporter, sampled spans stay with the SDK.
func TestOwnTracerGivesTheSpansOfTheSDK(t *testing.T) {
	variable := regexp.MustCompile(`"(\w*[iI]d|\w*UnixNano)":"\w*"|"process\.pid","value":\{"intValue":"\d+"|[0-9a-f-]{36}`)
	runForLoaders(t, []loader{pythonLoader, selectPython("1.27.0"), nodeLoader, selectNode("0.200.0", "0.57.1", ""), newestNodeLoader}, func(t *testing.T, l loader) {
		recordSpans := func(exporter string, expectedOwnTracer string) (documents []string) {
			agent := startMockAgent(t)
			driver := l.startDriver(t, agent, "OTEL_TRACES_EXPORTER="+exporter, "OTEL_SPAN_ATTRIBUTE_COUNT_LIMIT=7")
			driver.runCommand(t, command{Op: "serve", Count: 1})
			unsampled := buildInboundHeaders("vendor=1,retrace=" + inboundBreadcrumb)
			unsampled["traceparent"] = "00-" + inboundTraceID + "-" + inboundSpanID + "-00"
			require.Equal(t, "true", driver.runCommand(t, command{Op: "start", Span: "unsampled", Kind: kindServer, Headers: unsampled})["own_tracer"])
			driver.runCommand(t, command{Op: "end", Span: "unsampled"})
			for _, start := range []command{
				{Span: "root"}, {Span: "child", Parent: "root"}, {Span: "arrays"}, {Span: "events"}, {Span: "links"},
				{Span: "remote", Headers: buildInboundHeaders("vendor=1,retrace=" + inboundBreadcrumb), Attributes: map[string]string{"a": "", "b": "é"}},
				{Span: "invalid", Attributes: map[string]string{"": "a"}},
				{Span: "many", Attributes: map[string]string{"a": "", "b": "", "c": "", "d": "", "e": "", "f": "", "g": "", "h": ""}},
			} {
				start.Op, start.Kind = "start", kindConsumer
				expectedForSpan := expectedOwnTracer
				if start.Span == "invalid" && l.language == stack.Node { // The versions of that SDK count invalid attributes differently.
					expectedForSpan = "false"
				}
				require.Equal(t, expectedForSpan, driver.runCommand(t, start)["own_tracer"], start.Span)
				if start.Span == "links" {
					driver.runCommand(t, command{Op: "add_links", Span: start.Span, Links: []command{{Parent: "root"}}})
				}
				for _, op := range []string{"set_all_fields", "end", "set_all_fields", "end"} {
					driver.runCommand(t, command{Op: op, Span: start.Span})
				}
			}
			driver.waitForExit(t)
			actual := agent.takeRecords(t, 0)
			for _, document := range actual.spanDocuments {
				documents = append(documents, variable.ReplaceAllString(document, "$1"))
			}
			for _, record := range actual.records {
				documents = append(documents, regexp.MustCompile("[0-9a-f]{16}").ReplaceAllString(record, "ID"))
			}
			return documents
		}
		require.Equal(t, recordSpans("otlp", "false"), recordSpans("none", "true"))
	})
}
