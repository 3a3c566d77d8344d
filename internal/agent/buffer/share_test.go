package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestPinShareFollowsTheRecentKeys(t *testing.T) {
	f := newFixture(t)
	var ids []model.TraceID
	for number := range uint64(40) {
		if ids = append(ids, makeTraceID(number+1)); number%4 == 0 {
			f.addVisit(ids[number], 1, 1, 10)
		}
	}
	f.feedTraces(ids...)
	require.InDelta(t, 0.25, f.GetPinShare(), 0.001)
	for range 4 * shareKeyCount / len(ids) {
		f.feedTraces(ids[1], ids[2], ids[3])
	}
	require.Less(t, f.GetPinShare(), float32(0.02))
}
