// Package store keeps the revisions of triggered traces, and finds them by ID or by query.
//
// Span data does not pass through Raft. Shard.Write makes a segment durable in a back end and returns a small
// command. The segment becomes visible when that command is applied to the catalog. Each replica then indexes it
// from its footer. Large span data is kept apart, in package erasure.
// Retention, repair, scrub and garbage collection run in the background.
//
// This package joins the parts, and holds what needs the pages of a trace: lookup, import, purge and backup. The parts are:
//
//	catalog                the replicated state
//	segment, table         the formats
//	allocation             the order of a leader's segments
//	replicated, s3         the back ends for packs
//	erasure, fragment      large span data
//	index, indexer         a replica's index, and its upkeep
//	pagereader             the pages and revisions of one trace
//	tablesearch            the search by headers
//	clock, diskspace       the majority's time, and the disk's reserves
//
// Nothing is deleted unless the applied catalog rules out its use in every later state, so the store is safe while
// Raft replays its log after a restart.
package store

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/diskspace"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/erasure"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/store/scrub"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const (
	pathPrefix = "/store/v1/"
	// bucketMemoryDivisor divides --memory-limit into the memory for the objects that the shards rewrite.
	bucketMemoryDivisor = 4
)

// Member is a coordinator of the cluster.
type Member = erasure.Member

// Topology describes the cluster.
type Topology = erasure.Topology

// Coordinator is the process that a Node belongs to. Its methods are called concurrently.
type Coordinator interface {
	GetStorageTopology() Topology
	// GetWorkShare returns the fraction of its usual work that a member asks for.
	GetWorkShare(nodeName string) float64
	// GetTraceState returns the coverage log, and the accepted triggers of a trace that no committed revision has finished.
	GetTraceState(shard int, id model.TraceID) status.State
	// ListPendingTraces returns the traces that have such triggers.
	ListPendingTraces(shard int) []model.TraceID
	// LogTombstones makes tombstones durable outside the shard, for Shard.RepeatDeletions.
	LogTombstones(tombstones []catalog.Tombstone) error
	// FetchTombstones returns the latest deletion of each trace that the bucket or a running coordinator has logged.
	FetchTombstones(ctx context.Context) ([]catalog.Tombstone, error)
	// ConfirmStoreLocation reports whether every member has this node's bucket and prefix, and this node's catalogs are current.
	ConfirmStoreLocation(ctx context.Context) bool
	// PollStoreLocation fails if a member has recorded another bucket or prefix, or the node belongs to no cluster.
	PollStoreLocation(ctx context.Context) (LocationPoll, error)
	// WaitForAnyCatalog returns nil once one of this node's catalogs is current, or if it is to have none. It follows PollStoreLocation.
	WaitForAnyCatalog(ctx context.Context) error
}

// Node holds what the shards of one coordinator share.
type Node struct {
	*taskGroup
	config      Config
	name        string
	network     *transport.Network
	metrics     *metrics
	bucket      *s3.Bucket // Nil for the replicated back end.
	access      bucketAccess
	scrubReader scrub.Reader
	mux         *http.ServeMux
	carryPermit *semaphore.Weighted // See carryBudget.

	// salvagePermit limits the memory of importSalvagedPages to that of one shard.
	salvagePermit *semaphore.Weighted

	deletionUploads deletionUploads

	// Start sets these.
	coordinator Coordinator
	holders     *erasure.Cluster
	disk        *diskspace.Monitor
	// locationPath is the file with the result of Config.FormatLocation once recordLocation has confirmed it.
	locationPath string

	// Tests replace these before Start.
	packBytes           int64
	maintenanceInterval time.Duration
	minSlowDelay        time.Duration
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
		config: config, name: nodeName, network: network, mux: mux, scrubReader: scrub.NewReader(), taskGroup: newTaskGroup(logger), metrics: newMetrics(registry),
		packBytes: config.getPackBytes(), maintenanceInterval: 300 * time.Millisecond, minSlowDelay: 250 * time.Millisecond,
		measureDisk: filesystem.GetUsage, shards: make(map[string]*Shard), carryPermit: semaphore.NewWeighted(1), salvagePermit: semaphore.NewWeighted(1),
	}
	if config.Backend == BackendS3 {
		var err error
		if node.bucket, err = s3.NewBucket(config.S3); err != nil {
			return nil, fmt.Errorf("configure store: %w", err)
		}
		node.bucket.LimitMemory(config.MemoryLimitBytes / bucketMemoryDivisor)
		node.access.failure.Store(&errAccessUnchecked)
		node.access.locationFailure.Store(&errLocationUnchecked)
	}
	mux.Handle(pathPrefix+"{log}/", transport.RequireRole(transport.RoleCoordinator, http.HandlerFunc(node.routeRequest)))
	return node, nil
}

