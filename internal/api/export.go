package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/coordinator/export"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

const (
	defaultRefusalLimit = "1000"
	maxSelectionBytes   = 64 << 10
)

// Export is the part of the coordinator that manages the traces that the export destination refused.
type Export interface {
	ListRefusals(ctx context.Context) (catalog.Refusals, error)
	ApplyRefusalCommand(ctx context.Context, command export.RefusalCommand) (count int, err error)
}

func (e endpoints) registerExport(mux *http.ServeMux, guard *httpapi.Guard) {
	mux.Handle("GET /api/v1/export/refused", guard.RequireAndAudit(httpapi.ScopeRead, endpoint(e.listRefusedTraces)))
	mux.Handle("POST /api/v1/export/resend", guard.RequireAndAudit(httpapi.ScopeAdmin, e.newRefusalEndpoint(false)))
	mux.Handle("POST /api/v1/export/discard", guard.RequireAndAudit(httpapi.ScopeAdmin, e.newRefusalEndpoint(true)))
}

func (e endpoints) listRefusedTraces(writer http.ResponseWriter, request *http.Request) error {
	limit, err := strconv.Atoi(cmp.Or(request.FormValue("limit"), defaultRefusalLimit))
	if err != nil || limit < 1 {
		return newInvalidError("limit is %q, expected a positive integer", request.FormValue("limit"))
	}
	refusals, err := e.Export.ListRefusals(request.Context())
	if err != nil {
		return err
	}
	slices.SortFunc(refusals, func(a, b catalog.Refusal) int { return cmp.Compare(b.RefusedAtUnixMicro, a.RefusedAtUnixMicro) })
	list := client.RefusedTraces{Count: len(refusals), Traces: []client.RefusedTrace{}}
	for _, refusal := range refusals[:min(len(refusals), limit)] {
		list.Traces = append(list.Traces, client.RefusedTrace{
			TraceID: refusal.TraceID, RefusedAt: time.UnixMicro(refusal.RefusedAtUnixMicro).UTC(), Reason: refusal.Reason, Queued: refusal.IsQueued,
		})
	}
	httpapi.WriteJSON(writer, http.StatusOK, list)
	return nil
}

func (e endpoints) newRefusalEndpoint(isDiscard bool) endpoint {
	return func(writer http.ResponseWriter, request *http.Request) error {
		var selection client.TraceSelection
		if !httpapi.ReadJSON(writer, request, maxSelectionBytes, &selection) {
			return nil
		}
		if selection.All == (len(selection.TraceIDs) > 0) {
			return newInvalidError(`expected either "trace_ids" or "all": true`)
		}
		if selection.All {
			httpapi.SetAuditObject(request, "all")
		} else {
			auditTraces(request, "", selection.TraceIDs)
		}
		count, err := e.Export.ApplyRefusalCommand(request.Context(), export.RefusalCommand{TraceIDs: selection.TraceIDs, IsDiscard: isDiscard})
		if err == nil {
			httpapi.WriteJSON(writer, http.StatusOK, map[string]int{"count": count})
		}
		return err
	}
}
