package collect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// b reports the overwrite only in its answer to the deferred key, and leaves before the grant.
func TestOverwriteOfADeferredTraceOutlastsItsHost(t *testing.T) {
	// The leader that had the report knows the reason. Its successor knows only that b has not answered the grant.
	for hasElection, expected := range map[bool]model.Reason{false: model.ReasonHistoryExpired, true: model.ReasonUnreachable} {
		t.Run(fmt.Sprint("has_election=", hasElection), func(t *testing.T) {
			s := newDeferredSchedule(t, func(s *fixedSchedule) { s.b.evictSummaries() })
			if s.runFor(90 * time.Second); hasElection {
				s.electLeader()
			}
			s.runFor(20 * time.Second)
			s.b.leaveFleet(requestEnd)
			s.runUntil(grantsStartAt + time.Minute)
			s.requireListed("b", expected)
		})
	}
}

// The feed discards the deferred key before b returns, so b never pins the trace.
func TestHostThatMissedADiscardedDeferredKeyIsListed(t *testing.T) {
	for name, loseSpan := range map[string]func(*simulatedHost){
		"expired fingerprints": (*simulatedHost).evictFingerprints,
		"drain":                func(host *simulatedHost) { host.leaveFleet(requestEnd) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newDeferredSchedule(t, func(s *fixedSchedule) { s.b.setConnected(false); s.runFor(12 * time.Second) })
			s.grantsStartAt = model.LateWindow + 2*time.Minute
			s.runUntil(model.LateWindow + 55*time.Second)
			s.addRequest().trigger("a")
			s.runFor(time.Second)
			s.b.setConnected(true)
			s.runFor(10 * time.Second)
			loseSpan(s.b)
			s.runUntil(s.grantsStartAt + time.Minute)
			require.True(t, s.hasAllSpans() || s.isListed(s.b), "the trace is %s", s.String())
		})
	}
}
