package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergeEncodedAddsTheAnswersOfAnotherLedger(t *testing.T) {
	expected := map[Key]Answer{NewKey(0, 0): Accepted, NewKey(999, 0): Unavailable, NewKey(5, 2): StorageFull, NewKey(7, 1): AcceptedUnstored}
	remote, local := New(1000), New(1000)
	for key, answer := range expected {
		remote.RecordAnswer(key, answer, time.Second)
	}
	local.RecordAnswer(NewKey(1, 0), Overloaded, 0)
	expected[NewKey(1, 0)], expected[NewKey(5, 0)] = Overloaded, Unanswered
	for range 2 {
		require.NoError(t, local.MergeEncoded(remote.Encode()))
	}
	require.NoError(t, local.MergeEncoded(New(1000).Encode()))
	for key, answer := range expected {
		require.Equal(t, answer, local.GetAnswer(key), "key %x", key)
	}
	require.InDelta(t, 1011*time.Millisecond, local.GetDelay(NewKey(7, 1)), float64(11*time.Millisecond))
	require.ErrorContains(t, New(999).MergeEncoded(remote.Encode()), "request index 999")
	require.ErrorContains(t, local.MergeEncoded(remote.Encode()[1:]), "decompress")
}
