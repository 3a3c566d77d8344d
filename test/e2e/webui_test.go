package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver/browser"
)

const rowNames = `[...document.querySelectorAll('.row:has(.service):not(.unmatched) .name')].map((name) => name.textContent).join()`

func addDeclinedException(span ptrace.Span) {
	span.Status().SetCode(ptrace.StatusCodeError)
	span.Attributes().PutStr("payment.id", "pay_42")
	event := span.Events().AppendEmpty()
	event.SetName("exception")
	event.SetTimestamp(span.EndTimestamp())
	event.Attributes().PutStr("exception.type", "TimeoutException")
	event.Attributes().PutStr("exception.message", "the acquirer did not answer")
	event.Attributes().PutStr("exception.stacktrace", "java.util.concurrent.TimeoutException\n"+
		"\tat com.example.payments.AcquirerClient.authorize(AcquirerClient.java:88)\n\tat com.example.payments.ChargeHandler.handle(ChargeHandler.java:41)")
}

// submitCheckoutTrace triggers a request of 500 ms on two hosts, with one call to an undeclared third party.
func submitCheckoutTrace(t *testing.T, cluster *localcluster.Cluster) client.TraceID {
	id, start := newTraceID(), time.Now().Add(-500*time.Millisecond)
	for index, row := range []struct {
		service, name          string
		kind                   ptrace.SpanKind
		parentID               uint64
		agentIndex, start, end int
	}{
		{"web", "POST /checkout", ptrace.SpanKindServer, 0, 0, 0, 500},
		{"web", "load cart", ptrace.SpanKindInternal, 1, 0, 5, 45},
		{"web", "read cache", ptrace.SpanKindInternal, 2, 0, 10, 18},
		{"risk", "score", ptrace.SpanKindServer, 1, 1, 55, 175},
		{"payments", "charge", ptrace.SpanKindServer, 1, 1, 50, 480},
		{"payments", "POST /authorize", ptrace.SpanKindClient, 5, 1, 70, 420},
		{"ledger", "record attempt", ptrace.SpanKindServer, 5, 0, 425, 470},
	} {
		sendTraces(t, cluster.Agents[row.agentIndex], buildTraces(id, row.service, testSpan{row.name, uint64(index + 1), row.parentID, func(span ptrace.Span) {
			span.SetKind(row.kind)
			span.SetStartTimestamp(pcommon.NewTimestampFromTime(start.Add(time.Duration(row.start) * time.Millisecond)))
			span.SetEndTimestamp(pcommon.NewTimestampFromTime(start.Add(time.Duration(row.end) * time.Millisecond)))
			if row.kind == ptrace.SpanKindClient {
				span.Attributes().PutStr("server.address", "api.acquirer.example")
			} else if row.name == "charge" {
				addDeclinedException(span)
			}
		}}))
	}
	triggerTrace(t, cluster.Agents[0], id, "error")
	return id
}

func TestWebUIFindsAndExplainsATrace(t *testing.T) {
	t.Parallel()
	tab := browser.Start(t)
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, CoordinatorFlags: []string{"--indexed-attributes=payment.id"}})
	coordinator := cluster.Coordinators[0]
	tab.OpenURL(coordinator.APIURL)
	tab.WaitForText(".empty", "No stored trace matches")
	tab.CheckLayout("search-empty")
	tab.SendKeys("#lookup input", " ABC "+kb.Enter)
	tab.WaitForText("h1", "This trace is not stored")
	tab.CheckLayout("trace-empty")
	tab.ClickElement(".prompt button")
	tab.WaitForText("h1", "No spans")

	id := submitCheckoutTrace(t, cluster)
	linkingID := submitTrace(t, cluster, buildTraces(newTraceID(), "web", testSpan{name: "GET /receipt", id: 1, customize: func(span ptrace.Span) {
		link := span.Links().AppendEmpty()
		link.SetTraceID(pcommon.TraceID(id))
		link.SetSpanID(newSpanID(5))
	}}))
	waitForTrace(t, coordinator, id)
	waitForTrace(t, coordinator, linkingID)
	checkSearchPage(tab, coordinator.APIURL)

	tab.SendKeys("#lookup input", fmt.Sprintf(`request_id=%s traceparent="00-%s-00f067aa0ba902b7-01"`, newTraceID(), linkingID)+kb.Enter)
	tab.ClickElement("[role=treeitem]")
	tab.ClickElement(".details a")
	checkTraceViews(tab)
	checkGapAndRefresh(t, tab, cluster.Agents[1], id)
}

