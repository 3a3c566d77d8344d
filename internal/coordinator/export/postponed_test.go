package export

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestSmallSpanThatIsAlwaysRefusedDelaysNoOtherTrace(t *testing.T) {
	t.Parallel()
	const refusedTraceCount = 3
	var mutex sync.Mutex
	var isLaterTraceAccepted bool
	attemptCounts := map[string]int{}
	source, destination := newTestSource(), startGRPCDestination(t, func(spans []receivedSpan) error {
		mutex.Lock()
		defer mutex.Unlock()
		if !slices.ContainsFunc(spans, func(span receivedSpan) bool { return span.name != "later" }) {
			isLaterTraceAccepted = true
			return nil
		}
		if len(spans) == 1 && !isLaterTraceAccepted {
			attemptCounts[spans[0].name]++
		}
		return status.Error(codes.ResourceExhausted, "limit")
	})
	for index := range refusedTraceCount {
		source.addRevision(model.TraceID{1, byte(index)}, model.StatusComplete, strings.Repeat("x", index+1))
	}
	source.addRevision(model.TraceID{2}, model.StatusComplete, "later")
	source.exportAll(t, destination.url)
	requireEqual(t, destination.describeSpans(), []string{"later"})
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, map[string]int{"x": 1, "xx": 1, "xxx": 1}, attemptCounts, "attempts before the later trace")
	require.Len(t, source.ListRefusals(), refusedTraceCount)
	require.True(t, source.ListRefusals()[0].IsQueued)
}
