package raftgroup

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaultSchedule")
	seedCount = flag.Uint64("seed-count", 2, "number of seeds of TestRandomFaultSchedule")
)

// startWorkload proposes commands on all nodes, and checks that a read on another node then returns them.
func (c *testCluster) startWorkload() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for _, node := range c.nodes {
		clients.Go(func() {
			for i := 0; wait.Sleep(ctx, 2*time.Millisecond); i++ {
				command, err := node.proposeCommand(200 * time.Millisecond)
				if err != nil {
					continue
				}
				reader := c.nodes[i%len(c.nodes)]
				clients.Go(func() {
					if commands, err := reader.readCommands(time.Second); err == nil && !slices.Contains(commands, command) {
						c.t.Errorf("a read on %s lacks acknowledged command %s", reader.peer.Name, command)
					}
				})
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// injectRandomFault applies one fault. Only victim's disk is damaged, since a minority is all that a group tolerates.
func (c *testCluster) injectRandomFault(random *rand.Rand, victim *testNode, oldLog []byte) {
	node, other := c.nodes[random.IntN(len(c.nodes))], c.nodes[random.IntN(len(c.nodes))]
	damageDisk := func(name string) func() {
		return func() {
			stopNodes(victim)
			listDiskFaults()[name](victim, oldLog, nil)
			startNodes(victim)
		}
	}
	faults := []struct {
		name   string
		inject func()
	}{
		{"crash", func() { stopNodes(node) }},
		{"restart", func() { stopNodes(node); startNodes(node) }},
		{"reboot", func() { stopNodes(node); node.removeFiles(markFile); startNodes(node) }},
		{"restart all", func() { stopNodes(c.nodes...); startNodes(c.nodes...) }},
		{"power loss", func() { c.simulatePowerLoss(); startNodes(c.nodes...) }},
		{"isolation", func() { c.isolateNode(node) }},
		{"one-way partition", func() { c.dropMessages([]*testNode{node}, []*testNode{other}) }},
		{"fsync failure", func() { node.failSync.Store(true) }},
		{"slow disk", func() { node.syncDelay.Store(int64(100 * time.Millisecond)) }},
		{"end of faults", c.clearFaults},
		{"empty disk", damageDisk("empty")},
		{"old log", damageDisk("old log")},
		{"old log without mark", damageDisk("old log without mark")},
	}
	fault := faults[random.IntN(len(faults))]
	c.t.Logf("fault=%q node=%s other=%s victim=%s", fault.name, node.peer.Name, other.peer.Name, victim.peer.Name)
	fault.inject()
}

// The seed fixes the faults and their delays. Goroutine scheduling and election timeouts differ between runs.
func TestRandomFaultSchedule(t *testing.T) {
	t.Parallel()
	const roundCount, faultsPerRound = 3, 6
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			voterCount := 3 + 2*int(seed%2)
			c := startCluster(t, voterCount, voterCount)
			stopWorkload := c.startWorkload()
			defer stopWorkload()
			for range roundCount {
				victim := c.nodes[random.IntN(voterCount)]
				oldLog := victim.readFile(logFile)
				for range faultsPerRound {
					time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
					c.injectRandomFault(random, victim, oldLog)
				}
				c.clearFaults()
				startNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.process.Load() != nil })...)
				c.waitForReady(c.nodes...)
			}
			stopWorkload()
			c.verifyReplicas(c.nodes...)
		})
	}
}
