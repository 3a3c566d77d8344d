package rules

import "time"

const (
	// matchTimeout is below the shortest late window, in which the earlier trigger collects the further spans of its trace.
	matchTimeout  = time.Minute
	matchTimeMask = 1<<24 - 1
)

// matchSet is a direct-mapped set of the recent matches of a rule, so that further spans of a trace do not trigger it again.
// An entry has the upper bits of a hash of the trace ID and the trigger name, and in matchTimeMask the time in seconds.
type matchSet [2048]uint64

// addMatch returns false if hash was added within matchTimeout of now, which has any fixed origin. Concurrent batches may
// arrive out of order.
func (set *matchSet) addMatch(hash uint64, now time.Duration) bool {
	entry, tag, seconds := &set[hash%uint64(len(set))], hash&^matchTimeMask, uint64(now/time.Second)
	if *entry&^matchTimeMask == tag && min((seconds-*entry)&matchTimeMask, (*entry-seconds)&matchTimeMask) < uint64(matchTimeout/time.Second) {
		return false
	}
	*entry = tag | seconds&matchTimeMask
	return true
}
