package membership

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	replicaCheckInterval = 500 * time.Millisecond
	// maxParallelOpens is the processor count of a usual node. A replica with a week of packs takes 0.6 s to open, and is unavailable until then.
	maxParallelOpens = 8
)

// replicaSet opens the replicas that the topology assigns to this node, and deletes those that have moved away.
type replicaSet struct {
	cluster *Cluster
	host    ReplicaHost

	mutex     sync.Mutex               // Only followTopology and the goroutines that it waits for write the fields below.
	groups    map[int]*raftgroup.Group // By group index.
	lastError error

	scannedShardCount int // At the last search for replicas that are not assigned. Only followTopology uses it.

	splitMutex sync.Mutex // Held during a step of a split.
	split      *splitRecord
}

func (s *replicaSet) getGroup(index int) *raftgroup.Group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.groups[index]
}

func (s *replicaSet) followTopology() {
	for running := true; running; {
		changed := s.cluster.Changed()
		if topology := s.cluster.GetTopology(); topology != nil {
			s.cluster.publishRegistry()
			err := s.finishSplit(topology)
			if err == nil {
				err = s.reconcileGroups(topology, s.scannedShardCount != len(topology.Shards))
			}
			if s.scannedShardCount = len(topology.Shards); err != nil {
				s.scannedShardCount = 0
				s.cluster.logger.Error("update replicas", "error", err)
			}
			s.mutex.Lock()
			s.lastError = err
			s.mutex.Unlock()
		}
		running = wait.ForChannelOrTimeout(s.cluster.ctx, changed, wait.GetAlignedDelay(replicaCheckInterval))
	}
	for index, group := range s.groups {
		s.closeGroup(index, group)
	}
}

// reconcileGroups also opens, if scanDisk is set, replicas that are no longer assigned: they may still be voters.
func (s *replicaSet) reconcileGroups(topology *Topology, scanDisk bool) (err error) {
	var unopened []int
	for index := metadataGroup; index < len(topology.Shards); index++ {
		if group := s.groups[index]; group != nil {
			if group.SetPlacement(topology.getPlacement(index)); group.IsRemoved() {
				err = errors.Join(err, s.deleteGroup(index, group))
			}
		} else if slices.Contains(topology.getGroupNodes(index), s.cluster.config.Name) || scanDisk && s.hasFiles(index) {
			unopened = append(unopened, index)
		}
	}
	var opens errgroup.Group
	opens.SetLimit(maxParallelOpens)
	for _, index := range unopened {
		opens.Go(func() error { return s.openGroup(topology, index) })
	}
	return errors.Join(err, opens.Wait())
}

func (s *replicaSet) getDirectory(shard int) string {
	return filepath.Join(s.cluster.config.DataDirectory, "shards", strconv.Itoa(shard))
}

func (s *replicaSet) hasFiles(index int) bool {
	_, err := os.Stat(s.getDirectory(index))
	return err == nil || s.cluster.raftHost.HasLog(formatGroupName(index))
}

func (s *replicaSet) openGroup(topology *Topology, index int) error {
	holdsAllData := func() bool { return index == metadataGroup || s.host.HoldsAllData(index) }
	group := s.cluster.raftHost.NewGroup(topology.getGroupKey(index), topology.getPlacement(index), holdsAllData)
	machine, err := s.openMachine(index, group)
	if err != nil {
		group.Close()
		return fmt.Errorf("open %s: %w", formatGroupName(index), err)
	}
	if err := group.Start(machine); err != nil {
		s.closeGroup(index, group)
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.groups[index] = group
	return nil
}

func (s *replicaSet) openMachine(index int, group *raftgroup.Group) (raftgroup.StateMachine, error) {
	if index == metadataGroup {
		s.cluster.metadata.setState(&clusterState{})
		s.cluster.metadata.halt = group.Halt
		return s.cluster.metadata, nil
	}
	if err := durable.CreateDirectory(s.getDirectory(index)); err != nil {
		return nil, err
	}
	return s.host.OpenReplica(index, s.getDirectory(index), group)
}

func (s *replicaSet) closeGroup(index int, group *raftgroup.Group) {
	group.Close()
	s.mutex.Lock()
	delete(s.groups, index)
	s.mutex.Unlock()
	if index != metadataGroup {
		s.host.CloseReplica(index)
	}
}

func (s *replicaSet) deleteGroup(index int, group *raftgroup.Group) error {
	s.cluster.logger.Info("deleting a replica that has moved to another node", "group", formatGroupName(index))
	s.closeGroup(index, group)
	if err := s.cluster.raftHost.RemoveLog(formatGroupName(index)); err != nil {
		return err
	}
	return os.RemoveAll(s.getDirectory(index))
}

// checkReady leaves out the metadata group, which no trigger or read depends on.
func (s *replicaSet) checkReady(topology *Topology) error {
	s.mutex.Lock()
	groups, lastError := maps.Clone(s.groups), s.lastError
	s.mutex.Unlock()
	self := s.cluster.GetSelf()
	switch node, isMember := topology.FindNode(self.Name); {
	case !isMember:
		replicaCount := 0
		for index := metadataGroup; index < len(topology.Shards); index++ {
			if groups[index] != nil || s.hasFiles(index) { // A node that is starting has not opened its replicas yet.
				replicaCount++
			}
		}
		return fmt.Errorf("coordinator %s is not a cluster member and holds %d replicas", self.Name, replicaCount)
	case node.Address != self.Address:
		return fmt.Errorf("the cluster has coordinator %s at %s, not %s: run `retrace admin replace`", self.Name, node.Address, self.Address)
	case lastError != nil:
		return lastError
	case groups[metadataGroup] != nil && groups[metadataGroup].IsHalted():
		return errors.New(groups[metadataGroup].GetStatus().Reason)
	}
	for shard, names := range topology.Shards {
		if slices.Contains(names, self.Name) {
			if reason := s.getUnreadyReason(shard, groups[shard]); reason != "" {
				return fmt.Errorf("shard %d: %s", shard, reason)
			}
		}
	}
	return nil
}

func (s *replicaSet) getUnreadyReason(shard int, group *raftgroup.Group) string {
	if group == nil {
		return "replica is starting"
	}
	if status := group.GetStatus(); !status.Ready {
		return status.Reason
	}
	if !s.host.HoldsAllData(shard) {
		return "replica is fetching segments from its peers"
	}
	return ""
}

// GetRecoveryAdvice says why a group of this node may need a forced recovery, or is empty.
func (c *Cluster) GetRecoveryAdvice() string {
	c.replicas.mutex.Lock()
	defer c.replicas.mutex.Unlock()
	for _, index := range slices.Sorted(maps.Keys(c.replicas.groups)) {
		if advice := c.replicas.groups[index].GetStatus().RecoveryAdvice; advice != "" {
			return fmt.Sprintf("%s on %s: %s", formatGroupName(index), c.config.Name, advice)
		}
	}
	return ""
}
