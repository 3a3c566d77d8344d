package query

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

// partShard has only parts.
type partShard struct {
	Shard
	parts []spanindex.Part
}

func (s *partShard) ListParts(context.Context, *spanindex.Selection) ([]spanindex.Part, error) {
	return s.parts, nil
}

// createOverlappingParts returns parts that each have traces of all times, as those of a restore may. Some traces are in several.
func createOverlappingParts(partCount, partSize int) (shard *partShard, cursors []model.Cursor) {
	random, shard := rand.New(rand.NewPCG(1, 0)), new(partShard)
	for range partCount {
		var candidates []spanindex.Candidate
		var maxAcceptedAt int64
		for range partSize {
			number := 1 + random.IntN(partCount*partSize)
			candidates = append(candidates, spanindex.Candidate{TraceID: otlptest.NewTraceID(number), AcceptedAtUnixMicro: int64(number % 97)})
			maxAcceptedAt = max(maxAcceptedAt, int64(number%97))
			cursors = append(cursors, getCursor(candidates[len(candidates)-1]))
		}
		shard.parts = append(shard.parts, spanindex.Part{MaxAcceptedAt: maxAcceptedAt, Load: func(context.Context) ([]spanindex.Part, []spanindex.Candidate, error) {
			return nil, candidates, nil
		}})
	}
	slices.SortFunc(cursors, model.Cursor.Compare)
	return shard, slices.Compact(cursors)
}

func TestStreamYieldsEachTraceOnceWithinItsMemory(t *testing.T) {
	shard, expected := createOverlappingParts(40, 25)
	stream := newCandidateStream(shard, spanindex.Selection{}, nil, new(memoryAccount))
	stream.maxItemCount = 100
	var actual []model.Cursor
	for !stream.isFinished() {
		candidates, err := stream.readCandidates(t.Context(), 7, time.Time{}, func(time.Duration) bool { return false })
		require.NoError(t, err)
		require.LessOrEqual(t, len(stream.items), stream.maxItemCount)
		for _, candidate := range candidates {
			actual = append(actual, getCursor(candidate))
		}
	}
	require.Equal(t, expected, actual)
}

func TestStreamGivesATraceTheHighestBoundOfItsPages(t *testing.T) {
	var candidates []spanindex.Candidate
	for _, duration := range []time.Duration{1, 3, 2} {
		candidates = append(candidates, spanindex.Candidate{TraceID: otlptest.NewTraceID(7), MaxSpanDuration: duration})
	}
	load := func(context.Context) ([]spanindex.Part, []spanindex.Candidate, error) { return nil, candidates, nil }
	stream := newCandidateStream(&partShard{parts: []spanindex.Part{{Load: load}}}, spanindex.Selection{}, nil, new(memoryAccount))
	actual, err := stream.readCandidates(t.Context(), 10, time.Now().Add(time.Hour), func(time.Duration) bool { return false })
	require.NoError(t, err)
	require.Equal(t, candidates[1:2], actual)
}

func TestSampleReservesItsMemory(t *testing.T) {
	shard, _ := createOverlappingParts(10, 5000)
	limits := budget.New(math.MaxInt32)
	order := sampleOrder{shard: shard, memory: memoryAccount{limits: limits}}
	_, err := order.listNextSample(t.Context())
	require.NoError(t, err)
	require.InDelta(t, 50_000*bytesPerCandidate, limits.GetUsage().ReservedBytes, reservationStep)
	order.memory.release()
	require.Zero(t, limits.GetUsage().ReservedBytes)
}

func TestSamplesCoverEachTraceOnce(t *testing.T) {
	shard, expected := createOverlappingParts(60, 5000)
	order := sampleOrder{shard: shard}
	var actual []model.Cursor
	sampleCount := 0
	for ; order.getCoveredShare(nil) < 1; sampleCount++ {
		sample, err := order.listNextSample(t.Context())
		require.NoError(t, err)
		for _, candidate := range sample {
			actual = append(actual, getCursor(candidate))
		}
		require.InEpsilon(t, len(expected), float64(len(actual))/order.getCoveredShare(nil), 0.02)
	}
	slices.SortFunc(actual, model.Cursor.Compare)
	require.True(t, slices.Equal(expected, actual))
	require.Greater(t, sampleCount, 1)
}
