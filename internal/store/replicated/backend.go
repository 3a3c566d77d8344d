// Package replicated is the store back end that keeps every pack on the disk of every replica of the shard.
//
// Write sends a segment to all replicas in parallel and returns once a majority of the voters has fsynced it.
// A replica that missed a segment has a hole in its pack file, which Maintain fills from a peer. Damage that a read
// or the scrub finds becomes such a hole. Because a pack has the same bytes everywhere, any peer serves any range.
//
// Invariant: an extent is held only if whole, valid segments were written there and fsync succeeded.
package replicated

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/scrub"
)

// Options configures a Backend.
type Options struct {
	Directory string
	LogID     uint64
	Peers     *peer.Client
	// HasSpace reports whether the disk can take segments without endangering the Raft log.
	HasSpace func() bool
	// MaxBufferBytes is the memory of a repair. A larger range passes through a temporary file. Zero selects a default.
	MaxBufferBytes int64
	// ScrubInterval is the longest time in which every pack is verified once.
	ScrubInterval time.Duration
	ScrubReader   scrub.Reader
	Logger        *slog.Logger
	RepairedBytes prometheus.Counter
	CorruptBytes  prometheus.Counter
}

// Backend is one replica of one shard. It is safe for concurrent use.
type Backend struct {
	Options
	disk         *disk
	rejectionLog rate.Sometimes
	repairMemory *semaphore.Weighted // Of MaxBufferBytes.
	isRefilling  atomic.Bool
	largeBacklog atomic.Pointer[backlog]

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex   sync.Mutex
	targets map[string]*target // By node name.

	scrubSchedule *scrub.Schedule // Only Maintain uses it.
}

// Open recovers the packs in options.Directory and registers the handlers for peers on mux. A handler returns once
// its request's context ends.
func Open(options Options, mux *http.ServeMux) (*Backend, error) {
	local, err := openDisk(options.Directory, options.LogID)
	if err != nil {
		return nil, err
	}
	const defaultBufferBytes = 64 << 20
	options.MaxBufferBytes = cmp.Or(options.MaxBufferBytes, defaultBufferBytes)
	b := &Backend{Options: options, disk: local, repairMemory: semaphore.NewWeighted(options.MaxBufferBytes), targets: make(map[string]*target)}
	b.ctx, b.cancel = context.WithCancel(context.Background())
	b.reportCorruptionAtStart()
	b.rejectionLog.Interval = 10 * time.Second
	b.scrubSchedule = scrub.NewSchedule(options.ScrubInterval, time.Now())
	mux.Handle("/segments", peer.RequireNode(b.Peers.LocalName, peer.NewStreamHandler(b.receiveSegment)))
	mux.HandleFunc("GET /packs/{pack}", b.serveRange)
	mux.Handle("POST /extents", peerrpc.NewHandler(b.serveExtents))
	return b, nil
}

// CountMissingBytes returns the bytes of state that this replica neither holds nor is receiving.
func (b *Backend) CountMissingBytes(state *catalog.Catalog) int64 {
	_, byteCount := b.CountMissingPacks(state)
	return byteCount
}

// backlog is a result of CountMissingPacks.
type backlog struct {
	packCount int
	byteCount int64
	expiresAt time.Time
}

// CountMissingPacks is CountMissingBytes, with the number of packs that those bytes belong to. The count takes time in proportion
// to the result, so during a refill it is repeated only after a pause. A result of zero is always current.
func (b *Backend) CountMissingPacks(state *catalog.Catalog) (packCount int, byteCount int64) {
	const pauseFactor, maxPause = 200, 2 * time.Second
	startTime := time.Now()
	if cached := b.largeBacklog.Load(); cached != nil && startTime.Before(cached.expiresAt) {
		return cached.packCount, cached.byteCount
	}
	for _, pack := range b.listUnsettledPacks(state) {
		if missingBytes := pack.GetExtents().Subtract(b.disk.getHeldOrIncoming(pack.ID)).CountBytes(); missingBytes > 0 {
			packCount++
			byteCount += missingBytes
		}
	}
	if packCount > maxPacksPerQuery {
		b.largeBacklog.Store(&backlog{packCount, byteCount, startTime.Add(min(pauseFactor*time.Since(startTime), maxPause))})
	}
	return packCount, byteCount
}

// listUnsettledPacks returns the packs of state that may need work, in commit order.
func (b *Backend) listUnsettledPacks(state *catalog.Catalog) (packs []catalog.Pack) {
	for _, id := range b.disk.listUnsettled(state) {
		if pack, found := state.FindPack(id); found {
			packs = append(packs, pack)
		}
	}
	return packs
}

// Maintain performs one round of garbage collection, verification and repair. Calls must not overlap.
func (b *Backend) Maintain(ctx context.Context, state *catalog.Catalog, isLeading bool) error {
	b.trimIdleStreams(isLeading)
	if err := b.disk.reconcile(state); err != nil {
		b.Logger.Warn("pack cleanup failed", "error", err)
	}
	b.scrubPacks(ctx, state)
	return b.repair(ctx, state)
}

// Close ends the writes in progress and waits for them.
func (b *Backend) Close() {
	b.mutex.Lock()
	b.cancel()
	b.mutex.Unlock()
	b.goroutines.Wait()
	for _, destination := range b.targets {
		destination.idleStreams.CloseAll()
	}
}
