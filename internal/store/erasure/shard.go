package erasure

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/reedsolomon"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
	"github.com/dalmora-pay/retrace/internal/store/scrub"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// Options configures a Shard. Its functions are called concurrently.
type Options struct {
	Number     int // Of the shard.
	LogID      uint64
	GetCatalog func() *catalog.Catalog
	// GetLeadingTerm returns zero unless this node leads and has applied an entry of its own term.
	GetLeadingTerm func() uint64
	// Propose commits and applies a catalog command.
	Propose func(ctx context.Context, command []byte) error
	// ListPayloads returns the payloads of a closed blob that a read can ask for.
	ListPayloads func(ctx context.Context, blob *catalog.Blob) ([]segment.Pointer, error)
	// VerifiedListPath names the file that lists the rebuilt blobs which this replica has verified.
	VerifiedListPath string
	// BlobBytes is the data size at which the leader starts a new blob.
	BlobBytes int64
	// ScrubInterval is the longest time in which every fragment is verified once.
	ScrubInterval time.Duration
	// RepairDelay is the silence after which the fragments of a member are rebuilt on other nodes.
	RepairDelay time.Duration
	// RepairedBytes counts rebuilt files, RepeatedStripes abandoned writes, and DegradedReads reconstructed payloads.
	RepairedBytes, RepeatedStripes, DegradedReads prometheus.Counter
	// ListedFiles counts the fragments that inventories have listed.
	ListedFiles prometheus.Counter
}

// Shard is one replica's access to the blobs of one shard. It is safe for concurrent use.
type Shard struct {
	Options
	cluster   *Cluster
	allocator allocator
	transfers sync.WaitGroup
	suspects  sync.Map // Has the catalog.BlobID of each blob in which a read found invalid bytes.
	// verifiedIncarnations maps the name of a node to the incarnation in which all its fragments were intact.
	verifiedIncarnations sync.Map
	auditSummary         atomic.Pointer[auditSummary] // Nil on a follower.
	verifier             verifier

	// maintenanceMutex serializes audits and rebuilds, and guards the fields after it.
	maintenanceMutex sync.Mutex
	auditSchedule    auditSchedule
	trimmed          map[fragment.Key]bool

	// Only Scrub uses these.
	scrubSchedule  *scrub.Schedule
	verifiedInputs verifierInputs // Of the last verifyRebuiltBlobs that left no blob unverified.
}

// OpenShard sends no request.
func (c *Cluster) OpenShard(options Options) *Shard {
	s := &Shard{Options: options, cluster: c, trimmed: make(map[fragment.Key]bool), scrubSchedule: scrub.NewSchedule(options.ScrubInterval, time.Now())}
	s.verifier.loadVerified(options.VerifiedListPath)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shards[s] = true
	return s
}

// Close waits for the transfers of abandoned writes. No other call may be in progress.
func (s *Shard) Close() {
	s.transfers.Wait()
	s.cluster.mutex.Lock()
	defer s.cluster.mutex.Unlock()
	delete(s.cluster.shards, s)
}

// coders maps a pair of data and total counts to its reedsolomon.Encoder.
var coders sync.Map

// getCoder returns a coder with the library's default matrix. Each of its rows is independent of the row count, so a
// repair can add parity fragments to a blob.
func getCoder(dataCount, totalCount int) reedsolomon.Encoder {
	key := [2]int{dataCount, totalCount}
	if coder, found := coders.Load(key); found {
		return coder.(reedsolomon.Encoder)
	}
	coder, err := reedsolomon.New(dataCount, totalCount-dataCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("create a code of %d fragments with %d of data: %v", totalCount, dataCount, err))
	}
	coders.Store(key, coder)
	return coder
}
