package shard

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestPendingHistoryFollowsEveryFinishedRevision(t *testing.T) {
	state, id := NewState(&logCatalog{}), model.TraceID{1}
	requirePosition := func(state *State, expected int64) {
		t.Helper()
		require.Equal(t, [][]model.PendingHistory{{{TraceID: id, FinishedBefore: expected}}}, slices.Collect(state.IteratePendingHistories))
	}
	trigger := Command{Submissions: []Submission{newSubmission(1, "slow", "a")}}
	applyEncoded(t, state, 1, Command{StoreCommand: []byte("12")})
	applyEncoded(t, state, 2, trigger)
	applyEncoded(t, state, 3, Command{StoreCommand: []byte("34")})
	applyEncoded(t, state, 4, trigger)
	requirePosition(state, 2)

	snapshot, err := state.Snapshot()
	require.NoError(t, err)
	restored := NewState(&logCatalog{})
	require.NoError(t, restored.Restore(snapshot))
	requirePosition(restored, math.MaxInt64)
	applyEncoded(t, restored, 5, Command{Completions: []Completion{{id, 4}}})
	applyEncoded(t, restored, 6, trigger)
	requirePosition(restored, 4)

	applyEncoded(t, state, 5, Command{StoreCommand: []byte("56"), Completions: []Completion{{id, 2}}})
	requirePosition(state, math.MaxInt64)
}

func TestPendingHistoriesListEachTraceOnceWhileTheTableChanges(t *testing.T) {
	const lastingCount, addedCount = 5 * historyBatchSize, 30_000
	state, index := NewState(&logCatalog{}), uint64(1)
	submitTraces := func(first, count uint64) (completions []Completion) {
		var command Command
		for number := range count {
			submission := newSubmission(0, "slow", "a")
			binary.BigEndian.PutUint64(submission.TraceID[:], first+number)
			command.Submissions, completions = append(command.Submissions, submission), append(completions, Completion{submission.TraceID, index})
		}
		state.Apply(index, 1, &command)
		index++
		return completions
	}
	submitTraces(0, lastingCount)
	listedCounts, batchCount := make([]int, lastingCount), 0
	var completions []Completion
	for batch := range state.IteratePendingHistories {
		for _, history := range batch {
			if number := binary.BigEndian.Uint64(history.TraceID[:]); number < lastingCount {
				listedCounts[number]++
			}
		}
		if batchCount++; batchCount%2 == 1 {
			completions = submitTraces(lastingCount, addedCount)
		} else {
			state.Apply(index, 1, &Command{Completions: completions})
		}
	}
	require.Greater(t, batchCount, 4)
	require.Equal(t, []int{1}, slices.Compact(listedCounts))
}
