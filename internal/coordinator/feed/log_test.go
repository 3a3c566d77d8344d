package feed

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

func getKey(number int) model.FeedKey {
	return model.FeedKey(uint64(number+1) * 0x9e3779b97f4a7c15 >> 24)
}

// buildLog appends one entry per second. The entry at position p has the keys from (p-1)*keysPerSecond on.
func buildLog(duration time.Duration, keysPerSecond int) *Log {
	log := new(Log)
	for second := range int(duration.Seconds()) {
		var keys model.FeedKeys
		for index := range keysPerSecond {
			keys = keys.Append(getKey(second*keysPerSecond + index))
		}
		log.Append(uint64(second+1), time.Duration(second)*time.Second, keys)
	}
	return log
}

func containsKey(log *Log, key model.FeedKey) bool {
	keys, _ := log.getKeys(0, log.GetPosition(), math.MaxInt)
	for index := range keys.Len() {
		if keys.At(index) == key {
			return true
		}
	}
	return false
}

func TestLogKeepsTheLateWindow(t *testing.T) {
	const duration = 15 * time.Minute
	for keysPerSecond, expectedWindow := range map[int]time.Duration{100: model.LateWindow, 10_000: minLateWindow} {
		reader := codec.NewReader(buildLog(duration, keysPerSecond).AppendSnapshot(nil))
		log := ReadLog(&reader, true)
		require.NoError(t, reader.Finish())
		getKeyOfAge := func(age time.Duration) model.FeedKey { return getKey(int((duration - age).Seconds()) * keysPerSecond) }
		require.True(t, containsKey(log, getKeyOfAge(time.Second)))
		require.True(t, containsKey(log, getKeyOfAge(expectedWindow)))
		require.False(t, containsKey(log, getKeyOfAge(expectedWindow+time.Minute)))
		require.False(t, containsKey(log, getKeyOfAge(0)))
		log.Append(1000, duration, model.FeedKeys{}.Append(getKeyOfAge(0)))
		require.True(t, containsKey(log, getKeyOfAge(0)))
	}
}

func TestReplayReturnsEachKeyOfARangeOnce(t *testing.T) {
	const keysPerSecond, from, to = 5000, 3, 40
	log, keyCount := buildLog(time.Minute, keysPerSecond), 0
	for position := uint64(from); position < to; {
		var keys model.FeedKeys
		keys, position = log.getKeys(position, to, maxReplayKeys)
		require.Less(t, keys.Len(), maxReplayKeys+keysPerSecond)
		require.Equal(t, getKey(from*keysPerSecond+keyCount), keys.At(0))
		keyCount += keys.Len()
	}
	require.Equal(t, (to-from)*keysPerSecond, keyCount)
}
