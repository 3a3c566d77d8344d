package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

func TestFirstStartWithCredentialsInTheFlagsOfNodes(t *testing.T) {
	t.Parallel()
	credentials := filepath.Join(t.TempDir(), "credentials")
	output, err := runRetrace(t, "admin", "credentials", credentials)
	require.NoError(t, err, output)
	options := localcluster.Options{
		Binary: retraceBinary, Coordinators: 1, Shards: 1,
		CoordinatorFlags: []string{"--retention", "1h", "--credentials-dir=" + filepath.Join(credentials, "coordinator")},
		AgentFlags:       []string{"--credentials-dir=" + filepath.Join(credentials, "agent")},
	}
	_, err = startCluster(t, options).Coordinators[0].Client.GetStatus(t.Context())
	require.NoError(t, err)

	require.NoError(t, os.Remove(filepath.Join(credentials, "coordinator", "admin.token")))
	options.DataDirectory = t.TempDir()
	ctx := newWaitContext(t)
	_, err = localcluster.Start(ctx, options)
	require.ErrorContains(t, err, "needs admin.token")
	require.NoError(t, ctx.Err())
}
