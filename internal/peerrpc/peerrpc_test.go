package peerrpc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/wait"
)

func TestCallKeepsInvalidRequestsDistinct(t *testing.T) {
	failures := map[string]error{"invalid": fmt.Errorf("%w: count is 0", ErrInvalidRequest), "busy": errors.New("no leader")}
	server := httptest.NewServer(NewHandler(func(_ context.Context, name string) (int, error) { return len(name), failures[name] }))
	defer server.Close()
	call := func(name string) (int, error) {
		return Call[int](t.Context(), server.Client(), server.Listener.Addr().String(), "/", name)
	}
	actual, err := call("valid")
	require.NoError(t, err)
	require.Equal(t, 5, actual)
	_, err = call("invalid")
	require.ErrorIs(t, err, ErrInvalidRequest)
	require.EqualError(t, err, failures["invalid"].Error())
	_, err = call("busy")
	require.NotErrorIs(t, err, ErrInvalidRequest)
	require.ErrorContains(t, err, "no leader")
}

func TestCallEachYieldsInArrivalOrderAndCancelsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := CallEach(t.Context(), time.Minute, []time.Duration{time.Hour, time.Second}, func(ctx context.Context, delay time.Duration) (bool, error) {
			return wait.Sleep(ctx, delay), ctx.Err()
		})
		require.Equal(t, map[int]Result[bool]{0: {Err: context.DeadlineExceeded}, 1: {Response: true}}, maps.Collect(results))
		start := time.Now()
		for index := range results {
			require.Equal(t, 1, index)
			break
		}
		require.Equal(t, time.Second, time.Since(start))
	})
}
