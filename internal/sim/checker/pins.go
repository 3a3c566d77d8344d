package checker

import (
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// hostPin is the state of one host in the latest request.
type hostPin struct {
	latency time.Duration
	// exportDelay is the time from the trigger until a stock SDK had exported the earlier spans, which is not part of latency.
	exportDelay time.Duration
	// isPending says that the host had written a span before the trigger, and has not been counted yet.
	isPending bool
}

// measurePinLatency sets o.pinLatency, and adds that of each host to the outcomes. It follows a compareSpans call that
// found no violation.
func (w *worker) measurePinLatency(o *outcome, trace *client.Trace) {
	visits := o.request.Visits
	for index := range visits {
		w.hostPins[visits[index].Host] = hostPin{latency: report.InfiniteLatency}
	}
	for _, host := range trace.Hosts {
		if hostIndex, found := w.hostIndexes[host.Host]; found && !host.PinnedAt.IsZero() {
			w.hostPins[hostIndex].latency = w.clock.ConvertTimestamp(host.PinnedAt) - o.triggerTime
		}
	}
	w.markWritingHosts(o.request, o.triggerTime)
	o.pinLatency = 0
	for index := range visits {
		if pin := &w.hostPins[visits[index].Host]; pin.isPending {
			pin.isPending = false
			if pin.latency != report.InfiniteLatency {
				pin.latency -= pin.exportDelay
			}
			o.pinLatency = max(o.pinLatency, pin.latency)
			if o.hasPinLatency() {
				w.recordHostPin(int(visits[index].Host), o.triggerTime, pin.latency)
			}
		}
	}
}

func (w *worker) recordHostPin(host int, triggerTime, latency time.Duration) {
	w.outcomes.HostLags.AddSample(host, triggerTime, latency)
	if latency != report.InfiniteLatency && w.peak.Contains(triggerTime) {
		w.outcomes.HostLags.AddPeakPin(host, triggerTime+latency)
	}
}

// markWritingHosts marks the hosts that had written a span by triggerTime. One that lost such a span was never pinned.
func (w *worker) markWritingHosts(request *workload.Request, triggerTime time.Duration) {
	for index := range request.Visits {
		visit := &request.Visits[index]
		pin := &w.hostPins[visit.Host]
		pin.exportDelay = max(pin.exportDelay, w.getArrivalTime(request, visit, triggerTime)-triggerTime)
		if pin.isPending = pin.isPending || visit.GetSpanTime(0) <= triggerTime; w.lossTimes[index] <= triggerTime {
			pin.latency = report.InfiniteLatency
		}
	}
	for index := range request.Calls {
		if call := &request.Calls[index]; call.HasSpan && call.End <= triggerTime {
			w.hostPins[request.Visits[call.Caller].Host].isPending = true
		}
	}
}
