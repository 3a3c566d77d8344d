package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestFragmentsThatThirdReleaseRebuiltWronglyAreRepaired(t *testing.T) {
	t.Parallel()
	oldBinary := testutil.GetReleaseAt(t, testutil.ThirdReleaseCommit).Binary
	cluster := startCluster(t, localcluster.Options{Binary: oldBinary, Coordinators: 4, Shards: 1, HostNames: localcluster.GetHostNames(1)})
	nodes := cluster.Coordinators
	listFiles := func(indexPattern string) (paths []string) {
		for _, node := range nodes {
			matches, err := filepath.Glob(filepath.Join(node.DataDirectory, "fragments", "*", "*-"+indexPattern+"-*.fragment"))
			require.NoError(t, err)
			paths = append(paths, matches...)
		}
		return paths
	}
	var stored []codedTrace
	testutil.WaitUntil(t, "a blob has the code 2+2", func() bool {
		stored = append(stored, storeCodedTraces(t, cluster, 10)...)
		return len(listFiles("03")) > 0
	})
	cluster.Agents[0].Kill()
	restartCoordinators := func(binary string, changeDisks func()) {
		for _, node := range nodes {
			node.Kill()
		}
		changeDisks()
		for _, node := range nodes {
			node.Command[0] = binary
			require.NoError(t, node.Start())
		}
		require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), nodes...))
	}
	var samples [][]byte
	restartCoordinators(oldBinary, func() {
		for _, path := range listFiles("0[02]") {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			if len(content) > fragment.HeaderBytes+32 {
				samples = append(samples, content[fragment.HeaderBytes:][:32])
			}
			require.NoError(t, os.Remove(path))
		}
	})
	hasWrongFragment := func() bool {
		return slices.ContainsFunc(listFiles("0[02]"), func(path string) bool {
			content, _ := os.ReadFile(path) // A repair may have replaced the file.
			return !slices.ContainsFunc(samples, func(sample []byte) bool { return bytes.Contains(content, sample) })
		})
	}
	require.True(t, hasWrongFragment())

	restartCoordinators(retraceBinary, func() {})
	testutil.WaitUntil(t, "the fragments have their original bytes", func() bool { return !hasWrongFragment() })
	restartCoordinators(retraceBinary, func() {
		for _, path := range listFiles("0[13]") {
			require.NoError(t, os.Remove(path))
		}
	})
	requireCodedTraces(t, nodes[0], stored)
}
