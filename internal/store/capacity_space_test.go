package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

func TestFileReservationCountsConcurrentWrites(t *testing.T) {
	node := &Node{config: Config{MinFreeDiskBytes: 8000}, measureDisk: func(string) (filesystem.Usage, error) {
		return filesystem.Usage{TotalBytes: testDiskBytes, FreeBytes: 7000}, nil
	}}
	release, err := node.reserveFileSpace("", 2000)
	require.NoError(t, err)
	_, err = node.reserveFileSpace("", 1001)
	require.ErrorContains(t, err, "4000 are reserved for the Raft log")
	release()
	_, err = node.reserveFileSpace("", 3000)
	require.NoError(t, err)
}
