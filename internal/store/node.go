// Package store keeps the revisions of triggered traces, and finds them by ID or by query.
//
// Span data does not pass through Raft. Shard.Write makes a segment durable in a back end and returns a small
// command. The segment becomes visible when that command is applied to the catalog. Each replica then indexes it
// from its footer. Retention, repair, scrub and garbage collection run in the background.
//
// Nothing is deleted unless the applied catalog rules out its use in every later state, so the store is safe while
// Raft replays its log after a restart.
package store

import (
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/filesystem"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/transport"
)

const pathPrefix = "/store/v1/"

// Node holds what the shards of one coordinator share.
type Node struct {
	*taskGroup
	config  Config
	name    string
	network *transport.Network
	metrics *metrics
	bucket  *s3.Bucket // Nil for the replicated back end.
	access  bucketAccess

	// Tests replace these before OpenShard.
	packBytes           int64
	maintenanceInterval time.Duration
	measureDisk         func(directory string) (filesystem.Usage, error)

	mutex  sync.Mutex
	shards map[string]*Shard // The open shards, by the text of their log ID.
}

// NewNode validates config and registers the handler for other coordinators on mux.
func NewNode(config Config, nodeName string, network *transport.Network, mux *http.ServeMux, logger *slog.Logger, registry prometheus.Registerer) (*Node, error) {
	config.setDefaults()
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("configure store: %w", err)
	}
	node := &Node{
		config: config, name: nodeName, network: network, taskGroup: newTaskGroup(logger), metrics: newMetrics(registry),
		packBytes: config.getPackBytes(), maintenanceInterval: 250 * time.Millisecond,
		measureDisk: filesystem.GetUsage, shards: make(map[string]*Shard),
	}
	if config.Backend == BackendS3 {
		var err error
		if node.bucket, err = s3.NewBucket(config.S3); err != nil {
			return nil, fmt.Errorf("configure store: %w", err)
		}
		node.access.failure.Store(&errAccessUnchecked)
	}
	mux.Handle(pathPrefix+"{log}/", transport.RequireRole(transport.RoleCoordinator, http.HandlerFunc(node.routeRequest)))
	return node, nil
}

// Start starts the background work that the shards share.
func (node *Node) Start() {
	node.startPeriodicTask("check bucket access", node.maintenanceInterval, nil, node.checkBucketAccess)
}

// CheckReady returns nil if the node can store traces, and otherwise the reason.
func (node *Node) CheckReady() error { return node.CheckBackend() }

// Close stops the work of Start and waits for it. All shards must be closed.
func (node *Node) Close() { node.stopTasks() }

func (node *Node) routeRequest(writer http.ResponseWriter, request *http.Request) {
	node.mutex.Lock()
	shard := node.shards[request.PathValue("log")]
	if shard != nil {
		shard.goroutines.Add(1)
	}
	node.mutex.Unlock()
	if shard == nil {
		http.Error(writer, "this node has no replica of the shard", http.StatusServiceUnavailable)
		return
	}
	defer shard.goroutines.Done()
	shard.serveRequest(writer, request)
}
