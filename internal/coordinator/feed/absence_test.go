package feed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordOfAnEarlierReleaseAddsNoAbsenceForAHostThatReturnedLongAgo(t *testing.T) {
	f := newTrackerFixture()
	f.startTerm([]byte(`{"time":3600000000000,"hosts":[{"name":"a","left":true,"expired":true,"left_at":1000000000,"departure":7,"former":true}]}`))
	require.Len(t, f.history.formerHosts, 1)
	require.False(t, f.HasAbsence(f.GetHost("a")))
}
