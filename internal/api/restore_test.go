package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

// exhaustedStorage has no memory for an import.
type exhaustedStorage struct{ Storage }

func (exhaustedStorage) ReserveImport(context.Context, int64) (func(), error) {
	return nil, budget.ErrExhausted
}

func TestRestoreReservesMemoryBeforeItReadsTheBody(t *testing.T) {
	var e endpoints
	e.Storage = exhaustedStorage{}
	body := strings.NewReader("segment")
	err := e.restoreSegment(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/v1/admin/restore", body))
	require.ErrorIs(t, err, budget.ErrExhausted)
	require.Equal(t, len("segment"), body.Len())
}
