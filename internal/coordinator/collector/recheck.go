package collector

import (
	"cmp"
	"context"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// recheckDelay lets hosts that return together share one scan, after their own records have been collected.
	recheckDelay = 2 * time.Second
	// A scan passes on one page in each recheckPageInterval, while the shard's load is below maxRecheckLoad.
	recheckPageLength   = 1024
	recheckPageInterval = 100 * time.Millisecond
	maxRecheckLoad      = 0.5
	// The scans of a quiet node share one core. Each recheckTickStep of its tick adds the time of a page as idle time.
	recheckTickStep = 4 * time.Millisecond
)

// rechecker finds the traces of the late window whose status a returned host may change. It reads them from the
// store, so they cost no memory while the host is away, and a new leader finds them too.
type rechecker struct {
	options *Options
	inbox   *inbox
	wake    wait.Signal
	returns *hostReturns // Kept until a scan for them has succeeded.
}

// hostReturns holds the results of Engine.TakeOverwrites and Engine.ListAbsences.
type hostReturns struct {
	overwrites         traversal.Overwrites
	absences, withLoss []feed.Absence
}

func (r *rechecker) run(ctx context.Context) {
	for r.wake.Notify(); wait.ForChannel(ctx, r.wake) && wait.Sleep(ctx, recheckDelay); {
		if err := r.scanTraces(ctx); err != nil && ctx.Err() == nil {
			r.options.Logger.Warn("search for traces with unreachable hosts failed; retrying", "error", err)
			r.wake.Notify()
		}
	}
}

func (r *rechecker) scanTraces(ctx context.Context) error {
	from := time.Now().Add(-model.LateWindow - traversal.MaxRecentTraceAge)
	if err := r.scanReturns(ctx, from); err != nil {
		return err
	}
	for _, query := range []model.Query{
		{Status: model.StatusIncomplete, Terms: model.AppendTerm(nil, model.TermUnreachable, ""), From: from},
		{Status: model.StatusIncomplete, Terms: model.AppendTerm(nil, model.TermUnreachable, traversal.OldTraceTermValue), To: from},
	} {
		if err := r.scanUnreachable(ctx, query); err != nil {
			return err
		}
	}
	return nil
}

// scanReturns rechecks the traces that finished without a host that has returned since.
func (r *rechecker) scanReturns(ctx context.Context, from time.Time) error {
	if r.returns != nil {
		r.wake.Notify() // The engine may have further ones.
	} else {
		taken := make(chan *hostReturns, 1)
		r.inbox.addAction(func(loop *eventLoop) {
			absences, withLoss := loop.engine.ListAbsences()
			taken <- &hostReturns{loop.engine.TakeOverwrites(), absences, withLoss}
		})
		select {
		case r.returns = <-taken:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	returns := r.returns
	for _, query := range []model.Query{{From: from}, {Terms: model.AppendTerm(nil, model.TermUnreachable, traversal.RevisedTraceTermValue), To: from}} {
		if returns.overwrites == nil && len(returns.withLoss) == 0 {
			break
		}
		err := r.forEachPage(ctx, query, func(ids []model.TraceID) (func(*traversal.Engine), error) {
			return r.prepareReturns(ctx, ids, returns)
		})
		if err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	if r.returns = nil; len(returns.absences) > 0 {
		r.inbox.addAction(func(loop *eventLoop) { loop.engine.FinishAbsences(returns.absences) })
	}
	return nil
}

func (r *rechecker) prepareReturns(ctx context.Context, ids []model.TraceID, returns *hostReturns) (action func(*traversal.Engine), err error) {
	var traces [][]model.Revision
	windowStart := r.options.State.GetTime() - model.LateWindow
	if len(returns.withLoss) > 0 {
		traces, err = r.options.Store.Lookup(ctx, ids, false)
	}
	facts, missing := make([]*manifest.Facts, len(ids)), make([][]manifest.Missing, len(ids))
	for index, revisions := range traces {
		if len(revisions) == 0 {
			continue
		}
		last := &revisions[len(revisions)-1]
		if stored, err := manifest.Decode(last.Manifest); err == nil && stored.Facts.End >= windowStart { // A read of the trace reports the errors.
			facts[index] = &stored.Facts
			missing[index], _ = stored.ListMissing(last.Shared)
		}
	}
	return func(engine *traversal.Engine) {
		for index, id := range ids {
			if engine.RecheckOverwritten(id, returns.overwrites); facts[index] != nil {
				engine.RecheckAbsences(id, facts[index], missing[index], returns.withLoss)
			}
		}
	}, err
}

// scanUnreachable rechecks the results of query whose period has ended within the late window.
func (r *rechecker) scanUnreachable(ctx context.Context, query model.Query) error {
	windowStart := r.options.State.GetTime() - model.LateWindow
	return r.forEachPage(ctx, query, func(ids []model.TraceID) (func(*traversal.Engine), error) {
		traces, err := r.options.Store.Lookup(ctx, ids, false)
		manifests, hostLists := make([]manifest.Manifest, len(ids)), make([][]string, len(ids))
		for index, revisions := range traces {
			if len(revisions) == 0 {
				continue
			}
			last := &revisions[len(revisions)-1]
			// A read of the trace reports the error. Version 1 stored no period.
			if stored, _ := manifest.Decode(last.Manifest); stored.Facts.End >= windowStart || stored.Facts.End == 0 {
				manifests[index], hostLists[index] = stored, stored.ListUnreachableHosts(last.Shared)
			}
		}
		return func(engine *traversal.Engine) {
			for index, id := range ids {
				engine.Recheck(id, &manifests[index], hostLists[index])
			}
		}, err
	})
}

// forEachPage calls prepare for each page of the results of query, and runs the action that it returns in the event loop.
func (r *rechecker) forEachPage(ctx context.Context, query model.Query, prepare func([]model.TraceID) (func(*traversal.Engine), error)) error {
	for query.Limit = recheckPageLength; ; {
		startedAt := time.Now()
		headers, err := r.options.Store.Search(ctx, query)
		if err != nil || len(headers) == 0 {
			return err
		}
		ids := make([]model.TraceID, len(headers))
		for index := range headers {
			ids[index] = headers[index].TraceID
		}
		action, err := prepare(ids)
		if err != nil {
			return err
		}
		pageDuration := time.Since(startedAt)
		for isPassed := false; !isPassed && wait.Sleep(ctx, recheckPageInterval); {
			isPassed = r.passPage(ctx, action)
		}
		wait.Sleep(ctx, pageDuration*time.Duration(r.options.LeaderCount.Load())*(1+r.options.Clock.GetTick()/recheckTickStep))
		query.After = new(headers[len(headers)-1].GetCursor())
	}
}

// passPage reports whether the event loop had the capacity to run action.
func (r *rechecker) passPage(ctx context.Context, action func(*traversal.Engine)) bool {
	var hasCapacity bool
	handled := make(chan struct{})
	r.inbox.addAction(func(loop *eventLoop) {
		defer close(handled)
		if hasCapacity = loop.load < maxRecheckLoad && loop.engine.GetStats().QueuedTraces < recheckPageLength; hasCapacity {
			action(loop.engine)
		}
	})
	return wait.ForChannel(ctx, handled) && hasCapacity
}
