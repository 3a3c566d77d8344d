package uplink

import (
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const burstReportCount, burstReportBytes, burstBacklogBytes = 1000, 20_000, 3 << 20

// sendBurst answers one frame with reports of several times Options.BacklogBytes, to a coordinator that starts to read after
// readDelay. It returns the span data that arrives, and the time that the frame has taken. The uplink is not started, because a
// goroutine that waited for its mutex would stop the simulated clock.
func sendBurst(t *testing.T, readDelay time.Duration) (dataBytes int, duration time.Duration) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		u := New(Options{BacklogBytes: burstBacklogBytes, Registry: prometheus.NewRegistry()})
		local, remote := net.Pipe()
		c := &connection{uplink: u, conn: wire.NewConn(local, wire.ConnOptions{}), dataLimit: burstBacklogBytes}
		coordinator := wire.NewConn(remote, wire.ConnOptions{})
		defer c.conn.Close()
		defer coordinator.Close()
		u.streams, u.routes, u.answering = make([]shardStream, 1), []route{{leader: session{connection: c}, term: 1}}, c
		go func() {
			startTime, data := time.Now(), make([]byte, burstReportBytes)
			for range burstReportCount {
				u.sendUpdateLocked(&model.Report{Data: data})
			}
			duration = time.Since(startTime)
			c.enqueueAnswersLocked()
			c.conn.WakeWriter()
		}()
		time.Sleep(readDelay)
		for reportCount := 0; reportCount < burstReportCount; {
			frame, err := coordinator.ReadFrame(nil)
			require.NoError(t, err)
			for _, body := range wire.Messages(frame) {
				var report model.Report
				require.NoError(t, wire.DecodeReport(body, &report))
				dataBytes += len(report.Data)
				reportCount++
			}
		}
	})
	return dataBytes, duration
}

func TestBurstOfReportsKeepsItsData(t *testing.T) {
	dataBytes, _ := sendBurst(t, 0)
	require.Equal(t, burstReportCount*burstReportBytes, dataBytes)
}

func TestBurstOfReportsOmitsDataOnAStalledConnection(t *testing.T) {
	dataBytes, duration := sendBurst(t, time.Second)
	require.Less(t, dataBytes, stallFactor*burstBacklogBytes, "one queue is being written, and one waits")
	require.Less(t, duration, 2*maxWriterWait)
}
