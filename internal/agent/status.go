package agent

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/agent/uplink"
)

// status is the body of GET /api/v1/status, and the source of the buffer's metrics.
type status struct {
	Host             string   `json:"host"`
	Incarnation      uint64   `json:"incarnation,string"`
	Services         []string `json:"services"`
	BufferBytes      int64    `json:"buffer_bytes"`
	HistorySeconds   float64  `json:"history_s"`
	Wrapped          bool     `json:"wrapped"`
	PinCount         uint64   `json:"pin_count"`
	PinnedBytes      uint64   `json:"pinned_bytes"`
	PinCapacityBytes uint64   `json:"pin_capacity_bytes"`
	PinPressure      float64  `json:"pin_pressure"`
	ProducerCount    int      `json:"producer_count"`
	RuleCount        int      `json:"rule_count"`
	uplink.Status

	librarySpans, otlpSpans spanCounts
	invalidRecordCount      uint64
}

func (a *Agent) getStatus() (result status) {
	p := &a.pipeline
	p.runLocked(func() {
		host, queues := p.GetStatus(), p.queues.GetStats()
		result = status{
			Host: a.config.Host, Incarnation: p.Incarnation(), Services: append([]string{}, p.services...),
			BufferBytes: a.config.BufferBytes, HistorySeconds: host.SpanHistory.Seconds(), Wrapped: host.Wrapped,
			PinCount: host.PinCount, PinnedBytes: host.PinnedBytes, PinCapacityBytes: host.PinCapacityBytes,
			PinPressure: host.PinPressure, ProducerCount: queues.QueueCount, RuleCount: p.evaluator.GetRuleCount(),
			librarySpans: p.librarySpans, otlpSpans: p.otlpSpans,
			invalidRecordCount: queues.InvalidRecordCount + p.library.invalidCount,
		}
	})
	result.Status = a.uplink.GetStatus()
	return result
}

// statusCollector reads all values under one lock, so that ingest updates no atomic counter per span.
type statusCollector struct{ agent *Agent }

func (collector statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(collector, descriptions)
}

func (collector statusCollector) Collect(metrics chan<- prometheus.Metric) {
	emitGauge := func(name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, value)
	}
	emitCounter := func(name, help string, value uint64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.CounterValue, float64(value))
	}
	current := collector.agent.getStatus()
	wrapped := 0.0
	if current.Wrapped {
		wrapped = 1
	}
	emitGauge("retrace_agent_buffer_bytes", "Size of the buffer.", float64(current.BufferBytes))
	emitGauge("retrace_agent_history_seconds", "Age of the oldest span in the ring.", current.HistorySeconds)
	emitGauge("retrace_agent_ring_wrapped", "1 once the ring has overwritten spans.", wrapped)
	emitGauge("retrace_agent_pins", "Traces that are pinned.", float64(current.PinCount))
	emitGauge("retrace_agent_pinned_bytes", "Bytes of firm pins, in memory and spilled.", float64(current.PinnedBytes))
	emitGauge("retrace_agent_pin_pressure_ratio", "Used share of the scarcest pin resource.", current.PinPressure)
	emitGauge("retrace_agent_producer_queues", "Shared-memory queues of service processes.", float64(current.ProducerCount))
	emitGauge("retrace_agent_rules", "Trigger rules in force.", float64(current.RuleCount))
	emitCounter("retrace_agent_invalid_queue_records_total", "Malformed records in producer queues.", current.invalidRecordCount, nil)
	for input, counts := range map[string]spanCounts{"library": current.librarySpans, "otlp": current.otlpSpans} {
		labels := prometheus.Labels{"input": input}
		emitCounter("retrace_agent_spans_total", "Spans written to the buffer.", counts.count, labels)
		emitCounter("retrace_agent_span_bytes_total", "Encoded size of the spans written to the buffer.", counts.bytes, labels)
	}
}
