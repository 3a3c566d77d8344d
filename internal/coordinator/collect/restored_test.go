package collect_test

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

	s.restoreWithUnreachableHost("b", clockDifference)
	s.b.evictFingerprints()
	s.runFor(model.LateWindow + 2*time.Minute)
	s.b.setConnected(true)
	s.runFor(5 * time.Second)
	return s
}

// replaceLastRevision stores an edited copy of what a reader sees, as a restore does.
func (s *fixedSchedule) replaceLastRevision(edit func(*manifest.Manifest)) {
	edit(&s.manifest)
	s.manifest.Write(&s.revisions[len(s.revisions)-1])
	s.hasEditedRevision = true
}

func (s *fixedSchedule) restoreWithUnreachableHost(host string, clockDifference time.Duration) {
	s.replaceLastRevision(func(restored *manifest.Manifest) {
		facts := &restored.Facts
		facts.Start, facts.End, facts.TriggeredAt = facts.Start+clockDifference, facts.End+clockDifference, facts.TriggeredAt+clockDifference
		proof := manifest.Proof{AcknowledgedAt: facts.Start, ReadUntil: facts.Start, VerifiedUntil: facts.Start}
		restored.Status, restored.Exceptions = model.StatusIncomplete, []manifest.Exception{{Host: host, Reason: model.ReasonUnreachable, Proof: proof, To: manifest.MaxTime}}
	})
}

// The host's release was lost, and the trace is too old for any host to watch it.
func TestReminderOfAStoredPinChangesNoOldTrace(t *testing.T) {
	for _, isOfVersion1 := range []bool{false, true} {
		s := newFixedSchedule(t, model.InputLibrary)
		s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, sentAt: requestStart}, s.b), requestStart, 3*time.Minute)
		s.triggerAfterRequest()
		s.requireTrace(4*time.Minute, "complete with 2 spans")
		if isOfVersion1 {
			s.replaceLastRevision(func(released *manifest.Manifest) { released.Facts = manifest.Facts{} })
		}
		s.d.stop()
		s.runFor(2 * model.LateWindow)
		revisionCount := len(s.revisions)
		s.a.createPin(s.id)
		s.requireTrace(time.Minute, "complete with 2 spans")
		require.Len(t, s.revisions, revisionCount)
		require.True(t, s.isIdle())
	}
}
