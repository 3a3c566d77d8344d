package traversal_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

func TestUnreachableHostOfARestoredTraceMustCoverTheTruePeriod(t *testing.T) {
	for _, clockDifference := range []time.Duration{time.Minute, 24 * time.Hour} {
		s := restoreTraceWithUnreachableHost(t, clockDifference)
		s.trigger("a")
		s.runFor(5 * time.Second)
		s.requireListed("b", model.ReasonHistoryExpired)
	}
}

func (s *fixedSchedule) requireListed(host string, reason model.Reason) {
	s.t.Helper()
	isMatch := func(missing manifest.Missing) bool { return missing.Host == host && missing.Reason == reason }
	require.True(s.t, slices.ContainsFunc(s.missing, isMatch), "the trace is %s", s.String())
}

// restoreTraceWithUnreachableHost stores a trace that lists b, from a cluster whose clock was ahead. b then overwrites it and returns.
func restoreTraceWithUnreachableHost(t *testing.T, clockDifference time.Duration) *fixedSchedule {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{isUnrecorded: true})
	s.b.setConnected(false)
	s.triggerAfterRequest()
	s.requireTrace(15*time.Second, "incomplete with 1 spans, b unreachable")

	restored, revision := s.manifest, &s.revisions[len(s.revisions)-1]
	facts := &restored.Facts
	facts.Start, facts.End, facts.TriggeredAt = facts.Start+clockDifference, facts.End+clockDifference, facts.TriggeredAt+clockDifference
	revision.Manifest = restored.AppendRecords(restored.AppendStatus(nil))
	revision.Shared = manifest.NewExceptions([]manifest.Exception{
		{Host: "b", Reason: model.ReasonUnreachable, Roles: model.RoleUnlinked, From: facts.Start, To: manifest.MaxTime, AcknowledgedAt: facts.Start},
	}).Encode()
	s.b.evictFingerprints()
	s.runFor(model.LateWindow + 2*time.Minute)
	s.b.setConnected(true)
	s.runFor(5 * time.Second)
	return s
}
