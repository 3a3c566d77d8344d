package coordinator

import (
	"context"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	conditionInterval = 500 * time.Millisecond
	// From saturatedUtilization of its processors, a node's own work explains a long round trip.
	saturatedUtilization = 0.75
	// From loadedUtilization, or a mean shard load of loadedShardLoad, a node could not take half as much work again.
	loadedUtilization = 0.6
	loadedShardLoad   = 0.5
)

// followCondition tells the hub and the replicas how busy the node is and whether its network is slow, until ctx ends.
func (n *Node) followCondition(ctx context.Context) {
	var meter utilizationMeter
	var pacer indexPacer
	for wait.ForChannelOrTimeout(ctx, n.hub.HealthChanged(), wait.GetAlignedDelay(conditionInterval)) {
		utilization := meter.measureUtilization()
		n.hub.SetSaturated(utilization >= saturatedUtilization)
		n.cluster.SetTimeoutScales(n.hub.GetTimeoutScales())
		n.paceIndexes(&pacer)
		n.cluster.SetCondition(raftgroup.Condition{
			SlowNetwork: n.hub.IsNodeSlow(n.cluster.GetSelf().Name),
			Loaded:      utilization >= loadedUtilization || n.getMeanShardLoad() >= loadedShardLoad,
			FailedStore: store.PreventsLeading(n.store.CheckIndexes()) || n.store.CheckLocation() != nil,
		})
	}
}

func (n *Node) getMeanShardLoad() float64 {
	var sum, ledCount float64
	for shard := range n.replicas.Range {
		if leader := n.getLeader(shard.(int)); leader != nil {
			sum, ledCount = sum+leader.GetLoad(), ledCount+1
		}
	}
	return sum / max(ledCount, 1)
}

// utilizationMeter measures the busy share of the machine's processors, or of those that the process may use if that is
// higher. The first includes the work of the kernel and of an overlay network.
type utilizationMeter struct {
	measuredAt  time.Time
	busySeconds [2]float64 // Per processor: of the machine, and of the process.
	utilization float64    // A moving average.
}

func (m *utilizationMeter) measureUtilization() float64 {
	if elapsed := time.Since(m.measuredAt); elapsed >= conditionInterval/2 {
		busySeconds := readBusySeconds()
		m.utilization = (m.utilization + max(busySeconds[0]-m.busySeconds[0], busySeconds[1]-m.busySeconds[1], 0)/elapsed.Seconds()) / 2
		m.measuredAt, m.busySeconds = time.Now(), busySeconds
	}
	return m.utilization
}

// readBusySeconds returns zeros where /proc cannot be read.
func readBusySeconds() (busySeconds [2]float64) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return busySeconds
	}
	if machine, err := files.Stat(); err == nil {
		total := machine.CPUTotal
		busySeconds[0] = (total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ) / float64(max(len(machine.CPU), 1))
	}
	if self, err := files.Self(); err == nil {
		process, _ := self.Stat()
		busySeconds[1] = process.CPUTime() / float64(runtime.NumCPU())
	}
	return busySeconds
}
