package membership

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/raftgroup"
)

func TestRemovedNodeCountsTheReplicasThatItHasNotOpened(t *testing.T) {
	host, err := raftgroup.NewHost(raftgroup.HostOptions{LogDirectory: t.TempDir(), MarkDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer host.Close()
	replicas := replicaSet{cluster: &Cluster{config: Config{Name: "removed", DataDirectory: t.TempDir()}, raftHost: host}}
	require.NoError(t, os.MkdirAll(replicas.getDirectory(1), 0o700))
	require.ErrorContains(t, replicas.checkReady(&Topology{Shards: make([][]string, 2)}), "holds 1 replicas")
}
