package erasure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const congestedPieceBytes = 1 << 20

// allocateSlowStripe returns a stripe of 4 + 2 large pieces on nodes whose earlier writes were fast.
func allocateSlowStripe(c *Cluster) *allocation {
	for name := range c.nodes {
		c.recordLatency(name, 10*time.Millisecond)
	}
	placement, writable := c.listWritable()
	layout, _ := placement.chooseLayout(writable)
	return &allocation{Blob: catalog.Blob{Layout: layout}, extent: catalog.Extent{End: congestedPieceBytes}}
}

func TestWriteIsNotRepeatedWhileMostPiecesArePending(t *testing.T) {
	c := newTestCluster(21)
	allocated := allocateSlowStripe(c)
	pending := allocated.Fragments[1:]
	require.False(t, c.shouldRepeatWrite(allocated, pending, time.Second))
	require.Equal(t, len(c.nodes), c.CountWritable())
	c.nodes[pending[0].Node].isUp = false
	require.True(t, c.shouldRepeatWrite(allocated, pending, time.Second))
}

func TestRepeatedBytesAreLimited(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		c := newTestCluster(9)
		allocated := allocateSlowStripe(c)
		dataBytes := allocated.DataCount * congestedPieceBytes
		shouldRepeat := func() bool { return c.shouldRepeatWrite(allocated, allocated.Fragments[1:2], time.Second) }
		for range repeatedBurstBytes / dataBytes {
			require.True(t, shouldRepeat())
		}
		require.False(t, shouldRepeat())
		time.Sleep(time.Duration(dataBytes/repeatedBytesPerSecond) * time.Second)
		require.True(t, shouldRepeat())
		require.False(t, shouldRepeat())
	})
}
