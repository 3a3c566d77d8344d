package export

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// newShardExport starts no pipeline.
func newShardExport(t *testing.T, source Source, endpoint string) *shardExport {
	exporter, err := New(Config{Endpoint: endpoint}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	require.NoError(t, err)
	t.Cleanup(exporter.Close)
	return &shardExport{Exporter: exporter, source: source}
}

// exportAfterOneFailure is another shard's export to a destination that fails the first attempt.
func exportAfterOneFailure(t *testing.T, exporter *Exporter) {
	source := newTestSource()
	source.addRevision(model.TraceID{9}, model.StatusComplete, "other")
	refusal := catalog.Refusal{TraceID: model.TraceID{9}, IsQueued: true}
	source.refusals.Store(&catalog.Refusals{refusal})
	if err := (&shardExport{Exporter: exporter, source: source}).resendTrace(t.Context(), refusal); err != nil {
		t.Error(err)
	}
}

// startLimitedDestination refuses the span "limited" failureCount times, and the span "other" once. It exports that
// span from another shard during the attempt otherAttemptNumber of "limited".
func startLimitedDestination(t *testing.T, exporter *atomic.Pointer[Exporter], failureCount, otherAttemptNumber int32) *grpcDestination {
	var limitedCount, otherCount atomic.Int32
	return startGRPCDestination(t, func(spans []receivedSpan) error {
		if slices.ContainsFunc(spans, func(span receivedSpan) bool { return strings.HasPrefix(span.name, "limited") }) {
			attemptNumber := limitedCount.Add(1)
			if attemptNumber == otherAttemptNumber {
				exportAfterOneFailure(t, exporter.Load())
			}
			if attemptNumber <= failureCount {
				return status.Error(codes.ResourceExhausted, "rate limit")
			}
		} else if spans[0].name == "other" && otherCount.Add(1) == 1 {
			return status.Error(codes.ResourceExhausted, "rate limit")
		}
		return nil
	})
}

func TestRateLimitedSpanKeepsItsAttempts(t *testing.T) {
	t.Parallel()
	var exporter atomic.Pointer[Exporter]
	source, destination := newTestSource(), startLimitedDestination(t, &exporter, 5, 2)
	source.addRevision(model.TraceID{1}, model.StatusComplete, "limited")
	s := newShardExport(t, source, destination.url)
	exporter.Store(s.Exporter)
	d := delivery{shardExport: s, onOverload: func() {}, onFailure: func(error) {}, postponedSlots: semaphore.NewWeighted(1)}
	encoder := traceEncoder{exporter: s.Exporter, submit: func(r request) error { return d.deliverRequest(t.Context(), r) }}
	require.NoError(t, encoder.addTrace(t.Context(), source.finished[0], nil, 1))
	require.NoError(t, encoder.flushRequest())
	require.NoError(t, d.deliverPostponed(t.Context()))
	require.Empty(t, d.refusals)
	requireEqual(t, destination.describeSpans(), []string{"other", "limited"})
	d = delivery{shardExport: s, postponedSlots: semaphore.NewWeighted(1)}
	require.False(t, d.postponeRequest(request{parts: make([]tracePart, 1)}), "a further trace")
}

func TestPartlyResentTraceStaysQueuedAndRepeatsNoSpan(t *testing.T) {
	for name, otherAttemptNumber := range map[string]int32{"rate_limit": 2, "size_limit": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var exporter atomic.Pointer[Exporter]
			source, destination := newTestSource(), startLimitedDestination(t, &exporter, 100, otherAttemptNumber)
			source.addRevision(model.TraceID{1}, model.StatusComplete, "sibling", "limited")
			refusal := catalog.Refusal{TraceID: model.TraceID{1}, IsQueued: true}
			source.refusals.Store(&catalog.Refusals{refusal})
			s := newShardExport(t, source, destination.url)
			exporter.Store(s.Exporter)
			require.NoError(t, s.resendTrace(t.Context(), refusal))
			require.Contains(t, destination.describeSpans(), "sibling")
			require.True(t, source.ListRefusals()[0].IsQueued)
			s.rateLimitedAt.Store(nil)
			expected := destination.describeSpans()
			require.NoError(t, s.resendTrace(t.Context(), refusal))
			requireEqual(t, destination.describeSpans(), expected)
			require.Equal(t, catalog.Refusals{refusal}, source.ListRefusals())
		})
	}
}

func TestShardWithUncommittedRequestsHoldsNoReadSlot(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		source := newTestSource()
		for index := range 2 { // The second one submits a request during its read.
			source.addRevision(model.TraceID{1, byte(index)}, model.StatusComplete, strings.Repeat("x", 2<<20))
		}
		exporter := &Exporter{readSlots: semaphore.NewWeighted(1)}
		p := &pipeline{shardExport: &shardExport{Exporter: exporter, source: source}, checkpoints: make(chan checkpoint, maxUncommittedCount)}
		for range maxUncommittedCount {
			p.checkpoints <- checkpoint{}
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = p.readSegments(ctx) }()
		synctest.Wait()
		require.True(t, exporter.readSlots.TryAcquire(1))
	})
}
