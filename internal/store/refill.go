package store

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/dalmora-pay/retrace/internal/store/replicated"
)

// describeRefill says what this node has yet to fetch from its peers, and to get from the leaders. It is empty if that is nothing.
func (node *Node) describeRefill() string {
	var missingCount, totalCount int
	var missingBytes int64
	for _, shard := range node.listShards() {
		if packs, isReplicated := shard.backend.(*replicated.Backend); isReplicated {
			state := shard.getCatalog()
			packCount, byteCount := packs.CountMissingPacks(state)
			missingCount += packCount
			missingBytes += byteCount
			totalCount += state.CountPacks()
		}
	}
	fragments := node.holders.GetBacklog()
	if missingCount == 0 && fragments.FileCount == 0 {
		return ""
	}
	return fmt.Sprintf("refilling, with %s left in %d of %d packs and %d fragments",
		humanize.Bytes(uint64(missingBytes+fragments.Bytes)), missingCount, totalCount, fragments.FileCount)
}

// CheckReadable returns an error while another replica should get the reads.
func (s *Shard) CheckReadable() error {
	if packs, isReplicated := s.backend.(*replicated.Backend); isReplicated && packs.IsRefilling() {
		return fmt.Errorf("the replica of shard %s is fetching packs from its peers", s.label)
	}
	return s.indexer.CheckLag()
}
