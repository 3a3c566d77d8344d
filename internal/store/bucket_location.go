package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// locationRetryFactor multiplies the maintenance interval into the delay after a failed listing in recordLocation.
const locationRetryFactor = 30

var errLocationUnchecked = errors.New("--s3-bucket and --s3-prefix have not been compared with the cluster's yet")

// LocationPoll compares this node's bucket and prefix with those of the members that answer.
type LocationPoll struct {
	IsRecorded  bool // A member has recorded them.
	HasMajority bool // More than half of the answers have them.
}

// CheckLocation returns an error until the bucket and the prefix are known to be the cluster's. No other node could read what this one
// would store elsewhere, so it writes no segment until then.
func (node *Node) CheckLocation() error {
	if failure := node.access.locationFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// verifyLocation is for a node that has no record of its location, as after an upgrade.
func (node *Node) verifyLocation() error {
	if node.CheckLocation() == nil || node.checkAccess() != nil || len(node.coordinator.GetStorageTopology().Members) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(node.ctx, peer.GetTransferTimeout(0))
	defer cancel()
	if err := node.findLocationEvidence(ctx); err != nil {
		err = fmt.Errorf("the flags %s may not be the cluster's: %w", node.config.FormatLocation(), err)
		node.access.locationFailure.Store(&err)
		return nil // Readiness reports it, and it is normal until the first election.
	}
	node.access.locationFailure.Store(nil)
	return nil
}

// findLocationEvidence uses the strongest evidence that exists: a member's record, a stored pack, or the flags of the members.
func (node *Node) findLocationEvidence(ctx context.Context) error {
	poll, err := node.coordinator.PollStoreLocation(ctx)
	if err != nil || poll.IsRecorded {
		return err
	}
	if err := node.coordinator.WaitForAnyCatalog(ctx); err != nil {
		return err
	}
	var absenceErr error
	for _, shard := range node.listShards() {
		if id, found := shard.findOldestIntactPack(); found {
			if absenceErr = shard.checkPackInBucket(ctx, id); absenceErr == nil {
				return nil
			}
		}
	}
	if absenceErr == nil && !poll.HasMajority {
		return errors.New("most coordinators that answer have other values")
	}
	return absenceErr
}

// recordLocation waits until the flags are proven to be the cluster's, because a record of wrong ones would refuse the correct ones.
func (node *Node) recordLocation() error {
	shards := node.listShards()
	if _, err := os.Stat(node.locationPath); !errors.Is(err, fs.ErrNotExist) || len(shards) == 0 || node.CheckBackend() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(node.ctx, peer.GetTransferTimeout(0))
	defer cancel()
	if !node.coordinator.ConfirmStoreLocation(ctx) {
		return nil
	}
	for _, shard := range shards {
		id, found := shard.findOldestIntactPack()
		if !found {
			continue
		}
		if err := shard.checkPackInBucket(ctx, id); err != nil {
			wait.Sleep(ctx, locationRetryFactor*node.maintenanceInterval)
			return err
		}
	}
	return durable.WriteFile(node.locationPath, []byte(node.config.FormatLocation()))
}

// findOldestIntactPack skips the packs that are known to be lost or removed in part.
func (s *Shard) findOldestIntactPack() (id catalog.PackID, found bool) {
	for pack := range s.getCatalog().IteratePacks() {
		if len(pack.Losses) == 0 && len(pack.Removed) == 0 {
			return pack.ID, true
		}
	}
	return id, false
}

func (s *Shard) checkPackInBucket(ctx context.Context, id catalog.PackID) error {
	return s.backend.(*s3.Backend).CheckPackExists(ctx, id)
}

// GetUsedLocation returns the result of Config.FormatLocation that recordLocation has stored, or is empty before that.
func (node *Node) GetUsedLocation() string {
	recorded, _ := os.ReadFile(node.locationPath)
	return string(recorded)
}

// checkLocationUnchanged fails if the node has used another bucket or prefix. No other node could read what it would store.
func (node *Node) checkLocationUnchanged() error {
	if recorded, configured := node.GetUsedLocation(), node.config.FormatLocation(); recorded != "" && recorded != configured {
		return fmt.Errorf("the flags are %s, but this coordinator has used %s: correct them or, if you have moved all objects, delete %s",
			configured, recorded, node.locationPath)
	}
	return nil
}
