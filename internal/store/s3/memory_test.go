package s3

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// The bucket has no client, so a read that does not wait for memory panics.
func TestShardsShareTheMemoryForWholePacks(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		bucket, pack := &Bucket{}, catalog.Pack{Length: 100}
		bucket.LimitMemory(pack.Length)
		release, err := bucket.reserveMemory(t.Context(), 2*pack.Length)
		require.NoError(t, err)
		defer release()
		ctx, cancel := context.WithTimeout(t.Context(), sweepTimeout)
		defer cancel()
		require.ErrorIs(t, NewBackend(bucket, 1).mergeObjects(ctx, pack, nil), context.DeadlineExceeded)
		_, err = NewBackend(bucket, 2).FindInvalidSegments(ctx, pack, pack.GetExtents())
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
