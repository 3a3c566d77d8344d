package pin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestSlotTableShrinksWhilePinsRemain(t *testing.T) {
	const peakCount = 8 * slotsPerChunk
	table := newSlotTable()
	addPin := func(number int) uint32 {
		index := table.allocateSlot(2 * peakCount)
		table.linkSlot(index, otlptest.NewTraceID(number), 0)
		return index
	}
	for range 2 { // The second round grows the table again.
		for index := uint32(1); index <= peakCount; index++ {
			require.Equal(t, index, addPin(int(index)))
		}
		const remainingIndex = 3*slotsPerChunk - 1
		for index := uint32(1); index <= peakCount; index++ {
			if index != remainingIndex {
				table.unlinkSlot(index)
			}
		}
		table.shrinkIfSparse()
		require.Len(t, table.chunks, 3)
		require.Equal(t, uint32(remainingIndex), table.findSlot(otlptest.NewTraceID(remainingIndex)))
		lowIndex := addPin(7)
		table.unlinkSlot(remainingIndex)
		table.shrinkIfSparse()
		require.Len(t, table.chunks, 1)
		require.Equal(t, lowIndex, table.findSlot(otlptest.NewTraceID(7)))
		table.unlinkSlot(lowIndex)
	}
}
