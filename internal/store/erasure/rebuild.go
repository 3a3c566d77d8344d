package erasure

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// blobContent holds the fragment files of a blob in memory.
type blobContent struct {
	blob  *catalog.Blob
	files [][]byte // Nil for a fragment that was not fetched.
	// stripes maps the extent of each committed stripe to the fragments that have a valid piece of it.
	stripes map[catalog.Extent]fragmentSet
	// failures holds the errors of members, which may have valid pieces.
	failures error

	// decodeFiles sets the fields below, which have the meaning of those of decodedStripe, in the offsets of Blob.GetDataExtent.
	absent, corrupt catalog.ExtentSet
	inconsistent    fragmentSet
}

// listUnrecoverable returns the committed extents that have too few valid pieces.
func (c *blobContent) listUnrecoverable() catalog.ExtentSet {
	var recoverable []catalog.Extent
	for stripe, valid := range c.stripes {
		if len(listSources(c.blob, ^valid)) == c.blob.DataCount {
			recoverable = append(recoverable, stripe)
		}
	}
	return c.blob.Extents.Subtract(catalog.NewExtentSet(recoverable))
}

// fetchBlob reads as many fragments outside unverified as the blob has of data, and the others only if those do not suffice.
// It reads all fragments of a blob that was rebuilt before.
func (s *Shard) fetchBlob(ctx context.Context, blob *catalog.Blob, unverified fragmentSet) *blobContent {
	content := &blobContent{blob: blob, files: make([][]byte, len(blob.Fragments)), stripes: make(map[catalog.Extent]fragmentSet)}
	view := s.cluster.getView()
	var mutex sync.Mutex
	fetchFragment := func(index int) {
		name, key := blob.Fragments[index].Node, fragment.NewKey(s.LogID, blob, index)
		file, err := []byte(nil), errors.New("no answer")
		if node := view.nodes[name]; node.isUp {
			file = make([]byte, blob.Extents.GetEnd())
			err = node.holder.Read(ctx, []fragment.Range{{Key: key, Buffer: file}}, peer.GetTransferTimeout(0))
		}
		pieces := fragment.FindPieces(key, file)
		mutex.Lock()
		defer mutex.Unlock()
		if content.files[index] = file; err != nil && (view.isMember(name) || file != nil) {
			content.failures = errors.Join(content.failures, fmt.Errorf("coordinator %s: %w", name, err))
		}
		for _, stripe := range pieces {
			if blob.Extents.Contains(stripe) {
				content.stripes[stripe] |= 1 << index
			}
		}
	}
	sources := listSources(blob, unverified)
	for _, isSource := range [...]bool{true, false} {
		var fetches sync.WaitGroup
		for index := range blob.Fragments {
			if slices.Contains(sources, index) == isSource {
				fetches.Go(func() { fetchFragment(index) })
			}
		}
		if fetches.Wait(); len(content.listUnrecoverable()) == 0 && !hasRebuiltFragment(blob) {
			break
		}
	}
	return content
}

// countLostBytes returns the size of the data pieces that are neither valid nor recoverable.
func (c *blobContent) countLostBytes() int64 {
	unrecoverable := c.listUnrecoverable()
	count := unrecoverable.CountBytes() * int64(c.blob.DataCount)
	for stripe, valid := range c.stripes {
		for index := range c.blob.DataCount {
			if valid.contains(index) && unrecoverable.Contains(stripe) {
				count -= stripe.Length()
			}
		}
	}
	return count
}

