package connlimit

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestResponseClosesConnectionOnlyDuringBacklog(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		var backlog Backlog
		getConnectionHeader := func() string {
			response := httptest.NewRecorder()
			backlog.LimitKeepAlive(http.NotFoundHandler()).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
			return response.Header().Get("Connection")
		}
		backlog.recordConnection()
		require.Empty(t, getConnectionHeader())
		time.Sleep(keepAliveBacklogAge)
		backlog.recordConnection()
		require.Equal(t, "close", getConnectionHeader())
	})
}
