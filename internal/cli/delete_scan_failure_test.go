package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
)

func TestDeleteByOperationDeletesIndexedMatchesAfterAFailedScan(t *testing.T) {
	matchingID, unreadableID := client.TraceID{1}, client.TraceID{2}
	for _, test := range []struct {
		flags, expectedOutput, expectedError string
		expectsDeletion                      bool
	}{
		{"--operation checkout", "Deleted traces: 1. The deletion is not complete.", "search for redacted operation names failed", true},
		{"--operation checkout --purge", "Deleted traces: 1. The deletion is not complete.", "search for redacted operation names failed", true},
		{"--operation absent --purge", "Deleted traces: 0. The deletion is not complete.", "search for redacted operation names failed", false},
		{"--operation checkout --dry-run", matchingID.String(), "search for redacted operation names failed", false},
		{"--operation checkout --attribute key=value", "", "before any deletion", false},
	} {
		t.Run(test.flags, func(t *testing.T) {
			var isDeleted atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case request.Method == http.MethodGet:
					pages := map[string]client.Page{
						"":         {Traces: []client.Summary{{TraceID: matchingID}, {TraceID: unreadableID}}},
						"checkout": {Traces: []client.Summary{{TraceID: matchingID}}},
					}
					if request.URL.Query().Has("q") { // The search for redacted values.
						pages["checkout"] = pages[""]
					}
					httpapi.WriteJSON(writer, http.StatusOK, pages[request.URL.Query().Get("operation")])
				case strings.HasSuffix(request.URL.Path, "/batch"):
					_, _ = writer.Write(client.AppendBatchError([]byte{client.BatchFormatVersion}, &client.Error{StatusCode: http.StatusInternalServerError, Message: "object is absent"}))
				case strings.HasSuffix(request.URL.Path, "/delete"):
					body, _ := io.ReadAll(request.Body)
					isDeleted.Store(strings.Contains(string(body), matchingID.String()))
					writer.WriteHeader(http.StatusNoContent)
				default:
					_, _ = io.WriteString(writer, "{}")
				}
			}))
			defer server.Close()
			var stdout, stderr strings.Builder
			require.Equal(t, 1, Run(t.Context(), "", strings.Fields("delete --yes --service shop --url "+server.URL+" "+test.flags), &stdout, &stderr))
			require.Equal(t, test.expectsDeletion, isDeleted.Load())
			require.Contains(t, stderr.String(), test.expectedError)
			require.Contains(t, stdout.String(), test.expectedOutput)
			require.NotContains(t, stdout.String(), "No copy")
		})
	}
}
