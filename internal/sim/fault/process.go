package fault

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

// process is a node with its fault state.
type process struct {
	node       *localcluster.Node
	hasFault   atomic.Bool
	faultCount atomic.Int64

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

func (p *process) pauseUntil(ctx context.Context, end time.Time) {
	p.setPaused(true)
	sleepUntil(ctx, end)
	p.setPaused(false)
	p.hasFault.Store(false)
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
	isWithinRun := sleepUntil(ctx, startTime)
	p.mutex.Lock()
	err := p.node.Start()
	p.mutex.Unlock()
	if err != nil || !isWithinRun {
		return err
	}
	faultCount := p.faultCount.Load()
	p.hasFault.Store(false)
	if err := localcluster.WaitUntilReady(ctx, p.node); p.faultCount.Load() == faultCount {
		return err
	}
	return nil // A later fault explains why the node exited or is not ready.
}
