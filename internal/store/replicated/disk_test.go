package replicated

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// The write of a former leader can end after the pack is sealed. Its bytes may belong to a trace that is deleted later.
func TestUncommittedWriteToACompletePackIsRemoved(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		directory, pack := t.TempDir(), catalog.Pack{ID: catalog.PackID{Term: 1}, Length: int64(len("committed"))}
		state := &catalog.Catalog{Sealed: []catalog.Pack{pack}, LatestID: pack.ID}
		d, err := openDisk(directory, 1)
		require.NoError(t, err)
		require.NoError(t, d.write(pack.ID, 0, []byte("committed")))
		require.NoError(t, d.reconcile(state))
		require.NoError(t, d.write(pack.ID, pack.Length, []byte("uncommitted")))
		if isRestarted {
			d, err = openDisk(directory, 1)
			require.NoError(t, err)
		}
		require.NoError(t, d.reconcile(state))
		actual, err := os.ReadFile(d.getPath(pack.ID, packSuffix))
		require.NoError(t, err)
		require.Equal(t, "committed", string(actual))
	}
}
