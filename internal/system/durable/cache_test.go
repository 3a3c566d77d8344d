package durable

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileCacheReusesNoDescriptorThatIsBusyFailedOrUnlinked(t *testing.T) {
	var cache FileCache[int]
	path := filepath.Join(t.TempDir(), "file")
	open := func() (*os.File, error) { return os.OpenFile(path, os.O_WRONLY, 0) }
	require.NoError(t, os.WriteFile(path, []byte("abc"), 0o600))
	var failed *os.File
	require.ErrorIs(t, cache.Write(0, open, func(outer *os.File, size int64) error {
		require.EqualValues(t, 3, size)
		require.NoError(t, cache.Write(0, open, func(inner *os.File, _ int64) error {
			require.NotSame(t, outer, inner)
			return nil
		}))
		failed = outer
		return io.ErrShortWrite
	}), io.ErrShortWrite)
	require.ErrorIs(t, failed.Sync(), os.ErrClosed)
	require.NoError(t, os.Remove(path))
	require.ErrorIs(t, cache.Write(0, open, func(*os.File, int64) error { return nil }), os.ErrNotExist)
}
