package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

func TestFullArenaIsNoLossOfStoredSpans(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.triggerAfterRequest()
	s.requireTrace(2*time.Second, "complete with 1 spans")
	s.a.isArenaFull = true
	s.trigger("a")
	s.requireTrace(5*time.Second, "complete with 1 spans")
}

func TestLaterPinSuppliesSpansThatAFullArenaOmitted(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.a.isArenaFull = true
	s.triggerAfterRequest()
	s.requireTrace(5*time.Second, "incomplete with 0 spans, a pin_capacity confirmed")
	s.a.isArenaFull = false
	s.trigger("a")
	s.requireTrace(5*time.Second, "complete with 1 spans")
}

// No record refers to the span on b, which b's exporter still holds at the power loss. The agents start a minute before
// the coordinators, and no node knows how long the shard had no leader.
func TestPowerLossOfAllNodesLeavesHostsUnverified(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root}, s.b), requestStart, 8*time.Second)
	s.b.dropsInputUntil = time.Hour
	s.runUntil(8 * time.Second)
	s.trigger("a")
	s.requireTrace(time.Second, "collecting with 1 spans")
	for _, host := range s.hosts {
		host.loseBuffer()
		host.missedShardTime, host.dropsInputUntil = time.Minute, time.Hour
	}
	s.electLeader()
	const expected = "incomplete with 1 spans, a buffer_lost, b buffer_lost, c buffer_lost, d buffer_lost"
	s.requireTrace(15*time.Second, expected)
	s.electLeader()
	s.runFor(2 * time.Second)
	s.trigger("a")
	s.requireTrace(15*time.Second, expected)
}

func TestKilledPluginHidesNoVisitThatItHadNotExported(t *testing.T) {
	s := newFixedSchedule(t, model.InputPlugin)
	s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, isUnrecorded: true}, s.b), requestEnd, requestEnd).isKilled = true
	s.publishRegistry()
	s.scheduleAt(requestEnd, s.b.awaitWatermark)
	s.triggerAfterRequest()
	s.requireTrace(6*time.Second, "incomplete with 1 spans, b spans_dropped")
}

func TestHostThatReturnsDuringASlowCommitCompletesTheTrace(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{isProxied: true})
	s.scheduleAt(requestEnd, func() { s.c.setConnected(false) })
	s.triggerAfterRequest()
	s.runFor(5 * time.Second)
	s.commitDelay = 6 * time.Second
	s.runFor(6 * time.Second)
	s.c.setConnected(true)
	s.requireTrace(time.Minute, "complete with 2 spans")
}

func TestNewHostWithTheNameOfAPurgedOneProvesNothing(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.callHost(s.b, simulatedCall{})
	s.b.stop()
	s.triggerAfterRequest()
	s.requireTrace(model.LateWindow+2*time.Minute, "incomplete with 1 spans, b unreachable")
	s.publishRegistry()
	s.b.createBuffer()
	s.b.IsFirstIncarnation, s.b.isStopped = true, false
	s.b.setConnected(true)
	s.runFor(5 * time.Second)
	s.trigger("a")
	s.requireTrace(15*time.Second, "incomplete with 1 spans, b unreachable")
}

func TestShortWatchOfOneHostHidesNoOverwrittenRoot(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.callHost(s.b, simulatedCall{})
	s.runUntil(100 * time.Second)
	s.a.evictSummaries()
	s.d.endWatches()
	s.runFor(10 * time.Second)
	s.trigger("b")
	s.requireTrace(40*time.Second, "incomplete with 1 spans, a history_expired, b parent_not_found")
}

func TestReturningHostWithNoSpanAddsNoRevision(t *testing.T) {
	for _, hasReturned := range []bool{false, true} {
		s := newFixedSchedule(t, model.InputStock)
		s.d.setConnected(false)
		s.triggerAfterRequest()
		s.requireTrace(15*time.Second, "incomplete with 1 spans, d unreachable")
		revisionCount := len(s.revisions)
		s.electLeader()
		s.runFor(5 * time.Second)
		s.d.setConnected(hasReturned)
		s.runFor(20 * time.Second)
		require.Len(t, s.revisions, revisionCount)
		require.Equal(t, hasReturned, s.manifest.Status == model.StatusComplete)
	}
}

