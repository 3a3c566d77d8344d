package localcluster

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestStallDiskHoldsOnlySyncCalls(t *testing.T) {
	directory := t.TempDir()
	writtenPath, syncedPath := filepath.Join(directory, "written"), filepath.Join(directory, "synced")
	node := &Node{
		Name: "shell", LogPath: filepath.Join(directory, "log"), diskGate: new(diskGate),
		Command: []string{"sh", "-c", `echo data > "$0" && sync "$0" && echo data > "$1"`, writtenPath, syncedPath},
	}
	resume, err := node.StallDisk()
	require.NoError(t, err)
	require.NoError(t, node.Start())
	testutil.WaitUntil(t, "the write precedes the stall", func() bool {
		_, err := os.Stat(writtenPath)
		return err == nil
	})
	time.Sleep(200 * time.Millisecond)
	require.NoFileExists(t, syncedPath)
	resume()
	<-node.Exited()
	require.FileExists(t, syncedPath, node.ReadLogTail())
}
