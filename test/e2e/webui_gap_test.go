package e2e

import (
	"testing"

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
}
