package collect

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

const (
	// retryTimeout is long, so that retries add little load to a slow host. A session loses messages only when it ends, and
	// a new session repeats requests without this timeout.
	retryTimeout = 5 * time.Second
	// deliveryTimeout ends the wait for a host that answers the feed but not a request. It leaves the time for a status.
	deliveryTimeout = 30 * time.Second
)

// memberState describes the members of a trace beyond responsiveCount.
type memberState struct {
	// isAwaiting says that a host owes a report or data, and may still send it.
	isAwaiting bool
	// isAwaitingBudget says that a fetch has not been sent for lack of memory.
	isAwaitingBudget bool
	// isRunning says that a responsive host has an open visit.
	isRunning bool
}

// checkMembers sends the requests that are new or may have been lost.
func (e *Engine) checkMembers(t *trace) (state memberState) {
	for index := range t.members {
		m := &t.members[index]
		if t.evidence.IsRunning() && t.evidence.Parts[index].Flags&manifest.HostRunning != 0 {
			state.isRunning = state.isRunning || m.getHost().IsResponsive()
		}
		if !m.isAwaited() {
			continue
		}
		if e.isRequestLost(m) {
			e.requestState(t, m)
		}
		e.fetcher.setStream(t, m, m.offset, m.endOffset)
		state.isAwaitingBudget = state.isAwaitingBudget || m.isQueued && e.fetcher.getUsedBytes() >= e.fetcher.budget
		state.isAwaiting = state.isAwaiting || e.fetcher.mayAnswer(m.peer) && !e.fetcher.isOverdue(m)
	}
	return state
}

// requestState asks the member for its state as of the trace's latest trigger.
func (e *Engine) requestState(t *trace, m *member) {
	e.fetcher.sendRequest(t, m, e.fetcher.getInlineCredit(), false)
	m.isUnanswered = true
	if m.requestedIndex == 0 {
		m.requestedIndex = t.triggerIndex
	}
}

func (e *Engine) isRequestLost(m *member) bool {
	if !m.isUnanswered && !m.isFetching || !e.fetcher.mayAnswer(m.peer) {
		return false
	}
	// A host that answers other requests is working through a queue.
	isIgnored := e.now-max(m.requestedAt, m.peer.answeredAt) >= retryTimeout || e.now-m.requestedAt >= 4*retryTimeout
	return m.sessionCount != m.getHost().SessionCount || isIgnored
}
