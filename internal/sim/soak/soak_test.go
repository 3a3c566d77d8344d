package soak

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const testDurationS = 900

// buildSamples returns a node with no leak, whose heap and pins rise in a storm every 100 s.
func buildSamples() (samples []Sample) {
	for timeS := 0; timeS <= testDurationS+30; timeS += 5 {
		values := map[string]float64{"heap_bytes": 50e6, "goroutines": 100, pinCountName: 0, pinnedBytesName: 0}
		if timeS%100 >= 75 {
			values["heap_bytes"], values[pinCountName], values[pinnedBytesName] = 400e6, 9000, 20e6
		}
		samples = append(samples, Sample{TimeS: float64(timeS), Node: "a", Values: values})
	}
	return samples
}

func TestAnalysisReportsOnlyLeaks(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		modify         func(sample Sample)
	}{
		{"periodic load", "", func(Sample) {}},
		{"growth in the first third", "", func(sample Sample) { sample.Values[diskBytesName] = 1e6 * min(sample.TimeS, 300) }},
		{"heap leak", "heap_bytes of a grew", func(sample Sample) { sample.Values["heap_bytes"] += 2e5 * sample.TimeS }},
		{"goroutine leak", "goroutines of a grew", func(sample Sample) { sample.Values["goroutines"] += sample.TimeS / 10 }},
		{"pin after the drain", "a has 1 pins with 0 bytes", func(sample Sample) { sample.Values[pinCountName]++ }},
		{"pinned bytes after the drain", "a has 0 pins with 1 bytes", func(sample Sample) { sample.Values[pinnedBytesName]++ }},
	} {
		t.Run(test.name, func(t *testing.T) {
			samples := buildSamples()
			for _, sample := range samples {
				test.modify(sample)
			}
			checkFailure(t, samples, test.expected)
		})
	}
}

func TestAnalysisRequiresSamples(t *testing.T) {
	checkFailure(t, nil, "no node was sampled")
	checkFailure(t, slices.DeleteFunc(buildSamples(), func(sample Sample) bool { return sample.TimeS < 600 }), "a has no sample in the second")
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
	actual := MeasureResources("# TYPE go_goroutines gauge\ngo_goroutines 24\nretrace_agent_pinned_bytes 1.5e+06\n", directory, "")
	if len(actual) != 4 || actual["goroutines"] != 24 || actual[pinnedBytesName] != 1.5e6 || actual[fileCountName] != 2 || actual[diskBytesName] == 0 {
		t.Errorf("expected 24 goroutines, 1.5e6 pinned bytes and 2 files, actual %v", actual)
	}
}
