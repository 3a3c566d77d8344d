package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const purgeTimeout = 24 * time.Hour

// Storage is the part of the coordinator that deletes, backs up and restores traces.
type Storage interface {
	DeleteTraces(ctx context.Context, ids []model.TraceID) error
	RepeatDeletions(ctx context.Context) error
	PurgeDeletedTraces(ctx context.Context) (silentNodes []string, err error)
	ListBackupPacks(ctx context.Context) (clusterID string, logs []store.BackupLog, err error)
	ReadBackupChunk(ctx context.Context, shard int, selected store.BackupRange) (store.BackupChunk, error)
	ReserveImport(ctx context.Context, segmentBytes int64) (release func(), err error)
	ImportPages(ctx context.Context, pages []segment.Page, sourceClusterID string, options store.ImportOptions) (store.ImportResult, error)
}

func (e endpoints) registerStorage(mux *http.ServeMux, guard *httpapi.Guard) {
	for pattern, handler := range map[string]http.Handler{
		"DELETE /api/v1/traces/{trace_id}": endpoint(e.deleteTrace),
		"POST /api/v1/admin/delete":        endpoint(e.deleteTraceBatch),
		"POST /api/v1/admin/purge": http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writeFailure(writer, endpoint(e.purgeDeletedTraces).runWithTimeout(writer, request, purgeTimeout))
		}),
		"GET /api/v1/admin/backup":                endpoint(e.getBackupListing),
		"GET /api/v1/admin/backup/{shard}/{pack}": streamEndpoint(e.getBackupSegment),
		"POST /api/v1/admin/repair":               streamEndpoint(e.repairTraces),
		"POST /api/v1/admin/restore":              streamEndpoint(e.restoreSegment),
	} {
		mux.Handle(pattern, guard.RequireAndAudit(httpapi.ScopeAdmin, handler))
	}
}

// parseWholeTraceID accepts no abbreviated ID: a truncated one would delete another trace and report success.
func parseWholeTraceID(text string) (model.TraceID, error) {
	id, err := model.ParseTraceID(text)
	if err != nil || len(text) != len(id.String()) {
		return id, newInvalidError("trace ID is %.64q, expected 32 hexadecimal digits that are not all zero", text)
	}
	return id, nil
}

