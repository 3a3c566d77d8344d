package api

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp/kb"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver/browser"
	"github.com/dalmora-pay/retrace/internal/model"
)

// TestWebUI covers the sizes and shapes that a small cluster does not produce. test/e2e covers the rest.
func TestWebUI(t *testing.T) {
	tab := browser.Start(t)
	for _, checkPage := range []func(*testing.T, browser.Tab){checkConfirmedLoss, checkDeepTrace, checkMalformedTree, checkLargeFleet} {
		checkPage(t, tab)
	}
}

func checkConfirmedLoss(t *testing.T, tab browser.Tab) {
	backend := newFakeBackend()
	tab.OpenURL(startServer(t, backend, "") + "/?status=confirmed_loss")
	tab.ClickElement(".trace-link")
	checkQuery(t, *backend.lastQuery.Load(),
		model.Query{Status: model.StatusIncomplete, ConfirmedLoss: new(true), Limit: defaultPageSize + 1}, map[model.TermKind]string{})
	tab.WaitForText("h1", "incomplete: confirmed loss")
	tab.WaitUntil(`['error', 'warning'].map((name) => [...document.querySelectorAll('.notice.' + name + ' td:first-child')]
		.map((cell) => cell.textContent)).join('|') === 'agent-3|agent-4'`)
	tab.ClickElement(".row.has-error")
	tab.WaitForText(".details h2", markupName)
	tab.WaitUntil(`document.querySelector('main img') === null`)
	tab.ClickElement(".notice.error button")
	tab.WaitForText(".row[aria-selected=true] .badge.error", "Confirmed loss")
	tab.WaitForText(".details", "--buffer-size")
	tab.CheckLayout("trace-confirmed-loss")
}

func checkDeepTrace(t *testing.T, tab browser.Tab) {
	backend, spans := newFakeBackend(), make([]*tracepb.Span, 10_000)
	for index := range spans {
		spans[index] = newSpan(fmt.Sprint("step-", index+1), index+1, index) // One chain is the deepest tree.
	}
	backend.addTrace(9, nil, spans...)
	tab.OpenURL(startServer(t, backend, "") + "/traces/9")
	tab.WaitForText(".span-count", "10,000 of 10,000")
	const rowCount = "document.querySelectorAll('[role=treeitem]').length"
	tab.ClickElement(".toggle")
	tab.WaitUntil(rowCount + " === 1")
	tab.SendKeys(".viewport", kb.ArrowDown+kb.ArrowRight+kb.ArrowDown)
	tab.WaitForText(".details h2", "step-2")
	tab.SendKeys(".viewport", kb.End)
	tab.WaitForText(".row", "step-10000")
	tab.WaitUntil(rowCount + " < 100 && new Set([...document.querySelectorAll('.toggle')].map((e) => e.getBoundingClientRect().x)).size === " + rowCount)
	tab.CheckLayout("trace-deep")
	tab.SendKeys("[type=search]", "STEP-999")
	tab.WaitForText(".span-count", "11 of 10,000")
}

func checkMalformedTree(t *testing.T, tab browser.Tab) {
	backend, clientSpan, serverSpan := newFakeBackend(), newSpan("client", 1, 0), newSpan("server", 1, 0)
	clientSpan.Kind, serverSpan.Kind = tracepb.Span_SPAN_KIND_CLIENT, tracepb.Span_SPAN_KIND_SERVER
	backend.addTrace(9, nil, serverSpan, clientSpan, newSpan("child", 2, 1), newSpan("orphan", 3, 99), newSpan("cycle-a", 4, 5), newSpan("cycle-b", 5, 4))
	tab.OpenURL(startServer(t, backend, "") + "/traces/9")
	tab.WaitUntil(`[...document.querySelectorAll('[role=treeitem]')].map((row) => row.querySelector('.name').textContent + row.ariaLevel).join()
		=== 'client1,server2,child3,orphan1,cycle-a1,cycle-b2'`)
}

func checkLargeFleet(t *testing.T, tab browser.Tab) {
	backend := newFakeBackend()
	backend.status = model.ClusterStatus{
		Health: model.HealthOK, Problems: []model.Problem{}, Coordinators: []model.CoordinatorStatus{}, Shards: []model.ShardStatus{},
		Triggers: []model.TriggerCounts{{Name: "earlier", Accepted: 1e6}, {Name: markupName, Refused: 1234, RefusedPerSecond: 5}},
	}
	for index := range 4000 {
		backend.status.Hosts = append(backend.status.Hosts, model.AgentStatus{
			Host: fmt.Sprint("host-", index), Services: []string{"web"}, Connected: true, Wrapped: true, HistorySeconds: 200, PinPressure: 0.2,
		})
	}
	backend.status.Hosts[3000].HistorySeconds, backend.status.Hosts[3000].PinPressure = 20, 0
	const firstHost = "[aria-label=Hosts] tbody tr:first-child"
	tab.OpenURL(startServer(t, backend, "") + "/cluster")
	tab.WaitForText("[aria-label=Triggers] tbody tr:first-child", markupName)
	tab.WaitForText(firstHost, "host-3000")
	tab.CheckLayout("cluster-large")
	tab.SendKeys("[aria-label=Hosts] th button", kb.Enter+kb.Enter)
	tab.WaitForText(firstHost, "host-3999")
	tab.SendKeys("[aria-label=Hosts] footer button:last-child", kb.Enter)
	tab.WaitForText(firstHost, "host-3974")
	tab.SendKeys("[aria-label=Hosts] input", "HOST-1234")
	tab.WaitForText(firstHost, "host-1234")
}
