package api

import (
	"fmt"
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
