package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver/browser"
)

func TestWebUIAndCLISeparateAGapFromAnUnverifiedHost(t *testing.T) {
	t.Parallel()
	tab, cluster := browser.Start(t), startCollectionCluster(t)
	apiURL, wholeID, partialID := cluster.Coordinators[0].APIURL, newTraceID(), newTraceID()
	cluster.writeChain(t, wholeID, "front", "middle")
	cluster.writeChain(t, partialID, "front", "middle", "back")
	cluster.Agents[2].Kill()
	cluster.collectTrace(t, wholeID)
	cluster.collectTrace(t, partialID)

	tab.OpenURL(apiURL + "/traces/" + wholeID.String())
	tab.WaitForText("h1 .badge.ok", "no gap")
	tab.WaitForText(".unverified summary", "agent-2")
	tab.WaitUntil(`document.querySelectorAll('[role=treeitem]').length === 2 && document.querySelector('.warning, .error') === null`)
	tab.ClickElement(".unverified summary")
	tab.CheckLayout("trace-no-gap")
	checkOutput(t, "get "+wholeID.String()+" --url "+apiURL, "none (no record refers", "unverified")

	tab.OpenURL(apiURL + "/traces/" + partialID.String())
	tab.WaitForText("h1 .badge:is(.warning, .error)", "incomplete")
	tab.ClickElement(".notice button")
	tab.WaitForText(".row[aria-selected=true]:has(.badge)", "agent-2")
	tab.CheckLayout("trace-absent-host")

	tab.OpenURL(apiURL)
	tab.WaitForText("tr:has([href$='"+wholeID.String()+"'])", "no gap")
	tab.CheckLayout("search-gaps")
	for gap, expectedID := range map[string]client.TraceID{client.GapNone: wholeID, client.GapSuspected: partialID} {
		tab.SetValue("[name=gap]", gap)
		tab.ClickElement(".filters button")
		tab.WaitUntil(fmt.Sprintf(`location.search === '?gap=%s' && [...document.querySelectorAll('td .identifier')].map((id) => id.textContent).join() === '%s'`, gap, expectedID))
	}

	tab.OpenURL(apiURL)
	tab.SendKeys("[name=q]", `{ name = "middle" }`+kb.Enter)
	tab.WaitForText(".matched-span", "middle")
	tab.CheckLayout("search-traceql")
	tab.ClickElement(".matched-span a")
	tab.WaitForText(".details h2", "middle")
	tab.OpenURL(apiURL + "/?q=%7B+name+%3D+%7D")
	tab.WaitForText(".notice.error", "column 10")
}
