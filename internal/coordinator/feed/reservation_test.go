package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

func buildKeys(from, to int) (keys model.FeedKeys) {
	for number := from; number < to; number++ {
		keys = keys.Append(getKey(number))
	}
	return keys
}

// commitKeys returns after the host has received the keys.
func (f *trackerFixture) commitKeys(keys model.FeedKeys) {
	position := f.options.Log.GetPosition() + 1
	f.options.Log.Append(position, f.now, keys)
	f.AddTrigger(f.now, model.TraceID{}, position)
	f.runFor(time.Second)
}

func TestLogKeepsTheReservedKeysInAStorm(t *testing.T) {
	const keysPerSecond = 10_000
	reader := codec.NewReader(buildLog(5*time.Minute, keysPerSecond).AppendSnapshot(nil))
	log := ReadLog(&reader, true)
	require.True(t, containsKey(log, getKey(0)))
	require.True(t, containsKey(log, getKey(maxReservedKeys-1)))
	require.False(t, containsKey(log, getKey(maxReservedKeys+keysPerSecond)))
	require.True(t, containsKey(log, getKey(200*keysPerSecond)))
	log.Append(1000, 5*time.Minute+model.LateWindow, buildKeys(1, 2))
	require.False(t, containsKey(log, getKey(0)))
}

func TestOnlyReservedKeysArePromisedTheLateWindowAndRenewed(t *testing.T) {
	const shardCount, limit, exportWait = 8, maxReservedKeys / 8, 6 * time.Second
	f := newTrackerFixture()
	f.options.ShardCount = shardCount
	f.startTerm(nil)
	f.openSession(1)
	f.commitKeys(buildKeys(0, limit))
	require.Equal(t, model.LateWindow, f.GetPromisedWindow(exportWait, false))
	f.commitKeys(buildKeys(limit, limit+1))
	require.Equal(t, 10*time.Second, f.GetPromisedWindow(exportWait, false))

	collectRenewedKeys := func(watchAge time.Duration) model.FeedKeys {
		f.receivedKeys = nil
		header := model.FeedHeader{Term: f.options.Term, Time: f.sentAt}
		f.HandleGatewayAck(f.now, 0, &model.GatewayAck{FeedHeader: header, Watermark: model.Watermark{WatchAge: watchAge}})
		f.runFor(20 * time.Second)
		return f.receivedKeys
	}
	require.Empty(t, collectRenewedKeys(time.Minute))
	require.Equal(t, buildKeys(0, limit), collectRenewedKeys(10*time.Second))
	require.Empty(t, collectRenewedKeys(25*time.Second))
	require.Equal(t, buildKeys(0, limit), collectRenewedKeys(time.Second))

	f.runFor(reservationWindow)
	require.Equal(t, model.LateWindow, f.GetPromisedWindow(exportWait, false))
	f.commitKeys(buildKeys(0, 1))
	f.runFor(model.LateWindow - 2*time.Second)
	require.Empty(t, collectRenewedKeys(model.WatchDuration-MaxLag))
	require.Equal(t, buildKeys(0, 1), collectRenewedKeys(model.LateWindow+15*time.Second))
}

func TestRenewalIsRepeatedOnlyForTheHostThatMissedIt(t *testing.T) {
	f := newTrackerFixture()
	keys := buildKeys(0, 100)
	f.commitKeys(keys)
	header := model.FeedHeader{Term: f.options.Term, Time: f.sentAt}
	f.HandleGatewayAck(f.now, 0, &model.GatewayAck{FeedHeader: header, Watermark: model.Watermark{WatchAge: 0}})
	f.isPaused = true
	f.runFor(time.Second)
	renewedAt := f.renewal.sentAt

	f.receivedKeys = nil
	f.openSession(1)
	f.runFor(5 * time.Second)
	require.Equal(t, keys, f.receivedKeys)
	require.Equal(t, renewedAt, f.renewal.sentAt, "all hosts got another round")

	f.receivedKeys = nil
	f.openSession(1)
	f.runFor(time.Second)
	require.Empty(t, f.receivedKeys)
}
