package coordinator

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

func TestImportAboveTheMemoryLimitIsRefused(t *testing.T) {
	node := &Node{config: Config{Budget: budget.New(10 * bytesize.GB)}}
	release, err := node.ReserveImport(t.Context(), bytesize.GB)
	require.NoError(t, err)
	release()
	_, err = node.ReserveImport(t.Context(), 3*bytesize.GB)
	require.ErrorIs(t, err, store.ErrImportTooLarge)
	require.ErrorContains(t, err, "--memory-limit=15001MB")
}

func TestRefusalOfAForwardedImportKeepsItsKind(t *testing.T) {
	leader, mux := &Node{config: Config{Budget: budget.New(10 * bytesize.MB)}}, http.NewServeMux()
	mux.HandleFunc("/{arguments}", leader.serveImport)
	server := httptest.NewServer(mux)
	defer server.Close()
	_, err := postImport(t.Context(), server.Client(), server.Listener.Addr().String(), "/0,false,0", make([]byte, 20*bytesize.MB))
	require.ErrorIs(t, err, store.ErrImportTooLarge)
	require.ErrorContains(t, err, "--memory-limit=101MB")
}
