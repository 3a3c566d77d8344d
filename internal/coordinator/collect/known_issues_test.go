package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestOverwriteOfATraceWithTheSameKeyIsNotListed(t *testing.T) {
	cluster := newSimulatedCluster(1)
	cluster.traceIDs = []model.TraceID{{0, 0x0f, 0x28, 0xfc}, {0, 0x06, 0x67, 0x07, 15: 1}}
	a, b := cluster.addHost("a", "front", model.InputLibrary), cluster.addHost("b", "back", model.InputLibrary)
	cluster.addRequest().addVisit(b, nil, requestStart, requestEnd)
	request := cluster.addRequest()
	request.addVisit(a, nil, requestStart, requestEnd)
	cluster.electLeader()
	cluster.runFor(3 * time.Second)
	b.evictSummaries()
	request.trigger("a")
	cluster.runFor(15 * time.Second)
	require.Equal(t, "complete with 1 spans", request.String())
}

func TestTraceWithNoRootListsALossOfAnyAge(t *testing.T) {
	jobAt := model.LateWindow + time.Minute
	if testutil.StartKnownIssue(t) {
		jobAt = time.Minute
	}
	s := newFixedSchedule(t, model.InputStock)
	s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, isUnrecorded: true}, s.b), jobAt, jobAt)
	s.scheduleAt(15*time.Second, s.a.loseBuffer)
	s.runUntil(jobAt + time.Second)
	s.trigger("b")
	s.runFor(45 * time.Second)
	require.Contains(t, s.String(), "a buffer_lost", testutil.KnownIssue)
}

func TestResubmissionChangesNoStatusIfItsLeaderFails(t *testing.T) {
	isControl, s := testutil.StartKnownIssue(t), newFixedSchedule(t, model.InputLibrary)
	s.triggerAfterRequest()
	s.requireTrace(2*time.Second, "complete with 1 spans")
	s.d.stop()
	s.runFor(time.Second)
	if s.submitTrigger(resubmittedID); !isControl {
		s.electLeader()
	}
	s.runFor(15 * time.Second)
	require.Equal(t, "complete with 1 spans", s.String(), testutil.KnownIssue)
}

func TestSpanCountIncludesThePartThatAFailedHostHadSent(t *testing.T) {
	isControl, s := testutil.StartKnownIssue(t), newFixedSchedule(t, model.InputLibrary)
	s.budget, s.maxPadding = 1, 60_000
	s.electLeader()
	for range 10 {
		s.addSpan(s.root, s.root.spanID, otlp.SpanKindInternal, requestStart+1)
	}
	s.onChange = func(*committedTrace) {
		if !isControl && len(s.spanHosts) > 0 && !s.a.isStopped {
			s.a.stop()
		}
	}
	s.triggerAfterRequest()
	s.runFor(time.Minute)
	require.EqualValues(t, len(s.spanHosts), s.revisions[len(s.revisions)-1].Header.SpanCount, testutil.KnownIssue)
}

func TestDeferredTraceDoesNotListADrainedHostAfterAnElection(t *testing.T) {
	isControl, s := testutil.StartKnownIssue(t), newDeferredSchedule(t)
	s.d.leaveFleet(requestEnd)
	if s.runFor(30 * time.Second); !isControl {
		s.electLeader()
	}
	s.runUntil(grantsStartAt + 40*time.Second)
	require.Equal(t, "complete with 2 spans", s.String(), testutil.KnownIssue)
}
