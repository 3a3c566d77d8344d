package membership

import (
	"reflect"
	"testing"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestApplyCommand(t *testing.T) {
	register := func(name string, incarnation uint64) *command {
		return &command{RegisterHosts: []model.HostInfo{{Name: name, Incarnation: incarnation}}}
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
		decoded, err := decodeVersioned[command](encodeVersioned(c))
		requireNoError(t, err)
		actual = actual.applyCommand(decoded)
	}
	expected := &clusterState{
		Version: 12, Topology: &Topology{Version: 2, ClusterID: "first"},
		Hosts: []model.HostInfo{{Name: "a", Incarnation: 2, Reincarnated: true}, {Name: "c", Incarnation: 1}},
	}
	if !reflect.DeepEqual(expected, actual) {
		t.Errorf("expected %s, actual %s", encodeVersioned(expected), encodeVersioned(actual))
	}
}
