package reload

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestInvalidEditDoesNotUndoAChangeThatWasNeverUsed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "admin.token")
	require.NoError(t, os.WriteFile(path, []byte("leaked"), 0o600))
	var parseCount atomic.Int32
	value, err := Load(slog.New(slog.DiscardHandler), func(contents [][]byte) (string, error) {
		if parseCount.Add(1); string(contents[0]) == "invalid" {
			return "", errors.New("invalid content")
		}
		return string(contents[0]), nil
	}, path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	testutil.WaitUntil(t, "the empty file is read", func() bool { return parseCount.Load() == 2 })
	require.NoError(t, os.WriteFile(path, []byte("invalid"), 0o600))
	value.Reload()
	require.Empty(t, value.Get())
}
