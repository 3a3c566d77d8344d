package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/allocation"
	"github.com/dalmora-pay/retrace/internal/store/clock"
	"github.com/dalmora-pay/retrace/internal/store/indexer"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/erasure"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/replicated"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/store/tablesearch"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// repairBufferDivisor divides --memory-limit into the memory for the repair of one shard. All shards of a node may need one at once.
const repairBufferDivisor = 256

const verifiedListFileName = "fragments-verified"

// Replica is a member of a shard's Raft group.
type Replica = peer.Replica

// Group is the Raft group of a shard. Its methods are called concurrently.
type Group interface {
	// ProposeAndWait commits a command for Shard.Apply. It fails unless this node leads.
	ProposeAndWait(ctx context.Context, command []byte) error
	// IsLeading reports whether this node leads and has applied an entry of its own term.
	IsLeading() bool
	// GetLeadingTerm returns that term, or zero.
	GetLeadingTerm() uint64
	// ProposeInTerm appends a command after those proposed before. It fails only if the term is over.
	ProposeInTerm(term uint64, command []byte) error
	GetReplicas() []Replica
}

// backend keeps the bytes of packs.
type backend interface {
	// Write is idempotent, and the segment is durable when it returns nil.
	Write(ctx context.Context, written *segment.Segment) error
	NewReader() segment.PackReader
	GetReadConcurrency() int
	// Maintain brings the stored bytes closer to state, which may be out of date.
	Maintain(ctx context.Context, state *catalog.Catalog, leading bool) error
	// ErasePages applies Pack.Erased to the stored bytes for which this replica is responsible.
	ErasePages(ctx context.Context, state *catalog.Catalog, leading bool) (isFinished bool, err error)
	// FindLosses returns the segments of state of which no copy exists.
	FindLosses(ctx context.Context, state *catalog.Catalog) ([]catalog.Loss, error)
	CountMissingBytes(state *catalog.Catalog) int64
	Close()
}

// Shard is one replica of one shard's store. It is safe for concurrent use.
type Shard struct {
	*taskGroup
	node        *Node
	number      int
	label       string // The text of number.
	logID       uint64
	directory   string
	group       Group
	peers       *peer.Client
	mux         *http.ServeMux
	backend     backend
	index       *index.Index
	indexer     *indexer.Indexer
	allocator   *allocation.Allocator
	capacity    capacity
	blobs       *erasure.Shard
	purger      purger
	salvager    salvager
	importMutex sync.Mutex
	summaries   tablesearch.SummaryCache
	spanIndex   atomic.Pointer[SpanIndex] // Nil until SetSpanIndex.

	historyGuard   historyGuard
	historyChecker historyChecker
	clock          *clock.Clock

	catalogMutex sync.Mutex
	catalog      catalog.Catalog
	// droppedTombstones have left catalog, and await logDroppedTombstones.
	droppedTombstones []catalog.Tombstone
	// delayedCatalog is the catalog as of about a second ago.
	delayedCatalog atomic.Pointer[catalog.Catalog]
}

// OpenShard opens the replica in directory, with an empty catalog. Raft then restores and replays the catalog.
func (node *Node) OpenShard(shard int, directory, clusterID string, group Group) (*Shard, error) {
	if err := node.checkLocationUnchanged(); err != nil {
		return nil, fmt.Errorf("open store of shard %d: %w", shard, err)
	}
	s := &Shard{node: node, number: shard, label: strconv.Itoa(shard), directory: directory, group: group, mux: http.NewServeMux()}
	s.taskGroup = newTaskGroup(node.logger.With("shard", shard))
	s.logID = node.getLogID(clusterID, shard)
	s.peers = &peer.Client{LocalName: node.name, Network: node.network, PathPrefix: pathPrefix + s.formatLogID(), GetReplicas: group.GetReplicas}
	s.peers.ListRunningNodes = node.holders.ListRunningNodes
	s.allocator = allocation.NewAllocator(s.logID, node.packBytes)
	s.capacity.disk = node.newDiskMonitor(directory)
	s.purger.demand = wait.NewSignal()
	var err error
	if s.index, err = index.Open(filepath.Join(directory, "index"), s.logger); err != nil {
		return nil, fmt.Errorf("open store of shard %d: %w", shard, err)
	}
	if s.backend, err = s.openBackend(); err != nil {
		s.index.Close()
		return nil, fmt.Errorf("open store of shard %d: %w", shard, err)
	}
	s.indexer = indexer.New(s.ctx, indexer.Options{
		Shard: shard, LogID: s.logID, Index: s.index, Peers: s.peers, GetCatalog: s.getCatalog, NewReader: func() segment.PackReader { return s.backend.NewReader() },
	}, s.mux)
	s.mux.Handle("POST /disk-low", peerrpc.NewHandler(s.serveDiskLow))
	s.loadCheckedPack()
	s.mux.Handle("POST /checked-pack", peerrpc.NewHandler(s.serveCheckedPack))
	s.mux.Handle("POST /lost-traces", peerrpc.NewHandler(s.serveLostTraces))
	s.mux.Handle("POST /suspect-segments", peerrpc.NewHandler(s.serveSuspectSegments))
	s.clock = clock.New(s.peers, s.mux)
	s.mux.Handle("POST /rewrite-count", peerrpc.NewHandler(s.serveRewriteCount))
	s.blobs = s.openBlobs()
	s.startMaintenance()
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.shards[s.formatLogID()] = s
	return s, nil
}

