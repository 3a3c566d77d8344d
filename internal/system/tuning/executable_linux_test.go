package tuning

import (
	"io"
	"runtime/pprof"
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

func TestReleaseExecutablePagesAgainLowersResidentFilePages(t *testing.T) {
	process, err := procfs.Self()
	require.NoError(t, err)
	require.NoError(t, ReleaseExecutablePages())
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(io.Discard, 0)) // It maps pages that this test needs no more.
	before, err := process.ProcSMapsRollup()
	require.NoError(t, err)
	ReleaseExecutablePagesAgain()
	after, err := process.ProcSMapsRollup()
	require.NoError(t, err)
	require.Less(t, after.Rss-after.Anonymous, before.Rss-before.Anonymous)
}
