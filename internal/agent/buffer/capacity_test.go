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
	capacity, unanswered := getMaxArrivalCount(f.options.SizeBytes), map[model.TraceID]bool{}
	for number := range 3 * capacity {
		id := makeTraceID(uint64(number))
		f.triggers.Add([]model.FeedKey{id.FeedKey()})
		f.startVisit(id, 1)
		unanswered[id] = true
		require.Len(t, f.GetCoverage().Losses, 1+min(number/capacity, 1), "number=%d", number)
	}
	ack, _ := f.sendFeed(model.FeedHeader{IsReplay: true})
	require.Len(t, ack.Matches, capacity)
	require.Len(t, ack.Coverage.Losses, 2)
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
