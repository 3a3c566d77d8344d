package raftgroup

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/raft/v3"
)

type metrics struct {
	writeSeconds  prometheus.Histogram
	writeFailures prometheus.Counter
	electionsWon  prometheus.Counter
	snapshotsSent prometheus.Counter
	logsDiscarded prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		writeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "retrace_raft_write_duration_seconds", Help: "Duration of a Raft log write, including its fsync.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 4, 9),
		}),
		writeFailures: newCounter("retrace_raft_write_failures_total", "Raft log writes that failed and were retried."),
		electionsWon:  newCounter("retrace_raft_elections_won_total", "Elections that replicas on this node won."),
		snapshotsSent: newCounter("retrace_raft_snapshots_sent_total", "Snapshots sent to other replicas."),
		logsDiscarded: newCounter("retrace_raft_logs_discarded_total", "Stale or corrupt logs discarded in order to rejoin."),
	}
}

// logMemoryCollector reports the size of each replica's entries in memory.
type logMemoryCollector struct {
	host        *Host
	description *prometheus.Desc
}

func newLogMemoryCollector(host *Host) logMemoryCollector {
	return logMemoryCollector{host, prometheus.NewDesc("retrace_raft_log_memory_bytes", "Size of the Raft entries in memory.", []string{"group"}, nil)}
}

func (c logMemoryCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- c.description
}

func (c logMemoryCollector) Collect(samples chan<- prometheus.Metric) {
	for _, value := range c.host.groups.Range {
		group := value.(*Group)
		size := group.replica.Load().log.GetMemoryBytes()
		samples <- prometheus.MustNewConstMetric(c.description, prometheus.GaugeValue, float64(size), group.key.Name)
	}
}

// newRaftLogger logs the library's messages at debug level. Its panics still carry their message.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
