package collector

import (
	"context"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/wait"
)

const (
	// lastPassResumeDelay lets a new leader pin its pending triggers first.
	lastPassResumeDelay = time.Second
	lastPassPageLength  = 2048
)

// resumeLastPasses passes to the engine the traces of the last window that earlier leaders finished and marked for a
// last broadcast.
func (l *loader) resumeLastPasses(ctx context.Context, window time.Duration) {
	query := model.Query{
		From: time.Now().Add(-window), To: time.Now(),
		Terms: model.AppendTerm(nil, model.TermLastPass, ""), Limit: lastPassPageLength,
	}
	for wait.Sleep(ctx, lastPassResumeDelay) {
		err := l.resumePages(ctx, &query)
		if err == nil || ctx.Err() != nil {
			return
		}
		l.errorLog.Do(func() {
			l.options.Logger.Warn("search for traces that await a last pass failed; retrying", "error", err)
		})
	}
}

// resumePages advances query.After past each page that it has passed on.
func (l *loader) resumePages(ctx context.Context, query *model.Query) error {
	for {
		headers, err := l.options.Store.Search(ctx, *query)
		if err != nil || len(headers) == 0 {
			return err
		}
		ids := make([]model.TraceID, len(headers))
		for index := range headers {
			ids[index] = headers[index].TraceID
		}
		revisions, err := l.options.Store.Lookup(ctx, ids, false)
		if err != nil {
			return err
		}
		l.inbox.addAction(func(loop *eventLoop) {
			for index, id := range ids {
				loop.engine.ResumeLastPass(loop.now, id, revisions[index])
			}
		})
		last := headers[len(headers)-1]
		query.After = &model.Cursor{AcceptedAtUnixMicro: last.AcceptedAtUnixMicro, TraceID: last.TraceID}
	}
}
