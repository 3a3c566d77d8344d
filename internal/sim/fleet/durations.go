package fleet

import (
	"bytes"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Duration is the growth of a histogram of seconds, over all its labels except stage.
type Duration struct {
	Count   float64 `json:"count"`
	Seconds float64 `json:"seconds"`
}

// subtractDurations returns the growth of Retrace's histograms of seconds between two texts of /metrics. It omits those
// that did not grow, as after a restart.
func subtractDurations(after, before []byte) map[string]Duration {
	growth, earlier := map[string]Duration{}, parseDurations(before)
	for name, later := range parseDurations(after) {
		if later.Count > earlier[name].Count {
			growth[name] = Duration{Count: later.Count - earlier[name].Count, Seconds: later.Seconds - earlier[name].Seconds}
		}
	}
	return growth
}

func parseDurations(metrics []byte) map[string]Duration {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(bytes.NewReader(metrics)) // The text is also saved, for a reader to inspect.
	durations := map[string]Duration{}
	for name, family := range families {
		if !strings.HasPrefix(name, "retrace_") || !strings.HasSuffix(name, "_seconds") {
			continue
		}
		for _, metric := range family.GetMetric() {
			key, histogram := name, metric.GetHistogram()
			for _, label := range metric.GetLabel() {
				if label.GetName() == "stage" {
					key += " " + label.GetValue()
				}
			}
			durations[key] = Duration{Count: durations[key].Count + float64(histogram.GetSampleCount()), Seconds: durations[key].Seconds + histogram.GetSampleSum()}
		}
	}
	return durations
}
