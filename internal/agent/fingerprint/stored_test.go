package fingerprint

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

func TestStormOfStoredTracesKeepsTheHistory(t *testing.T) {
	set, random := NewOverwrittenSet(make([]byte, 256<<10)), rand.New(rand.NewPCG(1, 2))
	set.Initialize(0)
	drawKey := func() model.FeedKey { return model.FeedKey(random.Uint64N(1 << 40)) }
	now, lostKey, earlyKey, lateKey := summary.Time(0).Add(time.Hour), drawKey(), drawKey(), drawKey()
	set.Add(lostKey, Fragment{LastArrivedAt: now, IsFirst: true})
	set.AddStored(earlyKey, now)
	for range 600_000 { // Over ten times the capacity.
		now = now.Add(time.Millisecond)
		set.AddStored(drawKey(), now)
	}
	require.Zero(t, set.GetForgottenTime())
	state, _ := set.Find(lostKey)
	require.Equal(t, StateLost, state)
	require.True(t, set.ContainsStored(earlyKey))

	set.AddStored(lateKey, now.Add(time.Hour))
	require.True(t, set.ContainsStored(lateKey))
}
