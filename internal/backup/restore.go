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
	AddedTraces     int       `json:"added_traces"`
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
	isKnown    map[uint64]bool // By the hash of the trace ID.
	unfinished map[model.TraceID]segment.Page
}

func (r *restorer) restoreShard(ctx context.Context, directory string, files []file) (damage, err error) {
	state := shardState{make(map[uint64]bool), make(map[model.TraceID]segment.Page)}
	for index := 0; index < len(files) && damage == nil; index++ {
		path := filepath.Join(directory, files[index].getName())
		if damage, err = r.restoreFile(ctx, &state, path, files[index].Bytes); err != nil {
			return nil, err
		}
	}
	const pagesPerSegment = 1000
	for pages := range slices.Chunk(slices.Collect(maps.Values(state.unfinished)), pagesPerSegment) {
		// After a damage, a repeated restore from an intact copy would still finish these traces.
		if damage != nil {
			break
		}
		for index := range pages {
			pages[index].Header.Revision++
			err = errors.Join(err, store.MarkStorageLoss(&pages[index].Revision, false, "the backup was taken while this trace was being collected"))
		}
		if err == nil {
			err = r.sendSegment(ctx, segment.EncodePages(pages, true))
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.UnfinishedTraces += len(state.unfinished)
	return damage, err
}

func (r *restorer) restoreFile(ctx context.Context, state *shardState, path string, size int64) (damage, err error) {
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
		r.countPages(state, pages)
		offset, err = offset+int64(len(data)), r.sendSegment(ctx, data)
		r.progress.DoneBytes.Add(int64(len(data)))
	}
	return nil, err
}

func (r *restorer) countPages(state *shardState, pages []segment.Page) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, page := range pages {
		header := page.Header
		if !state.isKnown[header.TraceID.Hash()] {
			if header.Revision > 1 && len(page.Earlier) == 0 {
				continue // The trace had expired.
			}
			state.isKnown[header.TraceID.Hash()] = true
			r.result.addTrace(time.UnixMicro(header.AcceptedAtUnixMicro).UTC())
		}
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

func (r *restorer) sendSegment(ctx context.Context, data []byte) error {
	if r.destination == nil {
		return ctx.Err()
	}
	return retryRequest(ctx, func() error {
		response, err := r.destination.RestoreSegment(ctx, data)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.AddedTraces += response.AddedTraces
		return err
	})
}
