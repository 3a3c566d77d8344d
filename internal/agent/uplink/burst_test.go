package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

const burstReportCount, burstReportBytes = 1000, 20_000

// sendBurst makes one batch yield reports of several times Options.BacklogBytes.
func (f *fixture) sendBurst() {
	// A timer that waited for the uplink's mutex would stop the simulated clock, so the burst is between two heartbeats.
	f.mutex.Lock()
	nextHeartbeat := f.nextHeartbeat
	f.mutex.Unlock()
	time.Sleep(time.Until(nextHeartbeat) + wire.HeartbeatInterval/2)
	f.accessBuffer(func(buffer *fakeBuffer) {
		buffer.matches = slices.Repeat([]model.Report{{Data: make([]byte, burstReportBytes)}}, burstReportCount)
	})
	f.a.send(encodeBatch(&model.Feed{FeedHeader: model.FeedHeader{Term: 1}}))
}

func (f *fixture) countBurstBytes(t *testing.T) (dataBytes int) {
	for range burstReportCount {
		dataBytes += len(receiveMessage(t, f.a, wire.TypeReport, wire.DecodeReport).Data)
	}
	return dataBytes
}

func TestBurstOfReportsKeepsItsData(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.sendBurst()
		require.Equal(t, burstReportCount*burstReportBytes, f.countBurstBytes(t))
	})
}

func TestBurstOfReportsOmitsDataOnAStalledConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.a.isSilent.Store(true)
		f.sendBurst()
		time.Sleep(2 * maxWriterWait)
		f.accessBuffer(func(buffer *fakeBuffer) { require.Empty(t, buffer.matches) })
		f.a.isSilent.Store(false)
		require.Less(t, f.countBurstBytes(t), stallFactor*f.options.BacklogBytes, "one queue is being written, and one waits")
	})
}
