package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutlierCountsLessInALargeCluster(t *testing.T) {
	for _, expected := range []struct {
		peerCount, congestedCount int
		delay                     time.Duration
	}{{0, 0, 0}, {2, 1, time.Second}, {8, 1, time.Second / 4}, {8, 2, time.Second}, {20, 2, time.Second / 4}, {20, 3, time.Second}} {
		paths := make([]*Path, expected.peerCount)
		for index := range paths {
			if paths[index] = new(Path); index < expected.congestedCount {
				paths[index].PeerDelay = time.Second
			}
		}
		require.Equal(t, expected.delay, GetWorstPeerDelay(paths), "%+v", expected)
	}
}
