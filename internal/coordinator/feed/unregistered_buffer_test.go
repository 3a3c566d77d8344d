package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The registry takes the new buffer for the first one, so only the leader's record shows that another preceded it.
func TestUnregisteredHostThatReturnsWithAnotherBufferStaysListed(t *testing.T) {
	f := newTrackerFixture()
	require.NotNil(t, f.TakeRecord(f.now))
	f.registration.IsUnregistered = true
	f.publishRegistration()
	f.runFor(minRecordInterval)
	f.options.Record = f.TakeRecord(f.now)
	f.Tracker, f.isPaused = NewTracker(f.now, f.options, nil, f), true
	f.commitTrigger()
	f.requireVerdict(t, waitingInterval, "unreachable")

	f.registration.IsUnregistered = false
	f.publishRegistration()
	f.openSession(2)
	f.requireVerdict(t, time.Second, "unreachable")
}
