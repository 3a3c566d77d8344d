package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

func TestOverwriteOfAHostThatHasLeftStaysListed(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{isUnrecorded: true})
	s.b.setConnected(false)
	s.c.setConnected(false)
	s.triggerAfterRequest()
	s.requireTrace(15*time.Second, "incomplete with 1 spans, b unreachable, c unreachable")
	s.b.evictSummaries()
	s.b.setConnected(true)
	s.runFor(10 * time.Second)
	s.b.leaveFleet(requestEnd)
	s.runFor(5 * time.Second)
	s.electLeader()
	s.c.setConnected(true)
	s.requireTrace(15*time.Second, "incomplete with 1 spans, b history_expired")
}

func TestOverwriteOfAnExpiredHostReopensACompleteTrace(t *testing.T) {
	s := newScheduleWithExpiredHost(t)
	s.b.evictSummaries()
	s.b.setConnected(true)
	s.requireTrace(5*time.Second, "incomplete with 1 spans, b history_expired")
}

func TestReminderOfAnOverwrittenLateSpanReopensTheTrace(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.triggerAfterRequest()
	s.requireTrace(5*time.Second, "complete with 1 spans")
	s.b.traces[s.id[15]].overwrittenAt = s.now
	s.b.createPin(s.id)
	s.requireTrace(15*time.Second, "incomplete with 1 spans, b history_expired")
	require.True(t, s.isIdle())
}

func TestOverwriteThatPrecedesTheRootIsListed(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.runUntil(10 * time.Second)
	s.a.evictSummaries()
	s.addVisit(s.b, nil, 20*time.Second, 21*time.Second)
	s.runUntil(22 * time.Second)
	s.trigger("b")
	s.requireTrace(5*time.Second, "incomplete with 1 spans, a history_expired")
}

func TestTriggerAfterTheLateWindowKeepsAStorageLoss(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.triggerAfterRequest()
	s.requireTrace(2*time.Second, "complete with 1 spans")
	s.replaceLastRevision(func(marked *manifest.Manifest) {
		marked.Status, marked.Gaps = model.StatusIncomplete, []manifest.Missing{{Host: "store", Reason: model.ReasonStorageLost, Confirmed: true}}
	})
	s.a.evictSummaries()
	s.a.traces[s.id[15]].isWatched = false
	s.runFor(model.LateWindow + time.Minute)
	s.addRequest().trigger("a") // The feed discards the expired key.
	s.runFor(20 * time.Second)
	s.electLeader()
	s.addVisit(s.a, nil, s.now+time.Second, s.now+2*time.Second)
	s.runFor(3 * time.Second)
	s.trigger("a")
	s.requireTrace(5*time.Second, "incomplete with 2 spans, store storage_lost confirmed")
}

func TestTraceWithNoRootListsALossBeforeTheLateWindow(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.callHost(s.b, simulatedCall{})
	s.scheduleAt(10*time.Second, s.a.loseBuffer)
	s.runUntil(model.LateWindow + time.Minute)
	s.trigger("b")
	s.requireTrace(15*time.Second, "incomplete with 1 spans, b parent_not_found, a buffer_lost")
}

func TestHostThatFailsBeforeALateRecordIsListed(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, sentAt: requestStart}, s.b), requestStart, 37*time.Second)
	s.scheduleAt(35*time.Second, s.c.stop)
	s.triggerAfterRequest()
	s.requireTrace(40*time.Second, "incomplete with 2 spans, c unreachable")
	s.requireTrace(20*time.Second, "incomplete with 2 spans, c unreachable")
}

func TestRunningVisitInALostBufferBecomesALoss(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, sentAt: requestStart}, s.b), requestEnd, time.Hour)
	s.triggerAfterRequest()
	s.requireTrace(time.Minute, "incomplete with 1 spans, b still_running")
	s.b.loseBuffer()
	s.requireTrace(10*time.Second, "incomplete with 1 spans, b buffer_lost")
}

func TestOlderBufferWithTheSameHostNameProvesNothing(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{isUnrecorded: true})
	s.runUntil(5 * time.Second)
	s.b.loseBuffer()
	s.b.losses[0].to = 0
	s.runFor(time.Second)
	s.trigger("a")
	s.requireTrace(5*time.Second, "incomplete with 1 spans, b buffer_lost")
}

// The request of the second trigger finds a new buffer with no record. A late visit then fills that pin.
func TestSpanInAPinThatWasEmptyIsCounted(t *testing.T) {
	const visitAt = 20 * time.Second
	s := newFixedSchedule(t, model.InputLibrary)
	s.triggerAfterRequest()
	s.requireTrace(5*time.Second, "complete with 1 spans")
	s.a.loseBuffer()
	s.addVisit(s.a, s.addCall(simulatedCall{caller: s.root, isUnrecorded: true}, s.a), visitAt, visitAt+time.Millisecond)
	s.b.extraDelay = 300 * time.Millisecond // The revision waits for it.
	s.runUntil(visitAt - 100*time.Millisecond)
	s.trigger("a")
	s.requireTrace(time.Minute, "incomplete with 2 spans, a buffer_lost")
	require.EqualValues(t, 2, s.revisions[len(s.revisions)-1].Header.SpanCount)
}
