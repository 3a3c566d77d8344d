package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// Destination is the part of *client.Client that Restore uses.
type Destination interface {
	RestoreSegment(ctx context.Context, segment []byte) (client.RestoreResult, error)
	RepairTraces(ctx context.Context, segment []byte, clusterID string, position int64) (client.RestoreResult, error)
}

// RestoreResult describes the content of a backup, and what a cluster took from it.
type RestoreResult struct {
	ClusterID  string    `json:"cluster_id"` // Of the source.
	TakenAt    time.Time `json:"taken_at"`
	TotalBytes int64     `json:"total_bytes"`
	Traces     int       `json:"traces"`
	// UnfinishedTraces were being collected when the backup was taken. They are restored as incomplete.
	UnfinishedTraces int `json:"unfinished_traces"`
	// AddedTraces leaves out those that the cluster already had, or has deleted.
	AddedTraces int `json:"added_traces"`
	// RepairedTraces were in the cluster, but had lost spans.
	RepairedTraces  int       `json:"repaired_traces"`
	FirstAcceptedAt time.Time `json:"first_accepted_at,omitzero"`
	LastAcceptedAt  time.Time `json:"last_accepted_at,omitzero"`
}

// restorer is the state that the shards of one Restore share.
type restorer struct {
	destination Destination
	progress    *Progress
	mutex       sync.Mutex
	result      RestoreResult
}

// Restore adds the traces in directory to a cluster. It is idempotent. With a nil destination it only verifies the backup.
func Restore(ctx context.Context, destination Destination, directory string, progress *Progress) (RestoreResult, error) {
	listed, err := readManifest(directory)
	if err != nil {
		return RestoreResult{}, err
	}
	if listed.TakenAt.IsZero() {
		return RestoreResult{}, fmt.Errorf("the first backup to %s has not finished: repeat it", directory)
	}
	r := restorer{destination: destination, progress: progress}
	r.result = RestoreResult{ClusterID: listed.ClusterID, TakenAt: listed.TakenAt, TotalBytes: listed.countBytes()}
	progress.TotalBytes.Store(r.result.TotalBytes)
	// A damaged file ends only its own shard, so that as much as possible is restored.
	damages := make([]error, len(listed.Shards))
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(shardConcurrency)
	for index, files := range listed.Shards {
		shards.Go(func() (err error) {
			damages[index], err = r.restoreShard(ctx, getShardDirectory(directory, index), files)
			return err
		})
	}
	err = shards.Wait()
	return r.result, errors.Join(append(damages, err)...)
}

// shardState follows the traces of one shard of the backup.
type shardState struct {
	directory  string
	files      []file
	pageCounts map[uint64]int32 // By the hash of the trace ID.
	unfinished map[model.TraceID]segment.Page
	isDamaged  map[model.TraceID]bool // In the cluster.
}

// forEachSegment returns the first error of a file as damage, and that of visit as err.
func (state *shardState) forEachSegment(visit func(data []byte, pages []segment.Page) error) (damage, err error) {
	for index := 0; index < len(state.files) && damage == nil && err == nil; index++ {
		damage, err = readFile(filepath.Join(state.directory, state.files[index].getName()), state.files[index].Bytes, visit)
	}
	return damage, err
}

func readFile(path string, size int64, visit func(data []byte, pages []segment.Page) error) (damage, err error) {
	input, err := os.Open(path)
	if err != nil {
		return err, nil
	}
	defer input.Close()
	for offset := int64(0); offset < size && err == nil; {
		data, pages, readErr := segment.ReadSegment(input)
		if errors.Is(readErr, io.EOF) {
			readErr = io.ErrUnexpectedEOF
		}
		if readErr != nil {
			return fmt.Errorf("read offset %d of %s: %w", offset, path, readErr), nil
		}
		offset, err = offset+int64(len(data)), visit(data, pages)
	}
	return nil, err
}

