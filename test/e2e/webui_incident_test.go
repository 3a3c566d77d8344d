package e2e

import (
	"context"
	"fmt"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/cli/demo"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver/browser"
)

// runDemoIncident runs the sample services until enough failed and slow requests are stored to compare them. It returns the end of a
// range in which no trace is still being collected.
func runDemoIncident(t *testing.T, cluster *localcluster.Cluster) time.Time {
	const requiredCount = 10
	ctx, cancel := context.WithCancel(newWaitContext(t))
	defer cancel()
	options, counts := demo.Options{}, make(map[string]int)
	var endTime time.Time
	var waits sync.WaitGroup
	options.OnTrigger = func(trigger demo.Trigger) {
		if !endTime.IsZero() {
			return
		}
		waits.Go(func() {
			_, err := cluster.Coordinators[0].Client.WaitForTrace(newWaitContext(t), trigger.TraceID)
			assert.NoError(t, err)
		})
		if counts[trigger.Name]++; min(counts["slow"], counts["payment_failed"]) == requiredCount {
			endTime = time.Now()
			waits.Wait()
			cancel()
		}
	}
	for _, agent := range cluster.Agents {
		options.SocketPaths = append(options.SocketPaths, agent.SocketPath)
	}
	require.NoError(t, demo.Run(ctx, options))
	require.False(t, endTime.IsZero(), "the triggers are %v, expected %d of each name", counts, requiredCount)
	return endTime.Truncate(time.Millisecond)
}

