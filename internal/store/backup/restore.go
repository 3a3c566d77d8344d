package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// maxBatchBytes is the size from which the traces of a shard are sent.
	maxBatchBytes = 2 << 20
	// maxAtomicTraceBytes is the size above which a trace is sent in parts, to bound the memory of the coordinators.
	maxAtomicTraceBytes = 8 << 20
	// collectionTimeout bounds the wait for a trace that the cluster is collecting. It exceeds the 40 s of one trigger.
	collectionTimeout      = 2 * time.Minute
	collectionPollInterval = 500 * time.Millisecond
)

// Destination is the part of *client.Client that Restore uses.
type Destination interface {
	GetBackupListing(ctx context.Context) (client.BackupListing, error)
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
	// RepairedTraces were in the cluster, but lacked revisions or spans of the backup.
	RepairedTraces  int       `json:"repaired_traces"`
	FirstAcceptedAt time.Time `json:"first_accepted_at,omitzero"`
	LastAcceptedAt  time.Time `json:"last_accepted_at,omitzero"`
}

// restorer is the state that the shards of one Restore share.
type restorer struct {
	destination    Destination
	progress       *Progress
	shardCount     int                 // Of destination.
	requestSlots   *semaphore.Weighted // See retryExclusively.
	isOtherCluster bool                // The backup is not that of destination.
	mutex          sync.Mutex
	result         RestoreResult
}

// Restore adds the traces in directory to a cluster. It is idempotent. With a nil destination it only verifies the backup.
func Restore(ctx context.Context, destination Destination, directory string, progress *Progress) (RestoreResult, error) {
	listed, err := readFinishedManifest(directory)
	if err != nil {
		return RestoreResult{}, err
	}
	r := restorer{destination: destination, progress: progress, requestSlots: semaphore.NewWeighted(shardConcurrency)}
	r.result = RestoreResult{ClusterID: listed.ClusterID, TakenAt: listed.TakenAt, TotalBytes: listed.countBytes()}
	progress.TotalBytes.Store(r.result.TotalBytes)
	var listing client.BackupListing
	if destination != nil {
		err := retryRequest(ctx, func() (err error) {
			listing, err = destination.GetBackupListing(ctx)
			return err
		})
		if err != nil {
			return r.result, err
		}
		r.shardCount, r.isOtherCluster = len(listing.Shards), listing.ClusterID != listed.ClusterID
	}
	// A damaged file or a refused trace ends no shard, so that as much as possible is restored.
	damages := make([]error, len(listed.Shards))
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(shardConcurrency)
	for index, files := range listed.Shards {
		shards.Go(func() (err error) {
			var coveredPosition int64
			if listing.ClusterID == listed.ClusterID && len(listing.Shards) == len(listed.Shards) {
				coveredPosition = findCoveredPosition(files, &listing.Shards[index])
			}
			damages[index], err = r.restoreShard(ctx, getShardDirectory(directory, index), files, coveredPosition)
			return err
		})
	}
	err = shards.Wait()
	return r.result, errors.Join(append(damages, err)...)
}

// findCoveredPosition returns the end of the part of the shard's log that files hold. After a forced recovery, the log reuses the
// positions of discarded commits, so only a pack that both have proves a position.
func findCoveredPosition(files []file, shard *client.BackupShard) (position int64) {
	packs := make(map[string]client.BackupPack, len(shard.Packs))
	for _, pack := range shard.Packs {
		packs[pack.ID] = pack
	}
	for _, listed := range files {
		switch pack, found := packs[listed.Pack]; {
		case listed.Position+listed.End <= shard.StartPosition:
		case !found || pack.Position != listed.Position:
			return position
		case listed.End > pack.Length:
			return listed.Position + pack.Length
		}
		position = listed.Position + listed.End
	}
	return position
}

