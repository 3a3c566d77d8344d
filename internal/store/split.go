package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/durable"
)

// A split gives a child shard hard links to all files of its parent, and the same catalog (journal/shard-count.md). From then on each
// repairs, purges and expires its own files, and hides the traces of the other. So no code may change the committed bytes of a file in
// place without durable.Unshare.

// ErrSplitUnsupported says that the back end cannot give a child shard the data of its parent.
var ErrSplitUnsupported = errors.New("shards cannot be split with --store=s3")

// linkedExtensions has, for each directory of a replica, the files that are replaced only as a whole or repaired with the same bytes.
var linkedExtensions = map[string][]string{"packs": {".pack", ".complete"}, "index": {".run", ".table"}, "span-index": {".spans"}}

// copiedFiles are the other files of a replica.
var copiedFiles = []string{"backend", checkedPackFileName, verifiedListFileName, filepath.Join("index", "start")}

func (node *Node) getLogID(clusterID string, shard int) uint64 {
	originalShard, rank := shard, 0
	if count := node.coordinator.GetStorageTopology().OriginalShardCount; count > 0 {
		originalShard, rank = shard%count, shard/count
	}
	return catalog.DeriveLogID(xxhash.Sum64String(clusterID+"/"+strconv.Itoa(originalShard)), rank)
}

// SetShardCount hides the traces that the shard does not own among shardCount shards.
func (s *Shard) SetShardCount(shardCount int) {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	s.catalog.Partition = catalog.Partition{Shard: s.number, ShardCount: shardCount}
}

// LinkReplica makes directory a replica with the present files of this one. It fails if those, or the members' fragments, may lack
// data of the catalog.
func (s *Shard) LinkReplica(directory string) error {
	if !s.HoldsAllSegments() {
		return fmt.Errorf("the replica of shard %d is fetching segments from its peers", s.number)
	}
	state, members := s.getCatalog(), s.node.coordinator.GetStorageTopology().Members
	for _, blob := range slices.Concat(state.ClosedBlobs, state.OpenBlobs) {
		for _, stored := range blob.Fragments {
			if !slices.ContainsFunc(members, func(member Member) bool { return member.Name == stored.Node }) {
				return fmt.Errorf("shard %d still has fragments on the removed coordinator %s", s.number, stored.Node)
			}
		}
	}
	for name, extensions := range linkedExtensions {
		if err := durable.LinkFiles(filepath.Join(s.directory, name), filepath.Join(directory, name), extensions...); err != nil {
			return err
		}
	}
	for _, name := range copiedFiles {
		content, err := os.ReadFile(filepath.Join(s.directory, name))
		if err == nil {
			err = durable.WriteFile(filepath.Join(directory, name), content)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// CountMissingBytes is HoldsAllSegments without its allowance for recent writes.
func (s *Shard) CountMissingBytes() int64 { return s.backend.CountMissingBytes(s.getCatalog()) }

// LinkFragments gives the shard child the fragments of parent that this node holds now.
func (node *Node) LinkFragments(clusterID string, parent, child int) error {
	if node.bucket != nil {
		return ErrSplitUnsupported
	}
	return node.holders.Disk.LinkFiles(node.getLogID(clusterID, parent), node.getLogID(clusterID, child))
}

// RemoveFragments undoes LinkFragments for a child that was never opened.
func (node *Node) RemoveFragments(clusterID string, child int) error {
	return node.holders.Disk.RemoveFiles(node.getLogID(clusterID, child))
}
