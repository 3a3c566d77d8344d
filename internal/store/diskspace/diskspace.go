// Package diskspace decides what a file system may still take.
//
// A full disk would stop the Raft log, and with it the expiry that frees space. So there are two thresholds. Below the reserve, the
// shard refuses triggers, and the accepted ones use that space. Below the smaller log reserve, the disk takes no span data at all.
package diskspace

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const (
	defaultReserveDivisor = 5
	maxDefaultReserve     = 4 * bytesize.GB
	// logReserveDivisor gives the part of the reserve that segments may not use, because Raft and the index need it.
	logReserveDivisor = 2
	maxLogReserve     = 256 * bytesize.MB
)

// Monitor describes the file system of one directory as of the last Refresh. It is safe for concurrent use.
type Monitor struct {
	Directory string
	// ReserveBytes is --min-free-disk. Zero selects the default.
	ReserveBytes int64
	Measure      func(directory string) (filesystem.Usage, error)

	freeBytes   atomic.Int64
	isLow       atomic.Bool
	isExhausted atomic.Bool
	// pendingBytes is the size of the files that ReserveFile has admitted and that are still being written.
	pendingBytes atomic.Int64
}

// GetFreeBytes returns the free space.
func (m *Monitor) GetFreeBytes() int64 { return m.freeBytes.Load() }

// IsLow reports whether the free space is below the reserve.
func (m *Monitor) IsLow() bool { return m.isLow.Load() }

// HasSpace reports whether the disk takes span data.
func (m *Monitor) HasSpace() bool { return !m.isExhausted.Load() }

func (m *Monitor) getReserves(usage filesystem.Usage) (reserve, logReserve int64) {
	reserve = cmp.Or(m.ReserveBytes, min(usage.TotalBytes/defaultReserveDivisor, maxDefaultReserve))
	return reserve, min(reserve/logReserveDivisor, maxLogReserve)
}

// Refresh measures the file system.
func (m *Monitor) Refresh() error {
	usage, err := m.Measure(m.Directory)
	if err == nil {
		reserve, logReserve := m.getReserves(usage)
		m.freeBytes.Store(usage.FreeBytes)
		m.isLow.Store(usage.FreeBytes < reserve)
		m.isExhausted.Store(usage.FreeBytes < logReserve)
	}
	return err
}

// ReserveFile fails unless the log reserve remains after a write of byteCount and the concurrent ones. It measures the disk
// itself, because several shards can write whole fragments between two calls of Refresh. The caller calls release after the write.
func (m *Monitor) ReserveFile(byteCount int64) (release func(), err error) {
	// The addition precedes the measurement, so each earlier write is in pendingBytes, in usage, or in both.
	pendingBytes := m.pendingBytes.Add(byteCount)
	release = func() { m.pendingBytes.Add(-byteCount) }
	usage, err := m.Measure(m.Directory)
	if _, logReserve := m.getReserves(usage); err == nil && usage.FreeBytes-pendingBytes < logReserve {
		err = fmt.Errorf("the disk has %d free bytes, of which %d are reserved for the Raft log, and fragments need %d: free disk space",
			usage.FreeBytes, logReserve, pendingBytes)
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}
