package membership

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// formatVersion is the first byte of a command and of an encoded state. JSON follows.
const formatVersion = 1

const maxServicesPerHost = 1024

// clusterState is the state of the metadata group. It is immutable once shared.
type clusterState struct {
	Version  uint64             `json:"version"`
	Topology *Topology          `json:"topology"`           // Nil at version 0.
	Hosts    []model.HostInfo   `json:"hosts"`              // Sorted by name.
	Settings *settings.Settings `json:"settings,omitempty"` // Nil before the first update.
}

// command is an entry of the metadata group's log. Its fields apply in order.
type command struct {
	// Reset replaces an older state. It is the first command of a cluster, and the first after a forced recovery.
	Reset *clusterState `json:"reset,omitempty"`
	// Topology applies only if it directly follows the current version.
	Topology      *Topology        `json:"topology,omitempty"`
	RegisterHosts []model.HostInfo `json:"register_hosts,omitempty"`
	RemoveHosts   []string         `json:"remove_hosts,omitempty"`
}

func encodeVersioned[T command | clusterState](value *T) []byte {
	data, _ := json.Marshal(value) // Cannot fail for these types.
	return append([]byte{formatVersion}, data...)
}

func decodeVersioned[T command | clusterState](data []byte) (*T, error) {
	if len(data) == 0 || data[0] != formatVersion {
		return nil, fmt.Errorf("metadata format version %d is not supported, expected [%d]", data[:min(len(data), 1)], formatVersion)
	}
	value := new(T)
	return value, json.Unmarshal(data[1:], value)
}

func (s *clusterState) findHost(name string) (index int, found bool) {
	return slices.BinarySearchFunc(s.Hosts, name, func(host model.HostInfo, name string) int { return cmp.Compare(host.Name, name) })
}

// containsHost reports whether the registry has what the agent announced.
func (s *clusterState) containsHost(host model.HostInfo) bool {
	index, found := s.findHost(host.Name)
	return found && s.Hosts[index].Incarnation == host.Incarnation &&
		slices.Equal(s.Hosts[index].Addresses, host.Addresses) && slices.Equal(s.Hosts[index].Services, MergeServices(s.Hosts[index].Services, host.Services))
}

// MergeServices returns known followed by the announced services that it lacks. A restarted agent announces only the
// services that have sent a span since, but its host is still needed by traces of the others. Past
// maxServicesPerHost, the oldest services that are not announced are dropped. It modifies neither argument.
func MergeServices(known, announced []string) []string {
	merged := slices.Clip(known)
	for _, service := range announced {
		if !slices.Contains(merged, service) {
			merged = append(merged, service)
		}
	}
	excessCount := len(merged) - maxServicesPerHost
	if excessCount <= 0 {
		return merged
	}
	return slices.DeleteFunc(slices.Clone(merged), func(service string) bool {
		if excessCount == 0 || slices.Contains(announced, service) {
			return false
		}
		excessCount--
		return true
	})
}

func supersedeHost(previous, host model.HostInfo) model.HostInfo {
	host.Services = MergeServices(previous.Services, host.Services)
	host.Reincarnated = host.Reincarnated || previous.Reincarnated || previous.Incarnation != host.Incarnation
	return host
}

// applyCommand returns the state after c.
func (s *clusterState) applyCommand(c *command) *clusterState {
	next := *s
	if c.Reset != nil && c.Reset.Version > s.Version {
		next = *c.Reset
	}
	if next.Topology == nil {
		return s
	}
	next.Version++
	if c.Topology != nil && c.Topology.Version == next.Topology.Version+1 {
		next.Topology = c.Topology
	}
	next.Hosts = slices.Clone(next.Hosts)
	for _, host := range c.RegisterHosts {
		if index, found := next.findHost(host.Name); found {
			next.Hosts[index] = supersedeHost(next.Hosts[index], host)
		} else {
			next.Hosts = slices.Insert(next.Hosts, index, host)
		}
	}
	for _, name := range c.RemoveHosts {
		if index, found := next.findHost(name); found {
			next.Hosts = slices.Delete(next.Hosts, index, index+1)
		}
	}
	return &next
}

// metadataMachine is the metadata group's raftgroup.StateMachine. It publishes each state to the cache.
type metadataMachine struct {
	cache *stateCache
	state atomic.Pointer[clusterState]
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
	c, err := decodeVersioned[command](data)
	if err != nil {
		panic(fmt.Sprintf("membership: committed command at index %d: %v", index, err))
	}
	m.setState(m.state.Load().applyCommand(c))
}

func (m *metadataMachine) Snapshot() ([]byte, error) { return encodeVersioned(m.state.Load()), nil }

func (m *metadataMachine) Restore(snapshot []byte) error {
	state, err := decodeVersioned[clusterState](snapshot)
	if err == nil {
		m.setState(state)
	}
	return err
}

// SetLeadership does nothing: the leader's work polls the group's status.
func (m *metadataMachine) SetLeadership(uint64, bool) {}
