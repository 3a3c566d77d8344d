package wire

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// countFramesBefore returns the number of frames that precede the first one with message.
func countFramesBefore(t *testing.T, receiver *Conn, message []byte) (count int) {
	for !bytes.Contains(readFrame(t, receiver), message) {
		count++
	}
	return count
}

func TestTriggerOvertakesABacklogButNoBarrier(t *testing.T) {
	const frameCount = 8
	trigger := []byte("trigger")
	for name, testCase := range map[string]struct {
		isWriting, hasBarrier bool
		expectedCount         int
	}{
		"queued backlog":        {false, false, 0},
		"backlog in a write":    {true, false, 1},
		"queued barrier":        {false, true, frameCount},
		"barrier in that write": {true, true, frameCount},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, func(t *testing.T, sender, receiver *Conn) {
				for range frameCount {
					sender.Enqueue(make([]byte, targetFrameBytes))
				}
				if testCase.hasBarrier {
					sender.AddBarrier()
				}
				if testCase.isWriting {
					sender.WakeWriter()
					synctest.Wait()
				}
				Channel{Conn: sender}.SendAhead(Paced, trigger)
				require.Equal(t, testCase.expectedCount, countFramesBefore(t, receiver, trigger))
			})
		})
	}
}
