package generator

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/sim/service"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// successor is a process that was started during an outage, and has not connected yet. child is nil after a failure.
type successor struct {
	child    *service.Child
	observer *observer
}

func (h *host) connectChild(child *service.Child) {
	h.child = child
	h.process = child
	child.Connect()
}

// startServiceFaults restarts, pauses and resumes the services that are due, before the events of tick.
func (w *worker) startServiceFaults(tick int) {
	tickTime := w.getTickTime(tick)
	for _, h := range w.faulty {
		if h.process == nil && h.Outages[h.outageIndex].End <= tickTime {
			w.restartService(h)
		}
		if h.isPaused && h.Pauses[h.pauseIndex].End <= tickTime {
			h.child.Resume()
			h.isPaused = false
			h.pauseIndex++
		}
		if !h.isPaused && h.pauseIndex < len(h.Pauses) && h.Pauses[h.pauseIndex].Start <= tickTime {
			h.child.Pause()
			h.isPaused = true
		}
	}
}

func (w *worker) restartService(h *host) {
	next := <-h.successor
	h.successor = nil
	h.outageIndex++
	if next.child == nil {
		h.process = h.child // The run is invalid. The killed process takes the remaining events.
		return
	}
	h.observer = next.observer
	h.connectChild(next.child)
}

func (w *worker) isKillDue(h *host, tick int) bool {
	return h.process != nil && h.outageIndex < len(h.Outages) && h.Outages[h.outageIndex].Start <= w.getTickTime(tick)
}

func (w *worker) hasKill(tick int) bool {
	return slices.ContainsFunc(w.faulty, func(h *host) bool { return w.isKillDue(h, tick) })
}

// killServices kills the services that are due, after the events and triggers of tick.
func (w *worker) killServices(tick int) {
	for _, h := range w.faulty {
		if w.isKillDue(h, tick) {
			h.child.Kill()
			h.process = nil
			h.successor = make(chan successor, 1)
			go w.replaceChild(h, h.child, h.observer, tick, h.Outages[h.outageIndex], h.successor)
		}
	}
}

// replaceChild starts the next process as soon as killed has exited, so that its start does not prolong the outage.
func (g *Generator) replaceChild(h *host, killed *service.Child, killedObserver *observer, killTick int, outage workload.Period, result chan<- successor) {
	var next successor
	defer func() { result <- next }()
	err := killed.WaitForExit(0)
	killedObserver.close(g.getTickTime(killTick))
	if err == nil && outage.End <= g.endTime {
		firstTick := g.getTickTime(g.getTick(outage.End))
		next.observer = g.newObserver(h, firstTick)
		next.child, err = service.StartChild(g.options.ServiceCommand, g.describeService(h, firstTick), next.observer)
	}
	if err != nil {
		g.addFailure(err)
	}
}
