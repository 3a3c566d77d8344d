// Package soak samples the resources of each node during a long run, and reports those that keep growing.
//
// The scenario must apply the same load in its second and last thirds. The first third fills buffers, caches and the
// store, and is not compared.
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
	TimeS         float64            `json:"time_s"`
	Node          string             `json:"node"`
	IsCoordinator bool               `json:"is_coordinator"`
	Values        map[string]float64 `json:"values"` // By resource name. A coordinator has no pins.
}

const (
	fileCountName   = "files"
	diskBytesName   = "disk_bytes"
	pinCountName    = "pins"
	pinnedBytesName = "pinned_bytes"
	statBlockBytes  = 512
)

type resource struct {
	name, metric string
	// The tolerances are growth that is allowed beyond maxGrowthRatio.
	agentTolerance, coordinatorTolerance float64
}

// Bounded structures move the mean of memory by this much. See journal/soak.md.
const (
	// An agent keeps the capacity that its queues reached in its worst fault, which may be in the last third.
	agentMemoryTolerance = 12e6
	// The Raft entries of 6 replicas rise and fall in a cycle that is nearly as long as a third of soak.yaml.
	coordinatorMemoryTolerance = 100e6
)

func listResources() []resource {
	return []resource{
		{"heap_bytes", "go_memstats_heap_alloc_bytes", agentMemoryTolerance, coordinatorMemoryTolerance},
		{"resident_bytes", "process_resident_memory_bytes", agentMemoryTolerance, coordinatorMemoryTolerance},
		{"goroutines", "go_goroutines", 2, 2},
		{"descriptors", "process_open_fds", 2, 2},
		{fileCountName, "", 2, 2},
		{diskBytesName, "", 4e6, 4e6},
		{pinCountName, "retrace_agent_pins", 1000, 0},
		{pinnedBytesName, "retrace_agent_pinned_bytes", 1e6, 0},
	}
}

// MeasureResources returns the values of a sample, from a node's /metrics response and the files in its directories.
func MeasureResources(metrics string, directories ...string) map[string]float64 {
	values := map[string]float64{}
	for _, resource := range listResources() {
		if value, found := FindMetric(metrics, resource.metric); found {
			values[resource.name] = value
		}
	}
	for _, directory := range directories {
		// The node deletes files during the walk, so errors are expected.
		_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() {
				values[fileCountName]++
				values[diskBytesName] += float64(info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes)
			}
			return nil
		})
	}
	return values
}

// FindMetric returns the value of a metric without labels, from the Prometheus text format.
func FindMetric(metrics, name string) (value float64, found bool) {
	_, rest, _ := strings.Cut(metrics, "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	return value, err == nil
}
