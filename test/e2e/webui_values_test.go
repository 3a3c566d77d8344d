package e2e

import (
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver/browser"
)

func TestWebUIKeepsATimeInARepeatedHour(t *testing.T) {
	t.Parallel()
	tab := browser.Start(t)
	cluster := startCluster(t, localcluster.Options{Coordinators: 1})
	tab.SetTimeZone("Europe/Berlin")
	tab.OpenURL(cluster.Coordinators[0].APIURL + "/?from=2026-10-25T01:30:00Z")
	tab.WaitForText(".empty", "No stored trace matches")
	tab.SetValue("[name=max_duration]", "1h")
	tab.ClickElement(".filters button")
	tab.WaitUntil(`location.search.includes('max_duration') && new URLSearchParams(location.search).get('from') === '2026-10-25T01:30:00.000Z'`)
}

func TestWebUIFilterFindsADoubleInDecimalNotation(t *testing.T) {
	t.Parallel()
	tab := browser.Start(t)
	cluster := startCluster(t, localcluster.Options{Coordinators: 1})
	id := submitTrace(t, cluster, buildTraces(newTraceID(), "web",
		testSpan{name: "root", id: 1, customize: func(span ptrace.Span) { span.Attributes().PutDouble("small", 2e-7) }},
		testSpan{name: "child", id: 2, parentID: 1, customize: func(span ptrace.Span) { span.Attributes().PutDouble("small", 1e-7) }}))
	waitForTrace(t, cluster.Coordinators[0], id)
	tab.OpenURL(cluster.Coordinators[0].APIURL + "/traces/" + id.String())
	tab.WaitUntil(rowNames + ` === 'root,child'`)
	tab.SendKeys(`[aria-label="Filter spans"]`, "small=0.0000001")
	tab.WaitUntil(rowNames + ` === 'child'`)
}
