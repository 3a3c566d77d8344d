package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

func TestDeletionListsAnUnreadableTraceAsAPossibleMatch(t *testing.T) {
	ids := []client.TraceID{{1}, {2}, {3}, {4}}
	isRefused := func(id client.TraceID, _ int) bool { return slices.Index(ids, id)%2 == 1 }
	selectTraces := func(describeRefusal func(client.TraceID) error) (certain, possible []client.TraceID, err error) {
		mux := http.NewServeMux()
		mux.HandleFunc("GET /api/v1/traces", func(writer http.ResponseWriter, request *http.Request) {
			var page client.Page
			for _, id := range ids {
				if !request.URL.Query().Has("attribute") { // The index has none of them.
					page.Traces = append(page.Traces, client.Summary{TraceID: id})
				}
			}
			httpapi.WriteJSON(writer, http.StatusOK, page)
		})
		mux.HandleFunc("POST /api/v1/traces/batch", func(writer http.ResponseWriter, request *http.Request) {
			var batch client.BatchRequest
			assert.NoError(t, json.NewDecoder(request.Body).Decode(&batch))
			var spans otlp.Builder
			spans.Add(otlptest.NewSource("shop"), otlptest.Marshal(otlptest.NewSpan(1, "pay", otlptest.NewAttribute("customer.id", "c_42"))))
			body := []byte{client.BatchFormatVersion}
			for _, id := range batch.TraceIDs {
				if isRefused(id, len(batch.TraceIDs)) {
					body = client.AppendBatchError(body, &client.Error{StatusCode: http.StatusTooManyRequests, Message: describeRefusal(id).Error()})
					break
				}
				body = client.AppendBatchRecord(body, client.BatchFormatVersion, &client.Trace{TraceID: id, Protobuf: spans.AppendRequest(nil)})
			}
			_, _ = writer.Write(body)
		})
		mux.HandleFunc("GET /api/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, `{"health": "healthy"}`)
		})
		server := httptest.NewServer(mux)
		defer server.Close()
		return selectByQuery(t.Context(), client.New(server.URL, ""), client.Query{Attributes: []string{"customer.id=c_42"}}, io.Discard)
	}
	nameTrace := func(id client.TraceID) error { return &model.TraceMemoryError{TraceID: id, Cause: budget.ErrExhausted} }
	certain, possible, err := selectTraces(nameTrace)
	require.NoError(t, err)
	require.Equal(t, []client.TraceID{{1}, {3}}, certain)
	require.Equal(t, []client.TraceID{{2}, {4}}, possible)

	_, _, err = selectTraces(func(client.TraceID) error { return budget.ErrExhausted })
	require.ErrorContains(t, err, "before any deletion", "a refusal that names no trace is an overload")

	var singleReadCount atomic.Int64
	isRefused = func(_ client.TraceID, batchSize int) bool { return batchSize > 1 || singleReadCount.Add(1)%2 == 1 }
	certain, possible, err = selectTraces(nameTrace)
	require.NoError(t, err)
	require.Equal(t, ids, certain, "each trace fits in the second read of it alone")
	require.Empty(t, possible)
}
