package backup

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestConcurrentShardsDoNotExhaustTheRetriesOfARequest(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		r := restorer{requestSlots: semaphore.NewWeighted(shardConcurrency)}
		var isBusy atomic.Bool
		send := func() error { // The cluster has memory for one request.
			if !isBusy.CompareAndSwap(false, true) {
				return &client.Error{StatusCode: http.StatusTooManyRequests}
			}
			time.Sleep(time.Minute)
			isBusy.Store(false)
			return nil
		}
		var shards errgroup.Group
		for range shardConcurrency {
			shards.Go(func() error { return r.retryExclusively(t.Context(), 0, send) })
		}
		require.NoError(t, shards.Wait())
	})
}
