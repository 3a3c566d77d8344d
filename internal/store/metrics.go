package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	writeSeconds                                             prometheus.Histogram
	writtenBytes, writeFailures, repairedBytes, corruptBytes prometheus.Counter
	// These have the label "shard".
	storedBytes, missingBytes, lostBytes, unexportedBytes, full *prometheus.GaugeVec
}

func newMetrics(registry prometheus.Registerer) *metrics {
	const prefix = "retrace_store_"
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newShardGauge := func(name, help string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + name, Help: help}, []string{"shard"})
	}
	return &metrics{
		writeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "write_seconds", Help: "Time to make a segment durable.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 15),
		}),
		writtenBytes:    newCounter("written_bytes_total", "Segment bytes that this node made durable as a leader."),
		writeFailures:   newCounter("write_failures_total", "Segment writes that failed and must be retried."),
		repairedBytes:   newCounter("repaired_bytes_total", "Segment bytes that this node fetched from peers."),
		corruptBytes:    newCounter("corrupt_bytes_total", "Bytes of local segments that failed verification."),
		storedBytes:     newShardGauge("stored_bytes", "Bytes of the shard's segments."),
		missingBytes:    newShardGauge("missing_bytes", "Segment bytes that this replica has yet to fetch."),
		lostBytes:       newShardGauge("lost_bytes", "Bytes of segments that an operator has declared lost."),
		unexportedBytes: newShardGauge("unexported_bytes", "Segment bytes that the OTLP export has yet to deliver."),
		full:            newShardGauge("full", "1 if the size cap or a full disk makes the shard refuse triggers."),
	}
}

func (m *metrics) deleteShard(label string) {
	for _, gauge := range []*prometheus.GaugeVec{m.storedBytes, m.missingBytes, m.lostBytes, m.unexportedBytes, m.full} {
		gauge.DeleteLabelValues(label)
	}
}
