package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecordOfAnEarlierReleaseAddsNoAbsenceForAHostThatReturnedLongAgo(t *testing.T) {
	f := newTrackerFixture()
	f.startTerm([]byte(`{"time":3600000000000,"hosts":[{"name":"a","left":true,"expired":true,"left_at":1000000000,"departure":7,"former":true}]}`))
	require.Len(t, f.history.formerHosts, 1)
	require.False(t, f.HasAbsence(f.GetHost("a")))
}

func TestReturnDuringAnElectionAddsAnAbsenceOnlyIfTheLastDepartureWasAnExpiry(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		f := newTrackerFixture()
		var expected []Absence
		for index, departureIsExpiry := range []bool{true, isExpired} {
			f.publishRegistration()
			f.RemoveAbsences(slices.Clone(f.history.absences))
			f.now += time.Minute
			departed := f.registration
			departed.HasLeft, departed.IsExpired, departed.LeftAt, departed.DepartureID = true, departureIsExpiry, f.now, uint64(index+1)
			f.RemoveHost(f.now, f.SetHost(f.now, departed))
		}
		if isExpired {
			expected = []Absence{{Host: "a", LeftAt: f.now, ReturnedAt: f.now}}
		}
		f.startTerm(f.TakeRecord(f.now))
		require.Equal(t, expected, f.history.absences)
	}
}
