package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func (f *trackerFixture) commitDeferredTrigger() model.FeedKey {
	position := f.options.Log.GetPosition() + 1
	id := model.TraceID{15: byte(position)}
	f.options.Log.Append(position, f.now, nil)
	f.options.Log.AppendDeferred(position, f.now, model.FeedKeys{}.Append(id.FeedKey()))
	f.AddTrigger(f.now, id, position)
	return id.FeedKey()
}

func TestNewLeaderRepeatsOnlyTheDeferredKeysThatAHostLacks(t *testing.T) {
	f := newTrackerFixture()
	f.commitTrigger()
	f.requireVerdict(t, time.Second, "verified")
	unwritten := f.commitTrigger()
	for range 20 {
		f.commitDeferredTrigger()
	}
	f.runFor(time.Second)
	require.Equal(t, 20, f.receivedDeferredKeys.Len())
	missed := f.commitDeferredTrigger()

	f.receivedKeys, f.receivedDeferredKeys = nil, nil
	f.startTerm(nil)
	f.openSession(1)
	f.runFor(time.Second)
	require.Equal(t, model.FeedKeys{}.Append(unwritten.FeedKey()), f.receivedKeys)
	require.Equal(t, model.FeedKeys{}.Append(missed), f.receivedDeferredKeys)
	require.True(t, f.GetHost("a").IsAnswering())
}

// The answer to such a key may have listed an overwrite, which the leader keeps until the grant.
func TestNewSessionRepeatsTheUnansweredDeferredKeysOfTheTerm(t *testing.T) {
	f := newTrackerFixture()
	key := f.commitDeferredTrigger()
	f.position = f.options.Log.GetPosition()
	f.openSession(1)
	f.SendDueSections(f.now, true)
	f.openSession(1)
	f.runFor(time.Second)
	require.Equal(t, model.FeedKeys{}.Append(key), f.receivedDeferredKeys)
}
