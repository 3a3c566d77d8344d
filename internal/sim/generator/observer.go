package generator

import (
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// observer records in the host log what one process of a service has handed to its agent.
type observer struct {
	*Generator
	host *host

	mutex sync.Mutex
	// reportedUntil is the last tick of which the host log has every span, as delivered or as part of a batch.
	reportedUntil time.Duration
	isClosed      bool
}

func (g *Generator) newObserver(h *host, firstTick time.Duration) *observer {
	return &observer{Generator: g, host: h, reportedUntil: firstTick - g.options.Tick}
}

// AddBatch implements service.Observer.
func (o *observer) AddBatch(startTime, endTime time.Duration) func(time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isClosed {
		return func(time.Duration) {}
	}
	o.reportedUntil = endTime
	if !o.host.Ingest.UsesQueue() { // An exporter may close a batch within a tick, and keep the rest of that tick.
		o.reportedUntil = max(startTime, endTime-o.options.Tick)
	}
	batch := o.log.AddBatch(o.host.index, startTime, endTime)
	return func(sinceExport time.Duration) {
		now := o.getTime()
		o.log.MarkDelivered(batch, now-sinceExport, now)
	}
}

// AddDrops implements service.Observer.
func (o *observer) AddDrops(recordCount int64) { o.droppedCount.Add(recordCount) }

// RecordTick implements service.ChildObserver.
func (o *observer) RecordTick(tickTime time.Duration, spanCount int64, cpuTime time.Duration) {
	now := o.getTime()
	o.childCPUTime.Add(int64(cpuTime))
	if o.host.Ingest.UsesQueue() && spanCount > 0 {
		o.AddBatch(tickTime-o.options.Tick, tickTime)(0)
	}
	overlapsPause := func(pause workload.Period) bool { return tickTime < pause.End && now >= pause.Start }
	if !slices.ContainsFunc(o.host.Pauses, overlapsPause) {
		o.resultMutex.Lock()
		defer o.resultMutex.Unlock()
		o.childSpans.AddSamples(now-tickTime+o.options.Tick, spanCount)
	}
}

// close logs as lost the spans up to endTime that the process has not reported. Later reports are ignored.
func (o *observer) close(endTime time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isClosed {
		o.isClosed = true
		o.log.AddBatch(o.host.index, o.reportedUntil, endTime)
	}
}

// finishRun logs that the spans which are still in the service are not delivered. A service in this process that writes
// to the queue has announced all of them. A pending successor has recorded nothing.
func (h *host) finishRun() {
	if h.HasServiceFaults() || !h.Ingest.UsesQueue() {
		h.observer.close(workload.Never)
	}
}
