package cli

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/httpapi"
)

const (
	maxQueuedLineCount = 4096
	logWriteTimeout    = 20 * time.Millisecond
)

// nodeLogHandler writes audit lines directly, so that none is lost and a slow output delays only their requests. They may
// fill a pipe, so all other lines pass through a queuedWriter, which never holds up collection.
type nodeLogHandler struct {
	slog.Handler
	audit slog.Handler
}

// newNodeLogHandler starts a goroutine that runs until the process exits. output must be safe for concurrent use.
func newNodeLogHandler[Handler slog.Handler](
	newHandler func(io.Writer, *slog.HandlerOptions) Handler, output io.Writer, options *slog.HandlerOptions,
) slog.Handler {
	direct, queue := newHandler(output, options), &queuedWriter{lines: make(chan queuedLine, maxQueuedLineCount)}
	go queue.writeLines(output, slog.New(direct))
	return nodeLogHandler{newHandler(queue, options), direct}
}

func (h nodeLogHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == httpapi.AuditMessage || record.Message == httpapi.AuditStartMessage {
		return h.audit.Handle(ctx, record)
	}
	return h.Handler.Handle(ctx, record)
}

type queuedLine struct {
	text    []byte
	written chan struct{}
}

// queuedWriter waits for each line, so that a crash loses none, until a write exceeds logWriteTimeout. From then until the
// queue is empty it does not wait, and it drops the lines that do not fit.
type queuedWriter struct {
	lines        chan queuedLine
	isStalled    atomic.Bool
	droppedCount atomic.Int64
}

func (w *queuedWriter) Write(text []byte) (int, error) {
	line := queuedLine{slices.Clone(text), make(chan struct{})}
	select {
	case w.lines <- line:
	default:
		w.droppedCount.Add(1)
	}
	if !w.isStalled.Load() {
		select {
		case <-line.written:
		case <-time.After(logWriteTimeout):
			w.isStalled.Store(true)
		}
	}
	return len(text), nil
}

func (w *queuedWriter) writeLines(output io.Writer, direct *slog.Logger) {
	for line := range w.lines {
		_, _ = output.Write(line.text) // There is no other log in which to report a failure.
		if close(line.written); len(w.lines) > 0 {
			continue
		}
		if count := w.droppedCount.Swap(0); count > 0 {
			direct.Error("log lines were dropped, because standard error was blocked", "line_count", count)
		}
		w.isStalled.Store(false)
	}
}
