package api

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// slowBackend takes 6 s for each batch of traces.
type slowBackend struct{ *fakeBackend }

func (b slowBackend) ForEachTrace(ctx context.Context, ids []model.TraceID, visit func(model.TraceID, model.StoredTrace) error) error {
	time.Sleep(6 * time.Second)
	return b.fakeBackend.ForEachTrace(ctx, ids, visit)
}

func TestSpanSearchThatTimesOutOmitsNothingSilently(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		backend := newFakeBackend() // Only its second trace has an error.
		for number := 10; number < 50; number++ {
			backend.addTrace(number, nil, newSpan("checkout", 1, 0))
		}
		api, filter := endpoints{Backend: slowBackend{backend}}, &assembly.SpanFilter{Service: "shop/web", HasError: true}
		_, err := api.findMatches(t.Context(), model.Query{Limit: 2, SlowestFirst: true}, filter)
		require.True(t, client.HasStatus(err, http.StatusBadRequest), err)

		var matches []match
		pageCount := 0
		for query := (model.Query{Limit: 2}); pageCount == 0 || query.After != nil; pageCount++ {
			result, err := api.findMatches(t.Context(), query, filter)
			require.NoError(t, err)
			matches, query.After = append(matches, result.matches...), result.resumeAfter
		}
		require.Equal(t, 5, pageCount)
		require.Len(t, matches, 1)
		require.EqualValues(t, incompleteTrace, matches[0].header.AcceptedAtUnixMicro)
	})
}
