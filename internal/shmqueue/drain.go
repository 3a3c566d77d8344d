package shmqueue

import (
	"errors"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Drain passes to sink every record that was published before the call, or stops once the sink is full. The next call then
// continues that pass over the queues, so that each gets its turn. Drain returns the age of the oldest record that may
// still wait in a queue or in a producer's heap, or zero. After Close it passes nothing, and all later records count as waiting.
func (s *Server) Drain(sink Sink) (backlogAge time.Duration) {
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	defer sink.Flush()
	now := time.Now()
	if len(s.passQueues) == 0 || s.continuePass(sink) {
		s.startPass(now, sink)
		s.continuePass(sink)
	}
	return min(now.Sub(s.completeUntil), model.UnlimitedAge)
}

func (s *Server) startPass(now time.Time, sink Sink) {
	isWaiting, hasExited := s.waiting.poll()
	if hasExited {
		sink.RecordDrop(min(now.Sub(s.attachedAt), model.UnlimitedAge))
	}
	if !isWaiting && !s.HasUnattachedProducer() {
		s.attachedAt = now
	}
	s.drainer.startedAt, s.drainer.backlogAge = now, min(now.Sub(s.attachedAt), model.UnlimitedAge)
	if s.hasUnreportedLoss {
		s.hasUnreportedLoss = false
		sink.RecordDrop(model.UnlimitedAge)
	}
	s.passQueues = *s.queues.Load()
}

// continuePass reports whether the pass is finished.
func (s *Server) continuePass(sink Sink) bool {
	for ; len(s.passQueues) > 0; s.passQueues = s.passQueues[1:] {
		q := s.passQueues[0]
		var err error
		if fault := q.guardAccess(func() { err = s.drainer.drainQueue(q, sink) }); fault != nil {
			err = fault
		}
		if errors.Is(err, errSinkFull) {
			return false
		} else if err != nil {
			s.options.Logger.Warn("discarding a corrupt producer queue", "path", q.file.Name(), "error", err)
			s.drainer.invalidRecordCount.Add(1)
			sink.RecordDrop(q.getMaxUnreadAge())
			sink.Flush() // A fault may have interrupted a chunk.
		}
		if err != nil || q.isLastPass {
			s.removeQueue(q)
		}
	}
	s.completeUntil = s.drainer.startedAt.Add(-s.drainer.backlogAge)
	return true
}