func TestIncidentPageFindsTheBadVersionOfTheDemo(t *testing.T) {
	t.Parallel()
	tab, cluster := browser.Start(t), startCluster(t, localcluster.Options{HostNames: localcluster.GetHostNames(4)})
	coordinator, from := cluster.Coordinators[0], time.Now().Truncate(time.Second)
	to := runDemoIncident(t, cluster)
	comparison, err := coordinator.Client.Compare(t.Context(), client.SpanQuery{TraceQL: "{ status = error }", ReadTime: 50 * time.Second}, 1)
	require.NoError(t, err)
	require.Equal(t, `resource.service.version = "1.5.0"`, comparison.Values[0].Condition)
	failed, err := coordinator.Client.ListTraces(t.Context(), client.Query{From: from, To: to, HasError: true, WithFailingSpan: true})
	require.NoError(t, err)
	require.Equal(t, "card-gateway agent-3", failed.Traces[0].FailingSpan.Service+" "+failed.Traces[0].FailingSpan.Host)

	const (
		comparisonPanel = "[aria-label=Comparison]"
		firstValue      = comparisonPanel + " tbody tr:first-child"
	)
	pageURL := coordinator.APIURL + "/incident?" + url.Values{"from": {from.Format(time.RFC3339)}, "to": {to.Format(time.RFC3339Nano)}}.Encode()
	tab.OpenURL(pageURL)
	tab.WaitForText(".figures div:nth-child(2)", fmt.Sprint("Failed", len(failed.Traces)))
	tab.WaitForText(firstValue, "service.version = 1.5.0100%")
	tab.WaitForText(".map-node.failed", "card-gateway")
	tab.WaitForText("td:has(.failing-span)", "card-gateway on agent-3")
	tab.CheckLayout("incident")

	// Each of these figures stands for all failed traces.
	for _, link := range []string{".figures div:nth-child(2) a", "[aria-label^=Failed] .legend .muted", firstValue + " a", ".origins a", ".map-node.failed", ".edge.failed"} {
		tab.OpenURL(pageURL)
		tab.WaitUntil(fmt.Sprintf("document.querySelector(%q).dispatchEvent(new MouseEvent('click')), true", link))
		tab.WaitUntil(fmt.Sprintf("location.pathname === '/' && document.querySelectorAll('.trace-link').length === %d", len(failed.Traces)))
	}
	tab.CheckLayout("search-failures")
	tab.ClickElement(".trace-link")
	tab.WaitForText(".row[aria-selected=true]", "card-gateway")
	tab.WaitForText(".details", "1.5.0")

	tab.OpenURL(pageURL)
	tab.WaitUntil(`(sessionStorage.count = /: (\d+) traces/.exec(document.querySelector('.rate-bar').title)[1]) > 0`)
	tab.ClickElement(".rate-bar")
	tab.WaitUntil(`location.pathname === '/' && document.querySelectorAll('.trace-link').length === Number(sessionStorage.count)`)

	// A stall of the machine makes other requests slow too, in any service. So the rank is checked for those that the demo delays.
	const delayedQuery = `{ event:name = "feature cache miss" }`
	countSlowTraces := func(query string) int {
		page, err := coordinator.Client.ListTraces(t.Context(), client.Query{From: from, To: to, Trigger: "slow", TraceQL: query, Limit: 1000, ReadTime: 50 * time.Second})
		require.NoError(t, err)
		return len(page.Traces)
	}
	slowCount, delayedCount := countSlowTraces(""), countSlowTraces(delayedQuery)
	tab.OpenURL(pageURL + "&" + url.Values{"trigger": {"slow"}, "q": {delayedQuery}}.Encode())
	tab.WaitUntil(fmt.Sprintf("document.querySelector('.figures div').textContent === 'Traces%d'", delayedCount))
	tab.WaitForText(".origins a:first-child", "fraud")

	tab.OpenURL(pageURL)
	tab.ClickElement(".legend .select[href$='trigger=slow']")
	tab.WaitForText(comparisonPanel+" h2", "Traces with the trigger slow")
	tab.WaitForText(".origins a", "fraud")
	if otherCount := slowCount - delayedCount; otherCount < delayedCount/2 {
		tab.WaitForText(".origins a:first-child", "fraud")
	}
	tab.WaitUntil("setTimeout(() => history.back()), true")
	tab.WaitForText(comparisonPanel+" h2", "Failed traces")
	tab.WaitForText(firstValue, "1.5.0")

	// The first cell has the longest traces. The page lists at most 8 of a region's.
	tab.DragPointer(".cell", ".cell:nth-child(3)")
	tab.WaitUntil(`['min_ms', 'max_ms', 'start', 'end'].every((name) => new URLSearchParams(location.search).has(name))`)
	tab.WaitUntil(`(() => {
		const region = document.querySelector('.region').getBoundingClientRect();
		const isInside = ({x, y, width, height}) => x + width / 2 > region.left && x + width / 2 < region.right && y + height / 2 > region.top && y + height / 2 < region.bottom;
		const count = [...document.querySelectorAll('.cell')].filter((cell) => isInside(cell.getBoundingClientRect())).reduce((sum, cell) => sum + parseInt(cell.title), 0);
		return count >= 2 && document.querySelectorAll('.trace-link').length === Math.min(count, 8);
	})()`)
	tab.WaitForText(comparisonPanel, "spans that take at least half of their trace")
	tab.CheckLayout("incident-region")
	tab.ClickElement(".actions a[href*='from='][href*='min_ms=']")
	tab.WaitUntil(`!location.search.includes('start=') && document.querySelector('.region:not([hidden])') !== null`)

	tab.OpenURL(pageURL + "&min_ms=0&max_ms=300") // Only failed requests are that short.
	tab.WaitForText(comparisonPanel, "spans in which an error starts")

	tab.OpenURL(coordinator.APIURL + "/incident")
	tab.SendKeys("[name=q]", `{ resource.service.name = "ledger" }`+kb.Enter)
	tab.WaitForText("[aria-label^=Failed]", "None of these traces has an error")
	for query, expected := range map[string]string{"q=%7B+name+%3D+%7D": "column 10", "min_ms=x": "expected milliseconds", "other=1": "unknown parameter", "range=custom": "needs its start"} {
		tab.OpenURL(coordinator.APIURL + "/incident?" + query)
		tab.WaitForText(".notice.error", expected)
	}
}
