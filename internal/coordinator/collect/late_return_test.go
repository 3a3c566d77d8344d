package collect_test

import (
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestLostBufferIsListedAfterTheReturnOfAnArchivedHost(t *testing.T) {
	const requestAt = model.LateWindow + 2*time.Minute
	for _, electionDelay := range []time.Duration{0, 1500 * time.Millisecond, 10 * time.Second} {
		t.Run("election after "+electionDelay.String(), func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			s.root.isKilled = true
			s.root = s.addVisit(s.a, nil, requestAt, requestAt+time.Second)
			s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, isUnrecorded: true}, s.b), requestAt, requestAt+time.Second)
			s.runFor(time.Second)
			s.b.setConnected(false)
			s.runUntil(requestAt + 2*time.Second)
			s.trigger("a")
			s.requireTrace(5*time.Second, "complete with 1 spans")

			s.b.loseBuffer()
			s.b.setConnected(true)
			s.scheduleAt(s.now+electionDelay, s.electLeader)
			s.requireTrace(8*time.Second, "incomplete with 1 spans, b buffer_lost")
			s.runFor(10 * time.Second)
			s.electLeader()
			s.requireTrace(10*time.Second, "incomplete with 1 spans, b buffer_lost")
		})
	}
}

func TestHostThatReturnsJustAfterTheLateWindowWithAnOverwriteStaysListed(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{isUnrecorded: true})
	s.scheduleAt(requestEnd+time.Millisecond*100, func() { s.b.setConnected(false) })
	s.triggerAfterRequest()
	s.requireTrace(time.Minute, "incomplete with 1 spans, b unreachable")
	s.b.evictSummaries()
	s.runUntil(model.LateWindow + 10*time.Second)
	s.b.setConnected(true)
	s.requireTrace(10*time.Second, "incomplete with 1 spans, b history_expired")
}
