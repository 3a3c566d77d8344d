package agent

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/agent/uplink"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// status is the body of GET /api/v1/status, and the source of the buffer's metrics.
type status struct {
	Host             string               `json:"host"`
	Version          string               `json:"version"`
	SettingsRevision uint64               `json:"settings_revision"`
	SettingsError    string               `json:"settings_error,omitempty"`
	Incarnation      uint64               `json:"incarnation,string"`
	Services         []string             `json:"-"` // writeStatus encodes them.
	BufferBytes      int64                `json:"buffer_bytes"`
	HistorySeconds   float64              `json:"history_s"`
	Wrapped          bool                 `json:"wrapped"`
	PinCount         uint64               `json:"pin_count"`
	WaitingPinCount  int                  `json:"waiting_pin_count"`
	PinnedBytes      uint64               `json:"pinned_bytes"`
	PinCapacityBytes uint64               `json:"pin_capacity_bytes"`
	PinPressure      float64              `json:"pin_pressure"`
	ProducerCount    int                  `json:"producer_count"`
	VisitStreamCount int                  `json:"visit_stream_count"`
	RuleCount        int                  `json:"rule_count"`
	RuleDrops        model.RuleDrops      `json:"rule_drops"`
	ServiceUsages    []model.ServiceUsage `json:"-"` // writeStatus encodes them.
	uplink.Status

	librarySpans, otlpSpans   spanCounts
	invalidRecordCount        uint64
	omittedServiceCount       uint64
	lastRecordAge, inputDelay time.Duration
}

// GetStatus returns the content of a heartbeat. The caller holds the mutex.
func (p *pipeline) GetStatus() model.HostStatus {
	host := p.Buffer.GetStatus()
	if now := time.Now(); now.Sub(p.servicesListedAt) >= wire.HeartbeatInterval/2 {
		usages := p.ListServices()
		p.heaviestServices = usages[:min(len(usages), model.MaxHeaviestServiceCount)]
		p.servicesListedAt = now
	}
	host.HeaviestServices = p.heaviestServices
	host.RuleDrops = p.evaluator.GetDrops()
	host.HasSettingsError = p.hasRulesError.Load() || p.hasRedactionError.Load() || p.evaluator.GetError() != nil
	return host
}

// getStatus returns false after a takeover, with only the values that do not come from the buffer.
func (a *Agent) getStatus() (result status, isOwner bool) {
	p := &a.pipeline
	result = status{Host: a.config.Host, Version: a.config.Version, BufferBytes: a.config.BufferBytes, Status: a.uplink.GetStatus()}
	isOwner = a.runAsOwner(func() {
		result.inputDelay = time.Since(p.DrainInput())
		p.runLocked(func() {
			host := p.GetStatus()
			result.Incarnation, result.lastRecordAge = p.Incarnation(), p.GetLastRecordAge()
			result.HistorySeconds, result.Wrapped = host.SpanHistory.Seconds(), host.Wrapped
			result.PinCount, result.PinPressure = host.PinCount, host.PinPressure
			result.PinnedBytes, result.PinCapacityBytes = host.PinnedBytes, host.PinCapacityBytes
			result.RuleDrops = host.RuleDrops
			result.ServiceUsages = p.ListServices()
			result.WaitingPinCount = p.GetWaitingPinCount()
			result.VisitStreamCount = p.visitStreams.CountCoveredProcesses()
		})
	})
	for _, mutex := range []*sync.Mutex{&a.settings.rulesMutex, &p.ingestMutex, &p.mutex} {
		mutex.Lock()
		defer mutex.Unlock()
	}
	queues := p.queues.GetStats()
	result.Services, result.omittedServiceCount = slices.Clip(p.services), p.omittedServiceCount // The list only grows.
	result.ProducerCount, result.invalidRecordCount = queues.QueueCount, queues.InvalidRecordCount+p.library.invalidCount
	result.librarySpans, result.otlpSpans = p.librarySpans, p.otlpSpans
	result.RuleCount, result.SettingsRevision = p.evaluator.GetRuleCount(), a.settings.cluster.Load().Revision
	if err := errors.Join(a.settings.redactionErr, a.settings.rulesErr, a.pipeline.evaluator.GetError()); err != nil {
		result.SettingsError = err.Error()
	}
	return result, isOwner
}

