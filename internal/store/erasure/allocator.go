package erasure

import (
	"context"
	"slices"
	"sync"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
)

// openBlob is a blob of the current term that is not closed in the catalog. Its Extents are the durable stripes.
type openBlob struct {
	catalog.Blob
	allocatedBytes int64
	writeCount     int     // Of stripes in flight.
	lowestShare    float64 // Of its nodes, when it was started.
}

// allocation is the location of one attempt to write a stripe.
type allocation struct {
	catalog.Blob // A copy from the time of the allocation.
	extent       catalog.Extent
	owner        *openBlob
}

// allocator assigns locations to a leader's stripes. Unlike segments, they may commit in any order.
type allocator struct {
	mutex    sync.Mutex
	latestID catalog.BlobID
	blobs    []*openBlob
	current  *openBlob // Takes the next stripe, unless it is nil.

	// layout is the choice for placement and writable. It is zero if replication is better, or no layout is safe.
	layout    catalog.Layout
	placement *placement
	writable  []string
}

func (a *allocator) startTermLocked(term uint64) {
	if term > a.latestID.Term {
		a.latestID, a.blobs, a.current = catalog.BlobID{Term: term}, nil, nil
	}
}

// CanWrite reports whether WriteStripe has a layout that is safe and takes less space than replication.
func (s *Shard) CanWrite() bool {
	a := &s.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if placement, writable := s.cluster.listWritable(); placement != a.placement || !slices.Equal(writable, a.writable) {
		layout, _ := placement.chooseLayout(writable)
		// The return of a node ends no blob unless that saves space, because small blobs make many files.
		isUnwritable := func(stored catalog.Fragment) bool { return !slices.Contains(writable, stored.Node) }
		if a.current != nil && (placement != a.placement || compareCost(layout, a.layout) != 0 || slices.ContainsFunc(a.current.Fragments, isUnwritable)) {
			a.current = nil
		}
		a.layout, a.placement, a.writable = layout, placement, writable
	}
	return a.layout.DataCount > 0
}

func getPieceBytes(layout catalog.Layout, dataBytes int64) int64 {
	dataCount := int64(layout.DataCount)
	return fragment.HeaderBytes + (dataBytes+dataCount-1)/dataCount
}

func (s *Shard) findLowestShare(layout catalog.Layout) float64 {
	lowest := 1.0
	for _, stored := range layout.Fragments {
		lowest = min(lowest, s.cluster.shares.getShare(stored.Node))
	}
	return lowest
}

// canExtend is false if the blob is full, or one of its nodes has become much slower. On a quiet cluster a blob lasts for an hour.
func (s *Shard) canExtend(blob *openBlob, dataBytes int64) bool {
	totalBytes := (blob.allocatedBytes + getPieceBytes(blob.Layout, dataBytes)) * int64(blob.DataCount)
	return totalBytes <= s.BlobBytes && s.findLowestShare(blob.Layout) >= blob.lowestShare/2
}

func (s *Shard) allocateStripe(term uint64, dataBytes int64) (_ allocation, isAllocated bool) {
	s.CanWrite()
	a := &s.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.startTermLocked(term); a.layout.DataCount == 0 || term < a.latestID.Term {
		return allocation{}, false
	}
	if a.current == nil || !s.canExtend(a.current, dataBytes) {
		a.latestID.Number++
		layout := s.cluster.shedSlowNodes(a.placement, a.writable, a.layout)
		a.current = &openBlob{Blob: catalog.Blob{ID: a.latestID, Layout: layout}, lowestShare: s.findLowestShare(layout)}
		a.blobs = append(a.blobs, a.current)
	}
	blob := a.current
	length := getPieceBytes(blob.Layout, dataBytes)
	blob.allocatedBytes += length
	blob.writeCount++
	return allocation{blob.Blob, catalog.Extent{Start: blob.allocatedBytes - length, End: blob.allocatedBytes}, blob}, true
}

func (a *allocator) finishStripe(finished allocation, isDurable bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	blob := finished.owner
	if blob.writeCount--; isDurable {
		blob.Extents = blob.Extents.Add(finished.extent)
	} else if a.current == blob {
		a.current = nil
	}
}

// StartNewBlob directs later stripes to a new blob, and returns the ID of the latest one that had any.
func (s *Shard) StartNewBlob() catalog.BlobID {
	s.allocator.mutex.Lock()
	defer s.allocator.mutex.Unlock()
	s.allocator.current = nil
	return s.allocator.latestID
}

// findClosableLimit returns the lowest ID of a blob to which a commit may still follow.
func (a *allocator) findClosableLimit(term uint64, state *catalog.Catalog) catalog.BlobID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.startTermLocked(term); term < a.latestID.Term {
		return catalog.BlobID{}
	}
	for len(a.blobs) > 0 {
		oldest := a.blobs[0]
		if committed, _ := state.FindBlob(oldest.ID); oldest == a.current || oldest.writeCount > 0 || !slices.Equal(committed.Extents, oldest.Extents) {
			return oldest.ID
		}
		a.blobs = a.blobs[1:]
	}
	return catalog.BlobID{Term: term, Number: a.latestID.Number + 1}
}

// CloseBlobs commits, on the leader, which blobs can no longer grow. Only those are repaired, trimmed and deleted.
func (s *Shard) CloseBlobs(ctx context.Context) error {
	term := s.GetLeadingTerm()
	if term == 0 {
		return nil
	}
	state := s.GetCatalog()
	if limit := s.allocator.findClosableLimit(term, state); limit.Compare(state.ClosedBlobLimit) > 0 {
		return s.Propose(ctx, catalog.EncodeCloseBlobs(limit))
	}
	return nil
}
