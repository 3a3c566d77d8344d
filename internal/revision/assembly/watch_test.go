package assembly

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

func TestTraceIsNotWatchedOnceAHostHasDiscardedItsKey(t *testing.T) {
	latest := manifest.Manifest{Status: model.StatusComplete, StoredAtUnixMicro: 1e6, WatchedUntilUnixMicro: 600e6}
	latest.Facts.TriggeredAt = time.Hour
	for unwatchedUntil, expectedSeconds := range map[time.Duration]int64{0: 600, time.Hour - 1: 600, time.Hour: 1} {
		trace, err := describeTrace(&latest, &model.StoredTrace{Revisions: make([]model.Revision, 1), UnwatchedUntil: unwatchedUntil})
		require.NoError(t, err)
		require.Equal(t, expectedSeconds, trace.WatchedUntil.Unix())
	}
}
