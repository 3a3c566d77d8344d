package api

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/httpapi"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const browserTimeout = 3 * time.Minute

// tab drives a browser tab for one test.
type tab struct {
	t   *testing.T
	ctx context.Context
}

// startBrowser fails the test on any exception or policy violation in the page.
func startBrowser(t *testing.T) context.Context {
	path := testutil.RequireProgram(t, cmp.Or(os.Getenv("RETRACE_TEST_BROWSER"), "chromium"), "install chromium, or set RETRACE_TEST_BROWSER to a Chrome executable")
	ctx, cancelTimeout := context.WithTimeout(context.Background(), browserTimeout)
	ctx, stopAllocator := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))...)
	ctx, stopBrowser := chromedp.NewContext(ctx)
	var reader sync.WaitGroup
	t.Cleanup(func() {
		stopBrowser()
		stopAllocator()
		cancelTimeout()
		reader.Wait()
	})
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1360, 800)))
	messages := chromedp.Console(ctx)
	reader.Go(func() {
		for message, err := range messages {
			if err == nil && (message.Exception != nil || message.Source == "security") {
				t.Errorf("browser console: %s", message.Text)
			}
		}
	})
	return ctx
}

func (b tab) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

// waitForText waits until an element that matches selector contains expected. It tolerates a navigation.
func (b tab) waitForText(selector, expected string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("[...document.querySelectorAll(%q)].some((element) => element.textContent.includes(%q))", selector, expected))
}

func (b tab) waitUntil(condition string) {
	b.t.Helper()
	for ; b.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if isTrue, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](condition)); isTrue {
			return
		}
	}
	b.t.Fatalf("timeout waiting for %s", condition)
}

// clickElement finds and clicks in one step, because the waterfall replaces its rows on every scroll and resize.
func (b tab) clickElement(selector string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelector(%q).click(), true", selector))
}

// TestWebUI leaves a screenshot of each subtest for "go test -artifacts".
func TestWebUI(t *testing.T) {
	ctx := startBrowser(t)
	for name, test := range map[string]func(tab){
		"search": testSearch, "incomplete_trace": testIncompleteTrace, "large_trace": testLargeTrace,
		"malformed_tree": testMalformedTree, "cluster": testClusterPage, "token": testTokenPrompt,
	} {
		t.Run(name, func(t *testing.T) {
			test(tab{t, ctx})
			image, err := chromedp.Run(ctx, chromedp.CaptureScreenshot())
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), name+".png"), image, 0o600))
		})
	}
}

func testSearch(b tab) {
	backend := newFakeBackend()
	base := startServer(b.t, backend, "")
	b.runActions(chromedp.Navigate(base + "/?min_duration=long"))
	b.waitForText(".notice.error", "expected a duration")
	b.runActions(chromedp.Navigate(base+"/?status=confirmed_loss"), chromedp.SendKeys(chromedp.CSS("[name=trigger]"), "slow"+kb.Enter))
	b.waitUntil(`location.search.includes('trigger=slow') && document.querySelectorAll('.trace-link').length === 2`)
	checkQuery(b.t, *backend.lastQuery.Load(), model.Query{ConfirmedLoss: new(true), Limit: defaultPageSize + 1}, map[model.TermKind]string{model.TermTrigger: "slow"})
	b.clickElement(".trace-link")
	b.waitForText("h1", "incomplete: confirmed loss")
	b.runActions(chromedp.Navigate(base), chromedp.SendKeys(chromedp.CSS("#lookup input"), " ABC "+kb.Enter))
	b.waitForText("h1", "This trace is not stored")
}

func testIncompleteTrace(b tab) {
	b.runActions(chromedp.Navigate(startServer(b.t, newFakeBackend(), "") + "/traces/2"))
	b.waitUntil(`['error', 'warning'].map((name) => [...document.querySelectorAll('.notice.' + name + ' td:first-child')]
		.map((cell) => cell.textContent)).join('|') === 'agent-3|agent-4'`)
	b.clickElement(".row.has-error")
	b.waitForText(".details h2", markupName)
	b.waitForText(".details .notice", "declined")
	b.waitUntil(`document.querySelector('main img') === null`)
	b.clickElement(".details header button")
	b.waitForText(".axis", "+5 ms")
}

