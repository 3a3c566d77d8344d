package runner

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/soak"
)

const hostSampleInterval = 3 * time.Second

// measureCPU returns the CPU seconds of the whole run and the mean cores at the peak.
func (r *run) measureCPU(ctx context.Context) (seconds, peakCores report.CPU) {
	external := make([]cpuCounter, len(r.options.APIURLs))
	if r.options.Machine.Index > 0 {
		external = nil // Machine 0 accounts for the coordinators.
	}
	readAt := func(timeS float64) report.CPU {
		r.clock.WaitUntil(ctx, scenario.ToDuration(timeS))
		return r.readCPU(ctx, external)
	}
	peak := report.FindPeak(r.scenario)
	atStart, atPeakStart, atPeakEnd := readAt(-r.scenario.WarmupS), readAt(peak.StartS), readAt(peak.EndS)
	if peak.EndS > peak.StartS {
		peakCores = peakCores.AddScaled(atPeakEnd.AddScaled(atPeakStart, -1), 1/(peak.EndS-peak.StartS))
	}
	return readAt(r.scenario.GetEndTime().Seconds()).AddScaled(atStart, -1), peakCores
}

func (r *run) readCPU(ctx context.Context, external []cpuCounter) report.CPU {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	cpu := report.CPU{
		Agents:       localcluster.GetUsage(r.cluster.Agents...).CPUSeconds,
		Coordinators: localcluster.GetUsage(r.cluster.Coordinators...).CPUSeconds,
		Generator:    time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
	}
	var scraping sync.WaitGroup
	for index := range external {
		scraping.Go(func() {
			// A coordinator that is down keeps its last value.
			if metrics, err := r.api.download(ctx, r.api.urls[index]+"/metrics", pollTimeout); err == nil {
				external[index].update(string(metrics))
			}
		})
	}
	scraping.Wait()
	for _, counter := range external {
		cpu.Coordinators += counter.earlierSeconds + counter.latestSeconds
	}
	return cpu
}

// cpuCounter follows a process's CPU metric. After a restart it lacks the time between the last scrape and the exit.
type cpuCounter struct{ earlierSeconds, latestSeconds float64 }

func (counter *cpuCounter) update(metrics string) {
	if seconds, found := soak.FindMetric(metrics, "process_cpu_seconds_total"); found {
		if seconds < counter.latestSeconds {
			counter.earlierSeconds += counter.latestSeconds
		}
		counter.latestSeconds = seconds
	}
}

// sampleHosts records history and pins from the heartbeats in the cluster status. Machine 0 does so for all hosts.
func (r *run) sampleHosts(ctx context.Context) {
	resources, endTime := &r.result.Resources, r.scenario.GetEndTime()
	resources.MinHistoryS = r.scenario.WarmupS + endTime.Seconds()
	for next := endTime % hostSampleInterval; r.options.Machine.Index == 0 && next <= endTime && r.clock.WaitUntil(ctx, next); next += hostSampleInterval {
		if r.clock.GetTime() > next+hostSampleInterval && next < endTime {
			continue
		}
		sampleContext, cancel := context.WithTimeout(ctx, 2*statusTimeout)
		status, err := r.api.getStatus(sampleContext)
		cancel()
		if err != nil {
			continue // A fault may have stopped every coordinator.
		}
		resources.FinalPinCount = 0
		for _, host := range status.Hosts {
			if !host.Connected {
				continue
			}
			if host.Wrapped {
				resources.MinHistoryS = min(resources.MinHistoryS, host.HistorySeconds)
			}
			resources.AgentPeakPinnedBytes = max(resources.AgentPeakPinnedBytes, int64(host.PinnedBytes))
			resources.FinalPinCount += int64(host.PinCount)
		}
	}
}
