package fingerprint

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
)

func TestStormOfStoredTracesKeepsTheHistory(t *testing.T) {
	set, random := NewOverwrittenSet(make([]byte, 256<<10), nil), rand.New(rand.NewPCG(1, 2))
	set.Initialize(0)
	drawHash := random.Uint64
	now, lostHash, earlyHash, lateHash := summary.Time(0).Add(time.Hour), drawHash(), drawHash(), drawHash()
	set.Add(lostHash, Fragment{LastArrivedAt: now, IsFirst: true})
	set.AddStored(earlyHash, now)
	for range 600_000 { // Over ten times the capacity.
		now = now.Add(time.Millisecond)
		set.AddStored(drawHash(), now)
	}
	require.Zero(t, set.GetForgottenTime())
	state, _ := set.Find(lostHash)
	require.Equal(t, StateLost, state)
	require.True(t, set.ContainsStored(earlyHash))

	set.AddStored(lateHash, now.Add(time.Hour))
	require.True(t, set.ContainsStored(lateHash))
}
