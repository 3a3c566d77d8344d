package uplink

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

func (c *fakeCoordinator) exchangeFeed(t *testing.T, feed model.Feed) model.FeedAck {
	c.send(wire.AppendFeed(nil, &feed))
	return receiveMessage(t, c, wire.TypeFeedAck, wire.DecodeFeedAck)
}

func (c *fakeCoordinator) receiveLastHello(t *testing.T) (hello wire.Hello) {
	for len(c.inbox[wire.TypeHello]) > 0 {
		hello = receiveMessage(t, c, wire.TypeHello, wire.DecodeHello)
	}
	return hello
}

func TestAckFollowsRolesAndCountedUpdates(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.a.exchangeFeed(t, model.Feed{Term: 1})
		f.accessBuffer(func(b *fakeBuffer) {
			b.roles, b.updates = model.RoleConsumer, []model.Report{{}, {Flags: model.ReportAnswer}, {}}
		})
		second := f.a.exchangeFeed(t, model.Feed{Term: 1})
		require.Equal(t, first.Number+1, second.Number)
		require.EqualValues(t, 2, second.UpdateCount)
		require.Equal(t, inputDelay, second.InputDelay)
		require.Len(t, f.a.inbox[wire.TypeReport], 3)
		require.Equal(t, model.RoleConsumer, f.a.receiveLastHello(t).Roles)
	})
}

func TestFeedClaimsItsShardAndShowsDiscardedUpdate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.a.exchangeFeed(t, model.Feed{Term: 1})
		f.a.claimShard(0)
		time.Sleep(time.Second)
		f.accessBuffer(func(b *fakeBuffer) { b.updates = []model.Report{{}} })
		time.Sleep(2 * time.Second)
		f.accessBuffer(func(b *fakeBuffer) { b.updates = []model.Report{{}} })
		second := f.b.exchangeFeed(t, model.Feed{Term: 2})
		require.Greater(t, second.Number, first.Number+1)
		require.Len(t, f.b.inbox[wire.TypeReport], 1)
	})
}

func TestGrantLimitsOneNameUntilItExpires(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		feed := model.Feed{Term: 1, Grants: []model.Grant{{Name: "storm", PerSecond: 100}, {Name: "muted"}}}
		f.a.exchangeFeed(t, feed)
		require.Equal(t, model.OutcomeOverloaded, <-f.startTrigger("muted"))
		f.startTrigger("rare")
		for range 1000 {
			f.startTrigger("storm")
			time.Sleep(time.Millisecond)
		}
		ack := f.a.exchangeFeed(t, feed)
		submittedCount := len(f.a.inbox[wire.TypeTriggerRequest])
		require.InDelta(t, 121, submittedCount, 1)
		require.Equal(t, []model.RefusalCount{{Name: "storm", Count: uint32(1001 - submittedCount)}, {Name: "muted", Count: 1}}, ack.Refusals)
		f.accessBuffer(func(b *fakeBuffer) { require.Equal(t, submittedCount, b.provisionalCount) })
		time.Sleep(model.GrantDuration + time.Millisecond)
		require.Empty(t, f.startTrigger("muted"))
	})
}

func TestLeaveWaitsForTheCommit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, f.Leave(ctx), context.DeadlineExceeded)
		hello := f.a.receiveLastHello(t)
		require.True(t, hello.IsLeaving)
		require.Equal(t, time.Minute, hello.IdleTime)
		f.a.send(wire.AppendMessage(nil, wire.Message{Type: wire.TypeDeparted}))
		require.NoError(t, f.Leave(t.Context()))
	})
}
