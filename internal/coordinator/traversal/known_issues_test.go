package traversal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestClockJumpMovesTheEndOfAPeriodWhoseLeaderFailedAtOnce(t *testing.T) {
	termDuration := 10 * time.Millisecond
	if testutil.StartKnownIssue(t) {
		termDuration = 300 * time.Millisecond
	}
	s := triggerBeforeClockJump(t, termDuration, false)
	require.Equal(t, "incomplete with 1 spans, b spans_dropped", s.String(), testutil.KnownIssue)
}

func TestRestoredUnfinishedTraceKeepsItsHostAtTheStartOfATerm(t *testing.T) {
	isControl, s := testutil.StartKnownIssue(t), restoreTraceWithUnreachableHost(t, time.Minute)
	revision := &s.revisions[len(s.revisions)-1]
	restored, err := manifest.Decode(revision.Manifest)
	require.NoError(t, err)
	restored.Status, revision.Header.Status = model.StatusCollecting, model.StatusCollecting
	revision.Manifest = restored.AppendRecords(restored.AppendStatus(nil))
	if s.electLeader(); isControl {
		s.runFor(5 * time.Second)
	}
	s.trigger("a")
	s.runFor(15 * time.Second)
	require.Contains(t, s.String(), "incomplete with 1 spans, b ", testutil.KnownIssue)
}
