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
	TimeS  float64            `json:"time_s"`
	Node   string             `json:"node"`
	Values map[string]float64 `json:"values"` // By resource name. A coordinator has no pins.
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
	// tolerance is added to maxGrowthRatio, for values so small that noise exceeds the ratio.
	tolerance float64
}

func listResources() []resource {
	return []resource{
		{"heap_bytes", "go_memstats_heap_alloc_bytes", 4e6},
		{"resident_bytes", "process_resident_memory_bytes", 8e6},
		{"goroutines", "go_goroutines", 2},
		{"descriptors", "process_open_fds", 2},
		{fileCountName, "", 2},
		{diskBytesName, "", 4e6},
		{pinCountName, "retrace_agent_pins", 1000},
		{pinnedBytesName, "retrace_agent_pinned_bytes", 1e6},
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
