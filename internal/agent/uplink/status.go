package uplink

import (
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Status describes the connections to the cluster.
type Status struct {
	ConnectionCount     int `json:"coordinator_connection_count"`
	ShardCount          int `json:"shard_count"`
	LedShardCount       int `json:"led_shard_count"`
	PendingTriggerCount int `json:"pending_trigger_count"`
}

// GetStatus returns the current Status.
func (u *Uplink) GetStatus() Status {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	status := Status{ConnectionCount: len(u.connections), ShardCount: len(u.routes), PendingTriggerCount: len(u.triggers.pending)}
	for _, shardRoute := range u.routes {
		if shardRoute.hasLeader() {
			status.LedShardCount++
		}
	}
	return status
}

// CheckReady returns an error unless the leader of every shard is connected.
func (u *Uplink) CheckReady() error {
	switch status := u.GetStatus(); {
	case status.ConnectionCount == 0:
		return fmt.Errorf("no coordinator is connected: --coordinators=%v", u.options.Addresses)
	case status.ShardCount == 0:
		return errors.New("no coordinator has sent a shard map: the cluster is starting, or needs 'retrace admin init'")
	case status.LedShardCount < status.ShardCount:
		return fmt.Errorf("%d of %d shards have a connected leader", status.LedShardCount, status.ShardCount)
	}
	return nil
}

type metrics struct {
	triggers                                      [model.OutcomeInvalid + 1]prometheus.Counter
	pinRequests, updates, broadcasts, disconnects prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, getStatus func() Status) metrics {
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	result := metrics{
		pinRequests: newCounter("retrace_agent_pin_requests_total", "Pin and fetch requests from shard leaders."),
		updates:     newCounter("retrace_agent_pin_updates_total", "Updates and reminders sent without a request."),
		broadcasts:  newCounter("retrace_agent_broadcasts_total", "Broadcast batches answered."),
		disconnects: newCounter("retrace_agent_coordinator_disconnects_total", "Connections to coordinators that ended."),
	}
	triggers := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "retrace_agent_triggers_total", Help: "Triggers submitted through this agent, by outcome.",
	}, []string{"outcome"})
	for outcome := range result.triggers {
		result.triggers[outcome] = triggers.WithLabelValues(model.Outcome(outcome).String())
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "retrace_agent_coordinator_connections", Help: "Open connections to coordinators."},
		func() float64 { return float64(getStatus().ConnectionCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "retrace_agent_pending_triggers", Help: "Triggers that await their outcome."},
		func() float64 { return float64(getStatus().PendingTriggerCount) })
	return result
}
