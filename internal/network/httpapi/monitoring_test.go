package httpapi

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestScrapesRunOneAtATime(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		var startedCount atomic.Int32
		finish := make(chan struct{})
		defer close(finish)
		handler := serializeScrapes(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			startedCount.Add(1)
			<-finish
		}))
		for range 8 {
			go handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/metrics", nil))
		}
		for index := range 8 {
			synctest.Wait()
			require.EqualValues(t, index+1, startedCount.Load())
			finish <- struct{}{}
		}
	})
}
