package membership

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model/version"
)

func TestUnknownFieldIsSkippedAndUnknownCommandStopsOnlyItsReplica(t *testing.T) {
	f := startFleet(t, 3, 3, 0)
	f.initializeCluster(1)
	leader := f.findLeader(metadataGroup)
	require.NoError(t, leader.ProposeAndWait(t.Context(), []byte("\x02"+`{"register_hosts": [{"name": "first", "rack": 7}]}`)))
	f.waitForHostCount(1, f.nodes...)
	require.Error(t, leader.ProposeAndWait(t.Context(), []byte("\x02"+`{"split_shard": 0, "register_hosts": [{"name": "second"}]}`)))
	node := f.nodes[0]
	f.waitUntil("the cause is reported", func() bool {
		return strings.Contains(fmt.Sprint(node.CheckReady()), `unknown command ["split_shard"]): upgrade`)
	})
	require.Len(t, node.GetHosts(), 1)
	require.NoError(t, f.findLeader(0).ProposeAndWait(t.Context(), []byte{1}))
}

func TestStateOfALaterClusterVersionIsRefused(t *testing.T) {
	_, err := decodeState(encodeVersioned(&clusterState{ClusterVersion: version.Newest + 1}))
	require.ErrorContains(t, err, "upgrade this binary")
}
