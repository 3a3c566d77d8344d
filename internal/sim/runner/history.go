package runner

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

const historySampleInterval = time.Second

// agentStatus holds fields of an agent's GET /api/v1/status.
type agentStatus struct {
	HistorySeconds float64 `json:"history_s"`
	Wrapped        bool    `json:"wrapped"`
	PinnedBytes    int64   `json:"pinned_bytes"`
}

// sampleAgents records the history and the pinned bytes of this machine's agents, from time 0 to the end of the drain.
func (r *run) sampleAgents(ctx context.Context) {
	resources, endTime := &r.result.Resources, r.scenario.GetEndTime()
	resources.MinHistoryS = r.scenario.WarmupS + endTime.Seconds()
	var mutex sync.Mutex
	var sampling sync.WaitGroup
	for index, agent := range r.cluster.Agents {
		sampling.Go(func() {
			next := historySampleInterval * time.Duration(index) / time.Duration(len(r.hosts))
			for ; next < endTime && r.clock.WaitUntil(ctx, next); next = max(next+historySampleInterval, r.clock.GetTime()) {
				var status agentStatus
				// A fault may have stopped the agent. One that has handed over its buffer reports no history.
				body, err := r.api.download(ctx, agent.HTTPURL+"/api/v1/status", pollTimeout)
				if err != nil || json.Unmarshal(body, &status) != nil || status == (agentStatus{}) {
					continue
				}
				r.hostLog.AddHistory(r.hosts[index], hostlog.HistorySample{
					Time: r.clock.GetTime(), History: scenario.ToDuration(status.HistorySeconds), IsWrapped: status.Wrapped,
				})
				mutex.Lock()
				if resources.AgentPeakPinnedBytes = max(resources.AgentPeakPinnedBytes, status.PinnedBytes); status.Wrapped {
					resources.MinHistoryS = min(resources.MinHistoryS, status.HistorySeconds)
				}
				mutex.Unlock()
			}
		})
	}
	sampling.Wait()
}