func testLargeTrace(b tab) {
	backend, spans := newFakeBackend(), make([]*tracepb.Span, 10_000)
	for index := range spans {
		spans[index] = newSpan(fmt.Sprint("step-", index+1), index+1, index) // One chain is the deepest tree.
	}
	backend.addTrace(9, nil, spans...)
	const rowCount = "document.querySelectorAll('[role=treeitem]').length"
	start := time.Now()
	b.runActions(chromedp.Navigate(startServer(b.t, backend, "") + "/traces/9"))
	b.waitForText(".span-count", "10,000 of 10,000")
	b.t.Logf("10,000 spans were shown after %s", time.Since(start))
	b.clickElement(".toggle")
	b.waitUntil(rowCount + " === 1")
	b.runActions(chromedp.SendKeys(chromedp.CSS(".viewport"), kb.ArrowDown+kb.ArrowRight+kb.ArrowDown))
	b.waitForText(".details h2", "step-2")
	b.waitUntil("document.querySelector('.viewport').scrollTop = 1e9, true")
	b.waitForText(".row", "step-10000")
	b.waitUntil(rowCount + " < 100")
	b.runActions(chromedp.SendKeys(chromedp.CSS("[type=search]"), "STEP-999"))
	b.waitForText(".span-count", "11 of 10,000")
}

func testMalformedTree(b tab) {
	backend, clientSpan, serverSpan := newFakeBackend(), newSpan("client", 1, 0), newSpan("server", 1, 0)
	clientSpan.Kind, serverSpan.Kind = tracepb.Span_SPAN_KIND_CLIENT, tracepb.Span_SPAN_KIND_SERVER
	backend.addTrace(9, nil, serverSpan, clientSpan, newSpan("child", 2, 1), newSpan("orphan", 3, 99), newSpan("cycle-a", 4, 5), newSpan("cycle-b", 5, 4))
	b.runActions(chromedp.Navigate(startServer(b.t, backend, "") + "/traces/9"))
	b.waitUntil(`[...document.querySelectorAll('[role=treeitem]')].map((row) => row.querySelector('.name').textContent + row.ariaLevel).join()
		=== 'client1,server2,child3,orphan1,cycle-a1,cycle-b2'`)
}

func testClusterPage(b tab) {
	backend := newFakeBackend()
	backend.status = model.ClusterStatus{
		Coordinators: []model.CoordinatorStatus{{Name: "a", Reachable: true, Ready: true}, {Name: "b"}},
		Shards:       []model.ShardStatus{{Leader: "a", Replicas: []string{"a", "b"}, Load: 0.9}},
		Triggers:     []model.TriggerCounts{{Name: markupName, Accepted: 7, Refused: 1234}},
	}
	for index := range 4000 {
		backend.status.Hosts = append(backend.status.Hosts, model.AgentStatus{Host: fmt.Sprint("host-", index), Connected: index != 3000, Wrapped: true, HistorySeconds: 21})
	}
	b.runActions(chromedp.Navigate(startServer(b.t, backend, "") + "/cluster"))
	for _, expected := range []string{"3,999 of 4,000", "21 s", "degraded", markupName, "1,234", "host-3000"} {
		b.waitForText("main", expected)
	}
	b.runActions(chromedp.SendKeys(chromedp.CSS("[type=search]"), "host-3999"))
	b.waitForText("td", "host-3999")
}

func testTokenPrompt(b tab) {
	directory := b.t.TempDir()
	require.NoError(b.t, httpapi.CreateToken(httpapi.ScopeRead, directory))
	token, err := os.ReadFile(httpapi.GetTokenPath(directory, httpapi.ScopeRead))
	require.NoError(b.t, err)
	b.runActions(chromedp.Navigate(startServer(b.t, newFakeBackend(), directory)+"/traces/1"),
		chromedp.SendKeys(chromedp.CSS("[type=password]"), strings.TrimSpace(string(token))+kb.Enter))
	b.waitForText("h1", "checkout")
}
