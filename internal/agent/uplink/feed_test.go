package uplink

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// encodeBatch returns a batch with one section, for a decoder in any state.
func encodeBatch(section *model.Feed) []byte {
	var encoder wire.BatchEncoder
	table := encoder.AppendTable(nil)
	encoder.AddSection(0, wire.DirectChannel, section)
	return wire.AppendBatchEnd(encoder.AppendBatch(table, 0), 7)
}

// exchangeFeed sends a batch with one section.
func (c *fakeCoordinator) exchangeFeed(t *testing.T, term uint64, grants ...model.Grant) model.BatchAck {
	c.send(encodeBatch(&model.Feed{FeedHeader: model.FeedHeader{Term: term}, Grants: grants}))
	return receiveMessage(t, c, wire.TypeBatchAck, wire.DecodeBatchAck)
}

func (c *fakeCoordinator) receiveLastHello(t *testing.T) (hello wire.Hello) {
	for len(c.inbox[wire.TypeHello]) > 0 {
		hello = receiveMessage(t, c, wire.TypeHello, wire.DecodeHello)
	}
	return hello
}

func TestAckFollowsRolesAndUpdates(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.accessBuffer(func(b *fakeBuffer) {
			b.roles, b.updates = model.RoleConsumer, []model.Report{{}, {Flags: model.ReportAnswer}, {}}
		})
		ack := f.a.exchangeFeed(t, 1)
		require.EqualValues(t, 7, ack.Number)
		require.Equal(t, inputDelay, ack.Backlog)
		require.Len(t, f.a.inbox[wire.TypeReport], 3)
		require.Empty(t, f.a.inbox[wire.TypeFeedAck])
		require.Equal(t, model.RoleConsumer, f.a.receiveLastHello(t).Roles)
	})
}

func TestTriggerGoesWithTheNextAnswerOnlyDuringAStorm(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		section := model.Feed{FeedHeader: model.FeedHeader{Term: 1}}
		for key := range model.FeedKey(1000) {
			section.Keys = section.Keys.Append(key << 30)
		}
		batch := encodeBatch(&section)
		countRequestsAfter := func(delay time.Duration) int {
			time.Sleep(delay)
			return len(f.a.inbox[wire.TypeTriggerRequest])
		}
		f.a.send(batch)
		time.Sleep(time.Millisecond)
		f.startTrigger("slow")
		require.Zero(t, countRequestsAfter(40*time.Millisecond))
		f.a.send(batch)
		require.Equal(t, 1, countRequestsAfter(time.Millisecond))
		f.startTrigger("slow")
		require.Equal(t, 2, countRequestsAfter(wire.LazyDelay+time.Millisecond), "no further frame has come")
		f.startTrigger("slow")
		require.Equal(t, 3, countRequestsAfter(time.Millisecond))
	})
}

func TestManyReleasesAreNoStorm(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		frame := encodeBatch(&model.Feed{FeedHeader: model.FeedHeader{Term: 1}})
		for len(frame) < stormFrameBytes {
			frame = wire.AppendRelease(frame, &model.Release{})
		}
		f.a.send(frame)
		time.Sleep(time.Millisecond)
		f.startTrigger("slow")
		time.Sleep(time.Millisecond)
		require.Len(t, f.a.inbox[wire.TypeTriggerRequest], 1)
	})
}

func TestFeedClaimsItsShardAndRepeatsDiscardedUpdates(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.a.exchangeFeed(t, 1)
		f.a.claimShard(0)
		time.Sleep(time.Second)
		f.a.conn.Load().Abort()
		f.accessBuffer(func(b *fakeBuffer) { b.updates = []model.Report{{}} })
		time.Sleep(2 * time.Second)
		f.accessBuffer(func(b *fakeBuffer) { b.updates = []model.Report{{}} })
		f.b.exchangeFeed(t, 2)
		f.b.exchangeFeed(t, 2)
		f.accessBuffer(func(b *fakeBuffer) { require.Equal(t, 1, b.resyncCount) })
		require.Len(t, f.b.inbox[wire.TypeReport], 1)
	})
}

