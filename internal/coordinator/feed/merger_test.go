package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestMergerWaitsOnceForASilentAgentAndThenListsIt(t *testing.T) {
	m := NewMerger()
	fast, slow := m.AddReceiver(1), m.AddReceiver(2)
	var acks []model.GatewayAck
	settle := func(now time.Duration) time.Duration {
		acks = nil
		return m.Settle(now, func(ack *model.GatewayAck) {
			acks = append(acks, *ack)
			acks[len(acks)-1].Stragglers = slices.Clone(ack.Stragglers)
		})
	}
	sendBatch := func(now time.Duration, position uint64, shards ...uint32) *model.BatchAck {
		for _, shard := range shards {
			m.AddSection(model.FeedHeader{Shard: shard, Term: 1, Time: now, To: position})
		}
		return &model.BatchAck{Number: m.CloseBatch(now)}
	}

	first := sendBatch(time.Second, 1, 0, 1)
	require.False(t, m.HandleAck(0, fast, first))
	require.True(t, m.HandleAck(0, slow, first))
	require.Zero(t, settle(time.Second))
	require.Len(t, acks, 2)
	require.Empty(t, acks[1].Stragglers)

	m.HandleAck(0, fast, sendBatch(2*time.Second, 2, 1))
	require.Equal(t, ackTimeout, settle(2*time.Second))
	require.Empty(t, acks)
	settle(2*time.Second + ackTimeout)
	require.Len(t, acks, 1)
	require.Equal(t, []model.Straggler{{ConnectionID: 2, Time: time.Second, To: 1}}, acks[0].Stragglers)

	third := sendBatch(3*time.Second, 3, 1)
	third.Backlog = time.Minute
	require.True(t, m.HandleAck(0, fast, third))
	settle(3 * time.Second)
	require.Equal(t, []model.Straggler{{ConnectionID: 1, Time: 3 * time.Second, To: 3, Backlog: time.Minute}, {ConnectionID: 2, Time: time.Second, To: 1}}, acks[0].Stragglers)
	require.Zero(t, acks[0].Backlog)
}