// Start opens the fragment files in directory, and starts the work that the shards share. It must precede OpenShard.
func (node *Node) Start(directory string, coordinator Coordinator) {
	node.coordinator, node.locationPath = coordinator, filepath.Join(filepath.Dir(directory), "bucket-location")
	node.disk = node.newDiskMonitor(filepath.Dir(directory))
	node.holders = erasure.NewCluster(erasure.ClusterOptions{
		LocalName: node.name, Network: node.network, IsDiskLow: node.disk.IsLow, Logger: node.logger,
		GetTopology: coordinator.GetStorageTopology, GetWorkShare: coordinator.GetWorkShare,
		MinParity: node.config.Parity, MinSlowDelay: node.minSlowDelay, MemoryLimitBytes: node.config.MemoryLimitBytes,
		FullBlobBytes: min(defaultPackBytes, node.config.getMaxBlobBytes()),
		Disk: &fragment.Disk{
			Directory: directory, ScrubReader: node.scrubReader, HasSpace: node.disk.HasSpace, Logger: node.logger, CorruptBytes: node.metrics.corruptBytes,
			ReserveSpace: node.disk.ReserveFile, TransferSeconds: node.metrics.pieceTransferSeconds, SyncSeconds: node.metrics.pieceSyncSeconds,
		},
	})
	pollHolders := func() error {
		node.holders.Poll(node.ctx)
		node.metrics.writableNodes.Set(float64(node.holders.CountWritable()))
		return nil
	}
	if node.bucket != nil {
		if node.GetUsedLocation() != "" { // OpenShard compares it with the flags.
			node.access.locationFailure.Store(nil)
		}
		node.startPeriodicTask("verify bucket location", node.maintenanceInterval, nil, node.verifyLocation)
		node.startPeriodicTask("check bucket access", node.maintenanceInterval, nil, node.checkBucketAccess)
		node.startPeriodicTask("log deletions in bucket", node.maintenanceInterval, nil, node.retryDeletionUploads)
		node.startPeriodicTask("record bucket location", node.maintenanceInterval, nil, node.recordLocation)
		return
	}
	_, _ = node.disk.Refresh(), pollHolders() // The periodic task logs a failure.
	node.startPeriodicTask("check fragment disk", node.maintenanceInterval, nil, node.disk.Refresh)
	node.startPeriodicTask("poll fragment holders", node.maintenanceInterval, nil, pollHolders)
	handler := node.holders.NewHandler()
	node.mux.Handle(fragment.PathPrefix, transport.RequireRole(transport.RoleCoordinator,
		http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { node.serveRequest(handler, writer, request) })))
}

// CheckReady returns nil if the node can store traces and has the fragments that it should, and replicaErr, the
// readiness of its replicas, is nil. Otherwise it returns the reason that an operator should address first.
func (node *Node) CheckReady(replicaErr error) error {
	if node.bucket != nil {
		return cmp.Or(node.checkAccess(), replicaErr, node.CheckLocation(), node.CheckIndexes())
	}
	if err := node.holders.CheckRemoved(); err != nil {
		return err
	}
	err := cmp.Or(replicaErr, node.CheckIndexes(), node.holders.CheckReady())
	if err == nil {
		return nil
	}
	if progress := node.describeRefill(); progress != "" {
		return fmt.Errorf("%s; %w", progress, err)
	}
	return err
}

// Close stops the work of Start and waits for it. All shards must be closed.
func (node *Node) Close() {
	node.stopTasks()
	node.holders.Close()
}

// listShards returns the open shards in the order of their numbers.
func (node *Node) listShards() []*Shard {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return slices.SortedFunc(maps.Values(node.shards), func(a, b *Shard) int { return cmp.Compare(a.number, b.number) })
}

func (node *Node) routeRequest(writer http.ResponseWriter, request *http.Request) {
	node.mutex.Lock()
	shard := node.shards[request.PathValue("log")]
	node.mutex.Unlock()
	if shard == nil {
		http.Error(writer, "this node has no replica of the shard", http.StatusServiceUnavailable)
		return
	}
	shard.serveRequest(http.StripPrefix(shard.peers.PathPrefix, shard.mux), writer, request)
}
