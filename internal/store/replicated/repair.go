package replicated

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	maxRepairedPacksPerRound = 256
	// maxRepairRoundTime keeps a long repair from delaying garbage collection.
	maxRepairRoundTime = 10 * time.Second
	maxScrubDelay      = time.Minute
)

// scrub verifies the packs on which a read failed, and one further pack if it is due.
func (b *Backend) scrub(state *catalog.Catalog) {
	if time.Since(b.scrubbedAt) >= min(maxScrubDelay, b.ScrubInterval/time.Duration(len(state.Sealed)+1)) {
		b.scrubCount, b.scrubbedAt = b.scrubCount+1, time.Now()
		if packs := state.ListPacks(); len(packs) > 0 {
			b.disk.markSuspect(packs[int(b.scrubCount)%len(packs)].ID)
		}
	}
	for _, id := range b.disk.listPacks(func(_ catalog.PackID, local packState) bool { return local.suspect }) {
		damaged, err := b.disk.verifyPack(id)
		if err != nil {
			b.Logger.Warn("pack verification failed", "pack", id, "error", err)
		}
		for _, extent := range damaged {
			b.CorruptBytes.Add(float64(extent.Length()))
			b.Logger.Error("segments are corrupt and will be repaired", "pack", id, "offset", extent.Start, "length", extent.Length())
		}
	}
}

func (b *Backend) getMissingExtents(pack catalog.Pack) catalog.ExtentSet {
	return pack.GetExtents().Subtract(b.disk.getState(pack.ID).held)
}

// heldExtents maps the text of a pack ID to the extents that a replica holds.
type heldExtents map[string]catalog.ExtentSet

func (b *Backend) serveExtents(writer http.ResponseWriter, request *http.Request) {
	answer := make(heldExtents)
	for _, name := range request.URL.Query()["pack"] {
		id, err := catalog.ParsePackID(name)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		answer[name] = b.disk.getState(id).held
	}
	peer.WriteAnswer(writer, answer)
}

// repair fetches missing segments from the peers that hold them.
func (b *Backend) repair(ctx context.Context, state *catalog.Catalog) ([]catalog.Loss, error) {
	var packs []catalog.Pack
	query := url.Values{}
	for _, pack := range state.ListPacks() {
		if len(packs) < maxRepairedPacksPerRound && len(b.getMissingExtents(pack)) > 0 {
			packs = append(packs, pack)
			query.Add("pack", pack.ID.String())
		}
	}
	if len(packs) == 0 {
		b.suspectedLosses = nil
		return nil, nil
	}
	peers := b.Peers.ListPeers()
	sources := peer.QueryAll[heldExtents](ctx, b.Peers, peers, "/extents?"+query.Encode())
	var losses []catalog.Loss
	if len(sources) == len(peers) {
		losses = b.confirmLosses(packs, sources)
	}
	return losses, b.fetchPacks(ctx, packs, sources)
}

// confirmLosses returns the extents that no replica has held for LossTimeout. sources has the answers of all peers.
func (b *Backend) confirmLosses(packs []catalog.Pack, sources map[peer.Replica]heldExtents) []catalog.Loss {
	var confirmed []catalog.Loss
	suspected := make(map[catalog.Loss]time.Time)
	for _, pack := range packs {
		missing := b.getMissingExtents(pack)
		for _, held := range sources {
			missing = missing.Subtract(held[pack.ID.String()])
		}
		for _, extent := range missing {
			loss := catalog.Loss{Pack: pack.ID, Extent: extent}
			since, found := b.suspectedLosses[loss]
			if !found {
				since = time.Now()
			} else if time.Since(since) >= b.LossTimeout {
				confirmed = append(confirmed, loss)
			}
			suspected[loss] = since
		}
	}
	b.suspectedLosses = suspected
	return confirmed
}

// fetchPacks spreads the packs over the sources by the random order of map iteration.
func (b *Backend) fetchPacks(ctx context.Context, packs []catalog.Pack, sources map[peer.Replica]heldExtents) error {
	var buffer []byte
	var failures error
	startTime := time.Now()
	for _, pack := range packs {
		if !b.HasSpace() {
			return errors.Join(failures, errDiskFull)
		}
		for source, held := range sources {
			for _, extent := range b.getMissingExtents(pack).Intersect(held[pack.ID.String()]) {
				if time.Since(startTime) > maxRepairRoundTime {
					return failures
				}
				if err := b.fetchExtent(ctx, source, pack.ID, extent, &buffer); err != nil {
					failures = errors.Join(failures, fmt.Errorf("repair pack %s: %w", pack.ID, err))
					delete(sources, source)
					break
				}
			}
		}
	}
	return failures
}

// fetchExtent stores those segments of extent that are valid on source.
func (b *Backend) fetchExtent(ctx context.Context, source peer.Replica, id catalog.PackID, extent catalog.Extent, buffer *[]byte) error {
	ctx, cancel := context.WithTimeout(ctx, peer.GetTransferTimeout(extent.Length()))
	defer cancel()
	data, err := b.Peers.Fetch(ctx, source, formatRangePath(id, extent), *buffer)
	if err != nil {
		return err
	}
	*buffer = data
	for _, valid := range segment.FindValidExtents(data, segment.Location{LogID: b.LogID, Pack: id, Offset: extent.Start}) {
		if err := b.disk.write(id, valid.Start, data[valid.Start-extent.Start:valid.End-extent.Start]); err != nil {
			return err
		}
		b.RepairedBytes.Add(float64(valid.Length()))
	}
	return nil
}
