package tuning

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestReleaseExecutablePagesLowersResidentFilePages(t *testing.T) {
	process, err := procfs.Self()
	require.NoError(t, err)
	before, err := process.NewStatus()
	require.NoError(t, err)
	require.NoError(t, ReleaseExecutablePages())
	after, err := process.NewStatus()
	require.NoError(t, err)
	require.Less(t, after.RssFile, before.RssFile)
}
