package export

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// A queued refusal is sent again after half of its age, within these bounds.
	minResendDelay    = 5 * time.Second
	maxResendDelay    = time.Hour
	resendConcurrency = 4
)

// RefusalCommand is an operator's decision about refused traces.
type RefusalCommand struct {
	TraceIDs  []model.TraceID // Empty selects all.
	IsDiscard bool            // Remove them from the list instead of sending them again.
}

// ApplyCommand commits command on the shard that source leads, and returns the count of the selected refusals.
func (e *Exporter) ApplyCommand(ctx context.Context, source Source, command RefusalCommand) (count int, err error) {
	e.mutex.Lock()
	s := e.shards[source]
	e.mutex.Unlock()
	if s == nil || !source.IsLeading() {
		return 0, errNotLeading
	}
	s.refusalMutex.Lock()
	defer s.refusalMutex.Unlock()
	var change catalog.RefusalChange
	for _, refusal := range source.ListRefusals() {
		switch {
		case len(command.TraceIDs) > 0 && !slices.Contains(command.TraceIDs, refusal.TraceID):
		case command.IsDiscard:
			change.Removed = append(change.Removed, refusal.TraceID)
		default:
			refusal.IsQueued = true
			delete(s.acceptances, refusal)
			change.Updated, s.resendTimes[refusal] = append(change.Updated, refusal), time.Now()
		}
	}
	if count = len(change.Removed) + len(change.Updated); count > 0 {
		err = source.ChangeRefusals(ctx, change)
	}
	return count, err
}

func isQueued(refusals catalog.Refusals, id model.TraceID) bool {
	return slices.ContainsFunc(refusals, func(refusal catalog.Refusal) bool { return refusal.TraceID == id && refusal.IsQueued })
}

// addRefusals waits while the list is full. A queued trace stays queued, because the destination may accept its other spans.
func (s *shardExport) addRefusals(ctx context.Context, refusals catalog.Refusals) error {
	if len(refusals) == 0 {
		return nil
	}
	for len(s.source.ListRefusals()) >= catalog.MaxRefusalCount {
		s.logFailure("export has stopped", fmt.Errorf("a shard lists %d refused traces: see `retrace export refused`", catalog.MaxRefusalCount))
		if !wait.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	s.refusalMutex.Lock()
	defer s.refusalMutex.Unlock()
	listed := s.source.ListRefusals()
	for index := range refusals {
		refusals[index].IsQueued = refusals[index].IsQueued || isQueued(listed, refusals[index].TraceID)
	}
	s.refusalLog.Do(func() {
		s.logger.Warn("export destination refused a trace; `retrace export refused` lists all", "trace_id", refusals[0].TraceID, "reason", refusals[0].Reason)
	})
	return s.source.ChangeRefusals(ctx, catalog.RefusalChange{Updated: refusals})
}

func (s *shardExport) resendPeriodically(ctx context.Context) error {
	for wait.Sleep(ctx, pollInterval) {
		var group errgroup.Group
		group.SetLimit(resendConcurrency)
		for _, refusal := range s.takeDueRefusals(time.Now()) {
			group.Go(func() error { return s.resendTrace(ctx, refusal) })
		}
		if err := group.Wait(); err != nil && ctx.Err() == nil {
			s.logFailure("sending a refused trace again failed", err)
		}
	}
	return ctx.Err()
}

// takeDueRefusals returns the queued refusals whose time has come, and schedules their next attempt.
func (s *shardExport) takeDueRefusals(now time.Time) (due catalog.Refusals) {
	s.refusalMutex.Lock()
	defer s.refusalMutex.Unlock()
	previous := s.resendTimes
	s.resendTimes = map[catalog.Refusal]time.Time{}
	for _, refusal := range s.source.ListRefusals() {
		if !refusal.IsQueued {
			continue
		}
		refusedAt := time.UnixMicro(refusal.RefusedAtUnixMicro)
		resendAt, isScheduled := previous[refusal]
		if !isScheduled {
			resendAt = now.Add(minResendDelay)
		} else if !now.Before(resendAt) {
			due, resendAt = append(due, refusal), now.Add(min(max(now.Sub(refusedAt)/2, minResendDelay), maxResendDelay))
		}
		s.resendTimes[refusal] = resendAt
	}
	maps.DeleteFunc(s.acceptances, func(refusal catalog.Refusal, _ []acceptance) bool { return s.resendTimes[refusal].IsZero() })
	return due
}

// resendTrace sends the finished revisions of a trace, without the spans that earlier calls for refusal have delivered. The
// trace leaves the queue only if each span is accepted or gets otlpclient.ErrRejected.
func (s *shardExport) resendTrace(ctx context.Context, refusal catalog.Refusal) error {
	if ctx.Err() != nil || !slices.Contains(s.source.ListRefusals(), refusal) {
		return ctx.Err()
	}
	stored, err := s.source.LookupSettled(ctx, refusal.TraceID)
	if err != nil {
		return err
	}
	d := delivery{shardExport: s, onOverload: func() {}, onFailure: func(error) {}, progress: s.loadProgress(refusal)}
	encoder := traceEncoder{exporter: s.Exporter, submit: func(r request) error { return d.deliverRequest(ctx, r) }}
	if revisions := cutAtLastFinished(stored); len(revisions) > 0 {
		if err := errors.Join(encoder.addTrace(ctx, revisions, nil, refusal.Position), encoder.flushRequest()); err != nil {
			return err
		}
	}
	s.refusalMutex.Lock()
	defer s.refusalMutex.Unlock()
	if !slices.Contains(s.source.ListRefusals(), refusal) { // It was discarded, or a later revision was refused.
		return nil
	}
	if isQueued(d.refusals, refusal.TraceID) {
		s.saveProgressLocked(refusal, d.progress)
		return nil
	}
	return s.source.ChangeRefusals(ctx, catalog.RefusalChange{Removed: []model.TraceID{refusal.TraceID}, Updated: d.refusals})
}
