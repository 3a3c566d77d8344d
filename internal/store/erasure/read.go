package erasure

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	// minHedgeTimeout is how long a read waits for a node before it uses the parity, unless all nodes are slow.
	minHedgeTimeout = 500 * time.Millisecond
	// maxWindowBytes bounds what one round of reconstruction reads from each fragment.
	maxWindowBytes = 4 << 20
)

// payloadRead is the state of reading one page's payload, or a part of it.
type payloadRead struct {
	page   *segment.Page
	blob   catalog.Blob
	offset int64 // Of buffer in the payload.
	buffer []byte
	// verify is nil if the caller verifies the bytes later.
	verify func([]byte) error
}

// window is the part of a payload that lies in one data piece.
type window struct {
	fragmentIndex int
	offset        int64 // In the fragment file.
	buffer        []byte
}

func (r *payloadRead) iterateWindows() iter.Seq[window] {
	return func(yield func(window) bool) {
		stripe := r.page.Payload.Stripe.Extent
		pieceBytes, dataOffset := stripe.Length()-fragment.HeaderBytes, r.page.Payload.Range.Start+r.offset
		for rest := r.buffer; len(rest) > 0; {
			column := dataOffset % pieceBytes
			length := min(int64(len(rest)), pieceBytes-column, maxWindowBytes)
			if !yield(window{int(dataOffset / pieceBytes), stripe.Start + fragment.HeaderBytes + column, rest[:length:length]}) {
				return
			}
			rest, dataOffset = rest[length:], dataOffset+length
		}
	}
}

// fragmentSet has one bit for each fragment index.
type fragmentSet uint64

func (set fragmentSet) contains(index int) bool { return set&(1<<index) != 0 }

// payloadReader is the state of one call of ReadPayloads.
type payloadReader struct {
	shard        *Shard
	stallTimeout time.Duration
	// failures holds the nodes that are not asked again, with the reason.
	failures map[string]error

	// The fields below describe the next round of requests.
	ranges          map[string][]fragment.Range
	reconstructions []func() error
	windowBytes     int
}

// ReadPayloads attaches the payload of each page, with one request to each node while all are intact. It reconstructs
// a payload whose node is slow or down, or whose checksum is wrong.
func (s *Shard) ReadPayloads(ctx context.Context, state *catalog.Catalog, pages []*segment.Page) error {
	reads := make([]*payloadRead, len(pages))
	for index, page := range pages {
		reads[index] = &payloadRead{page: page, buffer: make([]byte, page.Payload.Range.Length()), verify: page.AttachPayload}
	}
	return s.performReads(ctx, state, reads)
}

// ReadPayloadRange is ReadPayloads for the bytes of one payload from offset on. With a nil verify, it accepts damaged bytes.
func (s *Shard) ReadPayloadRange(ctx context.Context, state *catalog.Catalog, page *segment.Page, offset int64, buffer []byte, verify func([]byte) error) error {
	return s.performReads(ctx, state, []*payloadRead{{page: page, offset: offset, buffer: buffer, verify: verify}})
}

func (s *Shard) performReads(ctx context.Context, state *catalog.Catalog, reads []*payloadRead) error {
	now := time.Now()
	slowDelay, _ := s.cluster.latencies.getSlowDelay(now, "")
	reader := payloadReader{shard: s, stallTimeout: max(minHedgeTimeout, slowDelay), failures: make(map[string]error), ranges: make(map[string][]fragment.Range)}
	for _, read := range reads {
		page, stripe := read.page, read.page.Payload.Stripe
		read.blob, _ = state.FindBlob(stripe.Blob)
		if !read.blob.Extents.Contains(stripe.Extent) || page.Payload.Range.End > (stripe.Extent.Length()-fragment.HeaderBytes)*int64(read.blob.DataCount) {
			return fmt.Errorf("read trace %s: the catalog has no stripe %v in blob %s", page.Header.TraceID, stripe.Extent, stripe.Blob)
		}
	}
	for _, name := range s.cluster.listUnresponsive(now) {
		reader.failures[name] = errSlowWrite
	}
	reads = reader.readAvailable(ctx, reads)
	reader.stallTimeout = peer.GetTransferTimeout(0) // The remaining reads may have no alternative to a slow node.
	if len(reads) > 0 && len(reader.failures) > 0 {
		s.cluster.updateMembers()
		clear(reader.failures)
		reads = reader.readAvailable(ctx, reads)
	}
	for _, read := range reads {
		if ctx.Err() == nil {
			s.suspects.Store(read.blob.ID, true)
		}
		if !reader.readWithoutDamage(ctx, read, reader.getFailedFragments(read), 0) {
			cause := errors.Join(append(slices.Collect(maps.Values(reader.failures)), ctx.Err())...)
			if cause == nil {
				cause = checksum.ErrCorrupt
			}
			return fmt.Errorf("read trace %s: fewer than %d fragments of blob %s are readable: %w", read.page.Header.TraceID, read.blob.DataCount, read.blob.ID, cause)
		}
	}
	return nil
}