func (e endpoints) deleteTrace(writer http.ResponseWriter, request *http.Request) error {
	id, err := parseWholeTraceID(request.PathValue("trace_id"))
	if err != nil {
		return err
	}
	if err := e.Storage.DeleteTraces(request.Context(), []model.TraceID{id}); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (e endpoints) deleteTraceBatch(writer http.ResponseWriter, request *http.Request) (err error) {
	var batch struct {
		TraceIDs []string `json:"trace_ids"`
	}
	if !httpapi.ReadJSON(writer, request, maxBatchRequestBytes, &batch) {
		return nil
	}
	if count := len(batch.TraceIDs); count == 0 || count > client.MaxBatchSize {
		return newInvalidError("trace_ids has %d elements, expected 1 to %d", count, client.MaxBatchSize)
	}
	ids := make([]model.TraceID, len(batch.TraceIDs))
	for index, text := range batch.TraceIDs {
		if ids[index], err = parseWholeTraceID(text); err != nil {
			return err
		}
	}
	auditTraces(request, "", ids)
	if err := e.Storage.DeleteTraces(request.Context(), ids); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (e endpoints) purgeDeletedTraces(writer http.ResponseWriter, request *http.Request) error {
	silentNodes, err := e.Storage.PurgeDeletedTraces(request.Context())
	if err == nil {
		httpapi.WriteJSON(writer, http.StatusOK, client.PurgeResult{PendingCoordinators: append([]string{}, silentNodes...)})
	}
	return err
}

func (e endpoints) getBackupListing(writer http.ResponseWriter, request *http.Request) error {
	clusterID, logs, err := e.Storage.ListBackupPacks(request.Context())
	if err != nil {
		return err
	}
	listing := client.BackupListing{ClusterID: clusterID}
	for _, log := range logs {
		shard := client.BackupShard{StartPosition: log.StartPosition, Packs: []client.BackupPack{}}
		for _, pack := range log.Packs {
			shard.Packs = append(shard.Packs, client.BackupPack{
				ID: pack.ID.String(), Position: pack.Position, Length: pack.Length, Size: pack.Size, Version: pack.Version, LossVersion: pack.LossVersion,
			})
		}
		listing.Shards = append(listing.Shards, shard)
	}
	httpapi.WriteJSON(writer, http.StatusOK, listing)
	return nil
}

func (e endpoints) getBackupSegment(writer http.ResponseWriter, request *http.Request) error {
	shard, shardErr := strconv.ParseUint(request.PathValue("shard"), 10, 31)
	pack, packErr := catalog.ParsePackID(request.PathValue("pack"))
	start, startErr := strconv.ParseUint(request.FormValue("start"), 10, 31)
	end, endErr := strconv.ParseUint(request.FormValue("end"), 10, 31)
	if errors.Join(shardErr, packErr, startErr, endErr) != nil || start >= end {
		return newInvalidError("expected a shard index, a pack ID, and the offsets start and end with start < end")
	}
	selected := store.BackupRange{Pack: pack, Extent: catalog.Extent{Start: int64(start), End: int64(end)}}
	chunk, err := e.Storage.ReadBackupChunk(request.Context(), int(shard), selected)
	switch {
	case errors.Is(err, peerrpc.ErrInvalidRequest):
		return newInvalidError("%v", err)
	case err != nil:
		return err
	case chunk.End == 0:
		return &client.Error{StatusCode: http.StatusGone, Code: httpapi.CodeNotFound, Message: "pack " + pack.String() + " has expired"}
	}
	chunk.WriteResponse(writer)
	return nil
}

func (e endpoints) restoreSegment(writer http.ResponseWriter, request *http.Request) error {
	return e.importSegment(writer, request, "", store.ImportOptions{})
}

func (e endpoints) repairTraces(writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	position, err := strconv.ParseUint(parameters.Get("position"), 10, 63)
	if err != nil {
		return newInvalidError("parameter position is %.64q, expected an integer that is not negative", parameters.Get("position"))
	}
	return e.importSegment(writer, request, parameters.Get("cluster_id"), store.ImportOptions{IsRepair: true, CoveredPosition: int64(position)})
}

func newTooLargeError(message string) error {
	return &client.Error{StatusCode: http.StatusRequestEntityTooLarge, Code: httpapi.CodeInvalid, Message: message}
}

func (e endpoints) importSegment(writer http.ResponseWriter, request *http.Request, sourceClusterID string, options store.ImportOptions) error {
	release, err := e.Storage.ReserveImport(request.Context(), request.ContentLength)
	if errors.Is(err, store.ErrImportTooLarge) {
		_, _ = io.Copy(io.Discard, request.Body) // A client that is still sending might not read the response.
		return newTooLargeError(err.Error())
	}
	if err != nil {
		return err
	}
	defer release()
	_, pages, err := segment.ReadSegment(request.Body)
	if err != nil {
		return newInvalidError("request body is not a segment of a backup: %v", err)
	}
	result, err := e.Storage.ImportPages(request.Context(), pages, sourceClusterID, options)
	if errors.Is(err, store.ErrImportTooLarge) { // The leader has a lower limit.
		return newTooLargeError(err.Error())
	}
	// While other traces are skipped too, the client must repeat the request for those.
	if count := len(result.TooLargeIDs); err == nil && options.IsRepair && count > 0 && count == len(result.DamagedIDs) {
		message := fmt.Sprintf("the stored traces %v were not merged with the backup: each needs a --memory-limit of %d times its size", result.TooLargeIDs, store.ImportLimitDivisor)
		return newTooLargeError(message)
	}
	if err == nil {
		httpapi.WriteJSON(writer, http.StatusOK, client.RestoreResult{
			AddedTraces: result.AddedCount, RepairedTraces: result.RepairedCount, DamagedTraceIDs: result.DamagedIDs,
		})
	}
	return err
}
