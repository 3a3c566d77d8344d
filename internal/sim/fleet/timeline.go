package fleet

import (
	"bytes"
	"context"
	"encoding/csv"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/clock"
)

const fileTimeline = "timeline.csv"

// recordTimeline reads a node's metrics each second. The result has a row for each series that changed, apart from the buckets of
// histograms: its name, then its value in each second, which is empty if the node did not answer in time.
func (m *machine) recordTimeline(ctx context.Context, runClock *clock.Clock, baseURL string) []byte {
	secondCount, rows := int(m.scenario.GetEndTime()/time.Second), map[string][]string{}
	for second := 0; second < secondCount && runClock.WaitUntil(ctx, time.Duration(second)*time.Second); second++ {
		secondContext, cancel := context.WithDeadline(ctx, runClock.Epoch.Add(time.Duration(second+1)*time.Second))
		metrics, _ := m.downloadFile(secondContext, baseURL+"/metrics")
		cancel()
		for line := range strings.Lines(string(metrics)) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			if !strings.HasPrefix(name, "#") && !strings.Contains(name, "_bucket{") {
				if rows[name] == nil {
					rows[name] = make([]string, secondCount)
				}
				rows[name][second] = value
			}
		}
	}
	var encoded bytes.Buffer
	writer := csv.NewWriter(&encoded)
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		if values := slices.DeleteFunc(slices.Clone(rows[name]), func(value string) bool { return value == "" }); len(slices.Compact(values)) > 1 {
			_ = writer.Write(append([]string{name}, rows[name]...)) // A bytes.Buffer does not fail.
		}
	}
	writer.Flush()
	return encoded.Bytes()
}