func (s *Shard) formatLogID() string { return fmt.Sprintf("%016x", s.logID) }

// checkBackendUnchanged records the back end on first use. Another back end would find every segment missing.
func (s *Shard) checkBackendUnchanged() error {
	path, configured := filepath.Join(s.directory, "backend"), s.node.config.Backend
	recorded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return durable.WriteFile(path, []byte(configured))
	}
	if err == nil && string(recorded) != configured {
		return fmt.Errorf("--store=%s, but %s was created with --store=%s", configured, s.directory, recorded)
	}
	return err
}

func (s *Shard) openBackend() (backend, error) {
	if err := s.checkBackendUnchanged(); err != nil {
		return nil, err
	}
	if s.node.bucket != nil {
		return s3.NewBackend(s.node.bucket, s.logID), nil
	}
	return replicated.Open(replicated.Options{
		Directory: filepath.Join(s.directory, "packs"), LogID: s.logID, Peers: s.peers, Logger: s.logger,
		HasSpace: s.capacity.disk.HasSpace, MaxBufferBytes: s.node.config.MemoryLimitBytes / repairBufferDivisor,
		ScrubInterval: s.node.config.ScrubInterval, ScrubReader: s.node.scrubReader,
		RepairedBytes: s.node.metrics.repairedBytes, CorruptBytes: s.node.metrics.corruptBytes,
	}, s.mux)
}

func (s *Shard) openBlobs() *erasure.Shard {
	node := s.node
	return node.holders.OpenShard(erasure.Options{
		Number: s.number, LogID: s.logID, GetCatalog: s.getCatalog, GetLeadingTerm: s.group.GetLeadingTerm, Propose: s.propose,
		ListPayloads: s.listBlobPayloads, VerifiedListPath: filepath.Join(s.directory, verifiedListFileName),
		BlobBytes: min(node.packBytes, node.config.getMaxBlobBytes()), ScrubInterval: node.config.ScrubInterval, RepairDelay: node.config.RepairDelay,
		RepairedBytes: node.metrics.repairedBytes, RepeatedStripes: node.metrics.repeatedStripes, DegradedReads: node.metrics.degradedReads,
		ListedFiles: node.metrics.listedFragments,
	})
}

func (s *Shard) getCatalog() *catalog.Catalog {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	return new(s.catalog)
}

// Apply executes a committed command of the store. It performs no I/O. It panics on a command that this version
// cannot execute, because the replica would otherwise diverge.
func (s *Shard) Apply(logIndex, term uint64, command []byte) {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	tombstones := s.catalog.Tombstones
	if err := s.catalog.Apply(command); err != nil {
		panic(fmt.Sprintf("shard %s: apply store command at index %d of term %d: %v", s.label, logIndex, term, err))
	}
	if len(s.catalog.Tombstones) < len(tombstones) {
		s.queueDroppedTombstonesLocked(tombstones)
	}
}

// Snapshot encodes the catalog.
func (s *Shard) Snapshot() ([]byte, error) { return s.getCatalog().Encode(), nil }

// Restore replaces the catalog by the result of a Snapshot.
func (s *Shard) Restore(snapshot []byte) error {
	restored, err := catalog.Decode(snapshot)
	if err != nil {
		return err
	}
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	tombstones := s.catalog.Tombstones
	restored.Partition = s.catalog.Partition
	s.catalog = restored
	s.queueDroppedTombstonesLocked(tombstones)
	return nil
}

// HoldsAllSegments reports whether this replica holds every segment of its catalog. Under continuous writes it
// disregards those of the last second, because a commit needs only a majority and the last copy is often in flight.
func (s *Shard) HoldsAllSegments() bool {
	const maxWriteTimeDifference = 2 * time.Second
	state, delayed := s.getCatalog(), s.delayedCatalog.Load()
	// The leader's clock distinguishes new commits from old ones that this replica has only just applied.
	difference := time.Duration(state.Open.WrittenAtUnixMicro-delayed.Open.WrittenAtUnixMicro) * time.Microsecond
	if difference > 0 && difference <= maxWriteTimeDifference && delayed.StartPosition == state.StartPosition {
		state = delayed
	}
	return s.backend.CountMissingBytes(state) == 0
}

// Close stops the background work and waits for it. Calls in progress fail.
func (s *Shard) Close() {
	s.node.mutex.Lock()
	delete(s.node.shards, s.formatLogID())
	s.node.mutex.Unlock()
	s.stopTasks()
	if err := s.logDroppedTombstones(); err != nil {
		s.logger.Error("deletions were not logged", "error", err)
	}
	s.blobs.Close()
	s.backend.Close()
	s.index.Close()
	s.node.metrics.deleteShard(s.label)
}
