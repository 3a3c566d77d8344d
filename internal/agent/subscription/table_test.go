package subscription

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func makeTraceID(number int) (id model.TraceID) {
	binary.LittleEndian.PutUint64(id[:], uint64(number))
	return id
}

// sendBroadcast passes a broadcast of the only shard to table.
func sendBroadcast(table *Table, now time.Duration, ids ...model.TraceID) (reply model.BroadcastReply) {
	var broadcast model.Broadcast
	for _, id := range ids {
		broadcast.Fingerprints = append(broadcast.Fingerprints, id.Fingerprint())
	}
	table.HandleBroadcast(now, 1, &broadcast, &reply)
	return reply
}

func TestArrivalIsReportedOnceToItsShard(t *testing.T) {
	const shardCount = 3
	table, id := NewTable(1<<10), makeTraceID(1)
	for round := range 3 {
		for shard := range shardCount {
			var reply model.BroadcastReply
			table.HandleBroadcast(0, shardCount, &model.Broadcast{Shard: uint32(shard), Fingerprints: []model.Fingerprint{id.Fingerprint()}}, &reply)
			expected := model.BroadcastReply{Shard: uint32(shard), Number: uint64(round + 1)}
			if round == 1 && shard == id.Shard(shardCount) {
				expected.Matches = []model.TraceID{id}
			}
			require.Equal(t, expected, reply)
		}
		table.HandleFirstRecord(makeTraceID(round + 1))
	}
}

func TestSubscriptionLastsOneToTwoDurations(t *testing.T) {
	const step, stepsPerDuration = model.SubscriptionDuration / 10, 10
	table := NewTable(1 << 10)
	for index := range 6 * stepsPerDuration {
		now := time.Duration(index) * step
		table.ReleaseIfIdle(now)
		if sendBroadcast(table, now, makeTraceID(index)); index >= stepsPerDuration {
			table.HandleFirstRecord(makeTraceID(index - stepsPerDuration))
			table.HandleFirstRecord(makeTraceID(index - 2*(stepsPerDuration+1)))
			require.Equal(t, []model.TraceID{makeTraceID(index - stepsPerDuration)}, sendBroadcast(table, now).Matches)
		}
	}
}

func TestDiscardedStateSkipsReplyNumbers(t *testing.T) {
	const later = idleTimeout + 1
	id := makeTraceID(1)
	for name, discardState := range map[string]func(*Table){
		"restart": func(table *Table) { *table = *NewTable(1 << 10) },
		"idle":    func(table *Table) { table.ReleaseIfIdle(later) },
		"overflow": func(table *Table) {
			for range maxArrivalCount + 1 {
				table.HandleFirstRecord(id)
			}
		},
	} {
		table := NewTable(1 << 10)
		number := sendBroadcast(table, 0, id).Number
		discardState(table)
		require.Greater(t, sendBroadcast(table, later).Number, number+1, name)
	}
}

func TestFalseMatchRateInStorm(t *testing.T) {
	const subscribedCount, otherCount = 480_000, 100_000
	table, ids := NewTable(1<<20), make([]model.TraceID, subscribedCount)
	for index := range ids {
		ids[index] = makeTraceID(index)
	}
	sendBroadcast(table, 0, ids...)
	for index := range otherCount {
		table.HandleFirstRecord(makeTraceID(subscribedCount + index))
	}
	require.InDelta(t, 0.025, float64(len(sendBroadcast(table, 0).Matches))/otherCount, 0.005)
}
