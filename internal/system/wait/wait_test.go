package wait

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestSleepEndsWithContext(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		require.True(t, Sleep(ctx, time.Second))
		require.False(t, Sleep(ctx, time.Hour))
		require.Equal(t, time.Minute, time.Since(start))
	})
}

func TestNotificationsCoalesce(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		signal, start := NewSignal(), time.Now()
		signal.Notify()
		signal.Notify()
		for _, expected := range []time.Duration{0, time.Second} {
			require.True(t, ForChannelOrTimeout(t.Context(), signal, time.Second))
			require.Equal(t, expected, time.Since(start))
		}
	})
}

func TestAlignedDelayEndsAtTheNextMultiple(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		time.Sleep(30 * time.Millisecond)
		for _, expected := range []time.Duration{70 * time.Millisecond, 100 * time.Millisecond} {
			actual := GetAlignedDelay(100 * time.Millisecond)
			if actual != expected {
				t.Errorf("expected %v, actual %v", expected, actual)
			}
			time.Sleep(actual)
		}
	})
}
