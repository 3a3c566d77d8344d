package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// newFleetResult has 600 complete requests in each period, with latencies that span three orders of magnitude.
func newFleetResult(t testing.TB, machineIndex int) *Result {
	s, err := scenario.Load("../../../scenarios/fleet.yaml", nil)
	if err != nil {
		t.Fatal(err)
	}
	result := &Result{Run: RunIdentity{Scenario: *s, MachineCount: 2}, MachineIndexes: []int{machineIndex}, Outcomes: NewOutcomes(s, nil, 1), Leaders: []string{"c0"}}
	random := rand.New(rand.NewPCG(1, uint64(machineIndex)))
	for _, periods := range [][]PeriodOutcomes{result.Outcomes.Windows, result.Outcomes.Seconds} {
		for index := range periods {
			periods[index].Counts = Counts{Offered: 600, Accepted: 600, Complete: 600}
			for range 600 {
				periods[index].PinLatency.AddSample(time.Duration(50e6 * math.Exp(random.NormFloat64())))
			}
		}
	}
	return result
}

func writeResults(t *testing.T, results ...*Result) (paths []string) {
	for _, result := range results {
		path := filepath.Join(t.TempDir(), "result.json.gz")
		if err := result.WriteFile(path); err != nil {
			t.Fatal(err)
		}
		paths = append(paths, path)
	}
	return paths
}

func TestSmallResultFilesMergeIntoOneReport(t *testing.T) {
	first, second := newFleetResult(t, 0), newFleetResult(t, 1)
	second.Outcomes.Violations.AddRequest("lost_trigger", func() Sample { return Sample{TraceID: [16]byte{1}} })
	first.Resources.PeakCores.Coordinators = 1.2 / 85
	first.Outcomes.HostLags.AddSample(7, 3*time.Second, 100*time.Millisecond)
	second.Outcomes.HostLags.AddSample(7, 9*time.Second, 300*time.Millisecond)
	second.Outcomes.Shards[0].PinLatency.AddSample(InfiniteLatency)
	paths := writeResults(t, first, second)
	if info, err := os.Stat(paths[0]); err != nil || info.Size() > 50000 {
		t.Fatalf("expected a result of at most 50 KB, actual %+v, error %v", info, err)
	}
	merged, err := MergeResultFiles(paths)
	if err != nil {
		t.Fatal(err)
	}
	actual := merged.BuildReport()
	var summary strings.Builder
	actual.PrintSummary(&summary)
	for _, expected := range []string{
		"goodput from 35 s to 120 s: 14 traces/s of 14 offered", " 1000 µs/trace", "(index 7, library): 200\n", "(index 7, library) at 9 s: 300\n", "0 (c0): +Inf\n",
	} {
		require.Contains(t, summary.String(), expected)
	}
	if latency := actual.Seconds[9].PinLatencyMS; latency.SampleCount != 1200 || math.Abs(*latency.P50-50) > 5 {
		t.Errorf("expected 1200 samples with a median near 50 ms, actual %d and %v", latency.SampleCount, *latency.P50)
	}
	if !actual.Valid || actual.ViolationCount != 1 || actual.CheckPassed() == nil {
		t.Errorf("expected a valid run that fails with 1 violation, actual %v", actual.CheckPassed())
	}
}

func TestMergeDetectsInconsistentResults(t *testing.T) {
	first, otherRun, late := newFleetResult(t, 0), newFleetResult(t, 1), newFleetResult(t, 1)
	otherRun.Run.Scenario.Seed++
	late.Traffic.Triggers.AddSamples(lateThreshold, 98)
	late.Traffic.Triggers.AddSamples(lateThreshold+1, 2)
	for expected, results := range map[string][]*Result{
		"machine 0 appears in two results":       {first, first},
		"differ from those of the first result":  {first, otherRun},
		"the first missing is machine 1":         {first},
		"2.0% of triggers were submitted over 1": {first, late},
	} {
		merged, actual := MergeResultFiles(writeResults(t, results...))
		if actual == nil {
			actual = merged.BuildReport().CheckPassed()
		}
		if actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, actual)
		}
	}
}

func TestPercentileIsInfiniteOnlyPastItsRank(t *testing.T) {
	var histogram Histogram
	for range 99 {
		histogram.AddSample(0)
	}
	for _, expected := range []string{`{"p50":0,"p99":0,"max":null,"sample_count":100}`, `{"p50":0,"p99":null,"max":null,"sample_count":101}`} {
		histogram.AddSample(InfiniteLatency)
		if actual, _ := json.Marshal(histogram.GetPercentiles()); string(actual) != expected {
			t.Errorf("expected %s, actual %s", expected, actual)
		}
	}
}

func FuzzDecodeResult(f *testing.F) {
	f.Add([]byte(`{"version": 3, "run": {"scenario": {"DurationS": 1}}, "outcomes": {"windows": [{}], "seconds": [{"pin_latency": {"sketch": "BAI="}}]}}`))
	f.Add([]byte(`{"version": 3, "run": {"scenario": {"DurationS": 1e15}}, "outcomes": {}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		var compressed bytes.Buffer
		compressor, _ := gzip.NewWriterLevel(&compressed, gzip.NoCompression)
		if _, err := compressor.Write(content); err != nil || compressor.Close() != nil {
			t.Fatal(err)
		}
		if result, err := decodeResult(&compressed); err == nil {
			result.BuildReport().PrintSummary(io.Discard) // Must not panic.
		}
	})
}
