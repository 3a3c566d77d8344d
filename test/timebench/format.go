package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// formatHighest lists the count highest of values, each multiplied by scale.
func formatHighest(values map[string]float64, count int, scale float64) string {
	keys := slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Compare(values[b], values[a]) })
	var texts []string
	for _, key := range keys[:min(count, len(keys))] {
		texts = append(texts, fmt.Sprintf("%s %.0f", key, values[key]*scale))
	}
	return strings.Join(texts, ", ")
}

// formatQuantiles sorts values, and returns their nearest-rank quantiles with slashes between them.
func formatQuantiles(values []float64, format string, quantiles ...float64) string {
	if len(values) == 0 {
		return "-"
	}
	slices.Sort(values)
	var texts []string
	for _, quantile := range quantiles {
		texts = append(texts, fmt.Sprintf(format, getQuantile(values, quantile)))
	}
	return strings.Join(texts, "/")
}

func getQuantile(sorted []float64, quantile float64) float64 {
	return sorted[max(0, int(math.Ceil(quantile*float64(len(sorted))))-1)]
}