// decodeFiles makes the data files hold the data that was first written, as far as the checksums of payloads confirm it.
func (c *blobContent) decodeFiles(payloads []segment.Pointer) {
	c.allocateFiles(c.blob.DataCount)
	// Consecutive stripes of which no piece is left become one stripe of zeros, so that the new files pass the scrub.
	for _, lost := range c.blob.Extents.Subtract(catalog.NewExtentSet(slices.Collect(maps.Keys(c.stripes)))) {
		c.stripes[lost] = 0
	}
	rangesByStripe := make(map[catalog.Extent][]catalog.Extent)
	for _, payload := range payloads {
		if stripe := payload.Stripe.Extent; !c.blob.IsLost(stripe, payload.Range) {
			rangesByStripe[stripe] = append(rangesByStripe[stripe], payload.Range)
		}
	}
	for stripe, valid := range c.stripes {
		decoder := stripeDecoder{c.blob.Layout, make([][]byte, len(c.blob.Fragments)), int(stripe.Length() - fragment.HeaderBytes)}
		for index := range decoder.pieces {
			if valid.contains(index) {
				decoder.pieces[index] = c.getPiece(index, stripe)
			}
		}
		decoded := decoder.decodeStripe(rangesByStripe[stripe])
		for index := range c.blob.DataCount {
			copy(c.getPiece(index, stripe), decoded.data[index*decoder.pieceBytes:])
		}
		for _, extent := range decoded.absent {
			c.absent = c.absent.Add(c.blob.GetDataExtent(stripe, extent))
		}
		for _, extent := range decoded.corrupt {
			c.corrupt = c.corrupt.Add(c.blob.GetDataExtent(stripe, extent))
		}
		c.inconsistent |= decoded.inconsistent
	}
	// The files of an uncommitted rebuild may have one valid stripe of zeros in place of several, whose loss the catalog does not record.
	for stripe, ranges := range rangesByStripe {
		if _, isDecoded := c.stripes[stripe]; isDecoded || !c.blob.Extents.Contains(stripe) {
			continue
		}
		for _, extent := range ranges {
			if data := c.blob.GetDataExtent(stripe, extent); !c.absent.Contains(data) {
				c.corrupt = c.corrupt.Add(data)
			}
		}
	}
}

// allocateFiles gives each of the first count fragments a file, of zeros if it was not fetched.
func (c *blobContent) allocateFiles(count int) {
	c.files = append(c.files, make([][]byte, max(0, count-len(c.files)))...)
	for index, file := range c.files[:count] {
		if file == nil {
			c.files[index] = make([]byte, c.blob.Extents.GetEnd())
		}
	}
}

// getPiece returns the body of a piece, which aliases its file.
func (c *blobContent) getPiece(index int, stripe catalog.Extent) []byte {
	return c.files[index][stripe.Start+fragment.HeaderBytes : stripe.End]
}

// encodeFiles turns the decoded files into those of rebuilt, with zeros in place of erased. It takes the stripes that become
// empty out of rebuilt.Extents.
func (c *blobContent) encodeFiles(logID uint64, rebuilt *catalog.Blob, erased catalog.ExtentSet) error {
	c.allocateFiles(len(rebuilt.Fragments))
	c.files = c.files[:len(rebuilt.Fragments)]
	var emptied []catalog.Extent
	for stripe := range c.stripes {
		if err := c.encodeStripe(logID, rebuilt, stripe, erased); err != nil {
			return err
		}
		if c.isEmptied(stripe, erased) {
			emptied = append(emptied, stripe)
		}
	}
	rebuilt.Extents = rebuilt.Extents.Subtract(catalog.NewExtentSet(emptied))
	holes := catalog.ExtentSet{{End: rebuilt.Extents.GetEnd()}}.Subtract(rebuilt.Extents)
	for index, file := range c.files {
		for _, hole := range holes {
			clear(file[hole.Start:hole.End])
		}
		c.files[index] = file[:rebuilt.Extents.GetEnd()]
	}
	return nil
}

// getStripeData returns an extent that covers the data of consecutive stripes, in the offsets of Blob.GetDataExtent.
func getStripeData(blob *catalog.Blob, stripes catalog.Extent) catalog.Extent {
	return blob.GetDataExtent(stripes, catalog.Extent{End: stripes.Length() * int64(blob.DataCount)})
}

// isEmptied reports whether erased took the last payload of an encoded stripe. A payload has a checksum and a trace ID, so it is not
// all zeros. One that is lost is, but no read asks for it.
func (c *blobContent) isEmptied(stripe catalog.Extent, erased catalog.ExtentSet) bool {
	data := getStripeData(c.blob, stripe)
	return len(catalog.ExtentSet{data}.Intersect(erased)) > 0 && !slices.ContainsFunc(c.files[:c.blob.DataCount], func(file []byte) bool {
		return slices.Max(file[stripe.Start+fragment.HeaderBytes:stripe.End]) != 0
	})
}

func (c *blobContent) encodeStripe(logID uint64, rebuilt *catalog.Blob, stripe catalog.Extent, erased catalog.ExtentSet) error {
	dataCount, bodyBytes := rebuilt.DataCount, stripe.Length()-fragment.HeaderBytes
	coder, pieces := getCoder(dataCount, len(c.files)), make([][]byte, len(c.files))
	for index := range pieces {
		pieces[index] = c.getPiece(index, stripe)
	}
	for index, body := range pieces[:dataCount] {
		extent := rebuilt.GetDataExtent(stripe, catalog.Extent{Start: int64(index) * bodyBytes, End: int64(index+1) * bodyBytes})
		for _, part := range (catalog.ExtentSet{extent}).Intersect(erased) {
			clear(body[part.Start-extent.Start : part.End-extent.Start])
		}
	}
	if err := coder.Encode(pieces); err != nil {
		return err
	}
	for index := range rebuilt.Fragments {
		fragment.Header{Key: fragment.NewKey(logID, rebuilt, index), Extent: stripe}.Append(c.files[index][:stripe.Start], pieces[index])
	}
	return nil
}

