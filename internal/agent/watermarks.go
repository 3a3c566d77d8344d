package agent

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

const (
	// watermarkTimeout is the silence after which a plug-in process that announced another request counts as killed.
	watermarkTimeout = 5 * time.Second
	// maxWatermarkCount limits the tracked processes. The export wait alone covers any further ones.
	maxWatermarkCount = 1024
	// A process's clock may be slower than the agent's by one part in clockDriftDivisor.
	clockDriftDivisor = 1000
)

// watermarkTable tracks how far the export of each active plug-in process lags, by process ID.
type watermarkTable map[uint64]processWatermark

type processWatermark struct {
	// clockOrigin is the zero of the process's clock, estimated from its fastest request.
	clockOrigin               time.Time
	receivedAt, completeUntil time.Time
}

// recordWatermark follows the last record of a request, and returns the time for which the request waited.
func (table watermarkTable) recordWatermark(now time.Time, watermark counted.Watermark) time.Duration {
	previous, isKnown := table[watermark.ProcessID]
	if watermark.Time == 0 || !isKnown && len(table) >= maxWatermarkCount {
		delete(table, watermark.ProcessID)
		return 0
	}
	origin := now.Add(-watermark.Time)
	if drifted := previous.clockOrigin.Add(now.Sub(previous.receivedAt) / clockDriftDivisor); isKnown && drifted.Before(origin) {
		origin = drifted
	}
	table[watermark.ProcessID] = processWatermark{clockOrigin: origin, receivedAt: now, completeUntil: origin.Add(watermark.Time)}
	return now.Sub(origin) - watermark.Time
}

// measureLag returns the age of the oldest item that an active process may still hold. Silence counts toward
// watermarkTimeout only since resumedAt, the end of the agent's last pause.
func (table watermarkTable) measureLag(now, resumedAt time.Time) (lag time.Duration) {
	for id, process := range table {
		if min(now.Sub(process.receivedAt), now.Sub(resumedAt)) > watermarkTimeout {
			delete(table, id)
		} else {
			lag = max(lag, now.Sub(process.completeUntil))
		}
	}
	return lag
}
