package diskspace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

func TestFileReservationCountsConcurrentWrites(t *testing.T) {
	monitor := &Monitor{ReserveBytes: 8000, Measure: func(string) (filesystem.Usage, error) {
		return filesystem.Usage{TotalBytes: 1 << 40, FreeBytes: 7000}, nil
	}}
	release, err := monitor.ReserveFile(2000)
	require.NoError(t, err)
	_, err = monitor.ReserveFile(1001)
	require.ErrorContains(t, err, "4000 are reserved for the Raft log")
	release()
	_, err = monitor.ReserveFile(3000)
	require.NoError(t, err)
}
