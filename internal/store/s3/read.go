package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sort"

	"github.com/minio/minio-go/v7"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	requestConcurrency    = 16
	maxCachedListingCount = 4096
)

// NewReader returns the back end itself, because its reads share no state apart from the listings.
func (b *Backend) NewReader() segment.PackReader { return b }

// GetReadConcurrency returns the number of readers that one batch should use.
func (*Backend) GetReadConcurrency() int { return requestConcurrency }

// Read implements segment.PackReader. A second attempt uses a new listing, in case the pack was merged.
func (b *Backend) Read(ctx context.Context, id catalog.PackID, offset int64, buffer []byte, decode func([]byte) error) (err error) {
	defer func() {
		if errors.Is(err, checksum.ErrCorrupt) {
			b.suspects.Store(id, true)
			b.AddSuspects(catalog.Loss{Pack: id, Extent: catalog.Extent{Start: offset, End: offset + int64(len(buffer))}})
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, peer.GetTransferTimeout(int64(len(buffer))))
	defer cancel()
	if b.readRange(ctx, id, b.getListing(id), offset, buffer) != nil {
		if err := b.readRange(ctx, id, nil, offset, buffer); err != nil {
			return fmt.Errorf("read %d bytes at offset %d of pack %s: %w", len(buffer), offset, id, err)
		}
	}
	return decode(buffer)
}

func (b *Backend) readRange(ctx context.Context, id catalog.PackID, listing []catalog.Extent, offset int64, buffer []byte) error {
	extent, found := findExtent(listing, offset)
	if !found {
		var err error
		if listing, err = b.extendListing(ctx, id, listing); err != nil {
			return err
		}
		if extent, found = findExtent(listing, offset); !found {
			return fmt.Errorf("%w: none of the %d objects under %s has this offset", checksum.ErrCorrupt, len(listing), b.formatPackPrefix(id))
		}
	}
	return b.getObjectRange(ctx, object{id, extent}, offset, buffer)
}

// findExtent returns the extent in listing that contains offset. It prefers a merged object, whose key is the
// first or the second, because the others are about to be deleted.
func findExtent(listing []catalog.Extent, offset int64) (catalog.Extent, bool) {
	last := sort.Search(len(listing), func(index int) bool { return listing[index].Start > offset }) - 1
	for _, index := range [...]int{1, 0, last} {
		if index >= 0 && index <= last && offset < listing[index].End {
			return listing[index], true
		}
	}
	return catalog.Extent{}, false
}

func (b *Backend) getListing(id catalog.PackID) []catalog.Extent {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.listings[id]
}

// extendListing lists the objects after the first gap in listing, because concurrent writes end in any order.
func (b *Backend) extendListing(ctx context.Context, id catalog.PackID, listing []catalog.Extent) ([]catalog.Extent, error) {
	var count int
	var last catalog.Extent
	for ; count < len(listing) && listing[count].Start == last.End; count++ {
		last = listing[count]
	}
	listing = slices.Clone(listing[:count])
	err := b.listObjects(ctx, b.formatPackPrefix(id), b.formatKey(object{id, last}), func(item object) bool {
		listing = append(listing, item.extent)
		return true
	})
	if err != nil {
		return nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.listings) >= maxCachedListingCount {
		clear(b.listings)
	}
	b.listings[id] = listing
	return listing, nil
}

// getObjectRange fills buffer from offset, which is relative to the pack. Bytes that a truncated object lacks are zeros, which fail their checksum.
func (b *Backend) getObjectRange(ctx context.Context, item object, offset int64, buffer []byte) error {
	var options minio.GetObjectOptions
	start := offset - item.extent.Start
	if err := options.SetRange(start, start+int64(len(buffer))-1); err != nil {
		return err
	}
	key := b.formatKey(item)
	body, info, _, err := b.bucket.client.GetObject(ctx, b.bucket.name, key, options)
	if err == nil {
		defer body.Close()
		if info.Size >= 0 && info.Size < int64(len(buffer)) {
			clear(buffer[info.Size:])
			buffer = buffer[:info.Size]
		}
		_, err = io.ReadFull(body, buffer)
	} else if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		clear(buffer)
		return nil
	}
	if err != nil {
		return fmt.Errorf("get object %s: %w", key, err)
	}
	return nil
}
