package export

import (
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

func startQuotaDestination(t *testing.T, remainingSpanCount *atomic.Int64) *grpcDestination {
	return startGRPCDestination(t, func(spans []receivedSpan) error {
		if int64(len(spans)) > remainingSpanCount.Load() {
			return status.Error(codes.ResourceExhausted, "quota exceeded")
		}
		if hasRejectedSpan(spans) {
			return status.Error(codes.InvalidArgument, "invalid")
		}
		remainingSpanCount.Add(-int64(len(spans)))
		return nil
	})
}

func queueTrace(source *testSource, spanNames ...string) catalog.Refusal {
	source.addRevision(model.TraceID{1}, model.StatusComplete, spanNames...)
	refusal := catalog.Refusal{TraceID: model.TraceID{1}, IsQueued: true}
	source.refusals.Store(&catalog.Refusals{refusal})
	return refusal
}

func TestTraceAboveAQuotaStaysQueuedUntilEachSpanIsSentOnce(t *testing.T) {
	t.Parallel()
	var remainingSpanCount atomic.Int64
	var expected []string
	for index := range 61 {
		expected = append(expected, strconv.Itoa(index))
	}
	source, destination := newTestSource(), startQuotaDestination(t, &remainingSpanCount)
	refusal, s := queueTrace(source, expected...), newShardExport(t, source, destination.url)
	for _, quota := range []int64{37, 0, 24} {
		require.Equal(t, catalog.Refusals{refusal}, source.ListRefusals())
		remainingSpanCount.Store(quota)
		require.NoError(t, s.resendTrace(t.Context(), refusal))
	}
	requireEqual(t, destination.describeSpans(), expected)
	require.Empty(t, source.ListRefusals())
}

func TestResendAfterANewRevisionOmitsNoSpan(t *testing.T) {
	t.Parallel()
	var remainingSpanCount atomic.Int64
	source, destination := newTestSource(), startQuotaDestination(t, &remainingSpanCount)
	refusal, s := queueTrace(source, "first", "second"), newShardExport(t, source, destination.url)
	remainingSpanCount.Store(1)
	require.NoError(t, s.resendTrace(t.Context(), refusal))
	source.addRevision(refusal.TraceID, model.StatusComplete, "late")
	remainingSpanCount.Store(3)
	require.NoError(t, s.resendTrace(t.Context(), refusal))
	requireEqual(t, destination.describeSpans("retrace.revision"), []string{"first|1", "first|2", "second|2", "late|2"})
}

func TestInvalidSpanDoesNotDequeueTheOtherSpans(t *testing.T) {
	t.Parallel()
	source, destination := newTestSource(), startGRPCDestination(t, func(spans []receivedSpan) error {
		if hasRejectedSpan(spans) {
			return status.Error(codes.InvalidArgument, "invalid")
		}
		return status.Error(codes.Internal, "temporary failure")
	})
	refusal, s := queueTrace(source, "valid", "rejected"), newShardExport(t, source, destination.url)
	require.NoError(t, s.resendTrace(t.Context(), refusal))
	require.True(t, source.ListRefusals()[0].IsQueued, "after a resend")
	require.NoError(t, s.addRefusals(t.Context(), catalog.Refusals{{TraceID: refusal.TraceID, Position: 2}}))
	require.True(t, source.ListRefusals()[0].IsQueued, "after the rejection of a later revision")
}

func TestTraceLeavesTheQueueOnceOnlyInvalidSpansRemain(t *testing.T) {
	t.Parallel()
	var remainingSpanCount atomic.Int64
	remainingSpanCount.Store(2)
	source, destination := newTestSource(), startQuotaDestination(t, &remainingSpanCount)
	refusal := queueTrace(source, "valid", "rejected")
	require.NoError(t, newShardExport(t, source, destination.url).resendTrace(t.Context(), refusal))
	requireEqual(t, destination.describeSpans(), []string{"valid"})
	require.False(t, source.ListRefusals()[0].IsQueued)
}

func TestRepeatedResendWithNoProgressMakesOneAttempt(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int64
	source, destination := newTestSource(), startGRPCDestination(t, func([]receivedSpan) error {
		attemptCount.Add(1)
		return status.Error(codes.Internal, "temporary failure")
	})
	refusal, s := queueTrace(source, "only"), newShardExport(t, source, destination.url)
	for _, expected := range []int64{refusalAttemptCount, 1} {
		require.NoError(t, s.resendTrace(t.Context(), refusal))
		require.Equal(t, expected, attemptCount.Swap(0))
	}
}