func (r *payloadReader) getFailedFragments(read *payloadRead) (failed fragmentSet) {
	for index, stored := range read.blob.Fragments {
		if r.failures[stored.Node] != nil {
			failed |= 1 << index
		}
	}
	return failed
}

// readAvailable repeats reads while further nodes fail, and returns those that remain.
func (r *payloadReader) readAvailable(ctx context.Context, reads []*payloadRead) []*payloadRead {
	for failureCount := -1; len(reads) > 0 && failureCount < len(r.failures) && ctx.Err() == nil; {
		failureCount = len(r.failures)
		reads = r.attemptReads(ctx, reads, r.getFailedFragments)
	}
	return reads
}

// readWithoutDamage finds the damaged fragments by trial: it also excludes each subset of those from firstIndex on.
func (r *payloadReader) readWithoutDamage(ctx context.Context, read *payloadRead, excluded fragmentSet, firstIndex int) bool {
	for index := firstIndex; index < len(read.blob.Fragments) && ctx.Err() == nil; index++ {
		extended := excluded | 1<<index
		if extended == excluded || len(listSources(&read.blob, extended)) < read.blob.DataCount {
			continue
		}
		remaining := r.attemptReads(ctx, []*payloadRead{read}, func(*payloadRead) fragmentSet { return extended })
		if len(remaining) == 0 || r.readWithoutDamage(ctx, read, extended, index+1) {
			return true
		}
	}
	return false
}

// listSources returns the indexes of at most blob.DataCount fragments that are not excluded.
func listSources(blob *catalog.Blob, excluded fragmentSet) (sources []int) {
	for index := 0; index < len(blob.Fragments) && len(sources) < blob.DataCount; index++ {
		if !excluded.contains(index) {
			sources = append(sources, index)
		}
	}
	return sources
}

// attemptReads reads each payload once without its excluded fragments, and returns the reads that failed.
func (r *payloadReader) attemptReads(ctx context.Context, reads []*payloadRead, getExcluded func(*payloadRead) fragmentSet) []*payloadRead {
	failureCount := len(r.failures)
	for _, read := range reads {
		excluded, isDegraded := getExcluded(read), false
		for part := range read.iterateWindows() {
			if !excluded.contains(part.fragmentIndex) {
				r.requestWindow(read, part)
			} else if sources := listSources(&read.blob, excluded); len(sources) == read.blob.DataCount {
				if r.windowBytes+len(part.buffer) > maxWindowBytes {
					r.sendRequests(ctx)
				}
				r.requestReconstruction(read, part, sources)
				isDegraded = true
			}
		}
		if isDegraded {
			r.shard.DegradedReads.Inc()
		}
	}
	r.sendRequests(ctx)
	return slices.DeleteFunc(reads, func(read *payloadRead) bool {
		if read.verify == nil {
			return len(r.failures) == failureCount && len(listSources(&read.blob, getExcluded(read))) == read.blob.DataCount
		}
		return read.verify(read.buffer) == nil
	})
}

func (r *payloadReader) requestWindow(read *payloadRead, part window) {
	name := read.blob.Fragments[part.fragmentIndex].Node
	r.ranges[name] = append(r.ranges[name], fragment.Range{
		Key: fragment.NewKey(r.shard.LogID, &read.blob, part.fragmentIndex), Offset: part.offset, Buffer: part.buffer,
	})
}

func (r *payloadReader) requestReconstruction(read *payloadRead, part window, sources []int) {
	pieces, isRequired := make([][]byte, len(read.blob.Fragments)), make([]bool, read.blob.DataCount)
	pieces[part.fragmentIndex], isRequired[part.fragmentIndex] = part.buffer[:0], true
	for _, index := range sources {
		pieces[index] = make([]byte, len(part.buffer))
		r.requestWindow(read, window{index, part.offset, pieces[index]})
	}
	r.windowBytes += len(part.buffer)
	r.reconstructions = append(r.reconstructions, func() error {
		return getCoder(read.blob.DataCount, len(pieces)).ReconstructSome(pieces, isRequired)
	})
}

// sendRequests performs one round. The checksum of each payload shows whether its part of the round succeeded.
func (r *payloadReader) sendRequests(ctx context.Context) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for name, ranges := range r.ranges {
		requests.Go(func() {
			holder, err := r.shard.getHolder(name)
			if err == nil {
				err = holder.Read(ctx, ranges, r.stallTimeout)
			}
			if err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				r.failures[name] = fmt.Errorf("coordinator %s: %w", name, err)
			}
		})
	}
	requests.Wait()
	for _, reconstruct := range r.reconstructions {
		if err := reconstruct(); err != nil {
			panic(fmt.Sprintf("reconstruct a piece from enough sources of equal size: %v", err))
		}
	}
	clear(r.ranges)
	r.reconstructions, r.windowBytes = nil, 0
}
