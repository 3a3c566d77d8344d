package buffer

import (
	"github.com/dalmora-pay/retrace/internal/agent/fingerprint"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
)

// The range of Options.SizeBytes.
const (
	MinSizeBytes = 8_000_000
	MaxSizeBytes = 1 << 40
)

// A small budget gives a larger share to queues and pins, because their need depends on rates, not on history.

// GetQueueBudget returns the part of an agent's budget that is left for producer queues: 10% of up to 91 MB, and
// 36 MB of 1 GB.
func GetQueueBudget(sizeBytes int64) int64 { return min(sizeBytes/10, 6_400_000+sizeBytes*3/100) }

// getArenaBudget returns the memory of the pin arena: 12% of up to 66 MB, and 36 MB of 1 GB.
func getArenaBudget(sizeBytes int64) int {
	return int(min(sizeBytes*12/100, 6_000_000+sizeBytes*3/100))
}

// getMaxPinCount limits the number of pins, each of which takes about 44 bytes of Go heap: 200,000 for 32 MB,
// 250,000 for 64 MB and about 690,000 for 1 GB. The pins of an OTLP storm last 7 s each.
func getMaxPinCount(sizeBytes int64) int { return int(min(sizeBytes/160, 220_000+sizeBytes/2125)) }

// getExtraRootBytes returns the memory that raises that limit above 144 MB, to 2,000,000 pins for 1 GB. Two minutes of all
// visits of a host at 50 MB/s then make a pressure of 0.36, and take half of the heap.
func getExtraRootBytes(sizeBytes int64) int {
	return max(int(sizeBytes/500)-getMaxPinCount(sizeBytes), 0) * 4 &^ (mapped.Alignment - 1)
}

// getOverwrittenSetBytes returns the memory of the set of overwritten traces, without its extension: 10% of up to 64 MB, and
// 27 MB of 1 GB. The set takes 9.1 bytes for each trace.
func getOverwrittenSetBytes(sizeBytes int64) int {
	return int(min(sizeBytes/10, 5_000_000+sizeBytes*22/1000))
}

// getOverwrittenExtensionBytes returns the further memory of that set: none up to 66 MB, and 19 MB of 1 GB. With the summaries,
// the set then covers 10 minutes of 10,000 traces per second.
func getOverwrittenExtensionBytes(sizeBytes int64) int {
	return min(int(max(sizeBytes*21/1000-1_400_000, 0)), fingerprint.GetMaxExtensionBytes(getOverwrittenSetBytes(sizeBytes)))
}

// getTriggerSetBytes returns the memory of the set of triggers: 4 MB of 64 MB, for 3,000,000 triggers, and 18 MB of 1 GB,
// for 2 minutes of 60,000 per second.
func getTriggerSetBytes(sizeBytes int64) int {
	return int(min(sizeBytes/16, 3_050_000+sizeBytes*15/1000))
}

// getMaxArrivalCount limits the matches of that set that await a leader's answer. Each takes about 60 bytes of Go heap.
func getMaxArrivalCount(sizeBytes int64) int { return int(min(sizeBytes/1000, 1<<16)) }

// getSpillLogBytes returns the memory for pins that are being written to the spill file: 1.25 MB of 64 MB, and 4 MB of 1 GB.
func getSpillLogBytes(sizeBytes int64) int { return int(min(250_000+sizeBytes/64, 4_000_000)) }