// rebuildBlob moves a closed blob to nodes, once it has verified every payload in sources. It writes each fragment that kept does not name
// or that has wrong bytes, and returns the description for commitBlobs. erased is in the offsets of Blob.GetDataExtent. If it is not empty, or the blob's loss is
// accepted, kept must name none.
func (s *Shard) rebuildBlob(ctx context.Context, blob, sources catalog.Blob, nodes, kept []string, erased catalog.ExtentSet) (catalog.Blob, error) {
	release, err := s.cluster.reserveRebuild(ctx, &blob)
	if err != nil {
		return blob, err
	}
	defer release()
	rebuilt, version := blob, catalog.Version{Generation: blob.Generation + 1, Nonce: rand.Uint32()}
	rebuilt.Generation, rebuilt.IsLossAccepted, rebuilt.Fragments = version.Generation, false, make([]catalog.Fragment, len(nodes))
	var unverified fragmentSet
	for index, name := range kept {
		if name == "" {
			unverified |= 1 << index
		}
	}
	content, err := s.loadBlob(ctx, &sources, unverified)
	if err != nil {
		return blob, err
	}
	lost := catalog.NewExtentSet(slices.Concat(content.absent, content.corrupt))
	if len(lost) > 0 && (!blob.IsLossAccepted || content.failures != nil) {
		return blob, errors.Join(content.failures, fmt.Errorf(
			"too few reachable coordinators hold offset %d of blob %s: restore a fragment, or run `retrace admin force-recovery --accept-data-loss`",
			lost[0].Start/int64(blob.DataCount), blob.ID))
	}
	rebuilt.Lost = catalog.NewExtentSet(slices.Concat(blob.Lost, lost))
	for index, name := range nodes {
		rebuilt.Fragments[index] = catalog.Fragment{Node: name, Version: version}
		if index < len(kept) && !(unverified | content.inconsistent).contains(index) && sources.Fragments[index] == blob.Fragments[index] {
			rebuilt.Fragments[index] = blob.Fragments[index]
		}
	}
	if err := content.encodeFiles(s.LogID, &rebuilt, erased); err != nil {
		return blob, fmt.Errorf("rebuild blob %s: %w", blob.ID, err)
	}
	var writes errgroup.Group
	for index, target := range rebuilt.Fragments {
		if target.Version == version {
			writes.Go(func() error { return s.putFragment(ctx, &rebuilt, index, content.files[index]) })
		}
	}
	if err := writes.Wait(); err != nil {
		if !slices.Equal(sources.Fragments, blob.Fragments) {
			return blob, err // A new generation could make sources garbage.
		}
		return blob, errors.Join(err, s.advanceGeneration(ctx, blob))
	}
	rebuilt.IsVerified = content.failures == nil || !hasRebuiltFragment(&blob) // Otherwise a kept fragment may not have been compared.
	return rebuilt, nil
}

// commitBlobs replaces the descriptions of blobs with one command.
func (s *Shard) commitBlobs(ctx context.Context, blobs ...catalog.Blob) error {
	if len(blobs) == 0 {
		return nil
	}
	if err := s.Propose(ctx, catalog.EncodeReplaceBlob(blobs...)); err != nil {
		return err
	}
	state := s.GetCatalog()
	for _, blob := range blobs {
		if current, found := state.FindBlob(blob.ID); found && !slices.Equal(current.Fragments, blob.Fragments) {
			return fmt.Errorf("blob %s changed during its rebuild", blob.ID)
		}
	}
	return nil
}

func (s *Shard) putFragment(ctx context.Context, blob *catalog.Blob, index int, content []byte) error {
	name := blob.Fragments[index].Node
	holder, err := s.getHolder(name)
	if err == nil {
		err = holder.Put(ctx, fragment.NewKey(s.LogID, blob, index), content)
	}
	if err != nil {
		if ctx.Err() == nil {
			s.cluster.avoidNode(name, false, err)
		}
		return fmt.Errorf("write fragment %d of blob %s to %s: %w", index, blob.ID, name, err)
	}
	s.RepairedBytes.Add(float64(len(content)))
	return nil
}
