package fingerprint

import (
	"encoding/binary"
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
	now, lostKey, earlyID, lateID := summary.Time(0).Add(time.Hour), drawTraceID(random).FeedKey(), drawTraceID(random), drawTraceID(random)
	set.Add(lostKey, Fragment{LastArrivedAt: now, IsFirst: true})
	set.AddStored(earlyID, now)
	for range 600_000 { // Over ten times the capacity.
		now = now.Add(time.Millisecond)
		set.AddStored(drawTraceID(random), now)
	}
	require.Zero(t, set.GetForgottenTime())
	state, _ := set.Find(lostKey)
	require.Equal(t, StateLost, state)
	require.True(t, set.ContainsStored(earlyID))

	set.AddStored(lateID, now.Add(time.Hour))
	require.True(t, set.ContainsStored(lateID))
}

func drawTraceID(random *rand.Rand) (id model.TraceID) {
	binary.LittleEndian.PutUint64(id[:], random.Uint64())
	binary.LittleEndian.PutUint64(id[8:], random.Uint64())
	return id
}

func TestNewTraceDoesNotMatchAsStoredInAFullSet(t *testing.T) {
	set, random := NewOverwrittenSet(make([]byte, 256<<10)), rand.New(rand.NewPCG(1, 2))
	set.Initialize(0)
	for range 100_000 { // About twice the capacity.
		set.Add(drawTraceID(random).FeedKey(), Fragment{LastArrivedAt: summary.Time(0).Add(time.Hour), IsFirst: true})
	}
	var matchCount int
	for range 2_000_000 {
		if set.ContainsStored(drawTraceID(random)) {
			matchCount++
		}
	}
	require.Zero(t, matchCount)
}

func TestTraceWithTheFeedKeyOfAStoredOneDoesNotMatchAsStored(t *testing.T) {
	storedID, newID := model.TraceID{0, 0x0f, 0x28, 0xfc}, model.TraceID{0, 0x06, 0x67, 0x07, 15: 1}
	require.Equal(t, storedID.FeedKey(), newID.FeedKey())
	set := NewOverwrittenSet(make([]byte, 256<<10))
	set.Initialize(0)
	set.AddStored(storedID, summary.Time(0).Add(time.Hour))
	require.True(t, set.ContainsStored(storedID))
	require.False(t, set.ContainsStored(newID))
}
