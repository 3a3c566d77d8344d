package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestSpanSearchThatTimesOutOmitsNothingSilently(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		backend := newFakeBackend() // Only its second trace has an error.
		backend.readDelay = 6 * time.Second
		for number := 10; number < 50; number++ {
			backend.addTrace(number, nil, newSpan("checkout", 1, 0))
		}
		api := endpoints{Backend: backend}
		listTraces := func(parameters string) (page client.Page, err error) {
			response := httptest.NewRecorder()
			if err := api.listTraces(response, httptest.NewRequest(http.MethodGet, "/?limit=2&q={status=error}&"+parameters, nil)); err != nil {
				return page, err
			}
			return page, json.Unmarshal(response.Body.Bytes(), &page)
		}
		_, err := listTraces("order=slowest")
		require.True(t, client.HasStatus(err, http.StatusBadRequest), err)
		err = api.searchJaegerTraces(httptest.NewRequest(http.MethodGet, "/?tag=error:true", nil), nil)
		require.True(t, client.HasStatus(err, http.StatusBadRequest), err)

		page, err := listTraces("")
		require.NoError(t, err)
		require.True(t, page.TimedOut)
		matches := page.Traces
		for page.NextPageToken != "" {
			previous := page
			page, err = listTraces("page_token=" + page.NextPageToken)
			require.NoError(t, err)
			require.Equal(t, previous.CoveredFrom, page.CoveredTo)
			require.Equal(t, page.NextPageToken != "", page.TimedOut)
			matches = append(matches, page.Traces...)
		}
		require.Zero(t, page.CoveredFrom)
		require.Len(t, matches, 1)
		require.EqualValues(t, incompleteTrace, matches[0].AcceptedAt.UnixMicro())
	})
}

func TestJaegerSearchIsCompressed(t *testing.T) {
	response, err := http.Get(startServer(t, newFakeBackend(), "") + "/jaeger/api/traces?service=shop/web")
	require.NoError(t, err)
	defer response.Body.Close()
	require.True(t, response.Uncompressed, "the client has decompressed the body")
}
