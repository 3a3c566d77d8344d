package export

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// With backoffs for each trace, this export would exceed testutil.Timeout.
func TestFailingTracesDelayNoOtherTrace(t *testing.T) {
	t.Parallel()
	for _, statusCode := range []int{http.StatusBadRequest, http.StatusInternalServerError} {
		t.Run(http.StatusText(statusCode), func(t *testing.T) {
			t.Parallel()
			const failingTraceCount = 1000
			source, destination := newTestSource(), startDestination(t, func(spans []receivedSpan) int {
				if hasRejectedSpan(spans) {
					return statusCode
				}
				return http.StatusOK
			})
			for index := range failingTraceCount {
				source.addRevision(model.TraceID{1, byte(index >> 8), byte(index)}, model.StatusComplete, "rejected")
			}
			source.addRevision(model.TraceID{2}, model.StatusComplete, "later")
			source.exportAll(t, destination.url)
			requireEqual(t, destination.describeSpans(), []string{"later"})
			require.Len(t, source.ListRefusals(), failingTraceCount)
			if statusCode == http.StatusInternalServerError {
				require.False(t, slices.ContainsFunc(source.ListRefusals(), func(refusal catalog.Refusal) bool { return !refusal.IsQueued }))
			}
		})
	}
}

func TestShardWithUncommittedRequestsHoldsNoReadSlotInALargeSegment(t *testing.T) {
	t.Parallel()
	const spanCount = 20
	source, destination := newTestSource(), startDestination(t, func(spans []receivedSpan) int {
		if slices.ContainsFunc(spans, func(span receivedSpan) bool { return span.name[0] == 'r' }) {
			return http.StatusBadRequest
		}
		return http.StatusOK
	})
	spanNames := slices.Repeat([]string{strings.Repeat("x", 1600<<10)}, spanCount)
	spanNames[spanCount/2] = "r" + spanNames[0]
	source.addRevision(model.TraceID{1}, model.StatusComplete, spanNames...)
	p := &pipeline{
		shardExport: newShardExport(t, source, destination.url), postponedSlots: semaphore.NewWeighted(1),
		checkpoints: make(chan checkpoint, maxUncommittedCount), requestEnded: wait.NewSignal(), positionAdvanced: wait.NewSignal(),
	}
	p.readSlots = semaphore.NewWeighted(1)
	for range maxUncommittedCount - 1 { // Nothing commits these, as with a full list of refusals.
		p.checkpoints <- checkpoint{}
	}
	go func() { _ = p.readSegments(t.Context()) }()
	testutil.WaitUntil(t, "the shard reads the segment", func() bool { return len(p.checkpoints) == maxUncommittedCount })
	testutil.WaitUntil(t, "the read slot is free", func() bool { return p.readSlots.TryAcquire(1) })
	p.readSlots.Release(1)

	go func() { _ = p.collectCheckpoints(t.Context()) }()
	testutil.WaitUntil(t, "the position has passed the segment", func() bool { return p.deliveredPosition.Load() == 1 })
	require.Len(t, destination.describeSpans(), spanCount-1)
	require.Len(t, source.ListRefusals(), 1)
}
