package collector

import (
	"context"
	"time"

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

// rechecker finds the incomplete traces of the late window that a returned host may complete. It reads them from the
// store, so they cost no memory while the host is away, and a new leader finds them too.
type rechecker struct {
	options *Options
	inbox   *inbox
	wake    wait.Signal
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
	query := model.Query{
		From: time.Now().Add(-model.LateWindow), Status: model.StatusIncomplete,
		Terms: model.AppendTerm(nil, model.TermUnreachable, ""), Limit: recheckPageLength,
	}
	for {
		startedAt := time.Now()
		headers, err := r.options.Store.Search(ctx, query)
		if err != nil || len(headers) == 0 {
			return err
		}
		ids := make([]model.TraceID, len(headers))
		for index := range headers {
			ids[index] = headers[index].TraceID
		}
		traces, err := r.options.Store.Lookup(ctx, ids, false)
		if err != nil {
			return err
		}
		hostLists := make([][]string, len(ids))
		for index, revisions := range traces {
			hostLists[index] = listUnreachableHosts(revisions)
		}
		pageDuration := time.Since(startedAt)
		for isPassed := false; !isPassed && wait.Sleep(ctx, recheckPageInterval); {
			isPassed = r.passPage(ctx, ids, hostLists)
		}
		wait.Sleep(ctx, pageDuration*time.Duration(r.options.LeaderCount.Load())*(1+r.options.Clock.GetTick()/recheckTickStep))
		query.After = new(headers[len(headers)-1].GetCursor())
	}
}

// passPage reports whether the event loop had capacity for the traces.
func (r *rechecker) passPage(ctx context.Context, ids []model.TraceID, hostLists [][]string) bool {
	var hasCapacity bool
	handled := make(chan struct{})
	r.inbox.addAction(func(loop *eventLoop) {
		defer close(handled)
		if hasCapacity = loop.load < maxRecheckLoad && loop.engine.GetStats().QueuedTraces < recheckPageLength; hasCapacity {
			for index, id := range ids {
				loop.engine.Recheck(id, hostLists[index])
			}
		}
	})
	return wait.ForChannel(ctx, handled) && hasCapacity
}

func listUnreachableHosts(revisions []model.Revision) (names []string) {
	if len(revisions) == 0 {
		return nil
	}
	last := &revisions[len(revisions)-1]
	stored, _ := manifest.Decode(last.Manifest) // A read of the trace reports the error.
	return stored.ListUnreachableHosts(last.Shared)
}
