package store

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/system/wait"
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
	stopMutex  sync.Mutex // Orders the start of a request and cancel.
}

func newTaskGroup(logger *slog.Logger) *taskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &taskGroup{logger: logger, ctx: ctx, cancel: cancel}
}

// startPeriodicTask calls run after each interval, or earlier on demand, until stopTasks.
func (g *taskGroup) startPeriodicTask(name string, interval time.Duration, demand <-chan struct{}, run func() error) {
	g.goroutines.Go(func() {
		failureLog := rate.Sometimes{Interval: failureLogPeriod}
		for wait.ForChannelOrTimeout(g.ctx, demand, wait.GetAlignedDelay(interval)) {
			if err := run(); err != nil && g.ctx.Err() == nil {
				failureLog.Do(func() { g.logger.Warn("store task failed and will be retried", "task", name, "error", err) })
				time.Sleep(retryDelay)
			}
		}
	})
}

// serveRequest runs a handler for a peer. stopTasks interrupts it, even if the peer has stopped reading or writing.
func (g *taskGroup) serveRequest(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	g.stopMutex.Lock()
	isStopped := g.ctx.Err() != nil
	if !isStopped {
		g.goroutines.Add(1)
		defer g.goroutines.Done()
	}
	g.stopMutex.Unlock()
	if isStopped {
		http.Error(writer, "the store is closed", http.StatusServiceUnavailable)
		return
	}
	interrupted := make(chan struct{})
	stop := context.AfterFunc(g.ctx, func() {
		controller := http.NewResponseController(writer)
		_, _ = controller.SetReadDeadline(time.Now()), controller.SetWriteDeadline(time.Now()) // They fail only if the connection is closed.
		close(interrupted)
	})
	handler.ServeHTTP(writer, request.WithContext(g.ctx))
	if !stop() {
		<-interrupted
	}
}

func (g *taskGroup) stopTasks() {
	g.stopMutex.Lock()
	g.cancel()
	g.stopMutex.Unlock()
	g.goroutines.Wait()
}
