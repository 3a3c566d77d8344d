package soak

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// maxGrowthRatio bounds the mean of a resource in the last third, relative to the second third.
const maxGrowthRatio = 1.1

// Trend has the means of one resource of one node.
type Trend struct {
	SecondThird float64 `json:"second_third"`
	LastThird   float64 `json:"last_third"`
}

// Analysis is the result of the leak check.
type Analysis struct {
	Failures []string                    `json:"failures"`
	Trends   map[string]map[string]Trend `json:"trends"` // By node, then by resource name.
	Samples  []Sample                    `json:"samples"`
}

// AnalyzeSamples checks that no resource grows, and that each node's last sample follows durationS and has no pin.
// The samples of each node must be in time order.
func AnalyzeSamples(samples []Sample, durationS float64) *Analysis {
	analysis := &Analysis{Trends: map[string]map[string]Trend{}, Samples: samples}
	samplesByNode := map[string][]Sample{}
	for _, sample := range samples {
		samplesByNode[sample.Node] = append(samplesByNode[sample.Node], sample)
	}
	if len(samples) == 0 {
		analysis.addFailure("no node was sampled")
	}
	for _, node := range slices.Sorted(maps.Keys(samplesByNode)) {
		nodeSamples := samplesByNode[node]
		analysis.checkGrowth(node, nodeSamples, durationS)
		analysis.checkLastSample(nodeSamples[len(nodeSamples)-1], durationS)
	}
	return analysis
}

func (a *Analysis) addFailure(format string, arguments ...any) {
	a.Failures = append(a.Failures, fmt.Sprintf(format, arguments...))
}

func (a *Analysis) checkGrowth(node string, samples []Sample, durationS float64) {
	second, last := computeMeans(samples, durationS/3, 2*durationS/3), computeMeans(samples, 2*durationS/3, durationS)
	if len(second) == 0 || len(last) == 0 {
		a.addFailure("%s has no sample in the second or the last third", node)
		return
	}
	a.Trends[node] = map[string]Trend{}
	for _, resource := range listResources() {
		if _, found := last[resource.name]; !found {
			continue
		}
		trend := Trend{second[resource.name], last[resource.name]}
		a.Trends[node][resource.name] = trend
		tolerance := resource.agentTolerance
		if samples[0].IsCoordinator {
			tolerance = resource.coordinatorTolerance
		}
		if limit := maxGrowthRatio*trend.SecondThird + tolerance; trend.LastThird > limit {
			a.addFailure("%s of %s grew from %.0f to %.0f, expected at most %.0f", resource.name, node, trend.SecondThird, trend.LastThird, limit)
		}
	}
}

func (a *Analysis) checkLastSample(last Sample, durationS float64) {
	if last.TimeS <= durationS {
		a.addFailure("%s has no sample in the drain", last.Node)
	} else if pinCount, pinnedBytes := last.Values[pinCountName], last.Values[pinnedBytesName]; pinCount != 0 || pinnedBytes != 0 {
		a.addFailure("%s has %.0f pins with %.0f bytes at %.0f s, expected none", last.Node, pinCount, pinnedBytes, last.TimeS)
	}
}

// computeMeans returns the mean of each resource from startS up to endS.
func computeMeans(samples []Sample, startS, endS float64) map[string]float64 {
	means, counts := map[string]float64{}, map[string]float64{}
	for _, sample := range samples {
		if sample.TimeS < startS || sample.TimeS >= endS {
			continue
		}
		for name, value := range sample.Values {
			counts[name]++
			means[name] += (value - means[name]) / counts[name]
		}
	}
	return means
}

// PrintTrends writes a table with a row for each node.
func (a *Analysis) PrintTrends(output io.Writer) {
	fmt.Fprintln(output, "means in the second third and the last third:")
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, resource := range listResources() {
		fmt.Fprintf(table, "\t%s", strings.Replace(resource.name, "_bytes", " MB", 1))
	}
	for _, node := range slices.Sorted(maps.Keys(a.Trends)) {
		fmt.Fprintf(table, "\n%s", node)
		for _, resource := range listResources() {
			trend, unit := a.Trends[node][resource.name], 1.0
			if strings.HasSuffix(resource.name, "_bytes") {
				unit = 1e6
			}
			fmt.Fprintf(table, "\t%.1f, %.1f", trend.SecondThird/unit, trend.LastThird/unit)
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}

// CheckPassed returns an error that lists the failures, if there are any.
func (a *Analysis) CheckPassed() error {
	if len(a.Failures) == 0 {
		return nil
	}
	return errors.New("the leak check failed: " + strings.Join(a.Failures, "; "))
}
