package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/system/durable"
)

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

// recordLocation waits for a shard and a usable bucket, so that flags which `add` or the service has refused can be corrected.
func (node *Node) recordLocation() error {
	node.mutex.Lock()
	hasShard := len(node.shards) > 0
	node.mutex.Unlock()
	if _, err := os.Stat(node.locationPath); !errors.Is(err, fs.ErrNotExist) || !hasShard || node.CheckBackend() != nil {
		return nil
	}
	return durable.WriteFile(node.locationPath, []byte(node.config.FormatLocation()))
}

// GetUsedLocation returns the result of Config.FormatLocation from the node's first use of a bucket, or is empty before it.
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
