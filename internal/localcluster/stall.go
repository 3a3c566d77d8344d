package localcluster

import (
	"errors"
	"sync"
)

// diskGate delays a node's calls that wait for its disk. The zero value is open.
type diskGate struct {
	// mutex is locked for writing during a stall, and for reading to let one call pass.
	mutex sync.RWMutex
}

func (g *diskGate) waitUntilOpen() {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
}

// StallDisk makes every fsync of a coordinator, and each similar call, wait until resume is called. The rest of the
// process keeps running. It requires Options.StallableDisks.
func (n *Node) StallDisk() (resume func(), err error) {
	if n.diskGate == nil {
		return nil, errors.New("a disk stall requires a coordinator and Options.StallableDisks")
	}
	n.diskGate.mutex.Lock()
	return n.diskGate.mutex.Unlock, nil
}
