package uplink

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dalmora-pay/retrace/internal/model"
)

type metrics struct {
	triggers                                    [model.OutcomeCount]prometheus.Counter
	pinRequests, updates, feedKeys, disconnects prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, getStatus func() Status) metrics {
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	result := metrics{
		pinRequests: newCounter("retrace_agent_pin_requests_total", "Pin and fetch requests from shard leaders."),
		updates:     newCounter("retrace_agent_pin_updates_total", "Updates and reminders sent without a request."),
		feedKeys:    newCounter("retrace_agent_feed_keys_total", "Triggers of the whole fleet that this host has checked."),
		disconnects: newCounter("retrace_agent_coordinator_disconnects_total", "Connections to coordinators that ended."),
	}
	triggers := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "retrace_agent_triggers_total", Help: "Triggers submitted through this agent, by outcome.",
	}, []string{"outcome"})
	for outcome := range result.triggers {
		if model.Outcome(outcome) != model.OutcomeNotLeader {
			result.triggers[outcome] = triggers.WithLabelValues(model.Outcome(outcome).String())
		}
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "retrace_agent_coordinator_connections", Help: "Open connections to coordinators."},
		func() float64 { return float64(getStatus().ConnectionCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "retrace_agent_pending_triggers", Help: "Triggers that await their outcome."},
		func() float64 { return float64(getStatus().PendingTriggerCount) })
	return result
}

// CountOutcome counts the answer to a trigger.
func (u *Uplink) CountOutcome(outcome model.Outcome) { u.metrics.triggers[outcome].Inc() }
