package buffer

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

// getMaxPinCount limits the number of pins, each of which takes about 36 bytes of Go heap: 200,000 for 32 MB,
// 250,000 for 64 MB and about 690,000 for 1 GB. The pins of an OTLP storm last 7 s each.
func getMaxPinCount(sizeBytes int64) int { return int(min(sizeBytes/160, 220_000+sizeBytes/2125)) }

// getSubscriptionFilterBytes returns the Go heap that remembers broadcast fingerprints. A larger buffer takes in more
// traces, each of which may be a false match.
func getSubscriptionFilterBytes(sizeBytes int64) int {
	return int(min(max(sizeBytes/256, 1<<20), 4<<20))
}

// getOverwrittenSetBytes returns the memory of the set of overwritten traces, which takes 6.7 bytes for each. With the
// summaries, 1 GB then covers 10 minutes of 10,000 traces per second.
func getOverwrittenSetBytes(sizeBytes int64) int { return int(sizeBytes * 34 / 1000) }

// getTriggerSetBytes returns the memory of the set of triggers, which takes 2.5 bytes for each: 5% of up to 63 MB, and
// 18.2 MB of 1 GB, for 2 minutes of 60,000 triggers per second.
func getTriggerSetBytes(sizeBytes int64) int {
	return int(min(sizeBytes/20, 2_150_000+sizeBytes*16/1000))
}
