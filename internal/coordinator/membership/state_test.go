package membership

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestApplyCommand(t *testing.T) {
	register := func(name string, incarnation uint64) *command {
		return &command{RegisterHosts: []HostRecord{{HostInfo: model.HostInfo{Name: name, Incarnation: incarnation}}}}
	}
	reset := &command{Reset: &clusterState{Version: 1, Topology: &Topology{Version: 1}}}
	actual := &clusterState{}
	for _, c := range []*command{
		register("before the reset", 1), reset,
		register("c", 1), register("a", 1), register("b", 1), register("a", 2), register("a", 2), register("c", 1),
		{RemoveHosts: []string{"b", "unknown"}},
		{Topology: &Topology{Version: 2, ClusterID: "first"}}, {Topology: &Topology{Version: 2, ClusterID: "concurrent"}},
		reset,
	} {
		decoded, err := decodeCommand(encodeVersioned(c))
		require.NoError(t, err)
		actual, err = actual.applyCommand(decoded)
		require.NoError(t, err)
	}
	expected := &clusterState{
		Version: 12, Topology: &Topology{Version: 2, ClusterID: "first"},
		Hosts: []*HostRecord{{HostInfo: model.HostInfo{Name: "a", Incarnation: 2, Reincarnated: true}}, {HostInfo: model.HostInfo{Name: "c", Incarnation: 1}}},
	}
	require.Equal(t, string(encodeVersioned(expected)), string(encodeVersioned(actual)))
}

func TestRegistryKeepsServicesOfRestartedAgent(t *testing.T) {
	state := &clusterState{Topology: new(Topology)}
	registerServices := func(services ...string) []string {
		state, _ = state.applyCommand(&command{RegisterHosts: []HostRecord{{HostInfo: model.HostInfo{Name: "host", Services: services}}}})
		return state.Hosts[0].Services
	}
	registerServices("checkout", "ledger")
	if !state.containsHost(HostRecord{HostInfo: model.HostInfo{Name: "host", Services: []string{"ledger"}}}) {
		t.Error("a subset of the registered services would be submitted again")
	}
	if expected, actual := []string{"checkout", "ledger", "risk"}, registerServices("risk"); !slices.Equal(expected, actual) {
		t.Errorf("expected %q, actual %q", expected, actual)
	}
	for index := range maxServicesPerHost {
		registerServices("checkout", strconv.Itoa(index))
	}
	if actual := registerServices(); len(actual) != maxServicesPerHost || actual[0] != "checkout" || actual[1] != "1" {
		t.Errorf("expected only the oldest unannounced services to be dropped, actual %d that start with %q", len(actual), actual[:2])
	}
}
