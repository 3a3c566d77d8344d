package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestSettingsUpdateThatIsOvertakenCommitsOnce(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, localcluster.Options{Shards: 1}).Coordinators
	readSettings := func() string {
		current, err := nodes[1].Client.GetSettings(t.Context())
		require.NoError(t, err)
		return string(current)
	}
	nodes[2].Pause() // An update waits for this node between its commit and its response.
	var updates errgroup.Group
	for index, step := range []struct{ document, previousRevision string }{
		{`{"trigger_limits": {"error": "mute"}}`, `"revision":0`}, {`{"trigger_limits": {}, "revision": 1}`, `"revision":1`},
	} {
		updates.Go(func() error {
			_, err := nodes[index].Client.UpdateSettings(t.Context(), []byte(step.document))
			return err
		})
		testutil.WaitUntil(t, "the update is visible", func() bool { return !strings.Contains(readSettings(), step.previousRevision) })
	}
	nodes[2].Resume()
	require.NoError(t, updates.Wait())
	require.Contains(t, readSettings(), `"revision":2`)
	require.Contains(t, readSettings(), `"trigger_limits":{}`)
}
