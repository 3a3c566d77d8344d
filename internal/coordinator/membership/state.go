package membership

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/settings"
)

// formatVersion is the first byte of a command and of an encoded state. JSON follows.
// Version 1 has a subset of the fields.
const formatVersion = 2

// clusterState is the state of the metadata group. It is immutable once shared.
type clusterState struct {
	Version        uint64             `json:"version"`
	Topology       *Topology          `json:"topology"`           // Nil at version 0.
	Hosts          []*HostRecord      `json:"hosts"`              // Sorted by name. States share the records that did not change.
	Settings       *settings.Settings `json:"settings,omitempty"` // Nil before the first update.
	ClusterVersion int                `json:"cluster_version,omitempty"`
	// FirstLostRevision is the first settings revision that a forced recovery may have lost. It is zero again after an
	// update of the redaction.
	FirstLostRevision uint64 `json:"first_lost_revision,omitempty"`
	// SettingsDigests identifies the results of the latest updates, oldest first.
	SettingsDigests []settingsDigest `json:"settings_digests,omitempty"`

	log changeLog
}

// command is an entry of the metadata group's log. Its fields apply in order. A new field needs a new cluster
// version, because decodeCommand refuses it. A new field inside one of them is optional, and older builds skip it.
type command struct {
	// Reset replaces an older state. It is the first command of a cluster, and the first after a forced recovery.
	Reset *clusterState `json:"reset,omitempty"`
	// Topology applies only if it directly follows the current version.
	Topology          *Topology       `json:"topology,omitempty"`
	RegisterHosts     []HostRecord    `json:"register_hosts,omitempty"`
	RemoveHosts       []string        `json:"remove_hosts,omitempty"` // Only in logs of format version 1.
	ExpireHosts       []string        `json:"expire_hosts,omitempty"`
	DecommissionHosts []string        `json:"decommission_hosts,omitempty"`
	PurgeHosts        []string        `json:"purge_hosts,omitempty"`   // Removed unless they have returned.
	ArchiveHosts      []string        `json:"archive_hosts,omitempty"` // Archived if they are still expired.
	UpdateSettings    settings.Update `json:"update_settings,omitempty"`
	RaiseVersion      *versionChange  `json:"raise_version,omitempty"`
}

// versionChange applies only to the topology whose nodes were asked for their versions.
type versionChange struct {
	ClusterVersion  int    `json:"cluster_version"`
	TopologyVersion uint64 `json:"topology_version"`
}

func (c *command) isEmpty() bool { return bytes.Equal(encodeVersioned(c), encodeVersioned(&command{})) }

func encodeVersioned[T command | clusterState | stateDelta | splitRecord](value *T) []byte {
	data, _ := json.Marshal(value) // Cannot fail for these types.
	return append([]byte{formatVersion}, data...)
}

func decodeVersioned[T any](data []byte) (*T, error) {
	if len(data) == 0 || data[0] < 1 || data[0] > formatVersion {
		return nil, fmt.Errorf("metadata format version %d is not supported, expected 1 to %d", data[:min(len(data), 1)], formatVersion)
	}
	value := new(T)
	return value, json.Unmarshal(data[1:], value)
}

func decodeState(data []byte) (*clusterState, error) {
	state, err := decodeVersioned[clusterState](data)
	if err != nil {
		return nil, err
	}
	return state, checkClusterVersion(state.getClusterVersion())
}

func decodeCommand(data []byte) (*command, error) {
	names, err := decodeVersioned[map[string]json.RawMessage](data)
	if err != nil {
		return nil, err
	}
	for field := range reflect.TypeFor[command]().Fields() {
		delete(*names, strings.TrimSuffix(field.Tag.Get("json"), ",omitempty"))
	}
	if len(*names) > 0 {
		return nil, fmt.Errorf("unknown command %q", slices.Sorted(maps.Keys(*names)))
	}
	return decodeVersioned[command](data)
}

func (s *clusterState) findHost(name string) (index int, found bool) {
	return slices.BinarySearchFunc(s.Hosts, name, func(host *HostRecord, name string) int { return cmp.Compare(host.Name, name) })
}

// applyCommand returns the state after c. It fails only for a command that a later build proposed.
func (s *clusterState) applyCommand(c *command) (_ *clusterState, err error) {
	next := *s
	if c.Reset != nil && c.Reset.Version > s.Version {
		next = *c.Reset
	}
	if next.Topology == nil {
		return s, nil
	}
	next.Version++
	if c.Topology != nil && c.Topology.Version == next.Topology.Version+1 {
		next.Topology = c.Topology
	}
	next.logChanges(next.Version-1, next.applyHostChanges(c))
	if len(c.UpdateSettings) > 0 {
		if setsRedaction(c.UpdateSettings, next.getSettings().Revision) {
			next.FirstLostRevision = 0
		}
		if next.Settings, err = next.getSettings().ApplyUpdate(c.UpdateSettings); err != nil {
			return nil, err
		}
		next.recordSettingsDigest()
	}
	if c.RaiseVersion != nil && c.RaiseVersion.TopologyVersion == next.Topology.Version {
		next.ClusterVersion = max(next.ClusterVersion, c.RaiseVersion.ClusterVersion)
	}
	return &next, checkClusterVersion(next.getClusterVersion())
}
