// Package plot draws reports as SVG files.
package plot

import (
	"cmp"
	"errors"
	"fmt"
	"image/color"
	"os"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/dalmora-pay/retrace/internal/sim/report"
)

const (
	width, height = 9 * vg.Inch, 4.5 * vg.Inch
	// minLatencyMS is the bottom of the logarithmic axis.
	minLatencyMS = 1
)

// hexColor is a color written as 0xRRGGBBAA.
type hexColor uint32

const (
	primaryColor   hexColor = 0x1f6fb2ff
	secondaryColor hexColor = 0x2e9e6bff
	referenceColor hexColor = 0x999999ff
	lossColor      hexColor = 0xc62828ff
	faultColor     hexColor = 0xe6912840
	gridColor      hexColor = 0xe6e6e6ff
)

func (c hexColor) RGBA() (r, g, b, a uint32) {
	return color.NRGBA{R: uint8(c >> 24), G: uint8(c >> 16), B: uint8(c >> 8), A: uint8(c)}.RGBA()
}

// WriteGoodput plots each report's goodput against its offered load.
func WriteGoodput(path string, reports []*report.Report) error {
	points := listGoodputPoints(reports, func(r *report.Report) float64 { return r.Goodput.OfferedPerS })
	chart := newChart("Goodput against offered load", reports[0], "offered triggers/s", "complete traces/s")
	limit := 1.1 * slices.MaxFunc(points, func(a, b plotter.XY) int { return cmp.Compare(a.Y, b.Y) }).Y
	addLine(chart, "all offered requests complete", plotter.XYs{{}, {X: limit, Y: limit}}, referenceColor)
	addMeasurements(chart, points)
	return writeSVG(path, chart)
}

// WriteScaling plots each report's goodput against its coordinator count.
func WriteScaling(path string, reports []*report.Report) error {
	points := listGoodputPoints(reports, func(r *report.Report) float64 { return float64(max(1, r.CoordinatorCount)) })
	chart := newChart("Goodput against coordinator count", reports[0], "coordinators", "complete traces/s")
	first, last := points[0], points[len(points)-1]
	addLine(chart, "linear from the smallest cluster", plotter.XYs{{}, {X: last.X, Y: first.Y * last.X / first.X}}, referenceColor)
	addMeasurements(chart, points)
	return writeSVG(path, chart)
}

func listGoodputPoints(reports []*report.Report, getX func(*report.Report) float64) (points plotter.XYs) {
	for _, r := range reports {
		points = append(points, plotter.XY{X: getX(r), Y: r.Goodput.TracesPerS})
	}
	slices.SortFunc(points, func(a, b plotter.XY) int { return cmp.Compare(a.X, b.X) })
	return points
}

// WriteLatency plots the pin latency of each second, and shades the faults.
func WriteLatency(path string, r *report.Report) error {
	chart := newChart("Trigger to last host pinned", r, "time of the trigger (s)", "latency (ms)")
	chart.Y.Scale, chart.Y.Tick.Marker, chart.Legend.Top, chart.Legend.Left = plot.LogScale{}, plot.LogTicks{Prec: -1}, true, true
	var medians, tails, losses plotter.XYs
	top := 100.0
	for _, second := range r.Seconds {
		latency, x := second.PinLatencyMS, (second.StartS+second.EndS)/2
		if latency.SampleCount == 0 {
			continue
		}
		if latency.P50 != nil {
			medians = append(medians, plotter.XY{X: x, Y: max(minLatencyMS, *latency.P50)})
		}
		if latency.P99 == nil {
			losses = append(losses, plotter.XY{X: x, Y: minLatencyMS})
		} else {
			tails, top = append(tails, plotter.XY{X: x, Y: max(minLatencyMS, *latency.P99)}), max(top, 10**latency.P99)
		}
	}
	failures := slices.DeleteFunc(slices.Clone(r.Faults), func(fault report.Fault) bool { return !fault.IsFailure() })
	if err := addFaults(chart, failures, top); err != nil {
		return err
	}
	addLine(chart, "p99", tails, primaryColor)
	addLine(chart, "p50", medians, secondaryColor)
	if len(losses) > 0 {
		chart.Legend.Add("p99 infinite (lost spans)", addMarkers(chart, losses, lossColor))
	}
	chart.X.Min, chart.Y.Min, chart.Y.Max = 0, minLatencyMS, top
	return writeSVG(path, chart)
}

// addFaults puts the labels in several rows below top, so that those of adjacent faults do not overlap.
func addFaults(chart *plot.Plot, faults []report.Fault, top float64) error {
	rowHeights := []float64{0.65, 0.42, 0.27, 0.17}
	for index, fault := range faults {
		label, err := plotter.NewLabels(plotter.XYLabels{
			XYs: plotter.XYs{{X: fault.StartS, Y: top * rowHeights[index%len(rowHeights)]}}, Labels: []string{fault.Action + " " + fault.Target},
		})
		if err != nil {
			return fmt.Errorf("mark fault %d: %w", index, err)
		}
		label.TextStyle[0].Font.Variant, label.TextStyle[0].Font.Size = "Sans", 8
		corners := plotter.XYs{{X: fault.StartS, Y: minLatencyMS}, {X: fault.EndS, Y: minLatencyMS}, {X: fault.EndS, Y: top}, {X: fault.StartS, Y: top}}
		chart.Add(&plotter.Polygon{XYs: []plotter.XYs{corners}, Color: faultColor}, label)
	}
	return nil
}

func newChart(title string, r *report.Report, xLabel, yLabel string) *plot.Plot {
	chart := plot.New()
	chart.Title.Text = fmt.Sprintf("%s (%s, %d agents)", title, r.ScenarioName, r.AgentCount)
	chart.Title.Padding = vg.Inch / 8
	chart.X.Label.Text, chart.Y.Label.Text = xLabel, yLabel
	for _, style := range []*text.Style{
		&chart.Title.TextStyle, &chart.Legend.TextStyle, &chart.X.Label.TextStyle, &chart.Y.Label.TextStyle, &chart.X.Tick.Label, &chart.Y.Tick.Label,
	} {
		style.Font.Variant = "Sans"
	}
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = gridColor, gridColor
	chart.Add(grid)
	return chart
}

func addLine(chart *plot.Plot, name string, points plotter.XYs, lineColor color.Color) {
	line := &plotter.Line{XYs: points, LineStyle: draw.LineStyle{Color: lineColor, Width: 1.5}}
	chart.Add(line)
	chart.Legend.Add(name, line)
}

func addMarkers(chart *plot.Plot, points plotter.XYs, markerColor color.Color) *plotter.Scatter {
	markers := &plotter.Scatter{XYs: points, GlyphStyle: draw.GlyphStyle{Color: markerColor, Radius: 3, Shape: draw.CircleGlyph{}}}
	chart.Add(markers)
	return markers
}

func addMeasurements(chart *plot.Plot, points plotter.XYs) {
	addLine(chart, "measured", points, primaryColor)
	addMarkers(chart, points, primaryColor)
}

func writeSVG(path string, chart *plot.Plot) error {
	canvas := vgsvg.New(width, height)
	chart.Draw(draw.New(canvas))
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write plot: %w", err)
	}
	_, err = canvas.WriteTo(file)
	return errors.Join(err, file.Close())
}