func TestReportGoesToTheSourceOfTheFeedWhileItsClaimIsMissing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.a.exchangeFeed(t, 1)
		f.a.claimShard(0)
		time.Sleep(time.Millisecond)
		f.accessBuffer(func(b *fakeBuffer) { b.updates = []model.Report{{}} })
		f.a.send(wire.AppendBatchEnd(nil, 8))
		receiveMessage(t, f.a, wire.TypeBatchAck, wire.DecodeBatchAck)
		require.Len(t, f.a.inbox[wire.TypeReport], 1)
	})
}

func TestIdleShardIsCurrentUntilItOrItsGatewayFallsSilent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var encoder wire.BatchEncoder
		start := time.Now()
		sendBatch := func(hasSection bool) {
			time.Sleep(time.Second)
			if hasSection {
				encoder.AddSection(time.Since(start), wire.DirectChannel, &model.Feed{FeedHeader: model.FeedHeader{Term: 1, Time: time.Since(start)}})
			}
			f.a.send(wire.AppendBatchEnd(encoder.AppendBatch(nil, time.Since(start)), 1))
			receiveMessage(t, f.a, wire.TypeBatchAck, wire.DecodeBatchAck)
		}
		require.Error(t, f.CheckFeeds())
		for range 4 {
			sendBatch(true)
			require.NoError(t, f.CheckFeeds())
		}
		f.CountRefusal("storm")
		sendBatch(true)
		require.Equal(t, []model.RefusalCount{{Name: "storm", Count: 1}}, receiveMessage(t, f.a, wire.TypeFeedAck, wire.DecodeFeedAck).Refusals)
		sendBatch(false)
		sendBatch(false)
		require.Error(t, f.CheckFeeds())
		sendBatch(true)
		require.NoError(t, f.CheckFeeds())
		time.Sleep(wire.SilentShardTimeout)
		require.Error(t, f.CheckFeeds())
	})
}

func TestGrantLimitsOneNameUntilItExpires(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		grants := []model.Grant{{Name: "storm", PerSecond: 100}, {Name: "muted"}}
		f.a.exchangeFeed(t, 1, grants...)
		require.Equal(t, model.OutcomeOverloaded, <-f.startTrigger("muted"))
		f.startTrigger("rare")
		for range 1000 {
			f.startTrigger("storm")
			time.Sleep(time.Millisecond)
		}
		f.a.exchangeFeed(t, 1, grants...)
		ack := receiveMessage(t, f.a, wire.TypeFeedAck, wire.DecodeFeedAck)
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

func TestReportsOfAnOpenBatchGoWithItsAck(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var encoder wire.BatchEncoder
		encoder.AddSection(0, wire.DirectChannel, &model.Feed{FeedHeader: model.FeedHeader{Term: 1, To: 1}, Keys: model.FeedKeys{}.Append(1)})
		f.accessBuffer(func(b *fakeBuffer) { b.matches = []model.Report{{}} })
		for range len(f.a.inbox[wire.TypeHeartbeat]) + 1 { // The next heartbeat, which would carry the report, is then far off.
			receiveMessage(t, f.a, wire.TypeHeartbeat, wire.DecodeHeartbeat)
		}
		f.a.send(encoder.AppendBatch(nil, 0))
		time.Sleep(time.Millisecond)
		f.accessBuffer(func(b *fakeBuffer) { require.Empty(t, b.matches, "the trace is pinned") })
		require.Empty(t, f.a.inbox[wire.TypeReport])
		f.a.send(wire.AppendBatchEnd(nil, 1))
		receiveMessage(t, f.a, wire.TypeBatchAck, wire.DecodeBatchAck)
		require.Len(t, f.a.inbox[wire.TypeReport], 1)
	})
}
