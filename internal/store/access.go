package store

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/store/s3"
)

var errAccessUnchecked = errors.New("the first request to --s3-endpoint has no answer yet")

// bucketAccess holds the result of the latest check of the S3 settings.
type bucketAccess struct {
	failure atomic.Pointer[error]
	isDue   atomic.Bool
	// locationFailure is nil once the bucket and the prefix are known to be the cluster's.
	locationFailure atomic.Pointer[error]
}

// CheckBackend returns an error while this node may not write to the bucket.
func (node *Node) CheckBackend() error { return cmp.Or(node.checkAccess(), node.CheckLocation()) }

// checkAccess returns an error until the bucket has served this node, and while it refuses the node. A later outage
// is no error, because accepted triggers outlast it.
func (node *Node) checkAccess() error {
	if failure := node.access.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// CheckBackend is Node.CheckBackend. HasCapacity is false while it fails.
func (s *Shard) CheckBackend() error { return s.node.CheckBackend() }

// checkBucketAccess sends requests only at the start and after a failed write.
func (node *Node) checkBucketAccess() error {
	if node.bucket == nil || !node.access.isDue.Swap(false) && node.checkAccess() == nil {
		return nil
	}
	err := node.bucket.CheckAccess(node.ctx, node.name)
	if err == nil {
		node.access.failure.Store(nil)
		return nil
	}
	err = fmt.Errorf("cannot use --s3-bucket=%s; check --s3-endpoint, --s3-region and the credentials: %w", node.config.S3.Bucket, err)
	if s3.IsRefusal(err) || node.checkAccess() != nil {
		node.access.failure.Store(&err)
	}
	return err
}
