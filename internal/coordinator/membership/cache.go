package membership

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	pollInterval = 300 * time.Millisecond
	// A node whose own replica is current polls only to learn of a forced recovery that left it out.
	replicaPollInterval = 2 * time.Second
	persistInterval     = 500 * time.Millisecond
	// Until one host in hostsPerDeltaHost has changed, only a delta is written, to the state file's path with deltaSuffix.
	hostsPerDeltaHost = 32
	deltaSuffix       = ".delta"
)

// stateCache is the newest cluster state that this node has seen.
type stateCache struct {
	path        string
	fileMutex   sync.Mutex
	baseVersion uint64 // Of the state file.
	fileVersion uint64 // Of the state file with its delta.
	current     atomic.Pointer[cacheEntry]
	// unsupported says why a newer state was not adopted.
	unsupported atomic.Pointer[error]
}

type cacheEntry struct {
	state    *clusterState
	settings *settings.Settings
	replaced chan struct{}
}

// newCacheEntry keeps the pointer previous while the settings are unchanged.
func newCacheEntry(state *clusterState, previous *settings.Settings) *cacheEntry {
	entry := &cacheEntry{state, state.getSettings(), make(chan struct{})}
	if previous != nil && previous.Version == entry.settings.Version {
		entry.settings = previous
	}
	return entry
}

var errCorruptFile = errors.New("checksum mismatch")

// loadStateCache reads the state file and its delta. If one is corrupt both are ignored, because peers supply the state again.
func loadStateCache(path string, logger *slog.Logger) (*stateCache, error) {
	base, baseError := loadFile[clusterState](path)
	delta, deltaError := loadFile[stateDelta](path + deltaSuffix)
	if err := errors.Join(baseError, deltaError); errors.Is(err, errCorruptFile) {
		logger.Warn("cached cluster state is corrupt and will be fetched from a peer", "error", err)
		base, delta = new(clusterState), new(stateDelta)
		if err := errors.Join(os.RemoveAll(path), os.RemoveAll(path+deltaSuffix)); err != nil {
			return nil, err
		}
	} else if err != nil {
		return nil, err
	}
	state := base
	if base.Topology != nil && delta.State.Topology != nil && base.Topology.ClusterID == delta.State.Topology.ClusterID {
		state = base.applyDelta(delta)
	}
	if err := checkClusterVersion(state.getClusterVersion()); err != nil {
		return nil, fmt.Errorf("load %s: %w", path, err)
	}
	cache := &stateCache{path: path, baseVersion: base.Version, fileVersion: state.Version}
	cache.current.Store(newCacheEntry(state, nil))
	return cache, nil
}

func storeFile[T clusterState | stateDelta | splitRecord](path string, value *T) error {
	return durable.WriteFile(path, checksum.Append(encodeVersioned(value), 0))
}

// loadFile reads an encoded value and its checksum. A missing file gives the zero value.
func loadFile[T any](path string) (*T, error) {
	data, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return new(T), nil
	case err != nil:
		return nil, err
	case !checksum.IsValid(data):
		return nil, fmt.Errorf("load %s: %w", path, errCorruptFile)
	}
	value, err := decodeVersioned[T](data[:len(data)-checksum.Size])
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", path, err)
	}
	return value, nil
}

// persist makes the current state durable.
func (s *stateCache) persist() error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	state := s.getState()
	if state.Version == s.fileVersion {
		return nil
	}
	delta := state.buildDelta(s.baseVersion)
	if delta.BaseVersion > 0 && len(delta.State.Hosts)+len(delta.RemovedHosts) < len(state.Hosts)/hostsPerDeltaHost {
		if err := storeFile(s.path+deltaSuffix, delta); err != nil {
			return err
		}
	} else {
		if err := storeFile(s.path, state); err != nil {
			return err
		}
		s.baseVersion = state.Version
	}
	s.fileVersion = state.Version
	return nil
}

func (s *stateCache) getState() *clusterState { return s.current.Load().state }

// publish adopts state if it is newer and belongs to the same cluster, or if the node has no cluster yet.
func (s *stateCache) publish(state *clusterState) {
	for {
		old := s.current.Load()
		if state.Topology == nil || state.Version <= old.state.Version ||
			old.state.Topology != nil && old.state.Topology.ClusterID != state.Topology.ClusterID {
			return
		}
		if err := checkClusterVersion(state.getClusterVersion()); err != nil {
			s.unsupported.Store(&err)
			return
		}
		if s.current.CompareAndSwap(old, newCacheEntry(state, old.settings)) {
			close(old.replaced)
			return
		}
	}
}

// persistState writes each new state, at most once per persistInterval and once more when the cluster closes.
func (c *Cluster) persistState() {
	for running := true; running; {
		running = wait.SleepAligned(c.ctx, persistInterval)
		if err := c.cache.persist(); err != nil {
			c.logger.Error("cache cluster state", "error", err)
		}
	}
}

// pollState asks a random node for a newer state. Requests overlap, so that a silent node delays no other poll.
func (c *Cluster) pollState() {
	var polledAt time.Time
	for interval := time.Duration(0); wait.Sleep(c.ctx, interval); {
		addresses := c.config.Peers
		interval = retryInterval
		if topology := c.GetTopology(); topology != nil {
			interval, addresses = wait.GetAlignedDelay(pollInterval), []string{c.resolveAddress(topology, c.choosePollAddress(topology))}
		}
		if group := c.replicas.getGroup(metadataGroup); group != nil && group.GetStatus().Ready && time.Since(polledAt) < replicaPollInterval {
			continue
		}
		polledAt = time.Now()
		for _, index := range rand.Perm(len(addresses))[:min(len(addresses), 3)] {
			c.goroutines.Go(func() { c.refreshState(c.ctx, addresses[index:index+1]) })
		}
	}
}

// choosePollAddress picks a metadata node half of the time. The other choices reach a node whose cached metadata
// nodes have all been replaced.
func (c *Cluster) choosePollAddress(topology *Topology) string {
	if voters := topology.getPlacement(metadataGroup).Peers; rand.IntN(2) == 0 {
		return voters[rand.IntN(len(voters))].Address
	}
	addresses := slices.Concat(topology.listAddresses(), c.config.Peers)
	return addresses[rand.IntN(len(addresses))]
}

// refreshState adopts the newest state among the nodes that answer.
func (c *Cluster) refreshState(ctx context.Context, addresses []string) {
	known := c.cache.getState()
	deltas, err := callNodes[stateDelta](ctx, requestTimeout, c, addresses, deltaPath, known.Version)
	if err != nil {
		c.logger.Debug("poll cluster state", "error", err)
	}
	hasSameStore := func(address string) bool {
		identity, err := callNode[nodeIdentity](ctx, requestTimeout, c, address, identityPath, struct{}{})
		return err == nil && c.checkMemberLocation(identity.UsedStoreLocation) == nil
	}
	for _, delta := range deltas {
		// A member with an empty disk has no record of its flags, so it takes its first state only from one with the same store.
		if known.Topology == nil && delta.State.Topology != nil && !slices.ContainsFunc(addresses, hasSameStore) {
			return
		}
		c.cache.publish(known.applyDelta(&delta))
	}
}

// serveDelta returns what the caller's state lacks, or nil if the cached state is not newer.
func (c *Cluster) serveDelta(_ context.Context, knownVersion uint64) (delta *stateDelta, _ error) {
	if state := c.cache.getState(); state.Version > knownVersion {
		delta = state.buildDelta(knownVersion)
	}
	return delta, nil
}
