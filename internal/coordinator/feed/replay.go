package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// A replay brings a host with a new session the keys after its last answer. After an election, that is the position up to which revisions
// hold the answers. A backlog can leave far more deferred keys after it than others, which most hosts have received, and whose answers
// the new leader does not use (HasAnswersToDeferral). So it first asks for the host's own position, and omits the deferred keys up to that.

const (
	maxReplayKeys = 1 << 15
	replayBurst   = 100 * time.Millisecond
)

// replayState lasts until the host is synced or its session ends.
type replayState struct {
	isPositionRequested bool
	// receivedPosition is the host's own position before the replay lowered it, or zero.
	receivedPosition uint64
}

func (t *Tracker) queueReplay(host *Host) {
	if host.isSynced = false; !host.isReplayQueued {
		host.isReplayQueued, t.replayQueue = true, append(t.replayQueue, host)
	}
}

func (t *Tracker) sendReplays(now time.Duration) {
	if t.replaysSentAt >= now+replayBurst {
		return
	}
	var backlogged []*gateway
	t.replayQueue = slices.DeleteFunc(t.replayQueue, func(host *Host) bool {
		switch {
		case host.gateway == nil:
		case t.replaysSentAt >= now+replayBurst || slices.Contains(backlogged, host.gateway):
			return false
		case t.sender.HasBacklog(host):
			if host.gateway.id != 0 { // The node's own agents share no connection.
				backlogged = append(backlogged, host.gateway)
			}
			return false
		default:
			t.recordDiscardedKeys(host)
			t.repeatMissedRenewal(now, host)
			t.prepareReplay(now, host)
			t.sendToHost(now, host)
		}
		host.isReplayQueued = false
		return true
	})
}

func (t *Tracker) prepareReplay(now time.Duration, host *Host) {
	section := &t.section
	if replay := &host.replay; !replay.isPositionRequested && t.options.Log.hasDeferredKeys(host.position, t.electionPosition) {
		replay.isPositionRequested = true
		section.From, section.To, section.Time, section.Keys, section.DeferredKeys = t.position, t.position, 0, nil, nil
	} else {
		t.prepareSection(now, host.position, min(replay.receivedPosition, t.electionPosition), maxReplayKeys)
	}
	section.IsReplay = true
}

// recordPosition takes the answer to a replay. A position below its start shows that the host has moved back by itself.
func (r *replayState) recordPosition(ack *model.FeedAck) {
	if ack.From == ack.To && ack.Time == 0 || ack.Position < ack.From {
		r.receivedPosition = ack.Position
	}
}

func (t *Tracker) sendToHost(now time.Duration, host *Host) {
	byteCount := len(t.section.Keys) + len(t.section.DeferredKeys)
	t.replaysSentAt = max(t.replaysSentAt, now) + time.Duration(byteCount)*time.Second/time.Duration(t.options.ReplayBytesPerSecond)
	t.sender.SendReplay(host, &t.section)
}
