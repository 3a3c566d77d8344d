package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dalmora-pay/retrace/internal/model"
)

func newHealthyStatus(hostCount int) model.ClusterStatus {
	status := model.ClusterStatus{
		Health: model.HealthOK, Problems: []model.Problem{}, Coordinators: []model.CoordinatorStatus{}, Shards: []model.ShardStatus{},
		Triggers: []model.TriggerCounts{},
	}
	for index := range hostCount {
		status.Hosts = append(status.Hosts, model.AgentStatus{Host: fmt.Sprint("host-", index), Services: []string{"web"}, Connected: true, HistorySeconds: 600})
	}
	return status
}

func TestWebUISortsHostsWhenFewBuffersAreFull(t *testing.T) {
	tab := startParallelBrowser(t)
	for _, row := range []struct {
		fullCount    int
		pinPressure  float64
		expectedHost string
	}{{27, 0.82, "host-59"}, {0, 0.2, "host-59"}, {1, 0.2, "host-10"}} {
		backend := newFakeBackend()
		backend.status = newHealthyStatus(60)
		for index := range row.fullCount {
			backend.status.Hosts[10+index].Wrapped, backend.status.Hosts[10+index].HistorySeconds = true, 20
		}
		backend.status.Hosts[59].PinPressure = row.pinPressure
		tab.OpenURL(startServer(t, backend, "") + "/cluster")
		tab.WaitForText("[aria-label=Hosts] tbody tr:first-child", row.expectedHost)
	}
}

func TestWebUIDoesNotReportDisconnectedBufferAsNotFull(t *testing.T) {
	tab, backend := startParallelBrowser(t), newFakeBackend()
	backend.status = newHealthyStatus(2)
	backend.status.Hosts[0].Connected, backend.status.Hosts[0].Wrapped = false, true
	tab.OpenURL(startServer(t, backend, "") + "/cluster")
	tab.WaitForText(".figures", "no connected host has a full buffer")
}

func TestWebUIFocusFollowsTriggerName(t *testing.T) {
	tab := startParallelBrowser(t)
	proxy, status := startOverrideProxy(t, newFakeBackend()), newHealthyStatus(1)
	status.Triggers = []model.TriggerCounts{{Name: "focused", Accepted: 1}}
	proxy.setJSON("/api/v1/status", status)
	tab.OpenURL(proxy.url + "/cluster")
	accelerateTimers(tab)
	tab.SendKeys("[aria-label=Triggers] a", "")
	for _, addedCount := range []int{1, 15} { // The second update moves the name to another page.
		for index := range addedCount {
			status.Triggers = append(status.Triggers, model.TriggerCounts{Name: fmt.Sprintf("busy-%d-%d", addedCount, index), Accepted: 9})
		}
		proxy.setJSON("/api/v1/status", status)
		tab.WaitForText("[aria-label=Triggers]", fmt.Sprintf("busy-%d-", addedCount))
		tab.WaitUntil(`document.activeElement.search === '?trigger=focused'`)
	}
	status.Triggers = append(status.Triggers[1:], model.TriggerCounts{Name: "replacement"})
	proxy.setJSON("/api/v1/status", status)
	tab.WaitUntil(`document.activeElement === document.body`)
}

func TestWebUIKeepsTheClusterLinkUnderThePointer(t *testing.T) {
	tab := startParallelBrowser(t)
	proxy, status := startOverrideProxy(t, newFakeBackend()), newHealthyStatus(1)
	for _, table := range []string{"Triggers", "Unresolved"} {
		setUnresolved := func(id string) {
			proxy.setJSON("/api/v1/unresolved", map[string]any{"unresolved": []any{map[string]any{"name": "db", "setting": "s", "count": 1, "example_trace_id": id}}})
		}
		setUnresolved("01")
		status.Problems, status.Triggers = []model.Problem{}, []model.TriggerCounts{{Name: "first", Accepted: 1}}
		proxy.setJSON("/api/v1/status", status)
		tab.OpenURL(proxy.url + "/cluster")
		accelerateTimers(tab)
		tab.WaitForText("[aria-label=Unresolved]", "db")
		tab.MovePointer("[aria-label=" + table + "] a")
		tab.WaitUntil(`window.hovered = document.querySelector('a:hover'), window.expected = hovered.href + hovered.getBoundingClientRect().y, true`)

		// The rows change, and a new problem would move the whole table.
		setUnresolved("02")
		status.Triggers = append(status.Triggers, model.TriggerCounts{Name: "second", Accepted: 9})
		status.Problems = []model.Problem{{Cause: "A new problem.", Impact: "Some.", Remedy: "None."}}
		proxy.setJSON("/api/v1/status", status)
		tab.WaitUntil(`performance.clearResourceTimings(), true`)
		tab.WaitUntil(`performance.getEntriesByType('resource').filter(({name}) => name.endsWith('/status')).length >= 3`)
		tab.WaitUntil(`hovered.matches(':hover') && hovered.href + hovered.getBoundingClientRect().y === expected`)
		tab.WaitForText(".pause-notice", "paused")

		tab.MovePointer(".brand")
		tab.WaitForText(".problem", "A new problem.")
		tab.WaitForText("[aria-label=Triggers] tbody tr:first-child", "second")
		tab.WaitUntil(`document.querySelector('[href="/traces/02"]') !== null && document.querySelector('.pause-notice').textContent === ''`)
	}
}

func TestWebUIShowsTheNumbersBesideALongName(t *testing.T) {
	tab, longName := startParallelBrowser(t), strings.Repeat("W", model.MaxTriggerNameBytes)
	proxy, status := startOverrideProxy(t, newFakeBackend()), newHealthyStatus(2)
	status.Triggers = []model.TriggerCounts{{Name: longName, Accepted: 123_456, AcceptedPerSecond: 789}, {Name: "slow_checkout", Accepted: 5}}
	status.Hosts[0].Host, status.Hosts[0].Services = longName, []string{longName, longName + "2"}
	status.Hosts[0].HeaviestServices = []model.ServiceUsage{{Name: longName, BytesPerSecond: 765_000, HistorySeconds: 2}}
	status.Coordinators = []model.CoordinatorStatus{{Name: longName, Address: longName, Reachable: true, Reason: longName}}
	status.Shards = []model.ShardStatus{{Leader: longName, Replicas: []string{longName, longName}}}
	proxy.setJSON("/api/v1/status", status)
	proxy.setJSON("/api/v1/unresolved", map[string]any{"unresolved": []any{map[string]any{"name": longName, "setting": "external_destinations", "count": 42}}})
	tab.OpenURL(proxy.url + "/cluster")
	tab.WaitForText("[aria-label=Unresolved]", "42")
	tab.WaitForText(`[aria-label="Heaviest services by host"]`, "765 KB/s")
	tab.CheckLayout("cluster-long-names")
	tab.WaitUntil(`[...document.querySelectorAll('.table-frame')].filter((frame) => frame.scrollWidth <= frame.clientWidth).length === 6`)
}
