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

const (
	// maxGrowthRatio bounds the average of a resource in the last third, relative to the second third.
	maxGrowthRatio = 1.1
	// maxRaftLogBytes bounds a replica's entries in every sample.
	// A checkpoint is due after at most 16 MiB, and keeps a quarter of the entries.
	maxRaftLogBytes = 24 << 20
)

// resource is a value whose average must not grow.
type resource struct {
	name string
	// tolerance is added to maxGrowthRatio, for values so small that noise exceeds the ratio.
	tolerance      float64
	computeAverage func(values []float64) float64
}

func listResources() []resource {
	return []resource{
		{heapName, 4e6, computeMean},
		{residentName, 8e6, computeMean},
		// A steady leak moves the median as much as the mean. The backlog of a fault moves only the mean.
		{liveHeapName, 2e6, computeMedian},
		{nonHeapName, 8e6, computeMean},
		{goroutinesName, 2, computeMean},
		{descriptorsName, 2, computeMean},
		{fileCountName, 2, computeMean},
		{diskBytesName, 4e6, computeMean},
		{pinCountName, 1000, computeMean},
		{pinnedBytesName, 1e6, computeMean},
	}
}

// Trend has the averages of one resource of one node.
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
		analysis.checkRaftLog(nodeSamples)
		analysis.checkLastSample(nodeSamples[len(nodeSamples)-1], durationS)
	}
	return analysis
}

func (a *Analysis) addFailure(format string, arguments ...any) {
	a.Failures = append(a.Failures, fmt.Sprintf(format, arguments...))
}

func (a *Analysis) checkGrowth(node string, samples []Sample, durationS float64) {
	a.Trends[node] = map[string]Trend{}
	for _, resource := range listResources() {
		second := listValues(samples, resource.name, durationS/3, 2*durationS/3)
		last := listValues(samples, resource.name, 2*durationS/3, durationS)
		if len(second) == 0 || len(last) == 0 {
			if len(last) > 0 || resource.name == liveHeapName { // Other resources depend on the node's role and operating system.
				a.addFailure("%s has no sample of %s in the second or the last third", node, resource.name)
			}
			continue
		}
		trend := Trend{resource.computeAverage(second), resource.computeAverage(last)}
		a.Trends[node][resource.name] = trend
		if limit := maxGrowthRatio*trend.SecondThird + resource.tolerance; trend.LastThird > limit {
			a.addFailure("%s of %s grew from %.0f to %.0f, expected at most %.0f", resource.name, node, trend.SecondThird, trend.LastThird, limit)
		}
	}
}

func (a *Analysis) checkRaftLog(samples []Sample) {
	for _, sample := range samples {
		if size := sample.Values[raftLogName]; size > maxRaftLogBytes {
			a.addFailure("%s of %s is %.0f at %.0f s, expected at most %d", raftLogName, sample.Node, size, sample.TimeS, maxRaftLogBytes)
			return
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

// listValues returns the values of a resource from startS up to endS.
func listValues(samples []Sample, name string, startS, endS float64) (values []float64) {
	for _, sample := range samples {
		if value, found := sample.Values[name]; found && sample.TimeS >= startS && sample.TimeS < endS {
			values = append(values, value)
		}
	}
	return values
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

func computeMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// PrintTrends writes a table with a row for each node.
func (a *Analysis) PrintTrends(output io.Writer) {
	fmt.Fprintln(output, "averages in the second third and the last third:")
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
