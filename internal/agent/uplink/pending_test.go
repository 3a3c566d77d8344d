package uplink

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneLateTriggerKeepsOnlyItsOwnChunk(t *testing.T) {
	const count = 4 * chunkTriggers
	table, attempts := newTriggerTable(1<<20), make([]uint64, count)
	for index := range attempts {
		attempts[index] = table.startAttempt(table.addTrigger(trigger{}, origin{name: "storm"}))
	}
	for index := range uint32(count - 1) {
		table.removeTrigger(index)
	}
	table.releaseMemory()
	for _, chunk := range table.chunks[:3] {
		require.Same(t, &releasedChunk, chunk)
	}
	isUsed := map[uint32]bool{count - 1: true}
	for range count - 1 {
		isUsed[table.addTrigger(trigger{}, origin{name: "storm"})] = true
	}
	require.Len(t, isUsed, count)
	require.Len(t, table.chunks, 4)
	require.Zero(t, releasedChunk)
	for index, attempt := range attempts {
		_, found := table.findAttempt(attempt)
		require.Equal(t, index == count-1, found)
	}
}
