package testutil

import "runtime"

// MeasureLiveHeapBytes collects garbage and returns the size of the objects that remain.
func MeasureLiveHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
