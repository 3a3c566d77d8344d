package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (n *Node) registerFleetMetrics(factory promauto.Factory) {
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("retrace_coordinator_hosts", "Hosts that belong to the fleet, or have expired and are not decommissioned.", n.countFleetHosts)
	addGauge("retrace_coordinator_connected_hosts", "Hosts whose agent this node hears, directly or through a gateway.",
		func() float64 { return float64(len(n.hub.ListResponsiveHosts())) })
	addGauge("retrace_coordinator_links", "Other coordinators to which this node has a link.",
		func() float64 { return float64(n.hub.CountLinks()) })
	addGauge("retrace_coordinator_tick_seconds", "Time between this node's batches, which is zero while it is quiet.",
		func() float64 { return n.clock.GetTick().Seconds() })
	addGauge("retrace_coordinator_network_delay_seconds", "Median, over this node's links, of the round trip above its usual value.",
		func() float64 { return n.hub.GetNetworkDelay().Seconds() })
	addGauge("retrace_coordinator_network_slow", "1 while this node gives its work to others because its network is slow.", func() float64 {
		if n.hub.IsNodeSlow(n.cluster.GetSelf().Name) {
			return 1
		}
		return 0
	})
	addGauge("retrace_coordinator_work_share_ratio", "Fraction of its usual shards, agents and fragments that this node takes. It is below 1 on a slow node.",
		func() float64 { return n.hub.GetWorkShare(n.cluster.GetSelf().Name) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "retrace_coordinator_broadcast_bytes_total", Help: "Bytes of the trigger feed, summed over agents."},
		func() float64 { return float64(n.hub.CountFeedBytes()) })
	addGauge("retrace_cluster_version", "The version that every coordinator supports.",
		func() float64 { return float64(n.cluster.GetClusterVersion()) })
}

func (n *Node) countFleetHosts() (count float64) {
	for _, host := range n.describeHosts() {
		if !host.Left || host.Expired {
			count++
		}
	}
	return count
}
