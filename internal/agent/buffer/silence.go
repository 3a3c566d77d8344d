package buffer

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
)

// maxSilenceCount bounds the work of a withdrawal. A further silence makes the earlier losses permanent.
const maxSilenceCount = 64

// Silences holds the losses that a plug-in process can withdraw by resuming its export. Each is in the stored log from the
// start, so it is permanent if this state is lost. Any other loss makes them permanent too, because intervals merge.
type Silences struct {
	base    summary.LossLog // The log without entries.
	version uint64          // Of the log that is base plus entries.
	entries []silence
}

type silence struct {
	processID  uint64
	clockAge   time.Duration // The process's clock at end.
	start, end summary.Time
}

// RecordSilence is RecordLoss for the OTLP input of one process, whose clock started clockAge ago.
func (b *Buffer) RecordSilence(silences *Silences, processID uint64, clockAge, since time.Duration) {
	log, now := &b.header.losses, b.clock.Now
	if log.GetVersion() != silences.version || len(silences.entries) == 0 || len(silences.entries) >= maxSilenceCount {
		silences.base, silences.entries = *log, silences.entries[:0]
	}
	entry := silence{processID, clockAge, now.Add(-since - b.getMaxExportWait()), now}
	log.Add(summary.LossDroppedOTLP, entry.start, entry.end)
	silences.version, silences.entries = log.GetVersion(), append(silences.entries, entry)
}

// WithdrawSilence removes the loss of a process whose backlog has arrived: its watermark is at most PluginExportWait old,
// or is zero for a final export.
func (b *Buffer) WithdrawSilence(silences *Silences, processID uint64, watermark time.Duration) {
	log, previousCount := &b.header.losses, len(silences.entries)
	if previousCount == 0 || log.GetVersion() != silences.version {
		return
	}
	silences.entries = slices.DeleteFunc(silences.entries, func(entry silence) bool {
		return entry.processID == processID && (watermark == 0 || watermark+PluginExportWait >= entry.clockAge+entry.end.GetAge(b.clock.Now))
	})
	if len(silences.entries) == previousCount {
		return
	}
	remaining := silences.base
	for _, entry := range silences.entries {
		remaining.Add(summary.LossDroppedOTLP, entry.start, entry.end)
	}
	log.ReplaceIntervals(&remaining)
	silences.version = log.GetVersion()
}
