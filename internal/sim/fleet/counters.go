package fleet

import (
	"context"
	"crypto/sha512"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// Counter is the index of a cumulative value in a Sample.
type Counter int

// The counters of CPU time are in core-seconds.
const (
	CounterNodeCPU Counter = iota // Of the agents or the coordinator.
	CounterSimulatorCPU
	CounterBusyCPU // Of the whole machine, the two above included.
	CounterIdleCPU
	CounterDiskWaitCPU // Idle while a task of the core waits for a disk.
	CounterStolenCPU
	CounterReceivedMB
	CounterSentMB
	CounterRetransmissions
	CounterWrittenMB
	CounterDiskBusyS
	counterCount
)

// Sample is one reading of a machine's counters.
type Sample struct {
	TimeS  float64               `json:"time_s"`
	Values [counterCount]float64 `json:"values"`
}

const (
	sampleInterval = time.Second
	sectorBytes    = 512
)

// counterReader reads the counters of a Linux machine.
type counterReader struct {
	interfaceName string
	proc          procfs.FS
	blockDevices  blockdevice.FS
}

// newCounterReader fails if a counter is unreadable, so that the run does not start.
func newCounterReader(interfaceName string) (*counterReader, error) {
	proc, procErr := procfs.NewDefaultFS()
	blockDevices, deviceErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, deviceErr); err != nil {
		return nil, err
	}
	reader := &counterReader{interfaceName: interfaceName, proc: proc, blockDevices: blockDevices}
	_, err := reader.readCounters(nil)
	return reader, err
}

// sampleRun reads the counters every second, from time 0 to the end of the drain.
func (r *counterReader) sampleRun(ctx context.Context, runClock *clock.Clock, s *scenario.Scenario, nodes []*localcluster.Node) (samples []Sample) {
	for next := time.Duration(0); next <= s.GetEndTime() && runClock.WaitUntil(ctx, next); next += sampleInterval {
		if values, err := r.readCounters(nodes); err == nil {
			samples = append(samples, Sample{TimeS: runClock.GetTime().Seconds(), Values: values})
		}
	}
	return samples
}

func (r *counterReader) readCounters(nodes []*localcluster.Node) (values [counterCount]float64, err error) {
	self, err := r.proc.Self()
	if err != nil {
		return values, err
	}
	machine, machineErr := r.proc.Stat()
	own, ownErr := self.Stat()
	interfaces, interfaceErr := r.proc.NetDev()
	protocols, protocolErr := self.Snmp()
	disks, diskErr := r.blockDevices.ProcDiskstats()
	if err := errors.Join(machineErr, ownErr, interfaceErr, protocolErr, diskErr); err != nil {
		return values, fmt.Errorf("read the machine's counters: %w", err)
	}
	traffic, found := interfaces[r.interfaceName]
	if !found {
		return values, fmt.Errorf("--interface %q is not in /proc/net/dev", r.interfaceName)
	}
	cpu := machine.CPUTotal
	values[CounterNodeCPU] = localcluster.GetUsage(nodes...).CPUSeconds
	values[CounterSimulatorCPU] = own.CPUTime()
	values[CounterBusyCPU] = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	values[CounterIdleCPU] = cpu.Idle
	values[CounterDiskWaitCPU] = cpu.Iowait
	values[CounterStolenCPU] = cpu.Steal
	values[CounterReceivedMB] = float64(traffic.RxBytes) / 1e6
	values[CounterSentMB] = float64(traffic.TxBytes) / 1e6
	if protocols.RetransSegs != nil {
		values[CounterRetransmissions] = *protocols.RetransSegs
	}
	for _, disk := range disks {
		// Partitions and stacked devices have no such link, and would count each write again.
		if _, err := os.Stat(filepath.Join("/sys/block", disk.DeviceName, "device")); err == nil {
			values[CounterWrittenMB] += float64(disk.WriteSectors) * sectorBytes / 1e6
			values[CounterDiskBusyS] += float64(disk.IOsTotalTicks) / 1000
		}
	}
	return values, nil
}

// measureSpeed returns the megabytes per second that one core hashes, in the best of a few attempts. It only compares machines.
// SHA-512 has no instructions of its own on most processors, so it follows the speed of ordinary code.
func measureSpeed() (speed float64) {
	const attemptCount = 8
	input := make([]byte, 4<<20)
	for range attemptCount {
		start := time.Now()
		sha512.Sum512(input)
		speed = max(speed, float64(len(input))/1e6/time.Since(start).Seconds())
	}
	return speed
}
