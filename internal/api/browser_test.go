package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver/browser"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

// TestWebUI covers the sizes and shapes that a small cluster does not produce. test/e2e covers the rest.
func TestWebUI(t *testing.T) {
	tab := browser.Start(t)
	for _, checkPage := range []func(*testing.T, browser.Tab){checkConfirmedLoss, checkDeepTrace, checkMalformedTree, checkLargeFleet, checkCriticalPath, checkSelection, checkPartialLists} {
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
	backend.status.Hosts[3000].RuleDrops = model.RuleDrops{Muted: 7, RateLimited: 2}
	const firstHost = "[aria-label=Hosts] tbody tr:first-child"
	tab.OpenURL(startServer(t, backend, "") + "/cluster")
	tab.WaitForText("[aria-label=Triggers] tbody tr:first-child", markupName)
	tab.WaitForText(firstHost, "host-3000")
	tab.WaitForText(firstHost, "7 muted, 2 rate limited")
	tab.CheckLayout("cluster-large")
	tab.SendKeys("[aria-label=Hosts] th button", kb.Enter+kb.Enter)
	tab.WaitForText(firstHost, "host-3999")
	tab.SendKeys("[aria-label=Hosts] footer button:last-child", kb.Enter)
	tab.WaitForText(firstHost, "host-3974")
	tab.SendKeys("[aria-label=Hosts] input", "HOST-1234")
	tab.WaitForText(firstHost, "host-1234")
}

func checkCriticalPath(t *testing.T, tab browser.Tab) {
	for expected, intervals := range map[string][][2]float64{
		"root,a,b":   {{0, 950}, {949.9, 1000}},
		"root,a,b,c": {{0, 950}, {949.8, 949.88}, {949.9, 1000}},
		"root,a,c":   {{0, 950}, {949.92, 949.95}, {949.9, 1000}}, // b is within c.
		"root,b,c":   {{0, 950}, {1, 800}, {800, 1000}},           // a runs beside both.
		"root,b":     {{0, 500}, {0.1, 1000}},
	} {
		backend, spans := newFakeBackend(), []*tracepb.Span{newTimedSpan("root", 1, 0, 0, 1000)}
		for index, interval := range intervals {
			spans = append(spans, newTimedSpan("abc"[index:index+1], index+2, 1, interval[0], interval[1]))
		}
		backend.addTrace(9, nil, spans...)
		tab.OpenURL(startServer(t, backend, "") + "/traces/9?view=critical")
		tab.WaitUntil(fmt.Sprintf(`[...document.querySelectorAll('.name')].map((name) => name.textContent).join() === %q`, expected))
	}
}

func checkSelection(t *testing.T, tab browser.Tab) {
	backend, spans := newFakeBackend(), []*tracepb.Span{newSpan("root", 1, 0)}
	for number := 2; number <= 300; number++ {
		span := newSpan(fmt.Sprint("step-", number), number, 1)
		for index := range 60 {
			span.Attributes = append(span.Attributes, otlptest.NewAttribute(fmt.Sprint("key-", index), index))
		}
		spans = append(spans, span)
	}
	backend.service = strings.Repeat("payments-", 20)
	backend.addTrace(9, nil, spans...)
	tab.OpenURL(startServer(t, backend, "") + "/traces/9?filter=step-250")
	tab.ClickElement("[role=treeitem]:last-child")
	tab.SetValue("[type=search]", "")
	tab.WaitForText(".span-count", "300 of 300")
	tab.WaitForText(".row[aria-selected=true]", "step-250")
	tab.WaitUntil(`(document.querySelector('.details-body').scrollTop = 200) === document.querySelector('.details-body').scrollTop`)
	tab.SendKeys(".viewport", kb.ArrowUp)
	tab.WaitForText(".details h2", "step-249")
	tab.WaitUntil(`document.querySelector('.details-body').scrollTop === 0`)
	tab.WaitUntil(`[...document.querySelectorAll('.name')].every((name) => name.scrollWidth <= name.clientWidth
		&& name.getBoundingClientRect().right <= name.parentElement.getBoundingClientRect().right + 1)`)
	tab.CheckLayout("trace-long-service")
}

func checkPartialLists(t *testing.T, tab browser.Tab) {
	backend := newFakeBackend()
	backend.isTruncated = true
	backend.status = model.ClusterStatus{
		Health: model.HealthOK, Problems: []model.Problem{}, Coordinators: []model.CoordinatorStatus{}, Shards: []model.ShardStatus{},
		Hosts: []model.AgentStatus{}, Triggers: []model.TriggerCounts{},
	}
	url := startServer(t, backend, "")
	tab.OpenURL(url + "/?service=shop/web")
	tab.WaitForText("label:has([name=service])", "omit older traces")
	tab.WaitForText("label:has([name=operation])", "omit older traces")
	tab.CheckLayout("search-truncated")
	tab.OpenURL(url + "/cluster")
	tab.WaitForText("[aria-label=Unresolved]", "This list is partial")
}
