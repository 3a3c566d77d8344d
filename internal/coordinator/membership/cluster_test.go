package membership

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
)

func requireError(t *testing.T, expected, actual error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("expected error %q, actual %v", expected, actual)
	}
}

func TestInitializeNeedsAllPeersAndSucceedsOnce(t *testing.T) {
	f := startFleet(t, 3, 3, 0)
	requireError(t, errNotInitialized, f.nodes[0].CheckReady())
	f.stopNodes(f.nodes[2])
	requireError(t, ErrUnavailable, f.nodes[0].Initialize(t.Context(), 0, 0))
	f.startNodes(f.nodes[2])

	results := make(chan error)
	for _, node := range f.nodes {
		go func() { results <- node.Initialize(t.Context(), 0, 0) }()
	}
	successCount := 0
	for range f.nodes {
		if err := <-results; err == nil {
			successCount++
		} else if !errors.Is(err, ErrAlreadyInitialized) {
			t.Error(err)
		}
	}
	if successCount != 1 {
		t.Fatalf("expected 1 successful call, actual %d", successCount)
	}
	f.waitForPlacement(f.nodes[0])
	f.eraseDisks(f.nodes[0])
	f.startNodes(f.nodes[0])
	requireError(t, ErrAlreadyInitialized, f.nodes[0].Initialize(t.Context(), 0, 0))
}

func TestEveryDiskIsErasedInTurn(t *testing.T) {
	f := startFleet(t, 3, 3, 0)
	f.initializeCluster(3)
	for i, node := range f.nodes {
		f.eraseDisks(node)
		f.startNodes(node)
		f.verifyShards(f.nodes[(i+1)%3])
		f.waitUntil("the metadata replica is ready", func() bool { return node.replicas.getGroup(metadataGroup).GetStatus().Ready })
	}
}

func TestAddRemoveAndReplaceNodes(t *testing.T) {
	f := startFleet(t, 5, 3, 0)
	f.initializeCluster(4)
	ctx, admin := t.Context(), f.nodes[2]
	requireError(t, ErrInvalidRequest, admin.RemoveNode(ctx, "node-0"))
	requireError(t, ErrInvalidRequest, admin.RemoveNode(ctx, "unknown"))
	requireError(t, ErrInvalidRequest, admin.ReplaceNode(ctx, "node-0", admin.config.AdvertiseAddress))
	for range 2 {
		require.NoError(t, admin.AddNode(ctx, f.nodes[3].config.AdvertiseAddress))
	}
	require.NoError(t, admin.RemoveNode(ctx, "node-0")) // The moves of the addition are still in progress.
	f.stopNodes(f.nodes[0])
	f.startNodes(f.nodes[0])
	f.waitForPlacement(admin)
	f.waitUntil("the removed node has deleted its replicas", func() bool {
		directories, err := os.ReadDir(filepath.Join(f.nodes[0].config.DataDirectory, "shards"))
		return err == nil && len(directories) == 0 && strings.Contains(fmt.Sprint(f.nodes[0].CheckReady()), "holds 0 replicas")
	})
	f.stopNodes(f.nodes[:2]...)
	require.NoError(t, admin.ReplaceNode(ctx, "node-1", f.nodes[4].config.AdvertiseAddress))
	f.waitForPlacement(admin)
	f.verifyShards(admin)
}

func TestReplaceChangesAddressOfNode(t *testing.T) {
	f := startFleet(t, 4, 3, 0)
	f.initializeCluster(2)
	old, moved := f.nodes[1], f.nodes[3]
	f.stopNodes(old, moved)
	moved.config.Name, moved.config.DataDirectory = old.config.Name, old.config.DataDirectory
	f.startNodes(moved)
	require.NoError(t, f.nodes[0].ReplaceNode(t.Context(), old.config.Name, moved.config.AdvertiseAddress))
	f.verifyShards(f.nodes[0])
}

func TestForceRecoveryFromOneNode(t *testing.T) {
	f := startFleet(t, 3, 3, 0)
	f.initializeCluster(2)
	survivor := f.nodes[2]
	survivor.RegisterHost(HostRecord{HostInfo: model.HostInfo{Name: "before"}})
	f.waitForHostCount(1, survivor)
	f.eraseDisks(f.nodes[:2]...)
	f.startNodes(f.nodes[:2]...)
	_, err := survivor.ForceRecovery(t.Context(), false)
	requireError(t, raftgroup.ErrDataLossNotAccepted, err)
	results, err := survivor.ForceRecovery(t.Context(), true)
	require.NoError(t, err)
	require.Len(t, results, 3)
	for index, actual := range results {
		require.Equal(t, raftgroup.Recovery{Group: formatGroupName(index + metadataGroup), Action: raftgroup.RecoveryRebuilt, Source: "node-2", LossUnknown: index > 0}, actual)
	}
	f.verifyShards(survivor)
	f.nodes[0].RegisterHost(HostRecord{HostInfo: model.HostInfo{Name: "after"}})
	f.waitForHostCount(2, f.nodes...)
}

