package store

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/wait"
)

const (
	failureLogPeriod = 10 * time.Second
	retryDelay       = 20 * time.Millisecond
)

// taskGroup owns the goroutines of a Node or a Shard.
type taskGroup struct {
	logger     *slog.Logger
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func newTaskGroup(logger *slog.Logger) *taskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &taskGroup{logger: logger, ctx: ctx, cancel: cancel}
}

// startPeriodicTask calls run after each interval, or earlier on demand, until stopTasks.
func (g *taskGroup) startPeriodicTask(name string, interval time.Duration, demand <-chan struct{}, run func() error) {
	g.goroutines.Go(func() {
		failureLog := rate.Sometimes{Interval: failureLogPeriod}
		for wait.ForChannelOrTimeout(g.ctx, demand, interval) {
			if err := run(); err != nil && g.ctx.Err() == nil {
				failureLog.Do(func() { g.logger.Warn("store task failed and will be retried", "task", name, "error", err) })
				time.Sleep(retryDelay)
			}
		}
	})
}

func (g *taskGroup) stopTasks() {
	g.cancel()
	g.goroutines.Wait()
}
