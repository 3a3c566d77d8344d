package collect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	requestStart = time.Second
	requestEnd   = 2 * time.Second
)

// fixedSchedule has the hosts a, b, c and d, of which b and c run one service, and a request whose root runs on a.
type fixedSchedule struct {
	*simulatedCluster
	*simulatedRequest
	t          *testing.T
	a, b, c, d *simulatedHost
	root       *simulatedVisit
}

func newFixedSchedule(t *testing.T, input model.InputKind) *fixedSchedule {
	cluster := newSimulatedCluster(1)
	s := &fixedSchedule{
		simulatedCluster: cluster, simulatedRequest: cluster.addRequest(), t: t,
		a: cluster.addHost("a", "front", input), b: cluster.addHost("b", "back", input),
		c: cluster.addHost("c", "back", input), d: cluster.addHost("d", "other", input),
	}
	s.root = s.addVisit(s.a, nil, requestStart, requestEnd)
	s.electLeader()
	return s
}

// callHost adds a call from the root and its visit, which ends with the root.
func (s *fixedSchedule) callHost(callee *simulatedHost, call simulatedCall) *simulatedCall {
	call.caller, call.sentAt = s.root, requestStart
	added := s.addCall(call, callee)
	s.addVisit(callee, added, requestStart, requestEnd)
	s.publishRegistry()
	return added
}

func (s *fixedSchedule) runUntil(at time.Duration) { s.runFor(at - s.now) }

// requireTrace runs for duration and checks the last revision.
func (s *fixedSchedule) requireTrace(duration time.Duration, expected string) {
	s.t.Helper()
	s.runFor(duration)
	require.Equal(s.t, expected, s.String(), "%q", s.history)
	require.Empty(s.t, s.violations)
}

func (s *fixedSchedule) triggerAfterRequest() {
	s.runUntil(3 * time.Second)
	s.trigger("a")
}

func TestDeadHostIsListedWhateverItHasAnnounced(t *testing.T) {
	for name, test := range map[string]struct {
		input model.InputKind
		call  simulatedCall
	}{
		"direct call":    {model.InputLibrary, simulatedCall{}},
		"proxied call":   {model.InputLibrary, simulatedCall{isProxied: true}},
		"plug-in":        {model.InputPlugin, simulatedCall{}},
		"message":        {model.InputLibrary, simulatedCall{isMessage: true}},
		"uncounted span": {model.InputStock, simulatedCall{}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixedSchedule(t, test.input)
			s.callHost(s.b, test.call)
			s.c.stop()
			s.d.stop()
			s.triggerAfterRequest()
			s.requireTrace(12*time.Second, "incomplete with 2 spans, c unreachable, d unreachable")
		})
	}
}

// This is the schedule that seed 73028642 produced at commit a31326f: a proxy repeats a call on a member just as the last
// known visit ends, and the member's update is discarded without a reconnection.
func TestRedeliveryToMemberWhoseUpdateIsLost(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.c, simulatedCall{})
	call := s.addCall(simulatedCall{caller: s.root, sentAt: requestStart, isProxied: true, isTimedOut: true}, s.b)
	s.addVisit(s.b, call, requestStart, 5*time.Second)
	s.addVisit(s.c, call, 5*time.Second, 5170*time.Millisecond)
	s.c.discardsUpdates = true
	s.onChange = func(trace *committedTrace) {
		require.True(t, trace.manifest.Status == model.StatusCollecting || s.hasAllSpans(), "%q", s.history)
	}
	s.triggerAfterRequest()
	s.requireTrace(3*time.Second, "complete with 4 spans")
}

// The proxy tries two services. The dead host c runs the same one as b.
func TestSecondCalleeAddsItsServiceBeforeAndAfterARevision(t *testing.T) {
	for _, secondVisitAt := range []time.Duration{requestEnd, 5 * time.Second} {
		s := newFixedSchedule(t, model.InputLibrary)
		s.addVisit(s.b, s.callHost(s.d, simulatedCall{isProxied: true}), secondVisitAt, secondVisitAt)
		s.c.stop()
		s.triggerAfterRequest()
		s.requireTrace(20*time.Second, "incomplete with 3 spans, c unreachable")
	}
}

func TestReturningHostCompletesTraceAfterAFailover(t *testing.T) {
	for _, outage := range []time.Duration{45 * time.Second, 5 * time.Minute} {
		for _, returning := range []string{"member", "candidate"} {
			t.Run(fmt.Sprint(returning, outage), func(t *testing.T) {
				s := newFixedSchedule(t, model.InputLibrary)
				s.callHost(s.b, simulatedCall{isProxied: true})
				host, expected := s.c, "incomplete with 2 spans, c unreachable"
				if returning == "member" {
					host, expected = s.b, "incomplete with 1 spans, b unreachable"
				}
				host.setConnected(false)
				s.triggerAfterRequest()
				s.requireTrace(outage, expected)
				s.electLeader()
				host.setConnected(true)
				s.requireTrace(5*time.Second, "complete with 2 spans")
				require.True(t, s.isIdle())
			})
		}
	}
}

func TestRepeatedTriggerIsVerifiedUpToItsOwnTime(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.callHost(s.b, simulatedCall{})
	s.triggerAfterRequest()
	s.requireTrace(15*time.Second, "complete with 2 spans")
	s.a.evictSummaries()
	s.trigger("a")
	s.requireTrace(15*time.Second, "complete with 2 spans")
	s.d.stop()
	for _, delay := range []time.Duration{0, 2 * model.LateWindow} {
		s.runFor(delay)
		s.publishRegistry()
		s.electLeader()
		s.trigger("a")
		s.requireTrace(15*time.Second, "incomplete with 2 spans, d unreachable")
	}
}