// restoreShard sends each trace up to maxAtomicTraceBytes as one page, so that the cluster never stores a part of it.
func (r *restorer) restoreShard(ctx context.Context, directory string, files []file, coveredPosition int64) (damage, err error) {
	reader := newShardReader(directory, files, r.progress)
	if damage, err = reader.countPages(ctx); err != nil || len(files) == 0 {
		return damage, err
	}
	if damage != nil {
		coveredPosition = 0
	}
	var batch []segment.Page
	var batchBytes int64
	sendBatch := func() error {
		err := r.sendPages(ctx, batch, coveredPosition)
		if batch, batchBytes = nil, 0; client.HasStatus(err, http.StatusRequestEntityTooLarge) { // The cluster took the traces that err does not name.
			damage, err = errors.Join(damage, err), nil
		}
		return err
	}
	err = reader.forEachTrace(ctx, func(revisions []model.Revision, isUnfinished bool) (err error) {
		r.countTrace(&revisions[0].Header, isUnfinished)
		if r.isOtherCluster {
			history.EndWatch(revisions, time.Now().UnixMicro())
		}
		page := createPage(revisions)
		if page.CountDecodedBytes() > maxAtomicTraceBytes && r.destination != nil {
			if unmarked, _ := history.RemoveLastPartMark(revisions); history.IsLinear(unmarked) && !history.HasStorageLoss(unmarked...) {
				err = r.sendInParts(ctx, revisions, coveredPosition)
			} else {
				err = r.sendPages(ctx, []segment.Page{page}, coveredPosition)
			}
			if client.HasStatus(err, http.StatusRequestEntityTooLarge) {
				damage, err = errors.Join(damage, fmt.Errorf("trace %s was not restored: %w", page.Header.TraceID, err)), nil
			}
			return err
		}
		batch = append(batch, page)
		if batchBytes += page.CountDecodedBytes(); batchBytes >= maxBatchBytes {
			err = sendBatch()
		}
		return err
	})
	if err == nil {
		err = sendBatch()
	}
	return damage, err
}

func createPage(revisions []model.Revision) segment.Page {
	last := len(revisions) - 1
	return segment.Page{Revision: revisions[last], Earlier: revisions[:last]}
}

