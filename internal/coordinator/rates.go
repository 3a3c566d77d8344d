package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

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
		}
	}
}

type countSample struct {
	takenAt time.Time
	counts  countsByName
}

// triggerReport is the decisions of one coordinator process.
type triggerReport struct {
	StartUnixNano int64 // Identifies the process.
	Counts        []model.TriggerCounts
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
func (h *triggerHistory) sampleCounts(ctx context.Context, listCounts func() []model.TriggerCounts) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, rateSampleInterval) {
		h.addSample(time.Now(), listCounts())
	}
}

func (h *triggerHistory) addSample(now time.Time, counts []model.TriggerCounts) {
	sample := countSample{now, countsByName{}}
	sample.counts.addCounts(counts)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.startUnixNano = cmp.Or(h.startUnixNano, now.UnixNano())
	h.samples = append(h.samples[max(0, len(h.samples)-rateSampleCount+1):], sample)
}

// buildReport sets the rates of counts.
func (h *triggerHistory) buildReport(now time.Time, counts []model.TriggerCounts) triggerReport {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.samples) == 0 {
		return triggerReport{}
	}
	seconds := max(now.Sub(h.samples[0].takenAt).Seconds(), 1)
	for index, current := range counts {
		earlier := h.samples[0].counts[current.Name]
		counts[index].AcceptedPerSecond = max(0, float64(current.Accepted)-float64(earlier.Accepted)) / seconds
		counts[index].RefusedPerSecond = max(0, float64(current.Refused)-float64(earlier.Refused)) / seconds
	}
	return triggerReport{h.startUnixNano, counts}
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
		for index := range report.Counts {
			report.Counts[index].AcceptedPerSecond, report.Counts[index].RefusedPerSecond = 0, 0
		}
		h.lastReports[name] = report
	}
	list := slices.AppendSeq([]model.TriggerCounts{}, maps.Values(totals))
	slices.SortFunc(list, func(a, b model.TriggerCounts) int { return cmp.Compare(a.Name, b.Name) })
	return list
}
