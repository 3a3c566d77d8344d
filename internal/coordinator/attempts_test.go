package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestUnavailableTargetGetsOneProbeAtATime(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		var limiter attemptLimiter
		target := attemptTarget{address: "peer"}
		require.NoError(t, limiter.startAttempt(target))
		limiter.finishAttempt(target, context.DeadlineExceeded, false)
		require.ErrorIs(t, limiter.startAttempt(target), peerrpc.ErrNotStarted)
		require.NoError(t, limiter.startAttempt(attemptTarget{address: "peer", shard: 1}))
		for _, isCanceled := range []bool{true, false} {
			time.Sleep(retryInterval)
			require.NoError(t, limiter.startAttempt(target))
			require.ErrorIs(t, limiter.startAttempt(target), context.DeadlineExceeded)
			limiter.finishAttempt(target, nil, isCanceled)
		}
		require.NotContains(t, limiter.targets, target)
	})
}

func TestOnlyRemoteAttemptsAreCapped(t *testing.T) {
	var limiter attemptLimiter
	for address, expected := range map[string]error{"peer": peerrpc.ErrNotStarted, "": nil} {
		for range maxRemoteAttempts {
			require.NoError(t, limiter.startAttempt(attemptTarget{address: address}))
		}
		require.ErrorIs(t, limiter.startAttempt(attemptTarget{address: address}), expected)
	}
}
