package durable

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLinkFilesFollowsReplacementsAndRemovals(t *testing.T) {
	source, target := t.TempDir(), filepath.Join(t.TempDir(), "child")
	readTarget := func() map[string]string {
		entries, err := os.ReadDir(target)
		require.NoError(t, err)
		contents := map[string]string{}
		for _, entry := range entries {
			content, err := os.ReadFile(filepath.Join(target, entry.Name()))
			require.NoError(t, err)
			contents[entry.Name()] = string(content)
		}
		return contents
	}
	for _, name := range []string{"kept.pack", "replaced.pack", "removed.pack", "other.tmp"} {
		require.NoError(t, WriteFile(filepath.Join(source, name), []byte("old")))
	}
	require.NoError(t, LinkFiles(source, target, ".pack"))
	require.NoError(t, WriteFile(filepath.Join(source, "replaced.pack"), []byte("new")))
	require.NoError(t, os.Remove(filepath.Join(source, "removed.pack")))
	require.NoError(t, LinkFiles(source, target, ".pack"))

	require.NoError(t, Unshare(filepath.Join(source, "kept.pack")))
	require.NoError(t, os.Truncate(filepath.Join(source, "kept.pack"), 1))
	require.Equal(t, map[string]string{"kept.pack": "old", "replaced.pack": "new"}, readTarget())
}
