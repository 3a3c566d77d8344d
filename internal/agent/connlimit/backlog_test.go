package connlimit

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResponseClosesConnectionOnlyDuringBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
