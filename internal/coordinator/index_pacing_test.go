package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIndexesYieldToStormsAndToBusyCollection(t *testing.T) {
	var pacer indexPacer
	now, storedBytes, busySeconds := time.Now(), int64(0), 1.0
	for _, phase := range []struct {
		name           string
		duration       time.Duration
		bytesPerSecond int64
		utilization    float64
		expected       bool
	}{
		{"ordinary load", time.Minute, stormBytesPerSecond / 2, 0.3, false},
		{"start of a storm", time.Second, stormBytesPerSecond, 0.3, true},
		{"gap in the storm", time.Second, 0, 0, true},
		{"rest of the storm", 5 * time.Minute, stormBytesPerSecond, 0.3, true},
		{"the storm has become the normal load", 6 * time.Minute, stormBytesPerSecond, 0.3, false},
		{"busy processors, however long", time.Hour, 1000, 0.7, true},
		{"exhausted processors", time.Second, 1000, 0.95, true},
		{"idle processors", 3 * time.Second, 1000, 0.1, false},
		{"next storm", time.Second, stormBytesPerSecond, 0.1, true},
	} {
		var actual bool
		for range phase.duration / time.Second {
			now = now.Add(time.Second)
			storedBytes += phase.bytesPerSecond
			busySeconds += phase.utilization
			actual = pacer.shouldYield(now, storedBytes, busySeconds)
		}
		require.Equal(t, phase.expected, actual, phase.name)
		require.Equal(t, phase.utilization > exhaustedUtilization, pacer.isExhausted(), phase.name)
	}
}
