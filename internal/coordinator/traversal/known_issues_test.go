package traversal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestLateSpanIsStoredAfterADiscardAtTheEndOfTheWindow(t *testing.T) {
	discardAt := model.LateWindow - 2*time.Second
	if testutil.StartKnownIssue(t) {
		discardAt -= time.Minute
	}
	s := newScheduleWithLateSpan(t, discardAt+time.Second)
	s.scheduleAt(discardAt, func() {
		s.b.endWatches()
		s.b.watchStart = 4 * time.Second // The host keeps all keys after that of the trigger at 3 s.
	})
	s.runUntil(discardAt + 30*time.Second)
	require.NotEqual(t, "complete with 1 spans", s.String(), testutil.KnownIssue)
}
