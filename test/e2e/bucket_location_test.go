package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// restartWithoutRecord restarts the members as an upgrade from a release that records no location does. The first misspelledCount get another prefix.
func restartWithoutRecord(t *testing.T, members []*localcluster.Node, misspelledCount int) {
	for _, member := range members {
		testutil.WaitForSuccess(t, func() error {
			_, err := os.Stat(filepath.Join(member.DataDirectory, "bucket-location"))
			return err
		})
	}
	for _, member := range members {
		member.Kill()
		require.NoError(t, os.Remove(filepath.Join(member.DataDirectory, "bucket-location")))
	}
	for index, member := range members {
		if index < misspelledCount {
			member.Command = append(member.Command, "--s3-prefix=misspelled")
		}
		require.NoError(t, member.Start())
	}
}

func requireRefusedPrefix(t *testing.T, member *localcluster.Node, expectedReason string) {
	var isReady bool
	testutil.WaitUntil(t, "the member is ready or refuses the prefix", func() bool {
		isReady = member.Client.CheckReady(t.Context()) == nil
		return isReady || checkUnreadyReason(t, member, "misspelled may not be the cluster's: "+expectedReason) == nil
	})
	require.False(t, isReady)
}

func TestMemberWithoutARecordRefusesAnotherPrefix(t *testing.T) {
	runCasesConcurrently(t, map[string]func(*testing.T){
		"the others have a record": func(t *testing.T) {
			cluster := startS3Cluster(t, 3)
			testutil.WaitUntil(t, "another member has a record", func() bool {
				_, err := os.Stat(filepath.Join(cluster.Coordinators[0].DataDirectory, "bucket-location"))
				return err == nil
			})
			restartWithoutRecord(t, cluster.Coordinators[2:], 1)
			requireRefusedPrefix(t, cluster.Coordinators[2], "coordinator")
			storeOneSpanTraces(t, cluster, 12)
		},
		"no member has a record or a trace": func(t *testing.T) {
			cluster := startS3Cluster(t, 3)
			restartWithoutRecord(t, cluster.Coordinators, 1)
			requireRefusedPrefix(t, cluster.Coordinators[0], "most coordinators")
			testutil.WaitForSuccess(t, func() error { return cluster.Coordinators[1].Client.CheckReady(t.Context()) })
		},
		"all members have the wrong prefix": func(t *testing.T) {
			cluster := startS3Cluster(t, 3)
			storeOneSpanTraces(t, cluster, 12)
			restartWithoutRecord(t, cluster.Coordinators, 3)
			requireRefusedPrefix(t, cluster.Coordinators[0], "no object has the prefix")
		},
	})
}
