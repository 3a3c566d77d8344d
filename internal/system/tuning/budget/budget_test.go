package budget

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func newTestBudget(liveBytes *int64) *Budget {
	b := New(1600)
	b.readLiveBytes = func() int64 { return *liveBytes }
	return b
}

func reserveWithTimeout(t *testing.T, b *Budget, byteCount int64) (func(), error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	return b.Reserve(ctx, byteCount)
}

func TestReservationWaitsForARelease(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		b := newTestBudget(new(int64))
		release, err := reserveWithTimeout(t, b, 700)
		require.NoError(t, err)
		_, err = reserveWithTimeout(t, b, 200)
		require.ErrorIs(t, err, ErrExhausted)
		time.AfterFunc(time.Millisecond, func() { release(); release() })
		_, err = reserveWithTimeout(t, b, 200)
		require.NoError(t, err)
		require.EqualValues(t, 200, b.GetUsage().ReservedBytes)
		_, err = b.Reserve(t.Context(), 1300)
		require.ErrorContains(t, err, "never allows")
	})
}

func TestCollectionComesFirst(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		liveBytes := int64(640)
		b := newTestBudget(&liveBytes)
		require.InDelta(t, 1, b.GetCollectionLoad(), 0.001)
		_, err := reserveWithTimeout(t, b, 101)
		require.ErrorIs(t, err, ErrExhausted)
		_, err = reserveWithTimeout(t, b, 100)
		require.NoError(t, err)
		liveBytes += 100
		require.InDelta(t, 1, b.GetCollectionLoad(), 0.001, "reserved memory must not count as collection")
	})
}

func TestTaskWaitsForASlotUntilItsContextEnds(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		b := New(1)
		b.taskSlots = make(chan struct{}, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		doNothing := func() error { return nil }
		require.ErrorIs(t, b.RunTask(ctx, func() error { return b.RunTask(ctx, doNothing) }), context.DeadlineExceeded)
		require.NoError(t, b.RunTask(t.Context(), doNothing))
	})
}
