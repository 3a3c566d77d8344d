// Package soak samples the resources of each node during a long run, and reports those that keep growing.
//
// The scenario must apply the same load in its second and last thirds. The first third fills buffers, caches and the
// store, and is not compared.
//
// The heap and resident memory are checked as totals, and also in three parts that show a smaller leak: the live heap,
// the Raft entries in that heap, and resident memory outside the heap. Sampling forces no garbage collection, which
// would lower the totals, empty pools and close leaked files. See journal/soak.md.
package soak

import (
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// Sample is the resource use of one node at one scenario time.
type Sample struct {
	TimeS  float64            `json:"time_s"`
	Node   string             `json:"node"`
	Values map[string]float64 `json:"values"` // By resource name. A coordinator has no pins.
}

const (
	heapName        = "heap_bytes"
	liveHeapName    = "live_heap_bytes" // As of the last collection, without Raft entries.
	nonHeapName     = "non_heap_bytes"  // Resident memory outside the Go heap.
	raftLogName     = "raft_log_bytes"  // The entries in memory of the replica that has the most.
	residentName    = "resident_bytes"
	goroutinesName  = "goroutines"
	descriptorsName = "descriptors"
	fileCountName   = "files"
	diskBytesName   = "disk_bytes"
	pinCountName    = "pins"
	pinnedBytesName = "pinned_bytes"

	statBlockBytes = 512
)

// MeasureResources returns the values of a sample, from a node's /metrics response and the files in its directories.
func MeasureResources(metrics string, directories ...string) map[string]float64 {
	values := map[string]float64{}
	for name, metric := range map[string]string{
		heapName: "go_memstats_heap_alloc_bytes", residentName: "process_resident_memory_bytes",
		goroutinesName: "go_goroutines", descriptorsName: "process_open_fds",
		pinCountName: "retrace_agent_pins", pinnedBytesName: "retrace_agent_pinned_bytes",
	} {
		if value, found := FindMetric(metrics, metric); found {
			values[name] = value
		}
	}
	measureMemoryParts(metrics, values)
	for _, directory := range directories {
		measureDirectory(directory, values)
	}
	return values
}

func measureMemoryParts(metrics string, values map[string]float64) {
	liveBytes, found := FindMetric(metrics, "go_gc_heap_live_bytes")
	if !found {
		return
	}
	for _, logBytes := range listMetricValues(metrics, "retrace_raft_log_memory_bytes") {
		liveBytes -= logBytes
		values[raftLogName] = max(values[raftLogName], logBytes)
	}
	values[liveHeapName] = liveBytes
	if residentBytes, found := values[residentName]; found {
		mappedBytes, _ := FindMetric(metrics, "go_memstats_heap_sys_bytes")
		releasedBytes, _ := FindMetric(metrics, "go_memstats_heap_released_bytes")
		values[nonHeapName] = residentBytes - (mappedBytes - releasedBytes)
	}
}

func measureDirectory(directory string, values map[string]float64) {
	// The node deletes files during the walk, so errors are expected.
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			values[fileCountName]++
			values[diskBytesName] += float64(info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes)
		}
		return nil
	})
}

// FindMetric returns the value of a metric without labels, from the Prometheus text format.
func FindMetric(metrics, name string) (value float64, found bool) {
	values := listMetricValues(metrics, name)
	if len(values) == 0 {
		return 0, false
	}
	return values[0], true
}

// listMetricValues returns one value for each set of labels.
func listMetricValues(metrics, name string) (values []float64) {
	for line := range strings.SplitSeq(metrics, "\n") {
		if rest, found := strings.CutPrefix(line, name); found && strings.IndexAny(rest, " {") == 0 {
			if value, err := strconv.ParseFloat(rest[strings.LastIndexByte(rest, ' ')+1:], 64); err == nil {
				values = append(values, value)
			}
		}
	}
	return values
}
