package pin

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestArrivalsMatchASetAcrossShrinkingAndRecovery(t *testing.T) {
	const capacity = 24
	random := rand.New(rand.NewPCG(1, 0))
	var ids []model.TraceID
	for len(ids) < 2*capacity { // They share three hash chains.
		id := model.TraceID{1, byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32())}
		if id.Fingerprint()%arrivalBucketCount < 3 {
			ids = append(ids, id)
		}
	}
	options := Options{Clock: new(Clock), Arrivals: make([]model.TraceID, capacity)}
	table, expected := NewTable(options), map[model.TraceID]bool{}
	for range 3000 {
		switch id, operation := ids[random.IntN(len(ids))], random.IntN(20); {
		case operation == 0:
			table = NewTable(options)
			table.recoverArrivals()
		case operation == 1:
			table.shrinkArrivals()
		case operation%2 == 0:
			table.removeArrival(id)
			delete(expected, id)
		default:
			if len(expected) < capacity {
				expected[id] = true
			}
			require.Equal(t, expected[id], table.insertArrival(id))
		}
		table.SetShardCount(1)
		require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), table.AppendArrivals(nil, 0))
	}
}
