package agent

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

const (
	// watermarkTimeout is the silence after which a plug-in process that has not made its final export counts as killed.
	watermarkTimeout = 5 * time.Second
	// maxWatermarkCount limits the tracked processes. The kill of a further one would be unnoticed, so it counts as a loss while it runs.
	maxWatermarkCount = 4096
	// untrackedExportTimeout is how long the loss of an untracked exporter continues after its last request. A plug-in repeats
	// a request after 5 s if its token is refused.
	untrackedExportTimeout = 15 * time.Second
	// A process's clock may be slower than the agent's by one part in clockDriftDivisor.
	clockDriftDivisor = 1000
	// The agent is the bottleneck of an export if it holds each request for one part in bottleneckDivisor of the time between
	// two. A process that is itself slow takes much longer to encode a span than the agent takes to store it.
	bottleneckDivisor = 8
	// queueDelayLifetime is longer than the interval between the requests of a running process.
	queueDelayLifetime = time.Second
)

// watermarkTable tracks how far the export of each active plug-in process lags, by process ID.
type watermarkTable map[uint64]processWatermark

type processWatermark struct {
	// clockOrigin is the zero of the process's clock, estimated from its fastest request.
	clockOrigin               time.Time
	receivedAt, completeUntil time.Time
	silentSince               time.Time // receivedAt, or the end of a later stall of the agent.
	// queueDelay is the time for which the last request waited, also in the process, or zero if the agent was not the cause.
	queueDelay time.Duration
}

// canTrack reports whether watermark is a final export, or the table has its process or the capacity for it.
func (table watermarkTable) canTrack(watermark counted.Watermark) bool {
	_, isKnown := table[watermark.ProcessID]
	return watermark.Time == 0 || isKnown || len(table) < maxWatermarkCount
}

// recordWatermark follows the last record of a request, and returns the time for which the request waited. serviceTime
// is the part of it since the agent has read the request.
func (table watermarkTable) recordWatermark(now time.Time, watermark counted.Watermark, serviceTime time.Duration) time.Duration {
	previous, isKnown := table[watermark.ProcessID]
	if watermark.Time == 0 || !table.canTrack(watermark) {
		delete(table, watermark.ProcessID)
		return 0
	}
	origin := now.Add(-watermark.Time)
	if drifted := previous.clockOrigin.Add(now.Sub(previous.receivedAt) / clockDriftDivisor); isKnown && drifted.Before(origin) {
		origin = drifted
	}
	process := processWatermark{clockOrigin: origin, receivedAt: now, silentSince: now, completeUntil: origin.Add(watermark.Time)}
	delay := now.Sub(process.completeUntil)
	if serviceTime >= now.Sub(previous.receivedAt)/bottleneckDivisor {
		process.queueDelay = delay
	}
	table[watermark.ProcessID] = process
	return delay
}

// measureQueueDelay returns the age of the oldest input that a process holds because the agent is slow. A process has one
// request in flight, so its backlog is in no queue of the agent.
func (table watermarkTable) measureQueueDelay(now time.Time) (delay time.Duration) {
	for _, process := range table {
		if now.Sub(process.receivedAt) < queueDelayLifetime {
			delay = max(delay, process.queueDelay)
		}
	}
	return delay
}

// restartTimeouts follows a stall of the agent, in which no process could be heard.
func (table watermarkTable) restartTimeouts(now time.Time) {
	for id, process := range table {
		process.silentSince = now
		table[id] = process
	}
}

// removeSilentProcesses returns them. Each may have lost the items within its Lag.
func (table watermarkTable) removeSilentProcesses(now time.Time) (removed []takeover.Process) {
	for id, process := range table {
		if now.Sub(process.silentSince) > watermarkTimeout {
			removed = append(removed, process.describeProcess(id, now))
			delete(table, id)
		}
	}
	return removed
}

func (process processWatermark) describeProcess(id uint64, now time.Time) takeover.Process {
	return takeover.Process{ID: id, ClockAge: now.Sub(process.clockOrigin), Lag: now.Sub(process.completeUntil)}
}

// measureLag returns the age of the oldest item that a process may still hold.
func (table watermarkTable) measureLag(now time.Time) (lag time.Duration) {
	for _, process := range table {
		lag = max(lag, now.Sub(process.completeUntil))
	}
	return lag
}

func (table watermarkTable) exportProcesses(now time.Time) (processes []takeover.Process) {
	for id, process := range table {
		processes = append(processes, process.describeProcess(id, now))
	}
	return processes
}

// importProcesses takes the result of a call of exportProcesses after exportedAt.
func importProcesses(exportedAt time.Time, processes []takeover.Process) watermarkTable {
	table := watermarkTable{}
	for _, process := range processes {
		table[process.ID] = processWatermark{
			clockOrigin: exportedAt.Add(-process.ClockAge), completeUntil: exportedAt.Add(-process.Lag), receivedAt: exportedAt, silentSince: time.Now(),
		}
	}
	return table
}
