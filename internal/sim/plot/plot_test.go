package plot

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dalmora-pay/retrace/internal/sim/report"
)

func TestPlotsAreValidSVGWithTheirLabels(t *testing.T) {
	empty := &report.Report{}
	measured := &report.Report{
		Deployment: report.Deployment{CoordinatorCount: 3}, Goodput: report.Goodput{OfferedPerS: 9, TracesPerS: 8},
		Faults: []report.Fault{{Action: "pause", Target: "<script>", StartS: 0.5, EndS: 1}},
		Seconds: []report.PeriodReport{
			{Interval: report.Interval{EndS: 1}, PinLatencyMS: report.Percentiles{P50: new(0.0), P99: new(900.0), SampleCount: 5}},
			{Interval: report.Interval{StartS: 1, EndS: 2}, PinLatencyMS: report.Percentiles{SampleCount: 5}},
		},
	}
	path := filepath.Join(t.TempDir(), "plot.svg")
	for expected, write := range map[string]func() error{
		"offered triggers/s": func() error { return WriteGoodput(path, []*report.Report{measured, empty}) },
		"coordinators":       func() error { return WriteScaling(path, []*report.Report{empty}) },
		"pause <script>":     func() error { return WriteLatency(path, measured) },
		"p99":                func() error { return WriteLatency(path, empty) },
	} {
		if err := write(); err != nil {
			t.Fatal(err)
		}
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		var actual struct {
			Labels []string `xml:"g>text"`
		}
		if err := xml.Unmarshal(content, &actual); err != nil || !slices.Contains(actual.Labels, expected) {
			t.Errorf("expected the label %q, actual %q, error %v", expected, actual.Labels, err)
		}
	}
}
