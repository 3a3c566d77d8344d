package e2e

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
)

func TestTraceNearTheMemoryLimitIsReadInParts(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test reads /proc")
	}
	t.Parallel()
	const limitBytes = 128 * bytesize.MB
	binary := filepath.Join(t.TempDir(), "retrace")
	require.NoError(t, buildRetrace(binary, "-race=false"))
	cluster := startCluster(t, localcluster.Options{Binary: binary, Coordinators: 4, Shards: 1, HostNames: []string{"a"}, BufferBytes: bytesize.GB})
	id := storeLargeTrace(t, cluster)
	expected := waitForTrace(t, cluster.Coordinators[0], id)
	for _, node := range cluster.Coordinators {
		node.Stop()
		node.Command = append(node.Command, "--memory-limit="+bytesize.Size(limitBytes).String())
		require.NoError(t, node.Start())
	}
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), cluster.Coordinators...))
	for _, node := range cluster.Coordinators { // One of the four holds no replica, and forwards the read.
		actual, err := node.Client.GetTrace(newWaitContext(t), id)
		require.NoError(t, err, node.Name)
		require.Equal(t, expected.Hosts, actual.Hosts)
		require.True(t, string(expected.Protobuf) == string(actual.Protobuf), "the spans that %s returns differ", node.Name)
		t.Logf("the peak of %s is %d MB", node.Name, readPeakMemory(t, node)/bytesize.MB)
		require.Less(t, readPeakMemory(t, node), int64(limitBytes))
	}
}
