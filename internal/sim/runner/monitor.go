package runner

import (
	"context"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/generator"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/soak"
)

const memorySampleInterval = 3 * time.Second

// measureCPU returns the CPU seconds of the whole run and the mean cores at the peak.
func (r *run) measureCPU(ctx context.Context, traffic *generator.Generator) (seconds, peakCores report.CPU) {
	external := make([]cpuCounter, len(r.listMonitoredCoordinators()))
	readAt := func(timeS float64) report.CPU {
		r.clock.WaitUntil(ctx, scenario.ToDuration(timeS))
		return r.readCPU(ctx, traffic, external)
	}
	peak := report.FindPeak(r.scenario)
	atStart, atPeakStart, atPeakEnd := readAt(-r.scenario.WarmupS), readAt(peak.StartS), readAt(peak.EndS)
	if peak.EndS > peak.StartS {
		peakCores = peakCores.AddScaled(atPeakEnd.AddScaled(atPeakStart, -1), 1/(peak.EndS-peak.StartS))
	}
	return readAt(r.scenario.GetEndTime().Seconds()).AddScaled(atStart, -1), peakCores
}

func (r *run) readCPU(ctx context.Context, traffic *generator.Generator, external []cpuCounter) report.CPU {
	cpu := report.CPU{
		Agents:       localcluster.GetUsage(r.cluster.Agents...).CPUSeconds,
		Coordinators: localcluster.GetUsage(r.cluster.Coordinators...).CPUSeconds,
		Generator:    traffic.GetCPUTime().Seconds(),
	}
	for index, metrics := range r.scrapeMetrics(ctx, r.listMonitoredCoordinators(), pollTimeout) {
		external[index].update(metrics) // A coordinator that is down keeps its last value.
	}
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

// listMonitoredCoordinators returns the URLs of the external coordinators on machine 0, which accounts for all of them.
func (r *run) listMonitoredCoordinators() []string {
	if r.options.Machine.Index > 0 {
		return nil
	}
	return r.options.APIURLs
}

// scrapeMetrics returns the metrics of each node, or an empty text if it does not answer within timeout.
func (r *run) scrapeMetrics(ctx context.Context, urls []string, timeout time.Duration) []string {
	texts := make([]string, len(urls))
	var scraping sync.WaitGroup
	for index, url := range urls {
		scraping.Go(func() {
			if metrics, err := r.api.download(ctx, url+"/metrics", timeout); err == nil {
				texts[index] = string(metrics)
			}
		})
	}
	scraping.Wait()
	return texts
}

// sampleExternalMemory returns the highest sampled resident memory of an external coordinator.
func (r *run) sampleExternalMemory(ctx context.Context) (peakBytes int64) {
	for next := time.Duration(0); next < r.scenario.GetEndTime() && r.clock.WaitUntil(ctx, next); next += memorySampleInterval {
		for _, metrics := range r.scrapeMetrics(ctx, r.listMonitoredCoordinators(), pollTimeout) {
			residentBytes, _ := soak.FindMetric(metrics, "process_resident_memory_bytes")
			peakBytes = max(peakBytes, int64(residentBytes))
		}
	}
	return peakBytes
}

// countPins returns the pins of this machine's agents that answer, whether or not they reach a coordinator.
func (r *run) countPins(ctx context.Context) (total int64) {
	var urls []string
	for _, agent := range r.cluster.Agents {
		if agent.IsRunning() {
			urls = append(urls, agent.HTTPURL)
		}
	}
	for _, metrics := range r.scrapeMetrics(ctx, urls, statusTimeout) {
		pinCount, _ := soak.FindMetric(metrics, "retrace_agent_pins")
		total += int64(pinCount)
	}
	return total
}