func checkSearchPage(tab browser.Tab, baseURL string) {
	const resultNames = `[...document.querySelectorAll('.trace-link')].map((link) => link.textContent).join()`
	tab.OpenURL(baseURL + "/?service=web&range=15m")
	tab.WaitUntil(resultNames + ` === 'GET /receipt,POST /checkout' && document.querySelectorAll('.point').length === 2`)
	tab.WaitUntil(`document.querySelector('[name=operation]').list.options.length === 2`)
	tab.CheckLayout("search")
	tab.MarkPage()
	tab.SetValue("[name=order]", "slowest")
	tab.SetValue("[name=max_duration]", "1h")
	tab.ClickElement(".filters button")
	tab.WaitUntil(resultNames + ` === 'POST /checkout,GET /receipt'`)
	tab.GoBackToMarkedPage()
	tab.WaitUntil(resultNames + ` === 'GET /receipt,POST /checkout'
		&& [...new FormData(document.querySelector('.filters')).values()].filter(Boolean).join() === '15m,web'`)

	tab.OpenURL(baseURL + "/?service=risk&has_error=true")
	tab.WaitForText(".empty", "No stored trace matches")
	tab.OpenURL(baseURL + "/?service=payments&operation=charge&has_error=true&order=slowest")
	tab.WaitForText("tbody tr", "430 ms500 ms")
	tab.WaitForText(".duration-axis", "430 ms")
	tab.CheckLayout("search-spans")
	for name, value := range map[string]string{"operation": "POST /checkout ", "attribute": "payment.id=pay_42 ", "min_duration": "300 ms"} {
		tab.OpenURL(baseURL + "/?service=web")
		tab.SendKeys("[name="+name+"]", value+kb.Enter)
		tab.WaitUntil(resultNames + ` === 'POST /checkout'`)
	}

	searchInTokyo := func(fromOffset, toOffset time.Duration) {
		tab.SetTimeZone("Asia/Tokyo")
		tab.OpenURL(baseURL + "/?trigger=error&range=custom")
		for name, offset := range map[string]time.Duration{"from": fromOffset, "to": toOffset} {
			tab.SetValue("[name="+name+"]", time.Now().UTC().Add(9*time.Hour+offset).Format("2006-01-02T15:04:05"))
		}
		tab.ClickElement(".filters button")
	}
	searchInTokyo(time.Hour, -time.Hour)
	tab.WaitForText(".notice.error", "is after")
	tab.CheckLayout("search-invalid")
	searchInTokyo(-time.Hour, time.Hour)
	tab.WaitForText("td", "GMT+9")
	tab.SetTimeZone("UTC")
	tab.WaitUntil("location.reload(), true")
	tab.WaitForText("td", "UTC")
}

// checkTraceViews starts on the link to the span "charge".
func checkTraceViews(tab browser.Tab) {
	tab.WaitForText(".details .notice.error", "TimeoutException: the acquirer did not answer")
	tab.WaitForText(".details .multiline", "AcquirerClient.java:88")
	tab.WaitForText(".row[aria-selected=true] .host", "agent-1")
	tab.CheckLayout("trace")
	for text, expected := range map[string]string{"DID NOT ANSWER": "charge", "service.name=risk": "score", "pay_42": "charge"} {
		tab.SetValue("[type=search]", text)
		tab.WaitUntil(fmt.Sprintf("%s === %q", rowNames, expected))
	}
	tab.SetValue("[type=search]", "")
	tab.SetValue("select", "critical")
	tab.WaitUntil(rowNames + " === 'POST /checkout,load cart,read cache,charge,POST /authorize,record attempt'")
	tab.SetValue("select", "slowest")
	tab.ClickElement(".details header button")
	tab.WaitUntil("location.search.includes('view=slowest') && location.search.includes('zoom=') && (window.isStale = true, location.reload(), true)")
	tab.WaitUntil("!window.isStale && " + rowNames + ".startsWith('POST /authorize,score,record attempt,charge')")
	tab.WaitForText(".axis", "+430 ms")
	tab.SetValue("select", "")

	tab.WaitUntil(`URL.createObjectURL = (blob) => blob.text().then((text) => { window.downloaded = JSON.parse(text); }), HTMLAnchorElement.prototype.click = () => {}, true`)
	tab.ClickElement(".download")
	tab.WaitUntil(`Object.keys(downloaded).join() === 'resourceSpans' && downloaded.resourceSpans.flatMap((resource) => resource.scopeSpans[0].spans).length === 7`)
}

func checkGapAndRefresh(t *testing.T, tab browser.Tab, agent *localcluster.Node, id client.TraceID) {
	const gapRow = "#row-0000000000000006 + .row"
	tab.WaitForText(gapRow, "api.acquirer.example")
	tab.ClickElement(gapRow)
	tab.WaitForText(".details", "external_destinations")
	tab.CheckLayout("trace-gap")
	tab.ClickElement(".details header button")
	tab.WaitForText(".figures", "error, manual")

	tab.ClickElement("#row-0000000000000002")
	tab.SendKeys(".viewport", kb.ArrowLeft)
	sendTraces(t, agent, buildTraces(id, "acquirer", testSpan{"late callee", 8, 6, func(span ptrace.Span) { span.SetKind(ptrace.SpanKindServer) }}))
	tab.WaitForText(gapRow, "late callee")
	tab.WaitUntil("!" + rowNames + ".includes('read cache') && document.activeElement.matches('.viewport')")
	tab.WaitForText(".details h2", "load cart")
}
