package index

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

func TestWrongStartFileHidesNoPage(t *testing.T) {
	for _, start := range []string{"1", "2", "4", "5000"} {
		x, ids := openTestIndex(t, t.TempDir()), []model.TraceID{makeTraceID(1), makeTraceID(2)}
		var state catalog.Catalog
		addPack(t, x, &state, 1, ids...)
		addPack(t, x, &state, 2, ids...)
		require.NoError(t, os.WriteFile(filepath.Join(x.directory, startFileName), []byte(start), 0o600))
		x = openTestIndex(t, x.directory)
		_, err := x.FindPages(&state, ids)
		require.ErrorIs(t, err, ErrBehind)
		x.Reconcile(&state)
		position, _ := x.GetPositions()
		require.Zero(t, position, "start=%s", start)
	}
}

func TestTruncatedRunIsRebuilt(t *testing.T) {
	x, ids := openTestIndex(t, t.TempDir()), []model.TraceID{makeTraceID(1)}
	var state catalog.Catalog
	require.NoError(t, x.FlushPack(addPack(t, x, &state, 1, ids...)))
	require.NoError(t, os.Truncate(x.runs[0].path, 0))
	_, err := x.FindPages(&state, ids)
	require.ErrorIs(t, err, ErrBehind)
	x.Reconcile(&state)
	require.Empty(t, x.runs)
}
