package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// The control keeps the record, which an earlier release does not write.
func TestMemberWithoutARecordRefusesAnotherPrefix(t *testing.T) {
	isControl := testutil.StartKnownIssue(t)
	member := startS3Cluster(t, 3).Coordinators[2]
	path := filepath.Join(member.DataDirectory, "bucket-location")
	testutil.WaitForSuccess(t, func() error {
		_, err := os.Stat(path)
		return err
	})
	member.Kill()
	if !isControl {
		require.NoError(t, os.Remove(path))
	}
	member.Command = append(member.Command, "--s3-prefix=misspelled")
	require.NoError(t, member.Start())
	var isReady bool
	testutil.WaitUntil(t, "the member is ready or refuses the prefix", func() bool {
		isReady = member.Client.CheckReady(t.Context()) == nil
		return isReady || checkUnreadyReason(t, member, "misspelled") == nil
	})
	require.False(t, isReady, "known issue")
}
