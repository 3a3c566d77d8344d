package buffer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func (f *fixture) hasLossAt(age time.Duration) bool {
	return slices.ContainsFunc(f.GetCoverage().Losses, func(loss model.LossInterval) bool { return loss.EndAge <= age && age <= loss.StartAge })
}

func TestSilenceIsWithdrawnOnceTheBacklogHasArrived(t *testing.T) {
	f, silences := newFixture(t), new(Silences)
	f.advanceTime(time.Hour)
	f.RecordLoss(time.Second, true)
	f.advanceTime(time.Minute)
	f.RecordSilence(silences, 1, time.Hour, 90*time.Second) // It merges with the earlier loss.
	f.RecordSilence(silences, 2, time.Minute, 5*time.Second)
	f.advanceTime(2 * time.Second)
	f.feedTraces()

	f.WithdrawSilence(silences, 1, time.Hour)
	f.WithdrawSilence(silences, 3, 0)
	require.True(t, f.hasLossAt(50*time.Second), "process 1 has a backlog of 2 s")

	f.WithdrawSilence(silences, 1, time.Hour+2*time.Second)
	require.False(t, f.hasLossAt(50*time.Second))
	require.True(t, f.hasLossAt(4*time.Second), "process 2 is still silent")
	require.True(t, f.feedTraces().HasCoverage)

	f.WithdrawSilence(silences, 2, 0)
	require.False(t, f.hasLossAt(4*time.Second))
	require.True(t, f.hasLossAt(62500*time.Millisecond), "the earlier loss stays")
	require.True(t, f.header.losses.IsValid())
}

func TestWithdrawalKeepsALaterLoss(t *testing.T) {
	f, silences := newFixture(t), new(Silences)
	f.advanceTime(time.Hour)
	f.RecordSilence(silences, 1, time.Hour, 5*time.Second)
	f.RecordLoss(3*time.Second, true)
	f.WithdrawSilence(silences, 1, 0)
	require.True(t, f.hasLossAt(2*time.Second))

	f.RecordSilence(silences, 2, time.Hour, 5*time.Second)
	f.WithdrawSilence(silences, 1, 0)
	f.WithdrawSilence(silences, 2, 0)
	require.True(t, f.hasLossAt(2*time.Second))
}
