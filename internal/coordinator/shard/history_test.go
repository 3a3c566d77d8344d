package shard

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestPendingHistoryFollowsEveryFinishedRevision(t *testing.T) {
	state, id := NewState(&logCatalog{}), model.TraceID{1}
	requirePosition := func(state *State, expected int64) {
		t.Helper()
		require.Equal(t, []model.PendingHistory{{TraceID: id, FinishedBefore: expected}}, state.ListPendingHistories())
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
