package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// locationRetryFactor multiplies the maintenance interval into the delay after a failed listing in recordLocation.
const locationRetryFactor = 30

var errAccessUnchecked = errors.New("the first request to --s3-endpoint has no answer yet")

// bucketAccess holds the result of the latest check of the S3 settings.
type bucketAccess struct {
	failure atomic.Pointer[error]
	isDue   atomic.Bool
}

// CheckBackend returns an error until the bucket has served this node, and while it refuses the node. A later outage
// is no error, because accepted triggers outlast it.
func (node *Node) CheckBackend() error {
	if failure := node.access.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// CheckBackend is Node.CheckBackend. HasCapacity is false while it fails.
func (s *Shard) CheckBackend() error { return s.node.CheckBackend() }

// checkBucketAccess sends requests only at the start and after a failed write.
func (node *Node) checkBucketAccess() error {
	if node.bucket == nil || !node.access.isDue.Swap(false) && node.CheckBackend() == nil {
		return nil
	}
	err := node.bucket.CheckAccess(node.ctx, node.name)
	if err == nil {
		node.access.failure.Store(nil)
		return nil
	}
	err = fmt.Errorf("cannot use --s3-bucket=%s; check --s3-endpoint, --s3-region and the credentials: %w", node.config.S3.Bucket, err)
	if s3.IsRefusal(err) || node.CheckBackend() != nil {
		node.access.failure.Store(&err)
	}
	return err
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
		if err := shard.checkOldestPackInBucket(ctx); err != nil {
			wait.Sleep(ctx, locationRetryFactor*node.maintenanceInterval)
			return err
		}
	}
	return durable.WriteFile(node.locationPath, []byte(node.config.FormatLocation()))
}

// checkOldestPackInBucket fails if the bucket has no object of the oldest pack that is not known to be lost or removed.
func (s *Shard) checkOldestPackInBucket(ctx context.Context) error {
	packs := s.getCatalog().ListPacks()
	index := slices.IndexFunc(packs, func(pack catalog.Pack) bool { return len(pack.Losses) == 0 && len(pack.Removed) == 0 })
	bucket, isS3 := s.backend.(*s3.Backend)
	if index < 0 || !isS3 {
		return nil
	}
	return bucket.CheckPackExists(ctx, packs[index].ID)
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
