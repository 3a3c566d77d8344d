package api

import (
	"fmt"
	"math"
	"net/url"
	"testing"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver/browser"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func startParallelBrowser(t *testing.T) browser.Tab {
	t.Parallel()
	return browser.Start(t)
}

// serveTrace returns the URL of the page of a trace with spans.
func serveTrace(t *testing.T, spans ...*tracepb.Span) string {
	backend := newFakeBackend()
	backend.addTrace(9, nil, spans...)
	return startServer(t, backend, "") + "/traces/9"
}

func waitForMatchingRows(tab browser.Tab, expectedNames string) {
	tab.WaitUntil(fmt.Sprintf(`document.querySelector('.span-count').textContent !== ''
		&& [...document.querySelectorAll('.row:not(.unmatched) .name')].map((name) => name.textContent).join() === %q`, expectedNames))
}

func setSpanKind(kind tracepb.Span_SpanKind, span *tracepb.Span) *tracepb.Span {
	span.Kind = kind
	return span
}

func TestWebUISlowestViewStartsAtSlowestSpan(t *testing.T) {
	tab, spans := startParallelBrowser(t), []*tracepb.Span{newTimedSpan("root", 1, 0, 0, 500)}
	for number := 2; number <= 500; number++ {
		spans = append(spans, newTimedSpan(fmt.Sprint("step-", number), number, 1, 0, float64(number)))
	}
	tab.OpenURL(serveTrace(t, spans...))
	tab.ClickElement("[role=treeitem]:nth-child(2)")
	tab.SetValue("select", "slowest")
	tab.WaitUntil(`location.search.includes('view=slowest') && document.querySelector('.viewport').scrollTop === 0`)
	tab.WaitForText("[role=treeitem]:first-child", "step-500")
	tab.WaitForText(".details h2", "step-2")
}

func TestWebUIAttributeFilterMatchesWholeValue(t *testing.T) {
	tab := startParallelBrowser(t)
	var spans []*tracepb.Span
	for index, row := range []struct {
		name, key string
		value     any
	}{
		{"integer", "payment.id", 42}, {"longer value", "payment.id", "420"}, {"longer key", "old.payment.id", "42"},
		{"padded", "payment.id", " 42"}, {"query", "url.query", "page=7&payment.id=42"},
	} {
		spans = append(spans, newSpan(row.name, index+1, 0))
		spans[index].Attributes = append(spans[index].Attributes, otlptest.NewAttribute(row.key, row.value))
	}
	pageURL := serveTrace(t, spans...)
	for filter, expected := range map[string]string{
		`payment.id=42`: "integer", `payment.id = "42"`: "integer", `payment.id=" 42"`: "padded", `payment.id=4`: "",
		`payment.id=`: "integer,longer value,padded", `page=7`: "query", `url.query=page=7&payment.id=42`: "query", `"LONGER V"`: "longer value",
	} {
		tab.OpenURL(pageURL + "?filter=" + url.QueryEscape(filter))
		waitForMatchingRows(tab, expected)
	}
}

func TestWebUICriticalPathStartsAtRoot(t *testing.T) {
	tab := startParallelBrowser(t)
	for _, kind := range []tracepb.Span_SpanKind{tracepb.Span_SPAN_KIND_CONSUMER, tracepb.Span_SPAN_KIND_SERVER} {
		tab.OpenURL(serveTrace(t, newTimedSpan("root", 1, 0, 0, 100), setSpanKind(kind, newTimedSpan("orphan", 2, 99, 50, 950))) + "?view=critical")
		waitForMatchingRows(tab, "root")
	}
}

func TestWebUICriticalPathIncludesSpanThatOutlivesParent(t *testing.T) {
	tab := startParallelBrowser(t)
	pageURL := serveTrace(t, newTimedSpan("root", 1, 0, 0, 1000), newTimedSpan("dispatch", 2, 1, 1, 2), newTimedSpan("work", 3, 2, 1.9, 991.9))
	tab.OpenURL(pageURL + "?view=critical")
	waitForMatchingRows(tab, "root,dispatch,work")
	tab.SetValue("select", "slowest")
	waitForMatchingRows(tab, "work,root,dispatch")
}

func TestWebUICriticalPathExcludesBackgroundSpans(t *testing.T) {
	tab := startParallelBrowser(t)
	newCall := func(endMS, serverEndMS float64, child *tracepb.Span) []*tracepb.Span {
		return []*tracepb.Span{
			setSpanKind(tracepb.Span_SPAN_KIND_CLIENT, newTimedSpan("client", 2, 1, 1, endMS)),
			setSpanKind(tracepb.Span_SPAN_KIND_SERVER, newTimedSpan("server", 3, 2, 2, serverEndMS)), child,
		}
	}
	for expected, spans := range map[string][]*tracepb.Span{
		"root,query":               {newTimedSpan("query", 2, 1, 5, 990), newTimedSpan("background", 3, 1, 10, 1802)},
		"root,late end":            {newTimedSpan("late end", 2, 1, 5, 1003)},
		"root,client,server":       newCall(20, 19, newTimedSpan("background", 4, 3, 3, 900)),
		"root,client,server,query": newCall(999, 5000, newTimedSpan("query", 4, 3, 3, 4990)), // The call timed out.
	} {
		tab.OpenURL(serveTrace(t, append(spans, newTimedSpan("root", 1, 0, 0, 1000))...) + "?view=critical")
		waitForMatchingRows(tab, expected)
	}
}

func TestWebUIRecognizesRootWithEmptyName(t *testing.T) {
	tab, backend := startParallelBrowser(t), newFakeBackend()
	backend.addTrace(9, nil, newSpan("", 1, 0))
	backend.headers[0].Terms = model.AppendTerm(nil, model.TermRoot, "shop/web"+model.TermSeparator)
	backend.traces[otlptest.NewTraceID(9)].Revisions[0].Header = backend.headers[0]
	tab.OpenURL(startServer(t, backend, ""))
	tab.WaitForText("tr:first-child .trace-link", "Unnamed span of shop/web")
	tab.ClickElement(".trace-link")
	tab.WaitForText("h1", "Unnamed span of shop/web")
}

func TestWebUIKeepsNegativeZero(t *testing.T) {
	tab, span := startParallelBrowser(t), newSpan("root", 1, 0)
	span.Attributes[0] = otlptest.NewAttribute("balance", math.Copysign(0, -1))
	tab.OpenURL(serveTrace(t, span))
	tab.WaitUntil(`URL.createObjectURL = (blob) => blob.text().then((text) => { window.downloaded = JSON.parse(text); }), HTMLAnchorElement.prototype.click = () => {}, true`)
	tab.ClickElement(".download")
	tab.WaitUntil(`Object.is(downloaded.resourceSpans[0].scopeSpans[0].spans[0].attributes[0].value.doubleValue, -0)`)
	tab.ClickElement("[role=treeitem]")
	tab.WaitForText(".details", "balance-0")
}

func TestWebUIOmitsSupersededSpan(t *testing.T) {
	tab, partial, unended := startParallelBrowser(t), newSpan("partial", 1, 0), newSpan("unended", 2, 1)
	partial.EndTimeUnixNano, unended.EndTimeUnixNano = 0, 0
	tab.OpenURL(serveTrace(t, partial, unended, newSpan("final", 1, 0)))
	waitForMatchingRows(tab, "final,unended")
}