func TestEveryNodeRegistersAndCachesAllHosts(t *testing.T) {
	const hostCount = 4000
	f := startFleet(t, 7, 7, 0)
	f.initializeCluster(3)
	for _, node := range f.nodes {
		for i := range hostCount {
			node.RegisterHost(HostRecord{HostInfo: model.HostInfo{Name: fmt.Sprint("host-", i), Services: []string{"service"}, Incarnation: uint64(i)}})
		}
	}
	f.waitForHostCount(hostCount, f.nodes...)
	nonVoter := f.nodes[6]
	if nonVoter.replicas.getGroup(metadataGroup) != nil {
		t.Fatalf("expected 5 metadata nodes without node-6, actual %v", nonVoter.GetTopology().MetadataNodes)
	}
	f.stopNodes(f.nodes...)
	f.startNodes(nonVoter)
	if actual := len(nonVoter.GetHosts()); actual != hostCount {
		t.Errorf("expected %d cached hosts, actual %d", hostCount, actual)
	}

	require.NoError(t, os.Truncate(filepath.Join(f.nodes[5].config.DataDirectory, "cluster-state"), 100))
	f.startNodes(f.nodes[5])
	f.waitForHostCount(hostCount, f.nodes[5])
}

func TestSilentHostLeavesFleetStaysListedAndReturns(t *testing.T) {
	for name, hostExpiry := range map[string]time.Duration{"decommissioned": time.Hour, "expired": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 3, 3, hostExpiry)
			f.initializeCluster(1)
			node := f.nodes[2]
			node.responsive.Store(&HostRecord{HostInfo: model.HostInfo{Name: "connected"}})
			node.RegisterHost(HostRecord{HostInfo: model.HostInfo{Name: "connected"}})
			node.RegisterHost(HostRecord{HostInfo: model.HostInfo{Name: "silent"}})
			f.waitForHostCount(2, node)
			if name == "decommissioned" {
				requireError(t, ErrInvalidRequest, node.DecommissionHost(t.Context(), "connected"))
				requireError(t, ErrInvalidRequest, node.DecommissionHost(t.Context(), "unknown"))
				require.NoError(t, node.DecommissionHost(t.Context(), "silent"))
			}
			for _, observer := range f.nodes {
				f.waitUntil("the silent host has left", func() bool {
					return len(observer.GetHosts()) == 2 && observer.GetHosts()[1].Departure.Cause == Cause(name)
				})
				require.False(t, observer.GetHosts()[0].HasDeparted())
			}
			f.nodes[1].responsive.Store(&HostRecord{HostInfo: model.HostInfo{Name: "silent"}})
			f.waitUntil("the host is back", func() bool { return !node.GetHosts()[1].HasDeparted() })
		})
	}
}

func TestOpenRefusesInvalidConfig(t *testing.T) {
	running := startFleet(t, 1, 1, 0).nodes[0].config
	for expected, change := range map[string]func(*Config){
		"another coordinator":  func(*Config) {},
		"--data-dir is":        func(c *Config) { c.DataDirectory = "" },
		"--advertise-address":  func(c *Config) { c.AdvertiseAddress = "0.0.0.0:7481" },
		"is inside --data-dir": func(c *Config) { c.MarkDirectory = filepath.Join(c.DataDirectory, "marks") },
	} {
		config := running
		change(&config)
		if _, err := Open(config, nil, nil, nil, nil, nil); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}

func TestInitializeWaitsForAStalledDisk(t *testing.T) {
	f := startFleet(t, 3, 3, 0)
	fileMutex := &f.nodes[1].cache.fileMutex
	fileMutex.Lock()
	time.AfterFunc(requestTimeout+time.Second, fileMutex.Unlock)
	require.NoError(t, f.nodes[0].Initialize(t.Context(), 1, 0))
	f.waitUntil("the node with the stalled disk is ready", func() bool { return f.nodes[1].CheckReady() == nil })
}

func TestInitializeWaitsForABrieflyPausedPeer(t *testing.T) {
	f := startFleet(t, 3, 3, 0)
	original, paused, resumeAt := f.nodes[1].mux.Load(), http.NewServeMux(), time.Now().Add(requestTimeout+time.Second)
	paused.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Until(resumeAt))
		original.ServeHTTP(w, r)
	})
	f.nodes[1].mux.Store(paused)
	require.NoError(t, f.nodes[0].Initialize(t.Context(), 1, 0))
}