func TestTraceFromAnOlderClusterKeepsItsUnverifiedHost(t *testing.T) {
	const clockDifference = 24 * time.Hour
	s := newFixedSchedule(t, model.InputLibrary)
	s.triggerAfterRequest()
	s.requireTrace(2*time.Second, "complete with 1 spans")
	s.restoreWithUnreachableHost("former", clockDifference)
	s.trigger("a")
	s.requireTrace(5*time.Second, "incomplete with 1 spans, former unreachable, (forgotten hosts) history_expired")
}

// The first round waits for memory until the deadline of the second round's trigger has passed.
func TestLateSecondRoundListsNoHealthyHost(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.onChange = func(trace *committedTrace) { require.Empty(t, trace.missing) }
	s.engine.SetDataBudget(0)
	s.triggerAfterRequest()
	s.runFor(33 * time.Second)
	s.trigger("a")
	s.runFor(time.Minute)
	s.engine.SetDataBudget(1 << 20)
	s.requireTrace(10*time.Second, "complete with 1 spans")
	require.Zero(t, s.state.CountPending())
}

// The second leader stores the root, and fails before the trace has a status. Without a start, the period would include c's loss.
func TestRootThatIsStoredBetweenTwoElectionsKeepsItsStart(t *testing.T) {
	const start = 10 * time.Second
	s := newFixedSchedule(t, model.InputStock)
	s.root.isKilled = true // The test delivers the spans.
	s.scheduleAt(time.Second, s.c.loseBuffer)
	s.runUntil(start)
	s.b.addSpan(s.id, start, simulatedSpan{id: 2, parent: s.root.spanID, kind: otlp.SpanKindServer})
	s.trigger("b")
	s.requireTrace(time.Second, "collecting with 1 spans")
	s.electLeader()
	s.d.extraDelay = 450 * time.Millisecond
	s.a.addSpan(s.id, start, simulatedSpan{id: s.root.spanID, kind: otlp.SpanKindServer})
	s.trigger("d")
	s.trigger("a")
	s.requireTrace(time.Second, "collecting with 2 spans")
	s.electLeader()
	s.requireTrace(10*time.Second, "complete with 2 spans")
}

// The slow host d keeps the trace waiting until its deadline, just before which a starts to report without a pause.
func TestQueuedReportsDoNotDelayTheDeadline(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.tick = 40 * time.Millisecond
	s.electLeader()
	s.triggerAfterRequest()
	triggeredAt := s.now
	s.d.extraDelay = 9 * time.Second
	for range 2 {
		s.runFor(14 * time.Second)
		s.trigger("a")
	}
	s.runUntil(triggeredAt + 37500*time.Millisecond)
	for id := uint64(2); s.now < triggeredAt+40*time.Second; id++ {
		s.a.addSpan(s.id, requestStart, simulatedSpan{id: id, parent: s.root.spanID, kind: otlp.SpanKindInternal})
		s.runFor(100 * time.Millisecond)
	}
	require.Equal(t, model.StatusIncomplete, s.manifest.Status, "%q", s.history)
}

// The proxy also tried c, which has lost its buffer. Only the caller's record shows that the call was indirect, and it arrives
// after the registry has forgotten the other callee, b.
func TestServiceOfAForgottenCalleeStaysACandidate(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.addVisit(s.c, s.callHost(s.b, simulatedCall{isProxied: true}), requestStart, requestEnd)
	s.runUntil(3 * time.Second)
	s.c.loseBuffer()
	s.a.setConnected(false)
	s.trigger("b")
	s.requireTrace(20*time.Second, "incomplete with 1 spans, a unreachable, c buffer_lost")
	s.b.leaveFleet(5 * time.Second)
	s.runFor(model.LateWindow)
	s.a.setConnected(true)
	s.requireTrace(15*time.Second, "incomplete with 2 spans, c buffer_lost, b unreachable") // b cannot answer the renewed trigger.
}

// The agent of b is replaced between the request for a trace that it has listed and the fold of that trace's queue.
func TestRequestForAQueuedMatchIsRepeatedOnANewSession(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.tick = 40 * time.Millisecond
	s.electLeader()
	s.triggerAfterRequest()
	s.requireTrace(3*time.Second, "collecting with 1 spans")
	s.b.addSpan(s.id, requestStart, simulatedSpan{id: 2, parent: s.root.spanID, kind: otlp.SpanKindServer})
	s.b.traces[s.id[15]].isMatchDue = false
	s.engine.HandleAck(s.now, s.tracker.GetHost("b"), &model.FeedAck{Matches: []model.TraceID{s.id}})
	s.b.replaceSession(true)
	s.requireTrace(3*time.Second, "collecting with 2 spans")
	s.requireTrace(5*time.Second, "complete with 2 spans")
}
