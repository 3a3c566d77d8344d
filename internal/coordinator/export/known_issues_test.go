package export

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestShardWithUncommittedRequestsHoldsNoReadSlotInALargeSegment(t *testing.T) {
	spanCount := 2 * spareCheckpointCount
	if testutil.StartKnownIssue(t) {
		spanCount = spareCheckpointCount / 2
	}
	source, destination := newTestSource(), startGRPCDestination(t, func([]receivedSpan) error { return nil })
	source.addRevision(model.TraceID{1}, model.StatusComplete, slices.Repeat([]string{strings.Repeat("x", 2<<20)}, spanCount)...)
	p := &pipeline{
		shardExport: newShardExport(t, source, destination.url), requestEnded: wait.NewSignal(), postponedSlots: semaphore.NewWeighted(1),
		checkpoints: make(chan checkpoint, maxUncommittedCount+spareCheckpointCount),
	}
	p.readSlots = semaphore.NewWeighted(1)
	for range maxUncommittedCount - 1 { // Nothing commits these, as with a full list of refusals.
		p.checkpoints <- checkpoint{}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = p.readSegments(ctx) }()
	testutil.WaitUntil(t, "the shard reads the segment", func() bool { return len(p.checkpoints) >= maxUncommittedCount })
	require.Eventually(t, func() bool { return p.readSlots.TryAcquire(1) }, 10*time.Second, 10*time.Millisecond, testutil.KnownIssue)
}

func TestTraceThatExceedsTheRestOfAQuotaStaysQueued(t *testing.T) {
	var remainingSpanCount atomic.Int64
	if remainingSpanCount.Store(1); testutil.StartKnownIssue(t) {
		remainingSpanCount.Store(2)
	}
	source, destination := newTestSource(), startGRPCDestination(t, func(spans []receivedSpan) error {
		if int64(len(spans)) > remainingSpanCount.Load() {
			return status.Error(codes.ResourceExhausted, "quota exceeded")
		}
		remainingSpanCount.Add(-int64(len(spans)))
		return nil
	})
	source.addRevision(model.TraceID{1}, model.StatusComplete, "first", "second")
	refusal := catalog.Refusal{TraceID: model.TraceID{1}, IsQueued: true}
	source.refusals.Store(&catalog.Refusals{refusal})
	require.NoError(t, newShardExport(t, source, destination.url).resendTrace(t.Context(), refusal))
	require.Zero(t, remainingSpanCount.Load())
	require.False(t, slices.ContainsFunc(source.ListRefusals(), func(refusal catalog.Refusal) bool { return !refusal.IsQueued }), testutil.KnownIssue)
}