// sendInParts sends consecutive revisions of one trace, and the whole trace if the cluster skips a part. The trace is incomplete
// until the cluster has the last part.
func (r *restorer) sendInParts(ctx context.Context, revisions []model.Revision, coveredPosition int64) (err error) {
	parts := restorer{destination: r.destination, requestSlots: r.requestSlots, result: RestoreResult{ClusterID: r.result.ClusterID}}
	var skipped []segment.Page
	unmarked, isInterrupted := history.RemoveLastPartMark(revisions) // The source may hold an interrupted restore.
	requests := splitRevisions(unmarked)
	err = r.probeSizeLimit(ctx, requests[1:])
	for index := 0; index < len(requests) && err == nil && len(skipped) == 0; index++ {
		pages := requests[index]
		if index < len(requests)-1 || isInterrupted {
			err = history.AddPartMark(&pages[len(pages)-1].Revision)
		}
		if err == nil {
			skipped, err = parts.sendRequest(ctx, pages, r.destination.RestoreSegment)
		}
	}
	if err == nil && len(skipped) > 0 {
		err = parts.sendPages(ctx, []segment.Page{createPage(revisions)}, coveredPosition)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if parts.result.AddedTraces > 0 {
		r.result.AddedTraces++
	} else if parts.result.RepairedTraces > 0 {
		r.result.RepairedTraces++
	}
	return err
}

// splitRevisions returns the pages of each request for one trace.
func splitRevisions(revisions []model.Revision) (requests [][]segment.Page) {
	var pages []segment.Page
	for index := range revisions {
		if pages = append(pages, segment.Page{Revision: revisions[index]}); countPageBytes(pages) >= maxBatchBytes || index == len(revisions)-1 {
			requests, pages = append(requests, pages), nil
		}
	}
	return requests
}

func countPageBytes(pages []segment.Page) (byteCount int64) {
	for index := range pages {
		byteCount += pages[index].CountDecodedBytes()
	}
	return byteCount
}

// probeSizeLimit fails if the cluster refuses the size of one of requests, none of which has a first revision. It sends the largest one
// with a random trace ID of the same shard, for which the cluster stores nothing. The probe is uncompressed, like a request that is forwarded to a leader.
func (r *restorer) probeSizeLimit(ctx context.Context, requests [][]segment.Page) error {
	var largest []segment.Page
	for _, pages := range requests {
		if countPageBytes(pages) > max(countPageBytes(largest), maxAtomicTraceBytes) {
			largest = slices.Clone(pages)
		}
	}
	if largest == nil {
		return nil
	}
	var id model.TraceID
	for shardCount := max(r.shardCount, 1); id == (model.TraceID{}) || id.Shard(shardCount) != largest[0].Header.TraceID.Shard(shardCount); {
		_, _ = rand.Read(id[:]) // It never fails.
	}
	for index := range largest {
		largest[index].Header.TraceID = id
	}
	data := segment.EncodePages(largest, false)
	return r.retryExclusively(ctx, len(data), func() error {
		_, err := r.destination.RestoreSegment(ctx, data)
		return err
	})
}

func (r *restorer) countTrace(header *model.TraceHeader, isUnfinished bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.result.addTrace(time.UnixMicro(header.AcceptedAtUnixMicro).UTC()); isUnfinished {
		r.result.UnfinishedTraces++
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

// sendPages returns once the cluster has merged every page. It sends the traces that the cluster has skipped again, as a repair.
func (r *restorer) sendPages(ctx context.Context, pages []segment.Page, coveredPosition int64) error {
	if r.destination == nil || len(pages) == 0 {
		return ctx.Err()
	}
	pages, err := r.sendRequest(ctx, pages, r.destination.RestoreSegment)
	for deadline := time.Now().Add(collectionTimeout); err == nil && len(pages) > 0; {
		pages, err = r.sendRequest(ctx, pages, func(ctx context.Context, data []byte) (client.RestoreResult, error) {
			return r.destination.RepairTraces(ctx, data, r.result.ClusterID, coveredPosition)
		})
		if err == nil && len(pages) > 0 && (time.Now().After(deadline) || !wait.Sleep(ctx, collectionPollInterval)) {
			return errors.Join(fmt.Errorf("the cluster is still collecting trace %s: repeat the restore once its triggers have ended", pages[0].Header.TraceID), ctx.Err())
		}
	}
	return err
}

// retryExclusively is retryRequest. No other request is in flight during a retry or a large request, because it may hold the memory that this one needs.
func (r *restorer) retryExclusively(ctx context.Context, requestBytes int, send func() error) error {
	slotCount := int64(1)
	if requestBytes > maxAtomicTraceBytes {
		slotCount = shardConcurrency
	}
	return retryRequest(ctx, func() error {
		if err := r.requestSlots.Acquire(ctx, slotCount); err != nil {
			return err
		}
		defer r.requestSlots.Release(slotCount)
		slotCount = shardConcurrency
		return send()
	})
}

// sendRequest returns the pages that the cluster has skipped.
func (r *restorer) sendRequest(ctx context.Context, pages []segment.Page, send func(context.Context, []byte) (client.RestoreResult, error)) ([]segment.Page, error) {
	data, isSkipped := segment.EncodePages(pages, true), make(map[model.TraceID]bool)
	err := r.retryExclusively(ctx, len(data), func() error {
		response, err := send(ctx, data)
		for _, id := range response.DamagedTraceIDs {
			isSkipped[id] = true
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.AddedTraces += response.AddedTraces
		r.result.RepairedTraces += response.RepairedTraces
		return err
	})
	return slices.DeleteFunc(pages, func(page segment.Page) bool { return !isSkipped[page.Header.TraceID] }), err
}