func (r *restorer) restoreShard(ctx context.Context, directory string, files []file) (damage, err error) {
	state := shardState{directory, files, make(map[uint64]int32), make(map[model.TraceID]segment.Page), make(map[model.TraceID]bool)}
	damage, err = state.forEachSegment(func(data []byte, pages []segment.Page) error {
		defer r.progress.DoneBytes.Add(int64(len(data)))
		r.countPages(&state, pages)
		return r.sendSegment(ctx, &state, data)
	})
	r.mutex.Lock()
	r.result.UnfinishedTraces += len(state.unfinished)
	r.mutex.Unlock()
	// After a damage, a repeated restore from an intact copy would still repair and finish these traces.
	if damage == nil && err == nil && len(state.isDamaged) > 0 {
		damage, err = r.repairTraces(ctx, &state)
	}
	if damage == nil && err == nil {
		err = r.finishTraces(ctx, &state)
	}
	return damage, err
}

// repairTraces reads the shard again, and sends each damaged trace as one page once it has read its last revision.
func (r *restorer) repairTraces(ctx context.Context, state *shardState) (damage, err error) {
	lastFile, earlier := state.files[len(state.files)-1], make(map[model.TraceID][]model.Revision)
	return state.forEachSegment(func(_ []byte, pages []segment.Page) error {
		var whole []segment.Page
		for _, page := range pages {
			id := page.Header.TraceID
			if !state.isDamaged[id] || len(earlier[id]) == 0 && isOrphan(&page) {
				continue
			}
			page.Earlier = append(earlier[id], page.Earlier...)
			if state.pageCounts[id.Hash()]--; state.pageCounts[id.Hash()] > 0 {
				earlier[id] = append(page.Earlier, page.Revision)
			} else {
				whole = append(whole, page)
				delete(earlier, id)
			}
		}
		if len(whole) == 0 {
			return nil
		}
		data := segment.EncodePages(whole, true)
		return r.sendRequest(ctx, state, func() (client.RestoreResult, error) {
			return r.destination.RepairTraces(ctx, data, r.result.ClusterID, lastFile.Position+lastFile.End)
		})
	})
}

// finishTraces adds an incomplete revision to each trace that was being collected.
func (r *restorer) finishTraces(ctx context.Context, state *shardState) error {
	const pagesPerSegment = 1000
	for pages := range slices.Chunk(slices.Collect(maps.Values(state.unfinished)), pagesPerSegment) {
		for index := range pages {
			pages[index].Header.Revision++
			if err := store.MarkStorageLoss(&pages[index].Revision, false, "the backup was taken while this trace was being collected"); err != nil {
				return err
			}
		}
		if err := r.sendSegment(ctx, state, segment.EncodePages(pages, true)); err != nil {
			return err
		}
	}
	return nil
}

// isOrphan reports whether the page is unreadable without an earlier page of its trace, which may have expired.
func isOrphan(page *segment.Page) bool { return page.Header.Revision > 1 && len(page.Earlier) == 0 }

func (r *restorer) countPages(state *shardState, pages []segment.Page) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, page := range pages {
		header := page.Header
		if state.pageCounts[header.TraceID.Hash()] == 0 {
			if isOrphan(&page) {
				continue
			}
			r.result.addTrace(time.UnixMicro(header.AcceptedAtUnixMicro).UTC())
		}
		state.pageCounts[header.TraceID.Hash()]++
		if delete(state.unfinished, header.TraceID); header.Status == model.StatusCollecting {
			header.Terms = slices.Clone(header.Terms)
			state.unfinished[header.TraceID] = segment.Page{Revision: model.Revision{Header: header, Manifest: slices.Clone(page.Manifest), Shared: page.Shared}}
		}
	}
}

func (result *RestoreResult) addTrace(acceptedAt time.Time) {
	if result.Traces++; result.Traces == 1 || acceptedAt.Before(result.FirstAcceptedAt) {
		result.FirstAcceptedAt = acceptedAt
	}
	if acceptedAt.After(result.LastAcceptedAt) {
		result.LastAcceptedAt = acceptedAt
	}
}

func (r *restorer) sendSegment(ctx context.Context, state *shardState, data []byte) error {
	if r.destination == nil {
		return ctx.Err()
	}
	return r.sendRequest(ctx, state, func() (client.RestoreResult, error) { return r.destination.RestoreSegment(ctx, data) })
}

func (r *restorer) sendRequest(ctx context.Context, state *shardState, send func() (client.RestoreResult, error)) error {
	return retryRequest(ctx, func() error {
		response, err := send()
		for _, id := range response.DamagedTraceIDs {
			state.isDamaged[id] = true
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.AddedTraces += response.AddedTraces
		r.result.RepairedTraces += response.RepairedTraces
		return err
	})
}
