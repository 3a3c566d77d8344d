package membership

import (
	"fmt"
	"sync/atomic"
)

// metadataMachine is the metadata group's raftgroup.StateMachine. It publishes each state to the cache.
type metadataMachine struct {
	cache *stateCache
	state atomic.Pointer[clusterState]
	halt  func(error) // raftgroup.Group.Halt.
}

func newMetadataMachine(cache *stateCache) *metadataMachine {
	m := &metadataMachine{cache: cache}
	m.setState(&clusterState{})
	return m
}

func (m *metadataMachine) setState(state *clusterState) {
	m.state.Store(state)
	m.cache.publish(state)
}

func (m *metadataMachine) Apply(index, _ uint64, data []byte) {
	var next *clusterState
	c, err := decodeCommand(data)
	if err == nil {
		next, err = m.state.Load().applyCommand(c)
	}
	if err != nil {
		m.halt(fmt.Errorf("entry %d: %w", index, err))
		return
	}
	m.setState(next)
}

func (m *metadataMachine) Snapshot() ([]byte, error) { return encodeVersioned(m.state.Load()), nil }

func (m *metadataMachine) Restore(snapshot []byte) error {
	state, err := decodeState(snapshot)
	if err == nil {
		m.setState(state)
	}
	return err
}

// SetLeadership does nothing: the leader's work polls the group's status.
func (m *metadataMachine) SetLeadership(uint64, bool) {}
