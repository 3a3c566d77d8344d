package raftgroup

import (
	"testing"
	"time"
)

func TestIdleGroupReturnsToANodeWhoseDiskWasSlow(t *testing.T) {
	c := startCluster(t, 3, 3)
	replica := c.nodes[0].getGroup().replica.Load()
	replica.mutex.Lock()
	replica.disk.writeLatency = time.Second
	replica.mutex.Unlock()
	c.waitForLeader(c.nodes[1:]...)
	c.waitForLeader(c.nodes[0])
}
