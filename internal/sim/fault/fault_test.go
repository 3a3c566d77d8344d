package fault

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// newTestInjector has coordinators a to e. Shard 1 has no leader, and e has no replica.
func newTestInjector(t *testing.T) *injector {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(writer, http.StatusOK, model.ClusterStatus{Shards: []model.ShardStatus{
			{Leader: "b", Replicas: []string{"a", "b", "c"}}, {Shard: 1, Replicas: []string{"b", "c", "d"}},
		}})
	}))
	t.Cleanup(server.Close)
	var nodes []*localcluster.Node
	for name := range strings.SplitSeq("abcde", "") {
		nodes = append(nodes, &localcluster.Node{Name: name, Client: client.New(server.URL, "")})
	}
	return &injector{coordinators: newProcesses(nodes)}
}

func claimNames(t *testing.T, in *injector, fault scenario.Fault) string {
	var names []string
	for _, target := range in.claimTargets(t.Context(), fault, in.listCandidates(scenario.Occurrence{Fault: fault})) {
		names = append(names, target.node.Name)
	}
	slices.Sort(names)
	return strings.Join(names, "")
}

func TestTargetsHaveTheRole(t *testing.T) {
	for fault, expected := range map[scenario.Fault]string{
		{Target: scenario.TargetCoordinatorLeader, Count: 2}:                           "b",
		{Target: scenario.TargetCoordinatorLeader, Shard: 3, Count: scenario.All}:      "bcd",
		{Target: scenario.TargetCoordinatorFollower, Count: 2}:                         "ac",
		{Target: scenario.TargetCoordinator, Count: scenario.All}:                      "abc",
		{Target: scenario.TargetCoordinator, Shard: scenario.All, Count: scenario.All}: "abcd",
		{Target: scenario.TargetStorageNode, Count: 9}:                                 "abcd",
	} {
		if actual := claimNames(t, newTestInjector(t), fault); actual != expected {
			t.Errorf("%+v chose %q, expected %q", fault, actual, expected)
		}
	}
}

func TestProcessWithAnActiveFaultIsNotChosen(t *testing.T) {
	in, fault := newTestInjector(t), scenario.Fault{Target: scenario.TargetCoordinatorFollower, Count: 1}
	if actual := claimNames(t, in, fault) + "," + claimNames(t, in, fault) + "," + claimNames(t, in, fault); actual != "a,c," && actual != "c,a," {
		t.Fatalf("three faults chose %q, expected each follower once and then none", actual)
	}
}

func TestDiskModes(t *testing.T) {
	for mode, expected := range map[string]string{
		scenario.DiskKept:  "1.complete= 2.pack=new 3.pack=new log=new ",
		scenario.DiskEmpty: "",
		scenario.DiskOld:   "1.complete= 1.pack=old 2.pack=old log=old ",
	} {
		target := &process{node: &localcluster.Node{DataDirectory: filepath.Join(t.TempDir(), "data")}}
		shard, old, updated := filepath.Join(target.node.DataDirectory, "shard"), &fstest.MapFile{Data: []byte("old")}, []byte("new")
		var snapshot diskSnapshot
		err := errors.Join(
			os.CopyFS(shard, fstest.MapFS{"1.pack": old, "1.complete": {}, "2.pack": old, "log": old}),
			snapshot.create([]*process{target}),
			os.Remove(filepath.Join(shard, "1.pack")),
			os.WriteFile(filepath.Join(shard, "2.pack"), updated, 0o600),
			os.WriteFile(filepath.Join(shard, "3.pack"), updated, 0o600),
			os.WriteFile(filepath.Join(shard, "log"), updated, 0o600),
			snapshot.applyDiskMode(target, mode),
		)
		var actual string
		entries, _ := os.ReadDir(shard)
		for _, entry := range entries {
			content, _ := os.ReadFile(filepath.Join(shard, entry.Name()))
			actual += fmt.Sprintf("%s=%s ", entry.Name(), content)
		}
		if err != nil || actual != expected {
			t.Errorf("disk %s has %q, %v; expected %q", mode, actual, err, expected)
		}
	}
}

func TestRandomSchedules(t *testing.T) {
	for seed := range int64(200) {
		s := &scenario.Scenario{Seed: seed, DurationS: 40}
		faults := GenerateSchedule(s)
		var fullRestartCount, diskLossCount, overlapCount int
		for index, fault := range faults {
			if fault.AtS < 0 || fault.AtS+fault.DurationS > s.DurationS {
				t.Fatalf("seed %d: %+v is outside the run", seed, fault)
			}
			if fault.Count == scenario.All {
				fullRestartCount++
			}
			if !fault.TargetsAgents() && fault.Disk != scenario.DiskKept {
				diskLossCount++
			}
			if index > 0 && fault.AtS < faults[index-1].AtS+faults[index-1].DurationS {
				overlapCount++
			}
		}
		if fullRestartCount != 1 || diskLossCount != 1 || overlapCount == 0 {
			t.Fatalf("seed %d: %d full restarts, %d lost disks and %d overlaps; expected 1, 1 and some", seed, fullRestartCount, diskLossCount, overlapCount)
		}
		if !slices.Equal(faults, GenerateSchedule(s)) {
			t.Fatalf("seed %d gave two different schedules", seed)
		}
	}
}
