package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/collector"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	rateSampleInterval = 2 * time.Second
	rateSampleCount    = 6
)

type countsByName map[string]model.TriggerCounts

func (totals countsByName) addCounts(list []model.TriggerCounts) {
	for _, counts := range list {
		total := totals[counts.Name]
		totals[counts.Name] = model.TriggerCounts{
			Name: counts.Name, Accepted: total.Accepted + counts.Accepted, Refused: total.Refused + counts.Refused, Limited: total.Limited + counts.Limited,
			AcceptedPerSecond: total.AcceptedPerSecond + counts.AcceptedPerSecond, RefusedPerSecond: total.RefusedPerSecond + counts.RefusedPerSecond,
			Muted: total.Muted + counts.Muted, LimitedPerSecond: total.LimitedPerSecond + counts.LimitedPerSecond, MutedPerSecond: total.MutedPerSecond + counts.MutedPerSecond,
		}
	}
}

type countSample struct {
	takenAt  time.Time
	counts   countsByName
	outcomes model.OutcomeCounts
}

// triggerReport is the decisions of one coordinator process.
type triggerReport struct {
	StartUnixNano     int64 // Identifies the process.
	Counts            []model.TriggerCounts
	OutcomesPerSecond model.OutcomeCounts
}

// triggerHistory derives this node's trigger rates, and the cluster's totals. The zero value is ready.
type triggerHistory struct {
	mutex         sync.Mutex
	startUnixNano int64
	samples       []countSample            // Oldest first.
	lastReports   map[string]triggerReport // By coordinator name, without rates.
	endedCounts   countsByName             // The last reports of processes that have been replaced.
}

// sampleCounts runs until ctx ends.
func (h *triggerHistory) sampleCounts(ctx context.Context, metrics *collector.Metrics) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, rateSampleInterval) {
		h.addSample(time.Now(), metrics.ListTriggerCounts(), metrics.GetOutcomeCounts())
	}
}

func (h *triggerHistory) addSample(now time.Time, counts []model.TriggerCounts, outcomes model.OutcomeCounts) {
	sample := countSample{now, countsByName{}, outcomes}
	sample.counts.addCounts(counts)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.startUnixNano = cmp.Or(h.startUnixNano, now.UnixNano())
	h.samples = append(h.samples[max(0, len(h.samples)-rateSampleCount+1):], sample)
}

// buildReport sets the rates of counts.
func (h *triggerHistory) buildReport(now time.Time, counts []model.TriggerCounts, outcomes model.OutcomeCounts) triggerReport {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.samples) == 0 {
		return triggerReport{}
	}
	seconds := max(now.Sub(h.samples[0].takenAt).Seconds(), 1)
	getRate := func(current, earlier uint64) float64 { return max(0, float64(current)-float64(earlier)) / seconds }
	for index, current := range counts {
		earlier := h.samples[0].counts[current.Name]
		counts[index].AcceptedPerSecond = getRate(current.Accepted, earlier.Accepted)
		counts[index].RefusedPerSecond = getRate(current.Refused, earlier.Refused)
		counts[index].LimitedPerSecond = getRate(current.Limited, earlier.Limited)
		counts[index].MutedPerSecond = getRate(current.Muted, earlier.Muted)
	}
	report := triggerReport{StartUnixNano: h.startUnixNano, Counts: counts}
	outcomes.AddScaled(h.samples[0].outcomes, -1)
	report.OutcomesPerSecond.AddScaled(outcomes, 1/seconds)
	return report
}

// mergeReports returns the cluster's totals in order of name. reports has the coordinators that answered.
func (h *triggerHistory) mergeReports(reports map[string]triggerReport) []model.TriggerCounts {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lastReports == nil {
		h.lastReports, h.endedCounts = map[string]triggerReport{}, countsByName{}
	}
	totals := countsByName{}
	for name, last := range h.lastReports {
		if current, hasAnswered := reports[name]; !hasAnswered {
			totals.addCounts(last.Counts)
		} else if current.StartUnixNano != last.StartUnixNano {
			h.endedCounts.addCounts(last.Counts)
		}
	}
	totals.addCounts(slices.Collect(maps.Values(h.endedCounts)))
	for name, report := range reports {
		totals.addCounts(report.Counts)
		for index, counts := range report.Counts {
			report.Counts[index] = model.TriggerCounts{Name: counts.Name, Accepted: counts.Accepted, Refused: counts.Refused, Limited: counts.Limited, Muted: counts.Muted}
		}
		h.lastReports[name] = report
	}
	list := slices.AppendSeq([]model.TriggerCounts{}, maps.Values(totals))
	slices.SortFunc(list, func(a, b model.TriggerCounts) int { return cmp.Compare(a.Name, b.Name) })
	return list
}