func TestHostThatFailedBeforeTheFirstTriggerStaysListed(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.callHost(s.b, simulatedCall{})
	s.d.stop()
	s.triggerAfterRequest()
	for _, delay := range []time.Duration{15 * time.Second, 2 * model.LateWindow} {
		s.requireTrace(delay, "incomplete with 2 spans, d unreachable")
		s.a.evictSummaries()
		revisionCount := len(s.revisions)
		s.trigger("a")
		s.requireTrace(15*time.Second, "incomplete with 2 spans, d unreachable")
		require.Len(t, s.revisions, revisionCount+1)
	}
}

func TestFirstTriggerAfterTheRegistryForgotADeadHostListsIt(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.callHost(s.b, simulatedCall{isUnrecorded: true})
	s.runUntil(10 * time.Second)
	s.b.stop()
	s.runFor(model.LateWindow + 2*time.Minute)
	s.electLeader()
	s.trigger("a")
	s.requireTrace(15*time.Second, "incomplete with 1 spans, b unreachable")
}

// The leader does not know yet that d has had an unlinked visit. No gateway's ack waits for d, which has a new session.
func TestStatusWaitsForTheFirstReplyOfAHostThatIsNoCandidate(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.d, simulatedCall{isUnrecorded: true})
	s.d.Roles = 0
	s.publishRegistry()
	s.runUntil(3 * time.Second)
	s.onChange = func(trace *committedTrace) {
		require.True(t, trace.manifest.Status == model.StatusCollecting || s.hasAllSpans(), "%q", s.history)
	}
	s.d.session.close()
	s.d.session, s.d.extraDelay = s.addGateway().openSession(s.d), 130*time.Millisecond
	s.trigger("a")
	s.requireTrace(time.Second, "complete with 2 spans")
}

func TestDrainedHostStaysVerifiedForALateSpan(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root}, s.b), time.Minute, time.Minute+time.Second)
	s.triggerAfterRequest()
	s.requireTrace(20*time.Second, "complete with 1 spans")
	s.d.leaveFleet(5 * time.Second)
	s.requireTrace(time.Minute, "complete with 2 spans")
}

func TestTriggerIsRenewedWhenAHostHasStoppedWatchingIt(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	call := s.addCall(simulatedCall{caller: s.root, sentAt: requestStart, isProxied: true, isTimedOut: true}, s.b)
	s.addVisit(s.b, call, requestStart, 20*time.Second)
	s.addVisit(s.c, call, 10*time.Second, 11*time.Second)
	s.scheduleAt(5*time.Second, s.c.endWatches)
	s.triggerAfterRequest()
	s.requireTrace(19*time.Second, "complete with 3 spans")
}

func TestTriggerOfTheSecondRoundFinishesWithin40Seconds(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.hasClientSpans = true
	s.addCall(simulatedCall{caller: s.root, sentAt: requestStart}, s.b) // It has no callee, so each round waits for the gap.
	s.triggerAfterRequest()
	s.runFor(30 * time.Second)
	s.scheduleAt(s.now+50*time.Millisecond, func() { s.trigger("a") })
	s.runFor(39 * time.Second)
	require.Zero(t, s.state.CountPending(), "%q", s.history)
}

func TestTraceThatAwaitsASilentHostKeepsOnlyASmallRecord(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{})
	s.scheduleAt(requestEnd, func() { s.b.setConnected(false) })
	s.triggerAfterRequest()
	s.requireTrace(3*time.Second, "collecting with 1 spans")
	require.Equal(t, collect.Stats{ParkedTraces: 1, UnsettledTraces: 1}, s.engine.GetStats())
	require.False(t, s.a.hasPins())
}

func TestPinnedSpansWaitForTheBudgetWithoutATimeout(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{})
	s.engine.SetDataBudget(0)
	s.triggerAfterRequest()
	s.runFor(time.Second)
	s.b.evictSummaries()
	s.runFor(time.Minute)
	require.Equal(t, 1, s.engine.GetStats().CreditedTraces)
	s.engine.SetDataBudget(1 << 20)
	s.requireTrace(2*time.Second, "complete with 2 spans")
}

func TestLargeTraceIsStoredInPartsUpToTheSizeCap(t *testing.T) {
	for maxTraceBytes, expectedStatus := range map[uint64]model.Status{model.MaxTraceBytes: model.StatusComplete, 200_000: model.StatusIncomplete} {
		s := newFixedSchedule(t, model.InputLibrary)
		s.budget, s.maxTraceBytes, s.maxPadding = 100_000, maxTraceBytes, 60_000
		s.electLeader()
		for range 10 {
			s.addSpan(s.root, s.root.spanID, otlp.SpanKindInternal, requestStart+1)
		}
		s.triggerAfterRequest()
		s.runFor(10 * time.Second)
		require.Equal(t, expectedStatus, s.manifest.Status)
		require.Equal(t, expectedStatus == model.StatusComplete, s.hasAllSpans())
		require.Equal(t, !s.hasAllSpans(), len(s.missing) == 1 && s.missing[0].Reason == model.ReasonSizeLimit)
		require.Greater(t, len(s.revisions), 1)
		require.True(t, s.isIdle())
	}
}
