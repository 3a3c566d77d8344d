package coordinator

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/dalmora-pay/retrace/internal/coordinator/shedding"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	conditionInterval = 500 * time.Millisecond
	// From a mean shard load of loadedShardLoad, a node could not take half as much work again.
	loadedShardLoad = 0.5
)

// followCondition tells the hub and the replicas how busy the node is and whether its network is slow, until ctx ends.
func (n *Node) followCondition(ctx context.Context) {
	var meter utilizationMeter
	var pacer indexPacer
	for wait.ForChannelOrTimeout(ctx, n.hub.HealthChanged(), wait.GetAlignedDelay(conditionInterval)) {
		utilization := meter.measureUtilization()
		n.hub.SetSaturated(utilization >= shedding.SaturatedUtilization)
		n.cluster.SetTimeoutScales(n.hub.GetTimeoutScales())
		n.paceIndexes(&pacer)
		work := n.work.Load()
		n.cluster.SetCondition(n.listShedShards(work.share), raftgroup.Condition{
			Rate: work.sample.ShardRate, SpareRate: work.sample.GetSpareRate(),
			SlowNetwork: n.hub.IsNodeSlow(n.cluster.GetSelf().Name),
			Loaded:      utilization >= shedding.LoadedUtilization || n.getMeanShardLoad() >= loadedShardLoad,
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

// utilizationMeter measures the busy share of the processors on which the process may run, or the used share of its CPU limit if that is
// higher. The first includes the work of the kernel and of an overlay network.
type utilizationMeter struct {
	measuredAt  time.Time
	busySeconds [2]float64 // Of readAllowedBusySeconds and readOwnBusySeconds.
	utilization float64    // A moving average.
}

func (m *utilizationMeter) measureUtilization() float64 {
	if elapsed := time.Since(m.measuredAt); elapsed >= conditionInterval/2 {
		busySeconds := [2]float64{readAllowedBusySeconds(), readOwnBusySeconds()}
		m.utilization = (m.utilization + min(max(busySeconds[0]-m.busySeconds[0], busySeconds[1]-m.busySeconds[1], 0)/elapsed.Seconds(), 1)) / 2
		m.measuredAt, m.busySeconds = time.Now(), busySeconds
	}
	return m.utilization
}

// readOwnBusySeconds returns the process's CPU time per processor of its limit, or zero where /proc cannot be read.
func readOwnBusySeconds() float64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	process, _ := self.Stat()
	return process.CPUTime() / float64(budget.GetProcessorCount())
}

// readAllowedBusySeconds returns the mean busy time of the processors on which the process may run, whichever program or hypervisor
// used them. It returns zero where /proc cannot be read.
func readAllowedBusySeconds() (busySeconds float64) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	self, err := files.Self()
	if err != nil {
		return 0
	}
	status, _ := self.NewStatus()
	machine, _ := files.Stat()
	for _, index := range status.CpusAllowedList {
		times := machine.CPU[int64(index)]
		busySeconds += times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
	}
	return busySeconds / float64(max(len(status.CpusAllowedList), 1))
}
