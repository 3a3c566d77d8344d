package soak

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const testDurationS = 900

// buildSamples returns a node with no leak. Its heap and pins rise in a storm every 100 s, and its Raft log has a cycle
// that does not divide a third.
func buildSamples() (samples []Sample) {
	for timeS := 0; timeS <= testDurationS+30; timeS += 5 {
		values := map[string]float64{
			heapName: 60e6, residentName: 130e6,
			liveHeapName: 20e6, nonHeapName: 40e6, raftLogName: 4e6 + 16e6*float64(timeS%260)/260, goroutinesName: 190,
			descriptorsName: 110, fileCountName: 200, diskBytesName: 1e6 * min(float64(timeS), 300), pinCountName: 0, pinnedBytesName: 0,
		}
		if timeS%100 >= 75 {
			values[liveHeapName], values[pinCountName], values[pinnedBytesName] = 60e6, 9000, 20e6
		}
		samples = append(samples, Sample{TimeS: float64(timeS), Node: "a", Values: values})
	}
	return samples
}

func TestAnalysisAcceptsCyclesAndGrowthInTheFirstThird(t *testing.T) {
	checkFailure(t, buildSamples(), "")
}

func TestAnalysisReportsASlowLeakOfEachResource(t *testing.T) {
	for _, test := range []struct {
		resource     string
		leakPerThird float64
		expected     string
	}{
		{heapName, 12e6, "heap_bytes of a grew"},
		{residentName, 25e6, "resident_bytes of a grew"},
		{liveHeapName, 5e6, "live_heap_bytes of a grew"},
		{nonHeapName, 15e6, "non_heap_bytes of a grew"},
		{raftLogName, 3e6, "raft_log_bytes of a is"},
		{goroutinesName, 25, "goroutines of a grew"},
		{descriptorsName, 16, "descriptors of a grew"},
		{fileCountName, 26, "files of a grew"},
		{diskBytesName, 41e6, "disk_bytes of a grew"},
		{pinCountName, 1, "a has 3 pins with 0 bytes"},
		{pinnedBytesName, 1, "a has 0 pins with 3 bytes"},
	} {
		t.Run(test.resource, func(t *testing.T) {
			samples := buildSamples()
			for _, sample := range samples {
				sample.Values[test.resource] += test.leakPerThird * sample.TimeS / (testDurationS / 3)
			}
			checkFailure(t, samples, test.expected)
		})
	}
}

func TestAnalysisReportsGrowthThatStartsInTheLastSixth(t *testing.T) {
	samples := buildSamples()
	for _, sample := range samples {
		sample.Values[heapName] += 0.35e6 * max(0, sample.TimeS-testDurationS*5/6)
	}
	checkFailure(t, samples, "heap_bytes of a grew")
}

func TestAnalysisRequiresSamples(t *testing.T) {
	checkFailure(t, nil, "no node was sampled")
	checkFailure(t, slices.DeleteFunc(buildSamples(), func(sample Sample) bool { return sample.TimeS >= 600 && sample.TimeS < 900 }),
		"a has no sample of live_heap_bytes")
	lateFiles := buildSamples()
	for _, sample := range lateFiles {
		if sample.TimeS < 600 {
			delete(sample.Values, fileCountName)
		}
	}
	checkFailure(t, lateFiles, "a has no sample of files")
	checkFailure(t, slices.DeleteFunc(buildSamples(), func(sample Sample) bool { return sample.TimeS > 900 }), "a has no sample in the drain")
}

// checkFailure expects one failure with the given prefix, or none if it is empty.
func checkFailure(t *testing.T, samples []Sample, expected string) {
	t.Helper()
	analysis := AnalyzeSamples(samples, testDurationS)
	if actual := analysis.Failures; (analysis.CheckPassed() == nil) != (expected == "") || len(actual) > 1 || !strings.HasPrefix(strings.Join(actual, ""), expected) {
		t.Errorf("expected failure %q, actual %q", expected, actual)
	}
}

func TestMeasureResourcesReadsMetricsAndFiles(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"a", "b"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(strings.Repeat(name, 1<<16)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	const metrics = `# TYPE go_goroutines gauge
go_goroutines 24
go_gc_heap_live_bytes 100
go_gc_heap_live_bytes_total 9000
go_memstats_heap_alloc_bytes 200
go_memstats_heap_released_bytes 50
go_memstats_heap_sys_bytes 350
process_resident_memory_bytes 3.4e+02
retrace_raft_log_memory_bytes{group="shard-0"} 60
retrace_raft_log_memory_bytes{group="shard-1"} 10
`
	actual := MeasureResources(metrics, directory, "")
	require.NotZero(t, actual[diskBytesName])
	delete(actual, diskBytesName)
	require.Equal(t, map[string]float64{goroutinesName: 24, heapName: 200, residentName: 340, liveHeapName: 30, raftLogName: 60, nonHeapName: 40, fileCountName: 2}, actual)
}
