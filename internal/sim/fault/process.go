package fault

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	claimRetryInterval = 5 * time.Millisecond
	// A slow process is stopped for slowStopTime of each slowPeriod.
	slowPeriod           = 100 * time.Millisecond
	slowStopTime         = 90 * time.Millisecond
	upgradeTimeout       = time.Minute
	upgradeRetryInterval = time.Second
)

// process is a node with its fault state.
type process struct {
	node       *localcluster.Node
	host       int // The host index of an agent.
	hasFault   atomic.Bool
	faultCount atomic.Int64
	stallCount atomic.Int64

	// mutex is held while the node is started, paused or resumed, and while its files are copied or replaced.
	mutex    sync.Mutex
	isPaused bool
}

func newProcesses(nodes []*localcluster.Node) []*process {
	processes := make([]*process, len(nodes))
	for index, node := range nodes {
		processes[index] = &process{node: node}
	}
	return processes
}

// claim starts a fault, unless the process has one.
func (p *process) claim() bool {
	if p.hasFault.Swap(true) {
		return false
	}
	p.faultCount.Add(1)
	return true
}

// waitAndClaim is claim for a planned fault, whose predecessor may end late. It returns false if ctx ends first.
func (p *process) waitAndClaim(ctx context.Context) bool {
	for !p.claim() {
		if !wait.Sleep(ctx, claimRetryInterval) {
			return false
		}
	}
	return true
}

// waitForFaultEnd reports whether the fault must be ended. A coordinator returns when ctx ends, because the check needs
// it. An agent does not, because it would add revisions to traces whose outcomes are already due.
func (p *process) waitForFaultEnd(ctx context.Context, end time.Time) bool {
	return sleepUntil(ctx, end) || p.node.Host == ""
}

func (p *process) pauseUntil(ctx context.Context, end time.Time) {
	if p.setPaused(true); p.waitForFaultEnd(ctx, end) {
		p.setPaused(false)
		p.hasFault.Store(false)
	}
}

func (p *process) stallDiskUntil(ctx context.Context, end time.Time) error {
	defer p.hasFault.Store(false)
	p.stallCount.Add(1)
	resume, err := p.node.StallDisk()
	if err == nil {
		sleepUntil(ctx, end)
		resume()
	}
	return err
}

func (p *process) throttleUntil(ctx context.Context, end time.Time) {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for ctx.Err() == nil {
		p.setPaused(true)
		wait.Sleep(ctx, slowStopTime)
		p.setPaused(false)
		wait.Sleep(ctx, slowPeriod-slowStopTime)
	}
	p.hasFault.Store(false)
}

// upgradeAgent repeats a failed attempt if a coordinator had a fault during it, because a new process takes over only
// once it has reached a coordinator.
func (p *process) upgradeAgent(ctx context.Context, coordinators []*process) error {
	defer p.hasFault.Store(false)
	for {
		hadFault := slices.ContainsFunc(coordinators, func(coordinator *process) bool { return coordinator.hasFault.Load() })
		faultCount := countFaults(coordinators)
		err := p.attemptUpgrade(ctx)
		if err == nil || !hadFault && countFaults(coordinators) == faultCount {
			return err
		}
		if !wait.Sleep(ctx, upgradeRetryInterval) {
			return nil
		}
	}
}

func countFaults(processes []*process) (count int64) {
	for _, p := range processes {
		count += p.faultCount.Load()
	}
	return count
}

func (p *process) attemptUpgrade(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), upgradeTimeout)
	defer cancel()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.node.Upgrade(ctx)
}

func (p *process) retireAgent(ctx context.Context, services Services) {
	if services.WaitForRetirement(ctx, p.host) {
		p.node.Terminate()
		select {
		case <-p.node.Exited():
		case <-ctx.Done():
		}
	}
}

func (p *process) setPaused(isPaused bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isPaused = isPaused; isPaused {
		p.node.Pause()
	} else {
		p.node.Resume()
	}
}

// runWhileStopped runs action while no thread of the node runs, so that its files are as a crash would leave them.
func (p *process) runWhileStopped(action func() error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isPaused {
		p.node.Pause()
		defer p.node.Resume()
	}
	return action()
}

// restartAt kills the node, calls prepareDisk, starts the node at startTime and waits until it is ready.
func (p *process) restartAt(ctx context.Context, startTime time.Time, prepareDisk func() error) error {
	p.node.Kill()
	if err := p.runWhileStopped(prepareDisk); err != nil {
		return err
	}
	if !p.waitForFaultEnd(ctx, startTime) {
		return nil
	}
	p.mutex.Lock()
	err := p.node.Start()
	p.mutex.Unlock()
	if err != nil || ctx.Err() != nil {
		return err
	}
	faultCount := p.faultCount.Load()
	p.hasFault.Store(false)
	if err := localcluster.WaitUntilReady(ctx, p.node); p.faultCount.Load() == faultCount {
		return err
	}
	return nil // A later fault explains why the node exited or is not ready.
}
