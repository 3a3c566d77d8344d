package buffer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

func TestArrivalsWithoutAnySpaceAreFoundInTheRing(t *testing.T) {
	f := newFixture(t, func(o *Options) { o.SpillBytes = 0 })
	for number := uint64(1 << 32); f.pinTrace(makeTraceID(number)).Flags&model.ReportPinCapacity == 0; {
		number++
	}
	unanswered := f.addArrivals(3 * getMaxArrivalCount(f.options.SizeBytes))
	require.False(t, f.GetStatus().Wrapped)
	f.restartBuffer()
	for range 30 {
		f.advanceTime(200 * time.Millisecond)
		for _, id := range f.feedTraces().Matches {
			delete(unanswered, id)
			f.Release(&model.Release{TraceID: id, Discard: true})
		}
	}
	require.Zero(t, len(unanswered))
	require.Zero(t, f.GetUnansweredCount())
}

func TestSizeThatDoesNotFitLeavesTheBufferIntact(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	usage, err := filesystem.GetUsage(f.options.Directory)
	require.NoError(t, err)
	if usage.FreeBytes == 0 || usage.FreeBytes > MaxSizeBytes*9/10 {
		t.Skip("the file system may hold the largest buffer")
	}
	expected, options := f.addVisit(id, 1, 2, 100), f.options
	f.restartBuffer(func() {
		options.SizeBytes = MaxSizeBytes
		_, err := Open(options)
		require.ErrorContains(t, err, "lower --buffer-size")
	})
	requireSpans(t, expected, f.pinTrace(id).Data)
}
