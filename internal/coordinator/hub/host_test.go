package hub

import (
	"slices"
	"testing"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestRestartedAgentKeepsItsServices(t *testing.T) {
	registered := model.HostInfo{Name: "host", Services: []string{"ledger"}, Incarnation: 1}
	announced := model.HostInfo{Name: "host", Incarnation: 2}
	registryFirst, helloFirst := newHost("host"), newHost("host")
	registryFirst.mergeInfo(registered, true)
	registryFirst.mergeInfo(announced, true)
	helloFirst.mergeInfo(announced, true)
	helloFirst.mergeInfo(registered, false)
	for _, host := range []*Host{registryFirst, helloFirst} {
		if actual := host.GetInfo(); !slices.Equal(actual.Services, registered.Services) || actual.Incarnation != 2 || !host.IsReincarnated() {
			t.Errorf("expected the registered services and incarnation 2, actual %+v", actual)
		}
	}
}
