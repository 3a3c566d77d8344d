package store

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	writeSeconds                                             prometheus.Histogram
	writtenBytes, writeFailures, repairedBytes, corruptBytes prometheus.Counter
	stripeBytes, repeatedStripes, degradedReads              prometheus.Counter
	// These sum the time of the phases of a write.
	encodeSeconds, stripeSeconds, orderSeconds, packSeconds prometheus.Counter
	pieceTransferSeconds, pieceSyncSeconds                  prometheus.Observer
	listedFragments                                         prometheus.Counter
	writableNodes                                           prometheus.Gauge
	// These have the label "shard".
	storedBytes, missingBytes, degradedBytes, unreadableBytes, lostBytes, unexportedBytes, full *prometheus.GaugeVec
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
	phaseSeconds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "write_phase_seconds_total", Help: "Time of segment writes: to encode, to write the fragments, to wait for earlier segments, and to write the pack.",
	}, []string{"phase"})
	writeBuckets := prometheus.ExponentialBuckets(0.0005, 2, 15)
	pieceSeconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: prefix + "received_piece_seconds", Help: "Time to receive a piece of a fragment from a leader, and to sync it.", Buckets: writeBuckets,
	}, []string{"phase"})
	return &metrics{
		pieceTransferSeconds: pieceSeconds.WithLabelValues("transfer"),
		pieceSyncSeconds:     pieceSeconds.WithLabelValues("sync"),

		encodeSeconds: phaseSeconds.WithLabelValues("encode"),
		stripeSeconds: phaseSeconds.WithLabelValues("fragments"),
		orderSeconds:  phaseSeconds.WithLabelValues("order"),
		packSeconds:   phaseSeconds.WithLabelValues("pack"),
		writeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "write_seconds", Help: "Time to make a segment durable.", Buckets: writeBuckets,
		}),
		writableNodes:   factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "writable_nodes", Help: "Coordinators to which this node sends fragments: not down, slow or full."}),
		writtenBytes:    newCounter("written_bytes_total", "Bytes that this node made durable as a leader, without redundancy."),
		writeFailures:   newCounter("write_failures_total", "Segment writes that failed and must be retried."),
		repairedBytes:   newCounter("repaired_bytes_total", "Bytes of segments that this node fetched from peers, and of fragments that it rebuilt."),
		corruptBytes:    newCounter("corrupt_bytes_total", "Bytes of local segments and fragments that failed verification."),
		stripeBytes:     newCounter("erasure_coded_bytes_total", "The part of the written bytes that is erasure-coded, without parity."),
		repeatedStripes: newCounter("repeated_stripes_total", "Writes of span data that were abandoned because a node was slow or failed."),
		degradedReads:   newCounter("degraded_reads_total", "Attempts to reconstruct the span data of a revision from parity."),
		listedFragments: newCounter("listed_fragments_total", "Fragment files that the audits of this node's leaders have looked at."),
		degradedBytes:   newShardGauge("degraded_bytes", "Bytes of fragments that are unreachable, damaged or yet to be added, on the shard's leader."),
		unreadableBytes: newShardGauge("unreadable_bytes", "Bytes of span data with too few reachable and intact fragments, on the shard's leader."),
		storedBytes:     newShardGauge("stored_bytes", "Bytes of the shard's traces, without redundancy."),
		missingBytes:    newShardGauge("missing_bytes", "Segment bytes that this replica has yet to fetch."),
		lostBytes:       newShardGauge("lost_bytes", "Bytes of segments that an operator has declared lost."),
		unexportedBytes: newShardGauge("unexported_bytes", "Segment bytes that the OTLP export has yet to deliver."),
		full:            newShardGauge("full", "1 if the size cap or a full disk makes the shard refuse triggers."),
	}
}

func (m *metrics) deleteShard(label string) {
	for _, gauge := range []*prometheus.GaugeVec{m.storedBytes, m.missingBytes, m.degradedBytes, m.unreadableBytes, m.lostBytes, m.unexportedBytes, m.full} {
		gauge.DeleteLabelValues(label)
	}
}

// phaseTimer is the start of the current phase of a write.
type phaseTimer struct{ startTime time.Time }

func (t *phaseTimer) endPhase(seconds prometheus.Counter) {
	now := time.Now()
	seconds.Add(now.Sub(t.startTime).Seconds())
	t.startTime = now
}
