package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
)

// newScheduleWithSilentCallee returns a schedule whose trace lists b. No record refers to the span that b holds.
func newScheduleWithSilentCallee(t *testing.T) *fixedSchedule {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{isUnrecorded: true})
	s.runUntil(requestEnd + 500*time.Millisecond)
	s.b.setConnected(false)
	s.triggerAfterRequest()
	s.requireTrace(15*time.Second, "incomplete with 1 spans, b unreachable")
	return s
}

// The second trigger discards the key of the first. b returns before its departure becomes a loss.
func TestHostThatReturnsAfterTheDiscardOfAKeyStaysListed(t *testing.T) {
	s := newScheduleWithSilentCallee(t)
	s.runUntil(model.LateWindow + 45*time.Second)
	s.addRequest().trigger("a")
	s.runFor(time.Second)
	s.b.setConnected(true)
	s.requireTrace(time.Minute, "incomplete with 1 spans, b unreachable")
}

// The leader has the losses of the new buffer before the registry knows that it is the second one.
func TestLateRegistrationOfASecondBufferListsItsHost(t *testing.T) {
	s := newScheduleWithSilentCallee(t)
	s.b.createBuffer()
	s.b.IsFirstIncarnation = true
	s.b.setConnected(true)
	s.runFor(2 * time.Second)
	s.b.IsFirstIncarnation = false
	s.publishRegistry()
	s.requireTrace(5*time.Second, "incomplete with 1 spans, b buffer_lost")
}

func TestIdleExporterOwesTheExportWaitIfItsHostFails(t *testing.T) {
	for roles, expected := range map[model.HostRoles]string{0: "complete with 1 spans", model.RoleIdleExporter: "incomplete with 1 spans, d unreachable"} {
		s := newFixedSchedule(t, model.InputLibrary)
		s.d.Roles |= roles
		s.publishRegistry()
		s.triggerAfterRequest()
		s.requireTrace(2*time.Second, "complete with 1 spans")
		s.d.stop()
		s.requireTrace(time.Minute+5*time.Second, expected)
	}
}

// d had been silent for longer than feed.MaxLag when the trace became pending, so it cannot have sent a report for it.
func TestElectionListsNoHostThatFailedLongBeforeATraceWasPending(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.triggerAfterRequest()
	s.requireTrace(2*time.Second, "complete with 1 spans")
	s.d.stop()
	s.runFor(30 * time.Second)
	s.submitTrigger(resubmittedID)
	s.electLeader()
	s.requireTrace(20*time.Second, "complete with 1 spans")
}

// The registry may have forgotten a host that joined and failed while the shard had no leader.
func TestUnverifiedTraceListsForgottenHostsAfterALongOutage(t *testing.T) {
	const outage = model.LateWindow + time.Minute
	s := newFixedSchedule(t, model.InputStock)
	s.triggerAfterRequest()
	s.requireTrace(4*time.Second, "collecting with 1 spans")
	s.pauseLeader(outage + time.Second)
	s.runFor(outage)
	s.electLeader()
	s.runFor(20 * time.Second)
	s.requireListed(coverage.ForgottenHosts, model.ReasonHistoryExpired)
}

// b registers again, and fails before it has answered the feed.
func TestRegistrationOfAnExpiredHostChangesNoTraceOfItsAbsence(t *testing.T) {
	s := newScheduleWithExpiredHost(t)
	s.onChange = func(trace *committedTrace) { require.Empty(t, trace.missing, "%q", s.history) }
	s.b.HasLeft, s.b.IsExpired = false, false
	s.publishRegistry()
	s.requireTrace(20*time.Second, "complete with 1 spans")
}
