package collector

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestLookupThatExceedsItsTimeoutFinishesWithoutDelayingLaterOnes(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		const slowDuration = 10 * lookupTimeout
		slow, concurrent, later := collect.Load{TraceID: model.TraceID{1}}, collect.Load{TraceID: model.TraceID{2}}, collect.Load{TraceID: model.TraceID{3}}
		loaded := make(chan collect.Load, 10)
		manifestLoader := newLoader(&Options{Logger: slog.New(slog.DiscardHandler)}, nil, false)
		for l := manifestLoader; l != nil; l = l.slowLoader {
			l.waitForReadIndex = func(context.Context) error { return nil }
			l.lookUp = func(ctx context.Context, loads []collect.Load) error {
				if slices.Contains(loads, slow) && !wait.Sleep(ctx, slowDuration) {
					return ctx.Err()
				}
				for _, load := range loads {
					loaded <- load
				}
				return nil
			}
		}
		requireLoadedAfter := func(duration time.Duration, expected collect.Load) {
			time.Sleep(duration)
			require.Len(t, loaded, 1)
			require.Equal(t, expected, <-loaded)
		}
		manifestLoader.queueLoads(slow, concurrent)
		go manifestLoader.run(t.Context())
		requireLoadedAfter(2*lookupTimeout+time.Second, concurrent)
		manifestLoader.queueLoads(later)
		requireLoadedAfter(time.Second, later)
		requireLoadedAfter(slowDuration, slow)
	})
}
