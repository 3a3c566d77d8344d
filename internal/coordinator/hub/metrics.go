package hub

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/network/wire"
)

var (
	framesDescription = prometheus.NewDesc("retrace_coordinator_frames_total",
		"Frames of the agent protocol, by the role of the peer.", []string{"peer", "direction"}, nil)
	frameBytesDescription = prometheus.NewDesc("retrace_coordinator_frame_bytes_total",
		"Bytes of those frames, before TLS.", []string{"peer", "direction"}, nil)
	messagesDescription = prometheus.NewDesc("retrace_coordinator_received_messages_total",
		"Messages in the received frames.", []string{"peer", "type"}, nil)
	messageBytesDescription = prometheus.NewDesc("retrace_coordinator_received_message_bytes_total",
		"Bytes of those messages.", []string{"peer", "type"}, nil)
)

// metrics is the prometheus.Collector of a Hub.
type metrics struct {
	// The traffic by the role of the peer. A link's peer is a leader at the end that dialed, and a gateway at the other.
	agents, gateways, leaders wire.Traffic
	settleSeconds             prometheus.Histogram
}

func newMetrics() *metrics {
	return &metrics{settleSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "retrace_coordinator_feed_answer_seconds", Help: "Time from a batch of the feed until all agents of this gateway, except stragglers, have answered it.",
		Buckets: prometheus.ExponentialBuckets(0.004, 2, 8),
	})}
}

// GetMetrics returns the hub's metrics, for a registry.
func (h *Hub) GetMetrics() prometheus.Collector { return h.metrics }

// Describe implements prometheus.Collector.
func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{framesDescription, frameBytesDescription, messagesDescription, messageBytesDescription} {
		descriptions <- description
	}
	m.settleSeconds.Describe(descriptions)
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	addVolume := func(count, bytes *prometheus.Desc, volume wire.Volume, labels ...string) {
		samples <- prometheus.MustNewConstMetric(count, prometheus.CounterValue, float64(volume.Count), labels...)
		samples <- prometheus.MustNewConstMetric(bytes, prometheus.CounterValue, float64(volume.Bytes), labels...)
	}
	for peer, traffic := range map[string]*wire.Traffic{"agent": &m.agents, "gateway": &m.gateways, "leader": &m.leaders} {
		sent, received := traffic.GetFrames()
		addVolume(framesDescription, frameBytesDescription, sent, peer, "sent")
		addVolume(framesDescription, frameBytesDescription, received, peer, "received")
		for typeName, volume := range traffic.ReceivedMessages() {
			addVolume(messagesDescription, messageBytesDescription, volume, peer, typeName)
		}
	}
	m.settleSeconds.Collect(samples)
}