var (
	serviceBytesDescription = prometheus.NewDesc(
		"retrace_agent_service_span_bytes_total", "Encoded size of one service's spans written to the buffer.", []string{"service"}, nil)
	serviceHistoryDescription = prometheus.NewDesc(
		"retrace_agent_service_history_seconds", "Time for which the ring has the spans of one service.", []string{"service"}, nil)
)

// statusCollector reads all values under one lock, so that ingest updates no atomic counter per span.
type statusCollector struct{ agent *Agent }

func (collector statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(collector, descriptions)
	descriptions <- serviceBytesDescription
	descriptions <- serviceHistoryDescription
}

func (collector statusCollector) Collect(metrics chan<- prometheus.Metric) {
	emitGauge := func(name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, value)
	}
	emitCounter := func(name, help string, value uint64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.CounterValue, float64(value))
	}
	current, _ := collector.agent.getStatus()
	toNumber := map[bool]float64{true: 1}
	emitGauge("retrace_agent_buffer_bytes", "Size of the buffer.", float64(current.BufferBytes))
	emitGauge("retrace_agent_history_seconds", "Time for which the ring has the spans of all services.", current.HistorySeconds)
	emitGauge("retrace_agent_ring_wrapped", "1 once the ring has overwritten spans.", toNumber[current.Wrapped])
	emitGauge("retrace_agent_pins", "Traces that are pinned.", float64(current.PinCount))
	emitGauge("retrace_agent_waiting_pins", "Pins whose trigger is deferred.", float64(current.WaitingPinCount))
	emitGauge("retrace_agent_pinned_bytes", "Bytes of firm pins, in memory and spilled.", float64(current.PinnedBytes))
	emitGauge("retrace_agent_pin_pressure_ratio", "Used share of the scarcest pin resource.", current.PinPressure)
	emitGauge("retrace_agent_producer_queues", "Shared-memory queues of service processes.", float64(current.ProducerCount))
	emitGauge("retrace_agent_visit_streams", "Plug-in processes on OTLP that have a visit stream.", float64(current.VisitStreamCount))
	emitGauge("retrace_agent_rules", "Trigger rules in force.", float64(current.RuleCount))
	emitGauge("retrace_agent_settings_revision", "Revision of the cluster settings that the agent has.", float64(current.SettingsRevision))
	emitGauge("retrace_agent_settings_error", "1 if a part of that revision is not in force.", toNumber[current.SettingsError != ""])
	emitCounter("retrace_agent_invalid_queue_records_total", "Malformed records in producer queues.", current.invalidRecordCount, nil)
	emitCounter("retrace_agent_unlisted_services_total", "Resources whose service name exceeded the host's limit.", current.omittedServiceCount, nil)
	for _, usage := range current.ServiceUsages {
		metrics <- prometheus.MustNewConstMetric(serviceBytesDescription, prometheus.CounterValue, float64(usage.SpanBytes), usage.Name)
		metrics <- prometheus.MustNewConstMetric(serviceHistoryDescription, prometheus.GaugeValue, usage.HistorySeconds, usage.Name)
	}
	for input, counts := range map[string]spanCounts{"library": current.librarySpans, "otlp": current.otlpSpans} {
		labels := prometheus.Labels{"input": input}
		emitCounter("retrace_agent_spans_total", "Spans written to the buffer.", counts.count, labels)
		emitCounter("retrace_agent_span_bytes_total", "Encoded size of the spans written to the buffer.", counts.bytes, labels)
	}
}
