package catalog

import "github.com/dalmora-pay/retrace/internal/model"

// rankShift leaves the high 12 bits of a log ID to tell a shard from the one that it descends from by splits.
const rankShift = 52

// DeriveLogID returns the log ID of the descendant with this rank of the shard with originalID. Rank 0 is that shard.
func DeriveLogID(originalID uint64, rank int) uint64 { return originalID ^ uint64(rank)<<rankShift }

// AreRelated reports whether the shards with these log IDs descend from one, so that each may have inherited data with the other's ID.
func AreRelated(a, b uint64) bool { return (a^b)&(1<<rankShift-1) == 0 }

// Partition selects the traces that a shard owns after a split. The zero value selects all.
type Partition struct{ Shard, ShardCount int }

// Contains also accepts every trace for a child that still has its parent's ShardCount.
func (p Partition) Contains(id model.TraceID) bool {
	return p.Shard >= p.ShardCount || id.Shard(p.ShardCount) == p.Shard
}

// IsHidden reports whether no reader of the shard may see the trace: it is deleted, or a split has given it to another shard.
func (c *Catalog) IsHidden(id model.TraceID) bool {
	return c.IsDeleted(id) || !c.Partition.Contains(id)
}

// ListOwnRefusals returns the refusals of the traces that the shard owns.
func (c *Catalog) ListOwnRefusals() Refusals {
	return c.Refusals.remove(func(refusal Refusal) bool { return !c.Partition.Contains(refusal.TraceID) })
}
