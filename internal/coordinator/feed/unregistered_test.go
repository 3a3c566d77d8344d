package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewLeaderKnowsAHostThatTheRegistryLacks(t *testing.T) {
	for _, isRegisteredSince := range []bool{false, true} {
		f := newTrackerFixture()
		require.NotNil(t, f.TakeRecord(f.now))
		f.registration.IsUnregistered = true
		f.publishRegistration()
		f.runFor(minRecordInterval)
		f.options.Record = f.TakeRecord(f.now)
		f.runFor(time.Second)
		var registrations []Registration
		if f.registration.IsUnregistered = false; isRegisteredSince {
			registrations = append(registrations, f.registration)
		}
		f.Tracker = NewTracker(f.now, f.options, registrations, f)
		f.now += 20 * time.Second
		f.HandlePause(20 * time.Second)
		f.HandleClockJump(f.now, 20*time.Second)
		f.commitTrigger()
		require.Equal(t, isRegisteredSince, f.GetHost("a").IsAwaited())
		f.isPaused = true
		f.runFor(waitingInterval)
		require.Equal(t, map[bool]string{true: "waiting", false: "unreachable"}[isRegisteredSince], f.getVerdict())

		f.publishRegistration()
		f.openSession(1)
		f.requireVerdict(t, time.Second, "verified")
	}
}

func TestJoinOfAnUnregisteredHostDoesNotWaitForTheRecordInterval(t *testing.T) {
	f := newTrackerFixture()
	require.NotNil(t, f.TakeRecord(f.now))
	for _, name := range []string{"b", "c"} {
		f.SetHost(f.now, Registration{Name: name, IsUnregistered: true})
		f.runFor(10 * time.Millisecond)
		require.Contains(t, string(f.TakeRecord(f.now)), `"name":"`+name+`"`)
		require.Nil(t, f.TakeRecord(f.now))
	}
}
