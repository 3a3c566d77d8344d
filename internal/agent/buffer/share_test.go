package buffer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
)

func TestPinShareOfASlowAgentStaysNearItsTrueShare(t *testing.T) {
	const batchInterval, keysPerBatch, trueShare = 40 * time.Millisecond, 2400, 0.14
	var buffer Buffer
	for batch := 1; batch <= 250; batch++ {
		buffer.feed.share.addKeys(summary.Time(time.Duration(batch)*batchInterval), keysPerBatch)
		if batch%25 == 0 { // The agent reads a second of input at once.
			buffer.feed.share.matchCount += 25 * keysPerBatch * trueShare
			require.InEpsilon(t, trueShare, buffer.GetPinShare(), 0.25)
		}
	}
}
